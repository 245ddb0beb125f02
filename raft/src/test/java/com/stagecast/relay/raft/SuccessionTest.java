package com.stagecast.relay.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.raft.gate.History;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.net.Member;
import com.stagecast.relay.testing.RealTime;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

@RealTime
class SuccessionTest {
    @Test
    void picksTheLongestLogAndOneOfTwoThatAreEqual() {
        Standing longer = standing("m0", 3, 7, 20);
        Standing shorter = standing("m1", 3, 7, 19);
        Standing twin = standing("m1", 3, 7, 20);

        assertThat(Succession.isHeir(longer, List.of(shorter))).isTrue();
        assertThat(Succession.isHeir(shorter, List.of(longer))).isFalse();
        assertThat(Succession.isHeir(longer, List.of(twin))).isNotEqualTo(Succession.isHeir(twin, List.of(longer)));
    }

    @Test
    void disturbsNoLeaderThatAMajorityStillHears() {
        assertThat(Succession.isHeir(standing("m0", 3, 7, 20), List.of())).isFalse();
        assertThat(Succession.isHeir(standing("m0", 5, 7, 20), List.of(standing("m1", 5, 7, 19))))
                .isFalse();
    }

    @Test
    void staysOutOfAnElectionThatHasBegun() {
        assertThat(Succession.isHeir(standing("m0", 3, 7, 20), List.of(standing("m1", 3, 8, 19))))
                .isFalse();
    }

    private static Standing standing(String name, int groupSize, long term, long lastIndex) {
        List<Member> members = IntStream.range(0, groupSize)
                .mapToObj(i -> new Member("m" + i, "127.0.0.1:" + (i + 1)))
                .toList();
        return new Standing(
                name,
                term,
                TermIndex.valueOf(7, lastIndex),
                Standing.Disk.USED,
                true,
                true,
                false,
                members,
                History.FIRST,
                "",
                "");
    }
}
