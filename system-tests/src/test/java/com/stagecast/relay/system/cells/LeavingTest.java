package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.media.roster.Demand;
import com.stagecast.relay.media.voice.Leaving;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sim.World;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Voice servers that get SIGTERM, and whose processes end as soon as their drains allow. */
class LeavingTest {
    private static final String ONE = "cell-1";

    @ParameterizedTest
    @CsvSource({"1, 0", "2, 30", "3, 400"})
    void twentyServersLeaveTogetherAndNoListenerLosesAFrame(long seed, long apartMs) {
        Show show = new Show(Scale.of(1, 3, 200), seed);
        List<Node> leavers = Joiner.join(show, 20, ONE, 200);
        List<Show.Fan> fans = show.seat(400, ONE);
        List<String> names = leavers.stream().map(Node::name).toList();
        assertThat(fans).anyMatch(fan -> names.contains(fan.seat().server()) && names.contains(fan.machine.standby()));

        long tookNs = terminate(show, leavers, apartMs * MS);

        assertThat(tookNs).isLessThan(20 * apartMs * MS + 10 * SECOND);
        assertUndisturbed(show, fans);
    }

    /** The twin, in virtual time, of the rehearsal's steps in which listeners and servers come and go. */
    @Test
    @Slow
    void listenersHearNoGapWhileOthersComeAndServersJoinAndLeave() {
        Show show = new Show(Scale.of(1, 3, 40), 1);
        List<Show.Fan> fans = new ArrayList<>(show.seat(50, ONE));
        List<Node> joined = Joiner.join(show, 3, ONE, 100);
        fans.addAll(show.seat(50, ONE));
        assertThat(fans).anyMatch(fan -> joined.contains(show.serverOf(fan)));

        terminate(show, joined, 0);

        assertUndisturbed(show, fans);
    }

    @Test
    void manyServersThatLeaveTogetherDoNotSwampAFewSlowOnes() {
        assertNotSwampedIfReadingTakes(MS);
    }

    @Test
    @KnownIssue("frames lost")
    void norOnesThatLackTheTimeForAllTheirListeners() {
        assertNotSwampedIfReadingTakes(6 * MS / 5);
    }

    private void assertNotSwampedIfReadingTakes(long readNs) {
        Show show = new Show(Scale.of(1, 3, 200), 1);
        List<SimNode> stayers = show.cluster.nodes(Role.VOICE);
        List<Node> leavers = Joiner.join(show, 9, ONE, 200);
        List<Show.Fan> fans = show.seat(200, ONE);
        stayers.forEach(server -> server.process().setDatagramCostsNs(30_000, readNs));
        show.runFor(4 * SECOND);

        terminate(show, leavers, 0);

        show.runFor(2 * SECOND);
        assertThat(fans).as("frames lost").allMatch(fan -> fan.machine.stats().lost() == 0);
        assertThat(fans).allMatch(fan -> fan.machine.stats().longestGapNs() < 200 * MS);
    }

    @Test
    void aServerLeavesWithoutAnyControlNodeAndTakesListenersAgainAfterARestart() {
        Show show = new Show(Scale.of(2, 3, 100), 1);
        List<Show.Fan> fans = show.seat(100, ONE);
        Node server = show.serverOf(fans.getFirst());
        List<Node> control = Stream.concat(
                        show.nodes(Role.REGISTRY, "").stream(), show.nodes(Role.DIRECTORY, ONE).stream())
                .toList();
        control.forEach(show.cluster.fleet()::kill);

        assertThat(terminate(show, List.of(server), 0)).isLessThan(5 * SECOND);

        control.forEach(show.cluster.fleet()::start);
        show.cluster.fleet().start(server);
        show.runFor(8 * SECOND);
        assertUndisturbed(show, fans);
        assertThat(Show.tally(show.seat(150, ONE), Seating::server)).containsKey(server.name());
    }

    @Test
    void theListenersOfACellWhoseServersAllLeaveMoveToAnotherAndLoseNoFrame() {
        Show show = new Show(Scale.of(2, 3, 100), 1);
        List<Show.Fan> fans = show.seat(100, ONE);

        assertThat(terminate(show, show.nodes(Role.VOICE, ONE), 0)).isLessThan(5 * SECOND);

        assertUndisturbed(show, fans);
    }

