package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.media.stream.Complaint;
import com.stagecast.relay.protocol.listen.Sequencer;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * How far a broker believes a {@link Complaint}. Anybody can make one up, and each that is believed starts a new take for the
 * whole room. So it takes a reason of the broker's own to think that there may be such a mark, and then only so many count.
 */
final class StrayMarks {
    /** Far more than another broker gives out while this one's source cannot show it. A mark beyond that takes several complaints. */
    private static final long OF_OTHER_LANE = 256 * Checkpoint.STEP;

    /** What the brokers before this one may have given out while the registry was down: over 300,000 changes of source. */
    private static final long OF_FORMER_TENURES = 1_048_576 * Checkpoint.STEP;

    private static final Allowance.Rate RATE = new Allowance.Rate(10 * Timing.SECOND, 50 * Timing.SECOND);

    /** Clients' and servers' complaints are counted apart, so that no client can use up the servers' share. */
    private final Credit ofClients = new Credit();

    private final Credit ofServers = new Credit();

    private static final class Credit {
        /** How far above the checkpoint a mark may be. */
        long reach;

        long spentUntilNs;
    }

    /** The live source is not known to be live at the other broker too. */
    void onAlone() {
        allow(OF_OTHER_LANE);
    }

    /** The checkpoint may lack numbers that this broker's predecessors gave out. */
    void onPastMissing() {
        allow(OF_FORMER_TENURES);
    }

    private void allow(long reach) {
        ofClients.reach = Math.max(ofClients.reach, reach);
        ofServers.reach = Math.max(ofServers.reach, reach);
    }

    /**
     * The sequence that the live source must now pass, or 0.
     *
     * @param own how far that source has come
     * @param known the checkpoint's sequence
     * @param mayGuess whether the source may be put above numbers that are not known to be whose
     */
    long toPass(Complaint complaint, long own, long known, boolean mayGuess, long nowNs) {
        Credit credit = complaint.ofClient() ? ofClients : ofServers;
        long reach = mayGuess ? credit.reach : 0;
        long mark = Math.min(complaint.mark().sequence(), known + reach);
        if (mark <= own + Sequencer.MAX_WAITING || RATE.isSpent(credit.spentUntilNs, nowNs)) {
            return 0;
        }
        credit.spentUntilNs = RATE.spend(credit.spentUntilNs, nowNs);
        credit.reach -= reach;
        return mark;
    }
}
