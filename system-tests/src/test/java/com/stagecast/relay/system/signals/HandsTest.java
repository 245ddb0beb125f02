package com.stagecast.relay.system.signals;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.system.signals.Stadium.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.system.signals.Stadium.Fan;
import com.stagecast.relay.testing.Slow;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandsTest {
    private Stadium stadium = new Stadium(1);
    private String cursor = "";

    @Test
    void handsAreListedInTheOrderInWhichTheyWentUp() {
        stadium.fill(8);
        events();
        List<String> order = raise(5, 2, 7, 0, 3, 6, 1);

        assertThat(stadium.raised()).isEqualTo(order);
        assertThat(events())
                .containsExactlyInAnyOrderElementsOf(
                        order.stream().map(name -> "+" + name).toList());
        fan(7).act(ListenerMachine::lowerHand);
        fan(0).act(ListenerMachine::leave);
        stadium.runFor(2);
        assertThat(stadium.raised()).containsExactly("fan-5", "fan-2", "fan-3", "fan-6", "fan-1");
        assertThat(events()).containsExactlyInAnyOrder("-fan-7", "-fan-0");
        assertThat(fan(7).timesLowered).isZero();
    }

    @Test
    void theBackendLowersOneOrAllAndTheirListenersLearnOfIt() {
        stadium.fill(4);
        raise(0, 1, 2, 3);
        events();

        stadium.cluster.ok(new Write.LowerHands(ROOM, "fan-1"));
        assertThat(stadium.raised()).containsExactly("fan-0", "fan-2", "fan-3");
        stadium.runFor(3.5);
        assertThat(stadium.fans).extracting(fan -> fan.timesLowered).containsExactly(0, 1, 0, 0);
        assertThat(events()).containsExactly("-fan-1");

        raise(1);
        assertThat(stadium.raised()).containsExactly("fan-0", "fan-2", "fan-3", "fan-1");
        stadium.cluster.ok(new Write.LowerHands(ROOM));
        assertThat(stadium.raised()).isEmpty();
        stadium.runFor(3.5);
        assertThat(stadium.fans).extracting(fan -> fan.timesLowered).containsExactly(1, 2, 1, 1);
        assertThat(stadium.fans).noneMatch(fan -> fan.machine.isHandRaised());
        assertThat(events()).containsExactlyInAnyOrder("-fan-0", "-fan-1", "-fan-2", "-fan-3");
    }

    @Test
    void aLoweredHandIsOffTheListBeforeItsServerKnows() {
        stadium.fill(1);
        events();
        raise(0);
        fan(0).phone.pause();
        stadium.cluster.fleet().pause(fan(0).server());
        stadium.cluster.ok(new Write.LowerHands(ROOM, "fan-0"));

        assertThat(stadium.raised()).isEmpty();
        assertThat(events()).isEmpty();
    }

    @Test
    void aRetryOfALoweringSparesTheHandsThatWentUpSince() {
        stadium.fill(1);
        stadium.cluster.call("key", new Write.LowerHands(ROOM), _ -> {});
        stadium.runFor(1);
        raise(0);
        stadium.cluster.call("key", new Write.LowerHands(ROOM), _ -> {});
        stadium.runFor(4);

        assertThat(stadium.raised()).containsExactly("fan-0");
    }

    @Test
    void handsKeepTheirPlacesThroughAFailoverWithNoEvent() {
        stadium.fill(6);
        raise(4, 0, 2, 1);
        List<Read.Hand> before = stadium.hands();
        events();
        stadium.cluster.fleet().kill(fan(0).server());

        for (int i = 0; i < 40; i++) {
            assertThat(stadium.hands()).isEqualTo(before);
            stadium.runFor(0.25);
        }
        assertThat(events()).isEmpty();
    }

    @Test
    void aHandKeepsItsPlaceInAnotherCellAndItsLastEventIsTrue() {
        stadium.fill(4);
        List<String> order = raise(2, 0, 1);
        long raisedAtMs = stadium.hands().get(1).raisedAtMs();
        events();
        fan(0).act(machine -> machine.moveTo("cell-2"));

        for (int i = 0; i < 25; i++) {
            assertThat(stadium.raised()).isEqualTo(order);
            List<String> page = events();
            assertThat(page.isEmpty() ? "+fan-0" : page.getLast()).isEqualTo("+fan-0");
            stadium.runFor(0.2);
        }
        assertThat(stadium.hands().get(1)).isEqualTo(new Read.Hand("fan-0", raisedAtMs, "cell-2"));
    }

    @Test
    void aParticipantWithAHandInTwoCellsIsListedOnceByTheLater() {
        stadium.fill(2);
        stadium.join("fan-0", "cell-2");
        raise(0, 1, 2);

        assertThat(stadium.raised()).containsExactly("fan-1", "fan-0");
    }

    @Test
    void aNewLeaderOfTheDirectoryHasTheHandsAndACellWithoutOneIsNamed() {
        stadium.fill(4);
        raise(2, 1, 0);
        List<Read.Hand> before = stadium.hands();
        stadium.cluster.fleet().kill(stadium.leader(Role.DIRECTORY, "cell-1"));
        stadium.runFor(3);
        assertThat(stadium.hands()).isEqualTo(before);

        stadium.cluster.fleet().kill(stadium.leader(Role.DIRECTORY, "cell-1"));
        stadium.runFor(2);
        Read.HandPage page = stadium.cluster.ok(new Read.ListHands(ROOM, "", 10));
        assertThat(page.silentCells()).containsExactly("cell-1");
        assertThat(page.hands()).extracting(Read.Hand::participant).containsExactly("fan-1");
    }

    /** With no answer to its raise, it does not even know the time by which its hand goes. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aLoweredHandStaysDownThoughItsListenerStatesItAgainElsewhere(boolean wasAnswered, boolean losesCell) {
        stadium.fill(1);
        if (wasAnswered) {
            raise(0);
        }
        Node server = fan(0).server();
        Address from = server.addressFor(fan(0).phone.address(), Role.VOICE);
        stadium.world.setNetwork((sender, to, datagram, arriveAfterNs) -> {
            if (!sender.equals(from) || !to.equals(fan(0).phone.address()) || datagram[0] != Datagram.SEALED) {
                arriveAfterNs.accept(MS / 10);
            }
        });
        raise(0);
        assertThat(stadium.raised()).containsExactly("fan-0");
        stadium.cluster.ok(new Write.LowerHands(ROOM, "fan-0"));
        stadium.cluster.layout().nodes().stream()
                .filter(node -> node.equals(server) || (losesCell && node.cell().equals(server.cell())))
                .forEach(stadium.cluster.fleet()::kill);
        assertThat(fan(0).timesLowered).isZero();

        for (int i = 0; i < 10; i++) {
            stadium.runFor(0.5);
            assertThat(stadium.raised()).isEmpty();
        }
        assertThat(fan(0).timesLowered).isEqualTo(1);
    }

    @Test
    void aHandGoesWithItsSeatAndANewDeviceStartsWithout() {
        stadium.fill(2);
        raise(0, 1);
        fan(1).phone.kill();
        stadium.join("fan-0", "cell-1");
        stadium.runFor(2);
        assertThat(stadium.raised()).containsExactly("fan-1");

        stadium.runFor(8);
        assertThat(stadium.raised()).isEmpty();
    }

    /** By then the word that lowered it may be gone. */
    @Test
    @Slow
    void aHandThatNoServerHasConfirmedForAMinuteIsDown() {
        stadium.fill(1);
        raise(0);
        fan(0).phone.sleep(70 * Timing.SECOND);
        stadium.runFor(80);

        assertThat(fan(0).machine.state()).isEqualTo(ListenerState.LISTENING);
        assertThat(fan(0).timesLowered).isEqualTo(1);
        assertThat(stadium.raised()).isEmpty();
    }

    @Test
    void belowLevel2TheCallsAreRefusedAndAHandWaitsForTheRaise() {
        SimCluster cluster = new SimCluster(Scale.of(2, 3, 50), 1);
        SimNode old = cluster.nodes(Role.VOICE).getLast();
        old.setLevels(new Levels(1, 1));
        cluster.layout().nodes().forEach(cluster.fleet()::start);
        cluster.world().runFor(Timing.SECOND);
        cluster.ok(new Write.FoundCluster());
        cluster.world().runFor(4 * Timing.SECOND);
        stadium = new Stadium(cluster, new Write.CreateRoom(ROOM));
        stadium.fill(1);
        raise(0);
        fan(0).act(machine -> machine.react("clap", 1));
        stadium.runFor(4);
        for (Request<?> call : List.of(
                new Read.ListHands(ROOM, "", 1),
                new Read.ListHandEvents(ROOM, ""),
                new Read.GetReactions(ROOM),
                new Write.LowerHands(ROOM),
                new Write.CreateRoom("poll").withReactions(List.of("yes")))) {
            assertThat(cluster.call(call))
                    .isInstanceOfSatisfying(
                            Answer.Failed.class,
                            failed -> assertThat(failed.problem()).isEqualTo(Problem.CONFLICT));
        }

        cluster.fleet().kill(old.node());
        old.setLevels(Levels.OWN);
        cluster.fleet().start(old.node());
        stadium.runFor(2);
        cluster.ok(new Write.RaiseLevel("", Levels.MESSAGES));
        stadium.runFor(4);
        assertThat(stadium.raised()).containsExactly("fan-0");
        assertThat(stadium.total("clap")).isZero();
    }

    private Fan fan(int number) {
        return stadium.fans.get(number);
    }

    /** Sooner after each other than their pings go. */
    private List<String> raise(int... numbers) {
        for (int number : numbers) {
            fan(number).act(ListenerMachine::raiseHand);
            stadium.runFor(0.02);
        }
        stadium.runFor(0.5);
        return Arrays.stream(numbers).mapToObj(number -> fan(number).name).toList();
    }

    /** Since the last call. */
    private List<String> events() {
        Read.HandEventPage page = stadium.cluster.ok(new Read.ListHandEvents(ROOM, cursor));
        assertThat(page.missed()).isFalse();
        cursor = page.cursor();
        return page.events().stream()
                .map(event -> (event.raised() ? "+" : "-") + event.participant())
                .toList();
    }
}
