package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.browser.WhepPlayer;
import com.stagecast.relay.system.web.Show.Packet;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stock WHEP player whose server is taken for absent, while its packets still get through. */
@Slow
class WhepRepeatsTest {
    private static final long HOP_NS = Timing.MS / 10;

    @ParameterizedTest
    @CsvSource({"45, 0", "100, 0", "300, 0", "0, 45", "0, 100", "0, 300", "150, 150"})
    void getsNoFrameTwiceFromASlowServerAndItsStandby(long outMs, long inMs) throws Exception {
        Show show = new Show(1);
        List<Address> owner = List.of(show.owner.addressOf(Role.VOICE), Show.portOf(show.owner));
        show.cluster
                .world()
                .setNetwork((from, to, _, arrive) -> arrive.accept(
                        HOP_NS + (owner.contains(from) ? outMs : owner.contains(to) ? inMs : 0) * Timing.MS));
        show.run(4000);

        assertEachFrameOnce(show);
    }

    @Test
    void norWhenItsServerWakesAtAnyMomentOfATakeover() throws Exception {
        Show show = new Show(1);
        for (int pauseMs = 30; pauseMs < 130; pauseMs++) {
            show.edges.pause(show.owner, pauseMs * Timing.MS);
            show.run(701);
        }

        assertEachFrameOnce(show);
    }

    /** The two servers place that speaker differently, so a jitter buffer would not know a repeat. */
    @ParameterizedTest
    @ValueSource(longs = {0, 10, 20, 30})
    void norOfASpeakerWhoBeginsWhileItsServerIsUnheard(long afterMs) throws Exception {
        Show show = new Show(1);
        handOffAndGoUnheard(show, afterMs);

        assertEachFrameOnce(show);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 10, 20, 30, 200})
    void redundantAudioHasTheTimestampsThatItsServerGaveIt(long afterMs) throws Exception {
        Show show = new Show(1, 0, WhepPlayer.TAKES_RED);
        handOffAndGoUnheard(show, afterMs);

        assertThat(show.counter(show.standby, "whep_takeovers_total")).isPositive();
        assertThat(show.packets.stream()
                        .filter(Packet::accepted)
                        .map(Packet::timestamp)
                        .distinct())
                .hasSameSizeAs(show.played());
    }

    private static void handOffAndGoUnheard(Show show, long afterMs) {
        AtomicBoolean isUnheard = new AtomicBoolean();
        AtomicBoolean losesMarks = new AtomicBoolean();
        show.cluster.world().setNetwork((from, to, _, arrive) -> {
            boolean isMark = to.equals(show.standby.addressOf(Role.VOICE));
            if (!from.equals(show.owner.addressOf(Role.VOICE))) {
                arrive.accept(HOP_NS);
            } else if (!(isMark ? losesMarks : isUnheard).get()) {
                arrive.accept(isMark ? 5 * Timing.MS : HOP_NS);
            }
        });
        show.run(200);
        losesMarks.set(true);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "ben"));
        show.cluster.world().runUntil(() -> show.packets.getLast().speakers().equals("b"), Timing.SECOND);
        show.run(afterMs);
        isUnheard.set(true);
        show.run(3000);
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 60_000})
    void norInADrainWhileMarksAreLate(long lateMs) throws Exception {
        Show show = new Show(1);
        delay(show, show.owner, show.standby, lateMs);
        show.run(300);
        show.cluster.ok(new Write.Drain(Write.Target.NODE, show.owner.name(), 10_000));
        show.run(4000);

        assertEachFrameOnce(show);
    }

    /** Its server's packets get through until the one that shuts that server out has come by the slower route. */
    @ParameterizedTest
    @CsvSource({"30, true", "100, true", "100, false"})
    @KnownIssue("frames that came twice")
    void norIfItsStandbysRouteIsTheSlowerOne(long slowerMs, boolean isDrain) throws Exception {
        Show show = new Show(1);
        Address far = Show.portOf(show.standby);
        show.cluster
                .world()
                .setNetwork(
                        (from, _, _, arrive) -> arrive.accept(HOP_NS + (from.equals(far) ? slowerMs * Timing.MS : 0)));
        if (isDrain) {
            show.cluster.ok(new Write.Drain(Write.Target.NODE, show.owner.name(), 10_000));
        } else {
            show.edges.pause(show.owner, 100 * Timing.MS);
        }
        show.run(4000);

        assertThat(show.packets.stream()
                        .filter(Packet::accepted)
                        .map(Packet::timestamp)
                        .distinct())
                .as("timestamps, of which a jitter buffer plays each once")
                .hasSameSizeAs(show.played());
        assertEachFrameOnce(show);
    }

    @Test
    void staysWithAStandbyThatItsServerCannotHear() throws Exception {
        Show show = new Show(1);
        delay(show, show.standby, show.owner, 60_000);
        show.packets.clear();
        show.edges.pause(show.owner, 100 * Timing.MS);
        show.run(4000);

        assertEachFrameOnce(show);
        assertThat(show.played()).as("of 200").hasSizeGreaterThan(190);
    }

    /** What its standby must skip comes as redundant audio. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aPlayerThatTakesRedundantAudioMissesNoFrameWhenItsServerStallsOrDies(int framesPerPacket) throws Exception {
        Show show = new Show(1, framesPerPacket, WhepPlayer.TAKES_RED);
        for (int pauseMs = 60; pauseMs < 300; pauseMs += 17) {
            show.edges.pause(show.owner, pauseMs * Timing.MS);
            show.run(1001);
        }
        show.edges.kill(show.owner);
        show.run(1000);

        assertThat(show.counter(show.standby, "whep_takeovers_total")).isGreaterThan(10);
        assertThat(show.missingFrames()).isZero();
        show.assertSafe();
    }

    private static void delay(Show show, Node sender, Node receiver, long ms) {
        show.cluster.world().setNetwork((from, to, _, arrive) -> {
            boolean isSlow = from.equals(sender.addressOf(Role.VOICE)) && to.equals(receiver.addressOf(Role.VOICE));
            arrive.accept(isSlow ? ms * Timing.MS : HOP_NS);
        });
    }

    private static void assertEachFrameOnce(Show show) {
        assertThat(show.counter(show.standby, "whep_takeovers_total")).isPositive();
        List<Packet> accepted = show.packets.stream().filter(Packet::accepted).toList();
        assertThat(accepted.size() - show.played().size())
                .as("frames that came twice")
                .isZero();
        assertThat(show.gapMs()).isLessThan(500);
        show.assertSafe();
    }
}