    @Test
    void listenersWhoDoNotFitTheServersThatStayLoseNoFrameEither() {
        Show show = new Show(Scale.of(2, 3, 20), 1);
        List<Node> leavers = Joiner.join(show, 6, ONE, 100);
        Joiner.join(show, 3, "cell-2", 200);
        List<Show.Fan> fans = show.seat(400, ONE);

        terminate(show, leavers, 0);

        assertUndisturbed(show, fans);
    }

    @Test
    void listenersWhoWereSentToADeadCellTakeSeatsThatComeFreeInTheirOwn() {
        Show show = new Show(Scale.of(2, 3, 1), 1);
        List<String> drained =
                Joiner.join(show, 4, ONE, 30).stream().map(Node::name).toList();
        List<Show.Fan> fans = show.seat(80, ONE);
        show.nodes("cell-2").forEach(show.cluster.fleet()::kill);

        drained.forEach(server -> show.cluster.ok(new Write.Drain(Write.Target.NODE, server, 30_000, true)));
        show.runFor(17 * SECOND);
        assertThat(fans).anyMatch(fan -> drained.contains(fan.seat().server()));
        Joiner.join(show, 2, ONE, 100);
        show.runFor(10 * SECOND);

        assertThat(fans).noneMatch(fan -> drained.contains(fan.seat().server()));
        assertThat(fans).allMatch(fan -> fan.hears() && fan.machine.stats().lost() == 0);
    }

    @Test
    void aServerWithNoAudioToGiveDoesNotWaitForItsListeners() {
        Show show = new Show(Scale.of(1, 3, 100), 1);
        show.seat(10, ONE);
        show.nodes(Role.BROKER, "").forEach(show.cluster.fleet()::kill);

        assertThat(terminate(show, show.nodes(Role.VOICE, ONE), 0)).isLessThan(4 * SECOND);
    }

    @Test
    void aCellWantsEnoughServersToBeFiveEighthsFull() {
        Show show = new Show(Scale.of(1, 3, 80), 1);
        assertThat(demand(show)).isEqualTo(new Demand(3, 0));

        List<Show.Fan> fans = show.seat(210, ONE);
        assertThat(demand(show)).isEqualTo(new Demand(5, 2));
        Joiner.join(show, 2, ONE, 80);
        assertThat(demand(show)).isEqualTo(new Demand(5, 2));

        fans.subList(0, 50).forEach(Show.Fan::leave);
        show.runFor(SECOND);
        assertThat(demand(show)).isEqualTo(new Demand(4, 1));
    }

    private static Demand demand(Show show) {
        VoiceServer voice = show.cluster.nodes(Role.VOICE).getFirst().machine(VoiceServer.class);
        return Demand.of(voice.peers(), voice.mesh().catalog(), ONE);
    }

    /** Returns how long it was until the last had ended. One that still stands by for somebody ends at its deadline. */
    private static long terminate(Show show, List<Node> servers, long apartNs) {
        World world = show.cluster.world();
        long startNs = world.nowNs();
        for (int i = 0; i < servers.size(); i++) {
            SimNode node = show.cluster.node(servers.get(i).name());
            world.after(
                    i * apartNs,
                    () -> node.process()
                            .post(() -> endWhenOver(
                                    show, node, new Leaving(node.context(), node.machine(VoiceServer.class)))));
        }
        world.runUntil(
                () -> servers.stream()
                        .noneMatch(server -> show.cluster.node(server.name()).isAlive()),
                Node.LEAVES_WITHIN_MS * MS);
        servers.stream()
                .filter(server -> show.cluster.node(server.name()).isAlive())
                .forEach(show.cluster.fleet()::kill);
        return world.nowNs() - startNs;
    }

    private static void endWhenOver(Show show, SimNode node, Leaving leaving) {
        show.cluster.world().after(Leaving.LOOK_EVERY_NS, () -> {
            if (leaving.isOver()) {
                show.cluster.fleet().kill(node.node());
            } else {
                endWhenOver(show, node, leaving);
            }
        });
    }

    private static void assertUndisturbed(Show show, List<Show.Fan> fans) {
        show.runFor(4 * SECOND);
        assertThat(fans).allSatisfy(fan -> {
            assertThat(fan.hears()).isTrue();
            assertThat(fan.machine.stats().lost()).isZero();
            assertThat(fan.machine.stats().longestGapNs()).isLessThan(100 * MS);
        });
        show.assertListsExactly(fans);
    }
}
