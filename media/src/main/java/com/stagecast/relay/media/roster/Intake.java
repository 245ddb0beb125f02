package com.stagecast.relay.media.roster;

/**
 * The share of newcomers that the cell's doors should send on to this server. It is all of them until joins flood in.
 * The doors then tell the excess to wait, in an answer that they give anyway, so the server never hears from those.
 *
 * <p>It is a share and not a rate because no door knows how many newcomers the others see.
 */
public final class Intake {
    /** The whole, in thousandths. */
    static final int ALL = 1000;

    /** Clients that do not heed a door still come, and must not shut out those that do. */
    private static final int LEAST = 20;

    /** A few more than the server can take are sent on, so that it is never idle. */
    private static final double SURPLUS = 1.25;

    /** Those who hold a turn keep coming for 1.5 s, whatever the share. A quicker fall would overshoot, and idle the server. */
    private static final double STEEPEST_FALL = 0.8;

    /** For a server of up to 8,000 seats. A larger one is taken to have more cores. */
    private static final int JOINS_A_SECOND = 2000;

    private int share = ALL;
    private int taken;
    private int turnedAway;
    private boolean flooded;
    private boolean hasLine;

    public void onTaken() {
        taken++;
    }

    /** One who got no turn shows a flood. A stampede gets turns, which are quicker than a wait at the door. */
    public void onTurnedAway(boolean withTurn) {
        turnedAway++;
        flooded |= !withTurn;
        hasLine = true;
    }

    /** No join is being checked. Until then a line stands, even through a moment in which nobody is turned away. */
    public void onIdle() {
        hasLine = turnedAway > 0;
    }

    /**
     * How many of its free seats to offer until the next report: those that it could fill in a second. In a stampede time
     * is short and seats are not, so an empty server is worth no more than another. With a line at its door it goes by
     * what it has just taken, so that a cold or slow server does not collect the crowd.
     */
    int offer(int free, int seats) {
        int most = Math.min(free, Math.max(JOINS_A_SECOND, seats / 4));
        return hasLine || share < ALL ? Math.min(most, (taken + 1) * Peers.REPORTS_A_SECOND) : most;
    }

    /**
     * Corrects the share by what has happened since the last call. It doubles only once the line has gone: while the line refills
     * nobody is turned away, and doubling then would bring the flood back.
     */
    int nextShare() {
        if (flooded || share < ALL) {
            double rise = hasLine ? SURPLUS : 2;
            double factor = turnedAway == 0 ? rise : Math.max(STEEPEST_FALL, SURPLUS * taken / (taken + turnedAway));
            share = Math.clamp(Math.round(share * factor), LEAST, ALL);
        }
        taken = 0;
        turnedAway = 0;
        flooded = false;
        return share;
    }
}
