package com.stagecast.relay.drill.scenario;

/** What a burst of loss is measured in. */
public enum Bursts {
    /** So many datagrams, however slowly they come. A client that sends more ends a burst sooner. */
    PACKETS,
    /** So long, however much is sent meanwhile. */
    TIME;

    /** The two are alike for a stream of one frame a datagram. */
    public static final int MS_A_PACKET = 20;
}
