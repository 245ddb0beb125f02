package com.stagecast.relay.raft.gate;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.raft.gate.Standing.Disk;
import com.stagecast.relay.raft.net.Member;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

/** The gate of member a, whose own log ends at entry 5 of term 1. */
class GateTest {
    private static final Duration LATER = Gate.VOTE_LIFE.plusMillis(1);
    private static final TermIndex LONGEST = entry(99, 99);

    private final Gate gate = new Gate();
    private List<Member> members = members("a", "b", "c");

    @Test
    void takesNoPartUntilEveryoneHasAnsweredTwice() {
        twice(LATER, leader("b", 2, 9));
        assertThat(gate.hasFloor()).isFalse();
        assertThat(gate.waitingFor()).isEqualTo("an answer from c");

        once(LATER, follower("b", 2, 9), follower("c", 2, 7));
        assertThat(gate.hasFloor()).isFalse();
        assertThat(gate.allowsVote(false, 99, LONGEST)).isFalse();
        once(LATER, follower("b", 2, 9), follower("c", 2, 7));
        assertThat(gate.hasFloor()).isTrue();
    }

    @Test
    void votesOnlyInNewTermsAndForLogsThatHaveAllItMayHaveAcknowledged() {
        twice(Duration.ZERO, follower("b", 2, 9), follower("c", 2, 7));

        assertThat(gate.allowsVote(false, 3, entry(2, 9))).isTrue();
        assertThat(gate.allowsVote(false, 3, entry(2, 8))).isFalse();
        assertThat(gate.allowsVote(false, 2, entry(2, 9))).isFalse();
        assertThat(gate.minimumTerm()).isEqualTo(2);
    }

    @Test
    void opensAtOnceOnlyOverADiskThatHoldsAllItsMemberRemembersAndNeverVotesTwice() {
        Memory memory = new Memory(true, 3, entry(2, 9));

        Gate reopened = memory.gateFor(entry(2, 9), Gate::new);
        assertThat(reopened.isCaughtUp()).isTrue();
        assertThat(reopened.allowsVote(false, 3, LONGEST)).isFalse();
        assertThat(reopened.allowsVote(false, 4, LONGEST)).isTrue();
        assertThat(memory.gateFor(entry(2, 8), Gate::new).hasFloor()).isFalse();
        assertThat(memory.gateFor(entry(1, 12), Gate::new).hasFloor()).isFalse();
        assertThat(Memory.NONE.gateFor(LONGEST, Gate::new).hasFloor()).isFalse();
    }

    @Test
    void isCaughtUpOnceItsOwnDiskHasReachedTheFloor() {
        twice(Duration.ZERO, follower("b", 2, 9), follower("c", 2, 7));

        gate.onSynced(entry(2, 8));
        assertThat(gate.isCaughtUp()).isFalse();
        gate.onSynced(entry(2, 9));
        assertThat(gate.isCaughtUp()).isTrue();
    }

    @Test
    void forgetsAnEntryThatNobodyHasHadForTwoRounds() {
        twice(LATER, follower("b", 2, 9), follower("c", 2, 7));

        once(LATER, follower("b", 2, 7), follower("c", 2, 7));
        assertThat(gate.allowsVote(false, 3, entry(2, 7))).isFalse();
        once(LATER, follower("b", 2, 7), follower("c", 2, 7));
        assertThat(gate.allowsVote(false, 3, entry(2, 7))).isTrue();
    }

    @Test
    void aMajorityStandsInForAllOnlyWithItsLeaderAndAfterOldVotesHaveLapsed() {
        members = members("a", "b", "c", "d", "e");
        Standing restarted =
                new Standing("d", 2, entry(2, 9), Disk.USED, false, false, false, members, History.FIRST, "", "");

        twice(Gate.VOTE_LIFE, leader("b", 2, 9), follower("c", 2, 9), follower("d", 2, 9));
        twice(LATER, follower("b", 2, 9), follower("c", 2, 9), follower("d", 2, 9));
        twice(LATER, leader("b", 2, 9), follower("c", 2, 9), follower("d", 3, 9));
        twice(LATER, leader("b", 2, 9), follower("c", 2, 9), restarted);
        assertThat(gate.hasFloor()).isFalse();

        twice(LATER, leader("b", 2, 9), follower("c", 2, 9), follower("d", 2, 9));
        assertThat(gate.hasFloor()).isTrue();
    }

    @Test
    void asksTheMembersOfTheLongestLogAndNotOfItsOwn() {
        Standing newer = new Standing(
                "b", 2, entry(2, 9), Disk.USED, true, true, false, members("a", "b", "d"), History.FIRST, "", "");
        twice(LATER, newer, follower("c", 1, 6));

        assertThat(gate.waitingFor()).isEqualTo("an answer from d");
    }

    @Test
    void electsNobodyWhenMostDisksAreEmptyOrDamaged() {
        twice(
                LATER,
                new Standing("b", 0, Standing.NOTHING, Disk.EMPTY, false, false, false, members, History.FIRST, "", ""),
                new Standing("c", 1, entry(1, 2), Disk.DAMAGED, false, false, false, members, History.FIRST, "", ""));
        gate.onSynced(LONGEST);

        assertThat(gate.allowsVote(false, 99, LONGEST)).isFalse();
        assertThat(gate.isCaughtUp()).isFalse();
        assertThat(gate.waitingFor()).contains("records recover");
    }

    private void twice(Duration uptime, Standing... others) {
        once(uptime, others);
        once(uptime, others);
    }

    private void once(Duration uptime, Standing... others) {
        Standing self =
                new Standing("a", 1, entry(1, 5), Disk.USED, false, false, false, members, History.FIRST, "", "");
        gate.onCensus(new Census(self, List.of(others), members), uptime);
    }

    private Standing leader(String name, long term, long index) {
        return new Standing(
                name, term, entry(term, index), Disk.USED, true, true, true, members, History.FIRST, "", "");
    }

    private Standing follower(String name, long term, long index) {
        return new Standing(
                name, term, entry(term, index), Disk.USED, true, true, false, members, History.FIRST, "", "");
    }

    private static TermIndex entry(long term, long index) {
        return TermIndex.valueOf(term, index);
    }

    private static List<Member> members(String... names) {
        return Stream.of(names).map(name -> new Member(name, name + ":1")).toList();
    }
}
