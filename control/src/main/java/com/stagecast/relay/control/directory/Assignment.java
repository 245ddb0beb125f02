package com.stagecast.relay.control.directory;

import java.util.List;

/**
 * A listener's assignment to this cell.
 *
 * @param holders who claims it. Two may for a moment, while the listener moves to its standby; so no order between
 *     their claims and releases is needed. With none, it is not listed.
 * @param lapsedAtSweep how many sweeps had passed when it lost its last holder
 */
public record Assignment(long generation, List<Tenure> holders, long lapsedAtSweep) {
    public boolean isListed() {
        return !holders.isEmpty();
    }

    /** The server that claimed it last, or the empty name. */
    public String server() {
        return holders.isEmpty() ? "" : holders.getLast().server();
    }
}
