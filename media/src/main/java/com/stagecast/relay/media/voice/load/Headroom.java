package com.stagecast.relay.media.voice.load;

/** Whether a thread, and the network, would bear more listeners: now, and after the loss of a machine. */
public final class Headroom {
    /** Leaves time for the claims and handshakes that a lost neighbour brings with its listeners. */
    private static final double ADMIT_BELOW_LOAD = 0.8;

    /** Where no larger bundle is left, the rest of the core is for pings, refusals and its own changes of speed. */
    private static final double LAST_RESORT_LOAD = 0.73;

    private final Pace pace;
    private final LoadEstimate estimate;
    private double measuredSeats;
    private long fullUntilNs;
    private long nowNs;

    public Headroom(Pace pace) {
        this.pace = pace;
        estimate = pace.estimate;
    }

    /** Whether a newcomer would harm those who are seated. */
    public boolean isFull() {
        return nowNs < fullUntilNs || pace.isCongestedForAll();
    }

    /** Whether so many times the listeners would force a larger bundle than the usual one. */
    public boolean lacksTimeFor(double growth) {
        return estimate.audioLoadAt(pace.usualStep) * growth > Pace.NO_SLACK_LOAD;
    }

    /**
     * Call it after each {@link Pace#adapt}.
     *
     * @param growth by what factor the loss of the worst machine would multiply the listeners
     */
    public void step(int seated, int joining, double growth, long timeNs) {
        long elapsedNs = Math.min(timeNs - nowNs, Steps.ROUND_NS);
        nowNs = timeNs;
        // A listener shows in the load some three rounds after it was seated.
        measuredSeats += (seated - measuredSeats) * Pace.STEP_NS / (3.0 * Steps.ROUND_NS);
        double unmeasured = Math.clamp((seated + joining) / Math.max(1, measuredSeats), 1, 1 / ADMIT_BELOW_LOAD);
        if (pace.sheds()
                || estimate.audioLoadAt(Steps.MOST_FRAMES) * growth > ADMIT_BELOW_LOAD
                || estimate.leastAudioLoad() * growth * unmeasured > LAST_RESORT_LOAD) {
            // It stays full for as long as it has been, so a rush's own cost is soon forgotten and the speech's is not.
            fullUntilNs = Math.min(nowNs + Pace.MEMORY_NS, Math.max(nowNs, fullUntilNs) + 2 * elapsedNs);
        }
    }
}
