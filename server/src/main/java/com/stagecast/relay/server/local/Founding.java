package com.stagecast.relay.server.local;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.server.ClusterDir;
import java.io.IOException;
import java.time.Duration;

/** Does what {@code stagecast cluster found} does, for a program that has just started a new cluster's nodes. */
public final class Founding {
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /** Throws if there is no use in waiting on. */
    interface Check {
        void run() throws IOException;
    }

    private Founding() {}

    public static void found(ClusterDir dir) throws IOException {
        found(dir, () -> {});
    }

    static void found(ClusterDir dir, Check meanwhile) throws IOException {
        long startNs = System.nanoTime();
        try (ApiClient api = dir.adminClient()) {
            while (api.call(new Write.FoundCluster()) instanceof Answer.Failed<Write.Change> failed) {
                meanwhile.run();
                if (!failed.problem().isRetryable() || System.nanoTime() - startNs > PATIENCE.toNanos()) {
                    throw new IOException("the cluster could not be founded: " + failed.message());
                }
            }
        }
    }
}
