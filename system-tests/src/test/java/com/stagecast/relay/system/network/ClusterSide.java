package com.stagecast.relay.system.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Readiness;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.local.Founding;
import com.stagecast.relay.server.node.Hooks;
import com.stagecast.relay.server.node.RunningNode;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs the nodes of a cluster's folder, but for those that its second argument lists, with a room. It prints a speaker's token, and then answers each line with its standbys. */
final class ClusterSide {
    private ClusterSide() {}

    public static void main(String[] args) throws Exception {
        ClusterDir dir = new ClusterDir(Path.of(args[0]));
        List<RunningNode> nodes = new ArrayList<>();
        for (String name : dir.read().names()) {
            if (!List.of(args[1].split(",")).contains(name)) {
                nodes.add(RunningNode.start(dir, name, Hooks.NONE));
            }
        }
        Founding.found(dir);
        while (!nodes.stream().allMatch(node -> node.whyNotReady().isEmpty())) {
            Thread.sleep(20);
        }
        String admin = token(dir, "", Claims.Access.ADMIN);
        try (ApiClient api = new ApiClient(dir.apiUrls(), () -> admin, dir.authorityFile())) {
            while (!args[1].isEmpty()
                    && !(api.call(new Read.GetCluster()) instanceof Answer.Ok<ClusterInfo> ok
                            && Readiness.awaited(ok.value()).isEmpty())) {
                Thread.sleep(100);
            }
            for (Write<?> write : List.of(new Write.CreateRoom("final"), new Write.GrantFloor("final", "ana"))) {
                if (api.call(write) instanceof Answer.Failed<?> failed) {
                    throw new IllegalStateException(failed.toString());
                }
            }
        }
        System.out.println(token(dir, "final", Claims.Access.SPEAKER));
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        while (in.readLine() != null) {
            System.out.println(nodes.stream()
                    .filter(node -> node.counters().containsKey("voice"))
                    .mapToLong(
                            node -> node.counters().get("voice").get("standbys").value())
                    .sum());
        }
        System.exit(0);
    }

    private static String token(ClusterDir dir, String room, Claims.Access access) throws Exception {
        long nowMs = System.currentTimeMillis();
        return dir.minter().mint(new Claims("ana", room, access, nowMs, nowMs + 600_000));
    }
}
