package com.stagecast.relay.bench;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.drill.isolation.Network;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.browser.SocketListener;
import com.stagecast.relay.server.browser.WebListener;
import com.stagecast.relay.server.browser.WebStack;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.node.NodeMain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/**
 * The other server's WebSocket listeners, for whom the measured one stands by. Each has two sockets, so they have a
 * process of their own, which ends with the benchmark's.
 */
final class Bystanders {
    private Bystanders() {}

    /** The process prints one line, once no more of them are getting in. */
    static Process start(ClusterDir dir, Trial trial) throws IOException {
        return Bench.LOAD
                .running(Bystanders.class)
                .owned()
                .builder(
                        dir.path().toString(),
                        "" + trial.listeners(),
                        "" + trial.rooms(),
                        "" + trial.listenerThreads(),
                        "" + trial.joinsPerSecond())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    }

    public static void main(String[] args) throws IOException {
        NodeMain.exitWithOwner();
        ClusterDir dir = new ClusterDir(Path.of(args[0]));
        int threads = Integer.parseInt(args[3]);
        Minter minter = dir.minter();
        List<Node> servers =
                dir.read().nodes(Role.VOICE).stream().map(NodeConfig::node).toList();
        WebStack web = new WebStack(dir.authorityFile(), NodeConfig::of, threads, true);
        var setting = new WebListener.Setting(web, () -> servers, servers::getLast, 0, () -> {});
        Crowd crowd = new Crowd(Network.loopback(), threads, false, (number, room, swarm, ear) -> {
            String token = Testbed.token(minter, "bystander-" + number, room, Claims.Access.LISTENER);
            swarm.post(() -> {
                SwarmClient client = swarm.open();
                client.start(new SocketListener(client, setting, token, ear));
            });
        });
        System.out.println(crowd.join(Integer.parseInt(args[1]), Integer.parseInt(args[2]), Integer.parseInt(args[4])));
        while (true) {
            LockSupport.park();
        }
    }
}
