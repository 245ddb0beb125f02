package com.stagecast.relay.control.registry.audience;

import com.stagecast.relay.control.counts.CountCopy;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;

/**
 * The most listeners that a room has had at once. A cell that listeners are leaving goes on counting them for a while after
 * they have arrived in another, so its count is never added to the others' of the same moment.
 */
final class Peak {
    /** A cell has stopped counting a listener this long after it left. */
    private static final long LINGERS_NS = 10 * Timing.SECOND;

    private long certain;

    /** The highest sums of this period and the last. A cell in them may have died or lost its feed, and not been missed yet. */
    private long inThisPeriod;

    private long inLastPeriod;
    private long periodBegunNs;
    /** The highest sum that was thrown away because a cell had failed. */
    private long doubted;

    private List<String> failedCells = List.of();

    private List<String> leftCells = List.of();
    private long stayingEarlier;
    private long earlierNs;

    /**
     * @param largest the highest count of any one cell
     * @param staying the count of the cells that are not being left
     * @param leaving that of the others, which admit nobody
     * @param cells those others
     * @param failed those of them whose listeners may have begun to leave unnoticed
     */
    void add(long largest, long staying, long leaving, List<String> cells, List<String> failed, long nowNs) {
        certain = Math.max(certain, largest);
        if (!failedCells.containsAll(failed)) {
            doubted = Math.max(doubted, most());
            inThisPeriod = 0;
            inLastPeriod = 0;
        } else if (nowNs - periodBegunNs > CountCopy.LAPSES_AFTER_NS) {
            periodBegunNs = nowNs;
            certain = Math.max(certain, inLastPeriod);
            inLastPeriod = inThisPeriod;
            inThisPeriod = 0;
        }
        failedCells = failed;
        inThisPeriod = Math.max(inThisPeriod, staying);
        addThoseYetToMove(staying, leaving, cells, nowNs);
    }

    long most() {
        return Math.max(certain, Math.max(inLastPeriod, inThisPeriod));
    }

    boolean mayBeTooLow() {
        return doubted > most();
    }

    /** Whoever is still in a cell that is being left had not moved by the earlier count. */
    private void addThoseYetToMove(long staying, long leaving, List<String> cells, long nowNs) {
        if (cells.equals(leftCells)) {
            if (nowNs - earlierNs < LINGERS_NS) {
                return;
            }
            certain = Math.max(certain, stayingEarlier + leaving);
        }
        leftCells = cells;
        stayingEarlier = staying;
        earlierNs = nowNs;
    }
}
