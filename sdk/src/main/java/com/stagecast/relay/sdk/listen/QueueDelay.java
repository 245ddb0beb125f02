package com.stagecast.relay.sdk.listen;

/** How much longer than the quickest one a server's last audio datagram took, which is time spent in queues. */
final class QueueDelay {
    /** The quickest is forgotten at this rate, which outruns any clock's drift and follows a change of route. */
    private static final int FORGET_DIVISOR = 200;

    private long quickestNs = Long.MAX_VALUE;
    private long arrivedNs;
    private long delayNs;

    void onArrival(long stampUs, long nowNs) {
        long transitNs = nowNs - stampUs * 1000; // offset by the two clocks' difference, which cancels out
        quickestNs = quickestNs == Long.MAX_VALUE
                ? transitNs
                : Math.min(transitNs, quickestNs + (nowNs - arrivedNs) / FORGET_DIVISOR);
        arrivedNs = nowNs;
        delayNs = transitNs - quickestNs;
    }

    int ms() {
        return (int) Math.max(0, Math.min(delayNs / 1_000_000, Short.MAX_VALUE));
    }
}
