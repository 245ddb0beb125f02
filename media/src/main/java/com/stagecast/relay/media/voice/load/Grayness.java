package com.stagecast.relay.media.voice.load;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Whether this server is <i>gray</i>: it cannot deliver on time, although most of its listeners' standbys could. Those
 * standbys then play as if it had failed. If they are in trouble too, the cell is overloaded, and only shedding helps.
 */
public final class Grayness {
    /** Trouble that ends sooner is a stall, for which nobody need move. */
    private static final long STALL_NS = Timing.MAX_AGE_NS;

    private final Counter episodes;
    private boolean suspect;
    private boolean gray;
    private long overloadNs = Long.MIN_VALUE / 2; // Standbys that the cover filled have time again as soon as it ends.
    private long grayNs = Long.MIN_VALUE / 2;
    private long wellNs;
    private long notLateNs;
    private long nowNs;

    public Grayness(Counters counters) {
        episodes = counters.get("gray_episodes_total");
    }

    /** Call it every {@link Pace#STEP_NS}. */
    public void step(Strain strain, boolean standbysHaveTime, long timeNs) {
        nowNs = timeNs;
        boolean wasGray = gray;
        boolean ails = strain.delivery() != Strain.Delivery.ON_TIME;
        overloadNs = ails && !standbysHaveTime ? nowNs : overloadNs;
        // Only a delay starts it. One that sheds in a calm network may be making room for its neighbours.
        boolean isLate = strain.delivery() == Strain.Delivery.LATE;
        suspect = isAlone() && (isLate || (suspect && ails));
        wellNs = suspect ? wellNs : nowNs;
        // Servers behind one queue notice it up to a round apart, and cover would fill it at the worst moment.
        gray = nowNs - wellNs >= Steps.ROUND_NS;
        grayNs = gray ? nowNs : grayNs;
        episodes.add(gray && !wasGray ? 1 : 0);
        notLateNs = gray && isLate ? notLateNs : nowNs;
    }

    public boolean isGray() {
        return gray;
    }

    /** Whether it has been gray within the time for which a full network is remembered. */
    public boolean wasGray() {
        return nowNs - grayNs < Pace.NETWORK_MEMORY_NS;
    }

    /** Whether each listener who pings is to move to its standby. That ends by itself once the rest are served on time. */
    public boolean sendsListenersAway() {
        return nowNs - notLateNs > STALL_NS;
    }

    /** Whether shedding can wait, because not every listener has yet pinged and been sent away. */
    public boolean expectsRelief() {
        return isAlone() && nowNs - notLateNs < STALL_NS + Pace.MEMORY_NS;
    }

    private boolean isAlone() {
        return nowNs - overloadNs >= Pace.MEMORY_NS;
    }
}
