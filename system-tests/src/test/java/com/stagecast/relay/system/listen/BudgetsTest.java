package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.admit.AdmissionQueue;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.sdk.locate.Locator;
import com.stagecast.relay.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/** The waits of each slowest way, one after another, fit its limit. */
class BudgetsTest {
    private static final long FRAME_NS = 20 * MS;
    private static final long DEAD_DOOR_NS = Budgets.DOOR_ROUND_NS * 5 / 4;

    @Test
    void aStandbyThatStartsUnaskedReachesAFarListenerWithinTheGap() {
        long bundleNs = Pace.MOST_FRAMES * FRAME_NS;
        long detectionNs = Budgets.ABSENT_AFTER_NS + Budgets.ROLL_CALL_NS;

        assertThat(bundleNs + detectionNs + 150 * MS).isLessThan(Budgets.GAP_NS);
    }

    @Test
    void aRequestForCoverCanBeLostOnceWithinTheGap() {
        assertThat(Budgets.LONGEST_DETOUR_NS + Budgets.COVER_AGAIN_NS + FRAME_NS)
                .isLessThan(Budgets.GAP_NS);
    }

    @Test
    void aNearListenerJoinsInTwoSecondsPastADeadDoorCellAndServerAndThroughASecondsQueue() {
        long rttNs = 50 * MS;

        assertThat(DEAD_DOOR_NS + Locator.shortWaitNs(rttNs) + joinPastADeadCellNs(rttNs))
                .isLessThan(2 * SECOND);
    }

    @Test
    @KnownIssue("the join's time")
    void aNearListenerJoinsInTwoSecondsPastADeadDoorCellAndServerAndThroughAFullQueue() {
        long rttNs = 50 * MS;
        long restOfQueueNs = AdmissionQueue.LONGEST_WAIT_NS - SECOND;

        assertThat(DEAD_DOOR_NS + Locator.shortWaitNs(rttNs) + joinPastADeadCellNs(rttNs) + restOfQueueNs)
                .as("the join's time")
                .isLessThan(2 * SECOND);
    }

    @Test
    void aLostRegionsListenerHearsInFiveSecondsThoughAHelloIsLostAndItsRoomIsNewToTheNextCell() {
        long rttNs = 100 * MS;
        long noticeNs = Budgets.LONGEST_DETOUR_NS
                + Math.max(Budgets.SEARCH_WITHOUT_STANDBY_NS, Budgets.SEARCH_DESPITE_STANDBY_NS + rttNs);
        long lostHelloNs = Budgets.FIRST_ANSWER_WAIT_NS + 2 * rttNs;

        assertThat(noticeNs + DEAD_DOOR_NS + lostHelloNs + Budgets.FEED_WAIT_NS + joinPastADeadCellNs(rttNs))
                .isLessThan(5 * SECOND);
    }

    @Test
    void aCellThatAnswersButPlaysNothingIsLeftInFiveSeconds() {
        assertThat(Budgets.LEAVE_CELL_AFTER_NS + SECOND + joinPastADeadCellNs(100 * MS))
                .isLessThan(5 * SECOND);
    }

    @Test
    void aJoinThatItsClientGaveUpIsGoneInTenSeconds() {
        assertThat(AdmissionQueue.DEADLINE_NS + Budgets.FEED_WAIT_NS + Budgets.COMMIT_WAIT_NS + Budgets.FIRST_LEASE_NS)
                .isLessThan(10 * SECOND);
    }

    @Test
    void aListenerWaitsOutAFullQueuesRetryDelayAtItsServer() {
        assertThat(AdmissionQueue.RETRY_NS * 9 / 8).isLessThan(Budgets.LONGEST_REST_NS);
    }

    /** Two doors, a probe and a hello, two rounds for the silent cell, and a second in a queue. */
    private static long joinPastADeadCellNs(long rttNs) {
        return 4 * rttNs + 2 * Locator.shortWaitNs(rttNs) + SECOND;
    }
}
