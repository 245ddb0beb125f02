package com.stagecast.relay.edge.whep;

/**
 * What this server has sent a cohort, for its players' reports.
 *
 * @param index of the last packet, or 0
 * @param afterSkip the index of the first packet since indexes were last skipped
 * @param place of the last packet
 */
record Sent(long index, long afterSkip, Timeline place) {
    static final Sent NOTHING = new Sent(0, 0, Timeline.EMPTY);

    Sent and(Packet packet) {
        long next = packet.index();
        return new Sent(next, next == index + 1 ? afterSkip : next, packet.place());
    }
}
