package com.stagecast.relay.control.registry;

import com.stagecast.relay.core.census.Census;

/** Which of one broker's roll calls have come with every part. Any other says nothing of those whom it lacks. */
final class WholeCalls {
    private long call = -1;
    private long beganNs;
    private int parts;
    private int total;
    private long lastNs = Long.MIN_VALUE;

    void onPart(Census.Part part, long nowNs) {
        if (part.call() != call) {
            call = part.call();
            beganNs = nowNs;
            parts = 0;
            total = 0;
        }
        total = Math.max(total, part.total());
        if (++parts == total) {
            lastNs = beganNs;
        }
    }

    /** When the last whole one began. */
    long lastNs() {
        return lastNs;
    }
}
