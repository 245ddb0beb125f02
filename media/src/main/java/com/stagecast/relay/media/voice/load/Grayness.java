package com.stagecast.relay.media.voice.load;

import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;

/**
 * Whether this server is <i>gray</i>: it cannot deliver on time, although most of its listeners' standbys could. Those
 * standbys then play as if it had failed. If they are in trouble too, the cell is overloaded, and only shedding helps.
 */
public final class Grayness {
    private final Counter episodes;
    private boolean suspect;
    private boolean gray;
    private long overloadNs = Long.MIN_VALUE / 2; // Standbys that the cover filled have time again as soon as it ends.
    private long wellNs;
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
        episodes.add(gray && !wasGray ? 1 : 0);
    }

    public boolean isGray() {
        return gray;
    }

    /** Whether the trouble, if there is any, is this server's own: most of its listeners' standbys have had time all along. */
    public boolean isAlone() {
        return nowNs - overloadNs >= Pace.MEMORY_NS;
    }
}
