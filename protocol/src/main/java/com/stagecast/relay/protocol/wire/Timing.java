package com.stagecast.relay.protocol.wire;

/** The time budgets that more than one role must agree on. */
public final class Timing {
    public static final long MS = 1_000_000;
    public static final long SECOND = 1000 * MS;

    /** No frame is played longer than this after its capture. */
    public static final long MAX_AGE_NS = 400 * MS;

    /** How long a broker may forward, counted on its own clock from when it asked. */
    public static final long BROKER_LEASE_NS = SECOND;

    /** What the registry adds to a wait that another machine's clock also measures. */
    public static final long CLOCK_MARGIN_NS = 20 * MS;

    /** How far apart any two servers' wall clocks are assumed to be, for as long as no round trip shows otherwise. */
    public static final long WALL_SKEW_NS = 20 * MS;

    /** The most that wall clocks may add to a frame's time between a broker and a voice server: the longest delay of a lane. */
    public static final long MAX_LEEWAY_NS = 250 * MS;

    /** Two monotonic clocks drift apart by at most one part in this many: twice what NTP may slew each. */
    public static final long DRIFT_DIVISOR = 1000;

    private Timing() {}
}
