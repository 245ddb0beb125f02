package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.system.web.Show.Packet;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stock WHEP player, whose two servers stop and come back in turn. */
@Slow
class WhepReturnTest {
    @Test
    void outlivesEachLossOnceTheServerThatWasLostBeforeIsBack() throws Exception {
        Show show = new Show(1);

        for (int turn = 0; turn < 13; turn++) {
            Node sender = turn % 2 == 0 ? show.owner : show.standby;
            show.edges.kill(sender);
            show.run(turn % 3 * 1500L);
            show.edges.start(sender);
            show.run(4000);
        }

        assertHeardAllBut(Show.DOUBTFUL_FRAMES, show);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void hearsEveryFrameOfRollingDeploys(boolean standbyFirst) throws Exception {
        Show show = new Show(2);

        for (int turn = 0; turn < 8; turn++) {
            Node node = (turn % 2 == 0) == standbyFirst ? show.standby : show.owner;
            show.cluster.ok(new Write.Drain(Write.Target.NODE, node.name(), 10_000));
            show.cluster.world().runUntil(() -> show.counter(node, "listeners") == 0, 10 * Timing.SECOND);
            show.run(turn % 3 * 1000L);
            show.edges.kill(node);
            show.run(1000);
            show.edges.start(node);
            show.run(1000);
            show.cluster.ok(new Write.CancelDrain(Write.Target.NODE, node.name()));
        }
        show.run(1000);

        assertHeardWhole(show);
    }

    @Test
    @KnownIssue("the gap with both of its servers gone")
    void outlivesTheLossOfItsStandbyWhileItsFirstServerIsStillAway() throws Exception {
        Show show = new Show(1);
        show.edges.kill(show.owner);
        show.run(5000);

        show.edges.kill(show.standby);
        show.run(2000);

        assertThat(show.gapMs()).as("the gap with both of its servers gone").isLessThan(500);
    }

    @Test
    @KnownIssue("the gap after seven restarts")
    void outlivesSevenRestartsOfEachServer() throws Exception {
        Show show = new Show(1);

        for (int turn = 0; turn < 14; turn++) {
            Node sender = turn % 2 == 0 ? show.owner : show.standby;
            show.edges.kill(sender);
            show.edges.start(sender);
            show.run(4000);
        }

        assertThat(show.gapMs()).as("the gap after seven restarts").isLessThan(500);
    }

    /** They add up to a step in the index of over 32,767, which SRTP would take for one backwards. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void canFollowTwelveTakeoversInOneSilence(boolean missesEach) throws Exception {
        Show show = new Show(1);
        show.run(110_000); // the step depends on where it starts
        show.cluster.ok(new Write.RevokeFloor(Show.ROOM));
        show.run(1000);
        int heard = show.packets.size();

        for (int turn = 0; turn < 12; turn++) {
            Node sender = turn % 2 == 0 ? show.owner : show.standby;
            show.losesAudio = () -> missesEach;
            show.edges.kill(sender);
            show.run(2500);
            show.edges.start(sender);
            show.run(2000);
            show.losesAudio = () -> false;
            show.run(2000);
        }
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "ana"));
        show.run(1000);

        assertThat(show.packets.size() - heard).as("packets that it could open").isPositive();
        show.assertSafe();
    }

    @Test
    void isNotShutOutByAnOwnerThatHearsItsStandbyButIsNotHeard() throws Exception {
        Show show = new Show(1);
        carry(show, () -> -1);
        show.run(6000);

        assertThat(show.counter(show.standby, "whep_adopted_total")).isOne();
        assertThat(show.gapMs()).isLessThan(500);
        show.assertSafe();
    }

    @Test
    void isNotShutOutByAnOwnerThatTakesItBackTooLate() throws Exception {
        Show show = new Show(1);
        long cutNs = show.cluster.world().nowNs();
        // The standby hears it again just in time, but all that it then sends comes after the adoption.
        carry(show, () -> {
            long ms = (show.cluster.world().nowNs() - cutNs) / Timing.MS;
            return ms < 1500 ? -1 : ms < 1550 ? 400 * Timing.MS : Math.max(0, 2200 - ms) * Timing.MS;
        });
        show.run(6000);

        assertThat(show.counter(show.standby, "whep_adopted_total")).isOne();
        assertThat(show.gapMs()).isLessThan(500);
        show.assertSafe();
    }

    @Test
    void norByOneThatIsHeardForAMomentOnly() throws Exception {
        Show show = new Show(1);
        long cutNs = show.cluster.world().nowNs();
        carry(show, () -> {
            long ms = (show.cluster.world().nowNs() - cutNs) / Timing.MS;
            return ms >= 1500 && ms < 1550 ? 400 * Timing.MS : -1;
        });
        show.run(6000);

        assertThat(show.gapMs())
                .as("the gap after an owner was heard for a moment")
                .isLessThan(500);
    }

    @Test
    void norByOneThatTakesItBackUnheardAndDies() throws Exception {
        Show show = new Show(1);
        long cutNs = show.cluster.world().nowNs();
        carry(show, () -> {
            long ms = (show.cluster.world().nowNs() - cutNs) / Timing.MS;
            return ms >= 500 && ms < 550 ? 100 * Timing.MS : -1;
        });
        show.run(700);

        show.edges.kill(show.owner);
        show.run(4000);

        assertThat(show.gapMs()).isLessThan(500);
        show.assertSafe();
    }

    @Test
    void aStandbyThatWasCutOffForLongStillGivesItBackAfterAFalseAlarm() throws Exception {
        Show show = new Show(1);
        show.cluster.world().setNetwork((from, to, _, arrive) -> {
            if (!List.of(from, to).contains(show.standby.addressOf(Role.VOICE))) {
                arrive.accept(Timing.MS / 10);
            }
        });
        show.run(10_000);
        carry(show, () -> 0);
        show.run(8000);

        show.edges.pause(show.owner, 400 * Timing.MS);
        show.run(4000);

        assertThat(show.counter(show.standby, "whep_takeovers_total")).isPositive();
        assertThat(show.counter(show.standby, "whep_adopted_total")).isZero();
        assertThat(show.gapMs()).isLessThan(500);
    }

    /** The second server has adopted the player, and the first stands by. The first then adopts it, unannounced. */
    @Test
    void isNotShutOutByAnOwnerThatHadOnceAdoptedIt() throws Exception {
        Show show = new Show(1);
        show.edges.kill(show.owner);
        show.edges.start(show.owner);
        show.run(8000);
        long adoptedNs = show.cluster.world().nowNs() + 2000 * Timing.MS;
        Address second = show.standby.addressOf(Role.VOICE);

        show.cluster.world().setNetwork((from, to, _, arrive) -> {
            boolean asAdopted = Math.abs(show.cluster.world().nowNs() - adoptedNs) < 200 * Timing.MS;
            if (!from.equals(second) && !(asAdopted && to.equals(second) && from.equals(show.owner.address()))) {
                arrive.accept(Timing.MS / 10);
            }
        });
        show.run(8000);

        assertThat(show.counter(show.owner, "whep_adopted_total")).isOne();
        assertThat(show.gapMs()).isLessThan(500);
        show.assertSafe();
    }

    /** Delays what the owner sends to other nodes, or loses it if the delay is negative. */
    private static void carry(Show show, LongSupplier delayNs) {
        show.cluster.world().setNetwork((from, to, _, arriveAfterNs) -> {
            boolean isOwners = from.equals(show.owner.addressOf(Role.VOICE)) && !to.equals(show.phone.address());
            long extraNs = isOwners ? delayNs.getAsLong() : 0;
            if (extraNs >= 0) {
                arriveAfterNs.accept(Timing.MS / 10 + extraNs);
            }
        });
    }

    @Test
    void isNotPassedToAndFroBetweenTwoServersThatDrain() throws Exception {
        Show show = new Show(3);
        show.cluster.ok(new Write.Drain(Write.Target.NODE, show.standby.name(), 60_000));
        show.cluster.ok(new Write.Drain(Write.Target.NODE, show.owner.name(), 60_000, true));

        show.run(10_000);

        assertThat(show.counter(show.standby, "whep_takeovers_total")).isZero();
        assertHeardWhole(show);
    }

    @Test
    void oneThatReachesOnlyItsOwnerIsServedUntilTheDrainsDeadline() throws Exception {
        Show show = new Show(4);
        List<Long> heardNs = show.addPlayerThatReachesOnlyTheOwner();

        show.cluster.ok(new Write.Drain(Write.Target.NODE, show.owner.name(), 20_000));
        show.run(10_000);

        assertThat(show.cluster.world().nowNs() - heardNs.getLast()).isLessThan(25 * Timing.MS);
        assertThat(show.counter(show.standby, "listeners")).isEqualTo(1);
        assertHeardWhole(show);
    }

    @Test
    void aRemovalEndsItOnTheServerThatHasTakenItBack() throws Exception {
        Show show = new Show(5);
        show.edges.kill(show.owner);
        show.edges.start(show.owner);
        show.run(5000);

        show.cluster.ok(new Write.RemoveParticipant(Show.ROOM, "fan"));
        show.run(500);
        int heard = show.packets.size();
        show.edges.kill(show.standby);
        show.run(3000);

        assertThat(show.packets).hasSize(heard);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 500})
    void aRemovalEndsItOnAStandbyThatHasYetToAdoptIt(long afterMs) throws Exception {
        Show show = new Show(1);
        show.edges.kill(show.owner);
        show.run(afterMs);

        show.cluster.ok(new Write.RemoveParticipant(Show.ROOM, "fan"));
        long answeredNs = show.cluster.world().nowNs();
        show.run(3000);

        assertThat(show.packets).noneMatch(packet -> packet.captureNs() > answeredNs + 50 * Timing.MS);
    }

