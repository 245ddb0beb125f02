package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.system.web.Show.Packet;
import com.stagecast.relay.testing.Slow;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Slow
class WhepPackingTest {
    private static final String RED = "a=rtpmap:63 red/48000/2\na=fmtp:63 111/111\n";

    @ParameterizedTest
    @CsvSource({"'', 3", "a=maxptime:40, 2", "a=fmtp:111 minptime=10;maxptime=20, 1"})
    void packsAsTheServerBundlesWithinWhatTheOfferPermits(String line, int frames) throws Exception {
        Show show = new Show(1, 3, line);
        show.packets.clear();
        show.run(5000);

        assertThat(show.packets).extracting(Packet::frames).containsOnly(frames);
        assertThat(show.missingFrames()).isZero();
        show.assertSafe();
    }

    @Test
    void packsOnlyWhileTheServerIsLoaded() throws Exception {
        Show show = new Show(2);
        assertThat(show.packets.getLast().frames()).isEqualTo(1);

        show.cluster.node(show.owner.name()).process().setLoad(0.75);
        show.run(2000);
        assertThat(show.packets.getLast().frames()).isEqualTo(3);

        show.cluster.node(show.owner.name()).process().setLoad(0.1);
        show.run(10_000);
        assertThat(show.packets.getLast().frames()).isEqualTo(1);
        assertThat(show.missingFrames()).isZero();
    }

    @Test
    void aHandOffLeavesNoHoleInTheSequenceAndNoPacketWithTwoSpeakers() throws Exception {
        Show show = new Show(3, 3, "");
        for (int turn = 0; turn < 6; turn++) {
            show.cluster.ok(new Write.GrantFloor(Show.ROOM, turn % 2 == 0 ? "ben" : "ana"));
            show.run(2000 + 20 * turn);
        }

        assertThat(show.packets.getLast().index() - show.packets.getFirst().index())
                .isEqualTo(show.packets.size() - 1);
        assertThat(show.packets).extracting(Packet::speakers).containsOnly("a", "b");
        show.assertSafe();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 9, 18, 27, 36, 45, 54})
    void theStandbyCutsWhereTheOwnerDidAndReportsUnderIndexesOfItsOwn(int laterMs) throws Exception {
        Show show = new Show(4, 3, "");
        show.run(10_000 + laterMs);
        show.packets.clear();
        show.run(500);
        long reports = show.reportsOpened();
        show.edges.kill(show.owner);
        show.run(10_000);

        Packet first = show.packets.getFirst();
        assertThat(show.packets)
                .as("where each packet ends")
                .allMatch(each -> ((each.timestamp() - first.timestamp()) / 960 + each.frames()) % 3 == 0);
        Packet standbysFirst = show.packets.stream()
                .filter(each -> !each.from().equals(first.from()))
                .findFirst()
                .orElseThrow();
        assertThat(show.packets).allMatch(each -> each.frames() == 3 || each.equals(standbysFirst));
        show.assertEachTakeoverSkipsAtMost(Show.DOUBTFUL_FRAMES + 2); // two may have waited for their packet
        assertThat(show.gapMs()).isLessThan(140);
        assertThat(reports).isPositive().isLessThan(show.reportsOpened());
        assertThat(show.phone.counters().dropped("forged_or_replayed").value()).isZero();
        assertThat(show.counter(show.standby, "rtcp_reports_total:received")).isPositive();
        assertThat(show.counter(show.standby, "whep_repairs_total:copy"))
                .as("the jump in the sequence is not taken for loss")
                .isZero();
        show.assertSafe();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", RED})
    void aPlayerThatReportsLossGetsEachPacketTwiceUntilItHasNone(String lines) throws Exception {
        Show show = new Show(5, 3, lines);
        SplittableRandom random = new SplittableRandom(5);
        show.losesAudio = () -> random.nextInt(10) == 0;
        show.run(15_000);
        show.packets.clear();
        show.run(25_000);

        assertThat(show.missingFrames()).as("of 1,250, where 125 were dropped").isLessThan(35);
        assertThat(show.packets).allMatch(packet -> packet.arrivalNs() - packet.captureNs() < Timing.MAX_AGE_NS);

        show.losesAudio = () -> false;
        show.run(45_000);
        String counter = lines.isEmpty() ? "whep_repairs_total:copy" : "whep_repairs_total:red";
        long repairs = show.counter(show.owner, counter);
        show.run(5000);
        assertThat(show.counter(show.owner, counter)).isPositive().isEqualTo(repairs);
    }
}
