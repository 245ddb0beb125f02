package com.stagecast.relay.cli.cluster;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.server.ClusterDir;
import java.io.IOException;
import java.time.Duration;

/** Puts the token keys that have been replaced on the cluster's deny-list. */
final class KeyRetirement {
    /** Nodes look at their key set every 2 s, so they may not trust a key that was rotated just now. */
    private static final Duration NEW_KEY_TRUSTED_WITHIN = Duration.ofSeconds(5);

    private static final Duration RETRY_AFTER = Duration.ofMillis(250);

    private KeyRetirement() {}

    static void tellRegistry(ClusterDir dir) throws IOException, InterruptedException {
        try (ApiClient api = dir.adminClient()) {
            long untilNs = System.nanoTime() + NEW_KEY_TRUSTED_WITHIN.toNanos();
            for (String thumbprint : dir.tokenKeys().replacedThumbprints()) {
                while (api.call(new Write.RetireTokenKey(thumbprint)) instanceof Answer.Failed<Write.Change> failed) {
                    if (failed.problem() != Problem.UNAUTHENTICATED || System.nanoTime() - untilNs > 0) {
                        throw new Failure("the old keys are out of " + dir.jwksFile()
                                + ", but the registry has not put them on its deny-list (" + failed.message()
                                + "). Copy that file to every host, and run this again while the cluster is up");
                    }
                    Thread.sleep(RETRY_AFTER);
                }
            }
        }
    }
}