    /** The owner never learns what the standby sent, so only a new share keeps its next run off those indexes. */
    @Test
    void aStandbyThatHasForgottenWhatItSentUsesNoIndexAgain() throws Exception {
        Show show = new Show(1);
        for (int turn = 0; turn < 2; turn++) {
            show.packets.removeIf(packet -> packet.from().equals(Show.portOf(show.owner)));
            int before = show.packets.size();
            show.edges.pause(show.owner, 1000 * Timing.MS);
            show.run(900);
            assertThat(show.packets).hasSizeGreaterThan(before + 30);
            show.edges.kill(show.standby);
            show.edges.start(show.standby);
            show.run(7000);
        }

        assertThat(show.packets).extracting(Packet::index).doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void noIndexIsUsedTwiceThroughRestartsPausesAndCuts(long seed) throws Exception {
        Show show = new Show(seed);
        SplittableRandom random = new SplittableRandom(seed);

        for (int turn = 0; turn < 6; turn++) {
            Node victim = random.nextBoolean() ? show.owner : show.standby;
            Set<String> cut = Set.of((victim.equals(show.owner) ? show.standby : show.owner).name());
            show.cluster.fleet().impose(victim, new Conditions(0, 0, 0, false, false, false, cut, 0, 0));
            show.edges.pause(victim, random.nextLong(100, 3000) * Timing.MS); // after which both may send
            show.run(random.nextLong(3000, 5000));
            if (random.nextBoolean()) {
                show.edges.kill(victim);
                show.edges.start(victim);
            }
            show.cluster.fleet().impose(victim, Conditions.NONE);
            show.run(7000);
        }

        assertThat(show.gapMs()).isLessThan(100);
        show.assertSafe();
    }

    private static void assertHeardWhole(Show show) {
        assertHeardAllBut(0, show);
    }

    private static void assertHeardAllBut(int frames, Show show) {
        for (Node node : List.of(show.owner, show.standby)) {
            assertThat(show.cluster
                            .node(node.name())
                            .process()
                            .counters()
                            .dropped("malformed")
                            .value())
                    .isZero();
        }
        assertThat(show.gapMs()).isLessThan(100);
        show.assertEachTakeoverSkipsAtMost(frames);
        show.assertSafe();
    }
}
