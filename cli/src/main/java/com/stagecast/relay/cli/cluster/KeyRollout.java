package com.stagecast.relay.cli.cluster;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.local.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Finds out whether every node has taken a change of the cluster's keys. */
final class KeyRollout {
    /** Time for a joined server to renew, or for the registry to forget one that has gone. */
    private static final long JOINED_WITHIN_NS = Joined.LAPSES_AFTER_NS + 10 * Timing.SECOND;

    private static final Duration RETRY_AFTER = Duration.ofMillis(500);

    private KeyRollout() {}

    static void requireEverywhere(ClusterDir dir, int serial) throws IOException, InterruptedException {
        Pattern current = Pattern.compile("(?m)^stagecast_key_serial\\{.*} " + serial + "\\.0$");
        List<String> behind = dir.read().nodes().parallelStream()
                .filter(node -> !current.matcher(
                                LocalCluster.probe(node.addressOf(NodeConfig.Service.METRICS), "/metrics"))
                        .find())
                .map(NodeConfig::name)
                .toList();
        if (!behind.isEmpty()) {
            throw new Failure("the metrics of " + String.join(", ", behind) + " do not show key serial " + serial
                    + ". Copy them their files, or give --force.");
        }
        if (dir.secrets().allowsJoins()) {
            awaitJoinedServers(dir, serial);
        }
    }

    private static void awaitJoinedServers(ClusterDir dir, int serial) throws IOException, InterruptedException {
        try (ApiClient api = dir.adminClient()) {
            long startNs = System.nanoTime();
            for (String doubt = doubt(api, serial); !doubt.isEmpty(); doubt = doubt(api, serial)) {
                if (System.nanoTime() - startNs > JOINED_WITHIN_NS) {
                    throw new Failure(doubt + ", or give --force.");
                }
                Thread.sleep(RETRY_AFTER);
            }
        }
    }

    /** Empty once every joined server has the serial. */
    private static String doubt(ApiClient api, int serial) {
        return switch (api.call(new Read.GetCluster())) {
            case Answer.Failed<ClusterInfo> failed ->
                "the registry does not say which servers have joined (" + failed.message()
                        + "). Try again when it answers";
            case Answer.Ok<ClusterInfo>(ClusterInfo cluster) -> {
                String behind = cluster.nodes().stream()
                        .filter(node ->
                                Joined.isName(node.name()) && node.vitals().keySerial() != serial)
                        .map(ClusterInfo.NodeInfo::name)
                        .collect(Collectors.joining(", "));
                yield behind.isEmpty()
                        ? ""
                        : "the registry has not heard of key serial " + serial + " from " + behind
                                + ". See their logs and their cell's directory, or stop them";
            }
        };
    }
}
