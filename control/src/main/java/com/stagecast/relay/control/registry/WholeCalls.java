package com.stagecast.relay.control.registry;

import com.stagecast.relay.core.census.Census;

/** Which of one broker's roll calls have come with every part. Any other says nothing of those whom it lacks. */
final class WholeCalls {
    private long call = -1;
    private long beganNs;
    private int parts;
    private int total;

    private long lastWhole = -1;
    private long wholeInARow;
    private long holdersNamedNs = Long.MIN_VALUE;
    private long allNamedNs = Long.MIN_VALUE;

    void onPart(Census.Part part, long nowNs) {
        if (part.call() != call) {
            call = part.call();
            beganNs = nowNs;
            parts = 0;
            total = 0;
        }
        total = Math.max(total, part.total());
        if (++parts == total) {
            wholeInARow = call == lastWhole + 1 ? wholeInARow + 1 : 1;
            lastWhole = call;
            holdersNamedNs = beganNs;
            allNamedNs = wholeInARow >= part.longestWait() ? beganNs : allNamedNs;
        }
    }

    /** When it was last known to have named all who are there. Each call names the holders, and the rest take turns. */
    long lastNs(boolean onlyHolders) {
        return onlyHolders ? holdersNamedNs : allNamedNs;
    }
}
