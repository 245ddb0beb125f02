package com.stagecast.relay.core.directory;

/**
 * A generation orders a participant's sessions. It is the time of a device's first join in microseconds, but for its last two
 * digits, which rise with each join in which that device shows its receipt. So a device keeps its rank among the participant's
 * devices wherever it moves. One that runs out of digits goes on as a device that came a moment later.
 */
public final class Generations {
    /** How many generations one device has. */
    public static final int PER_DEVICE = 100;

    private Generations() {}

    /** When its device first joined, by the clock of the server that it joined. */
    public static long firstJoinedMs(long generation) {
        return generation / 1000;
    }

    public static boolean areOfOneDevice(long one, long other) {
        return one / PER_DEVICE == other / PER_DEVICE;
    }

    public static long lastOfDevice(long generation) {
        return (generation / PER_DEVICE + 1) * PER_DEVICE - 1;
    }
}
