package com.stagecast.relay.cli.admin;

import com.stagecast.relay.cli.Failure;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/** Waits until a cluster has been free of faults for a time, and says meanwhile what it waits for. */
final class ClusterWatch {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    private final Source source;
    private final int withinS;

    interface Source {
        ClusterInfo look() throws IOException;

        long nowNs();

        void pause(Duration time) throws InterruptedException;

        void note(String message);
    }

    /** The first and the last look of a time without faults. */
    record Spell(ClusterInfo first, ClusterInfo last) {}

    /** @param withinS how long each wait may find faults */
    ClusterWatch(Source source, int withinS) {
        this.source = source;
        this.withinS = withinS;
    }

    static Source through(Api api) {
        return new Source() {
            @Override
            public ClusterInfo look() throws IOException {
                return api.call(new Read.GetCluster());
            }

            @Override
            public long nowNs() {
                return System.nanoTime();
            }

            @Override
            public void pause(Duration time) throws InterruptedException {
                Thread.sleep(time);
            }

            @Override
            public void note(String message) {
                api.note(message);
            }
        };
    }

    /**
     * Throws a {@link Failure} that begins with {@code otherwise} if faults outlast the limit. No answer is a fault too.
     *
     * @param inSpell the faults that show only over the whole time
     */
    Spell await(
            String otherwise,
            int forS,
            Function<ClusterInfo, List<String>> inLook,
            Function<Spell, List<String>> inSpell)
            throws IOException, InterruptedException {
        long startNs = source.nowNs();
        long wellSinceNs = startNs;
        ClusterInfo first = null;
        List<String> said = List.of();
        while (true) {
            List<String> faults;
            try {
                ClusterInfo now = source.look();
                if (first == null) {
                    first = now;
                    wellSinceNs = source.nowNs();
                }
                faults = inLook.apply(now);
                if (faults.isEmpty() && source.nowNs() - wellSinceNs >= forS * Timing.SECOND) {
                    Spell spell = new Spell(first, now);
                    faults = inSpell.apply(spell);
                    if (faults.isEmpty()) {
                        return spell;
                    }
                }
            } catch (Failure e) {
                faults = List.of("the API does not answer: " + e.getMessage());
            }
            if (!faults.isEmpty()) {
                if (source.nowNs() - startNs >= withinS * Timing.SECOND) {
                    throw new Failure(otherwise + ": " + String.join("; ", faults));
                } else if (!faults.equals(said)) {
                    source.note("waiting, since " + String.join("; ", faults));
                }
                first = null;
            }
            said = faults;
            source.pause(LOOK_EVERY);
        }
    }
}
