package com.stagecast.relay.recorder;

import java.util.ArrayList;
import java.util.List;

/** The frames that a tape has lately had. It forgets the oldest, and so says no when in doubt. */
final class SeenFrames {
    private static final int MOST_RUNS = 64;

    private final List<Run> runs = new ArrayList<>();

    private static final class Run {
        final long grant;
        final long first;
        long last;

        Run(long grant, long first) {
            this.grant = grant;
            this.first = first;
            last = first;
        }
    }

    boolean has(long grant, long sequence) {
        for (int i = runs.size() - 1; i >= 0; i--) {
            Run run = runs.get(i);
            if (run.grant == grant && sequence >= run.first && sequence <= run.last) {
                return true;
            }
        }
        return false;
    }

    void add(long grant, long sequence) {
        for (int i = runs.size() - 1; i >= 0; i--) {
            Run run = runs.get(i);
            if (run.grant == grant && sequence >= run.first && sequence <= run.last + 1) {
                run.last = Math.max(run.last, sequence);
                return;
            }
        }
        if (runs.size() == MOST_RUNS) {
            runs.removeFirst();
        }
        runs.add(new Run(grant, sequence));
    }
}
