package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.cells.Show.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.directory.Generations;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.edge.session.Credential;
import com.stagecast.relay.edge.socket.SimSockets;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.system.cells.Show.Fan;
import com.stagecast.relay.testing.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** One participant in two cells, which cannot see into each other. */
class SecondDeviceTest {
    private static final String ONE = "cell-1";
    private static final String TWO = "cell-2";

    private final Show show = new Show(Scale.of(2, 3, 100), 1);

    @Test
    void devicesInTwoCellsBothHearAndAreListedCountedAndFound() {
        Fan older = show.seat(1, ONE).getFirst();
        Fan newer = show.join(older.name, ListenerOptions.DEFAULT.preferring(TWO));
        show.runFor(20 * SECOND);

        assertThat(List.of(older, newer)).allMatch(Fan::hears);
        show.assertListsExactly(List.of(older, newer));
        Read.Assignment found = show.cluster.ok(new Read.GetAssignment(ROOM, older.name));
        assertThat(found.seats()).extracting(Read.Listener::cell).containsExactly(ONE, TWO);
        assertThat(found.cell()).isEqualTo(TWO);
    }

    @Test
    void devicesThatJoinAtTheSameInstantGetOneListedSeatInEachCell() {
        List<Fan> devices = new ArrayList<>();
        for (int i = 0; i < 60; i++) {
            for (String cell : i % 4 == 0 ? List.of(ONE, ONE, TWO) : List.of(ONE, TWO)) {
                devices.add(show.join("fan-" + i, ListenerOptions.DEFAULT.preferring(cell)));
            }
            show.runFor(SECOND / 100);
        }
        show.runFor(3 * SECOND);

        List<Fan> hearing = devices.stream().filter(Fan::hears).toList();
        assertThat(hearing).hasSize(120);
        show.assertListsExactly(hearing);
    }

    @Test
    void aSeatThatOutlivesItsDeviceEndsNobodyEvenWithTheHigherGeneration() {
        Fan gone = show.withFastClocks(true, TWO, () -> show.seat(1, TWO).getFirst());
        gone.phone.kill();
        Fan next = show.join(gone.name, ListenerOptions.DEFAULT.preferring(ONE));

        show.runFor(20 * SECOND);

        assertThat(next.seat().generation()).isLessThan(gone.seat().generation());
        assertThat(next.hears()).isTrue();
    }

    @Test
    void anOlderDeviceThatChangesCellByItselfStaysTheOlder() {
        Show three = new Show(Scale.of(3, 2, 100), 1);
        Fan older = three.seat(1, ONE).getFirst();
        Fan newer = three.join(older.name, ListenerOptions.DEFAULT.preferring(TWO));
        three.runFor(3 * SECOND);
        long before = older.seat().generation();

        older.phone.post(() -> older.machine.moveTo("cell-3"));
        three.runFor(16 * SECOND);

        assertThat(older.seat().generation())
                .isStrictlyBetween(before, newer.seat().generation());
        assertThat(List.of(older, newer)).allMatch(Fan::hears);
        three.assertListsExactly(List.of(older, newer));
    }

    @Test
    void aDrainThatBringsTheOlderDeviceIntoTheNewersCellEndsTheOlder() {
        Fan older = show.seat(1, ONE).getFirst();
        Fan newer = drainIntoTheCellOfANewerDevice(older);

        assertThat(newer.hears()).as("the newer device hears").isTrue();
        assertThat(newer.machine.stats().lost()).isZero();
        assertThat(older.machine.state()).isEqualTo(ListenerState.ENDED);
        assertThat(older.machine.cause()).isEqualTo(Cause.REPLACED);
        show.assertListsExactly(List.of(newer));
    }

    @Test
    void theNewerStaysThoughItCameAMomentLaterAndClocksDifferAsMuchAsTheyMay() {
        assertThatTheNewerStaysIfTheOldersCellIsAheadBy(20);
    }

    @Test
    void theNewerStaysThoughTheOldersCellHasWrongClocks() {
        assertThatTheNewerStaysIfTheOldersCellIsAheadBy(400);
    }

    private void assertThatTheNewerStaysIfTheOldersCellIsAheadBy(long ms) {
        show.stepServersClocks(ONE, ms);
        Fan older = show.join("ann", ListenerOptions.DEFAULT.preferring(ONE));
        show.cluster.world().runUntil(() -> older.machine.state() == ListenerState.LISTENING, 3 * SECOND);
        show.runFor(SECOND / 50);
        show.stepServersClocks(ONE, -ms);

        assertThat(drainIntoTheCellOfANewerDevice(older).hears())
                .as("the newer device hears")
                .isTrue();
    }

    @Test
    void anOlderDeviceThatComesToTheNewersCellOnAWebSocketIsRefusedAsReplaced() {
        Fan older = show.seat(1, ONE).getFirst();
        Fan newer = show.join(older.name, ListenerOptions.DEFAULT.preferring(TWO));
        show.runFor(SECOND);
        List<JsonNode> told = new ArrayList<>();

        String credential =
                older.token + Credential.SEPARATOR + Credential.encode(older.machine.receipt(), new byte[0]);
        new SimSockets(show.cluster)
                .listen(show.nodes(Role.VOICE, TWO).getFirst().name(), credential, new SimSockets.Events() {
                    @Override
                    public void onText(SimSockets.Line from, JsonNode message) {
                        told.add(message);
                    }

                    @Override
                    public void onAudio(long sequence) {}
                });
        show.runFor(2 * SECOND);

        assertThat(told).first().asString().contains("replaced");
        assertThat(newer.hears()).isTrue();
    }

    @Test
    void theUserOfAReplacedDeviceTakesTheSeatBackWithItsReceipt() {
        Fan older = show.seat(1, ONE).getFirst();
        Fan newer = drainIntoTheCellOfANewerDevice(older);

        Fan back = older.restart(older.machine.receipt());
        show.runFor(2 * SECOND);

        assertThat(newer.machine.cause()).isEqualTo(Cause.REPLACED);
        show.assertListsExactly(List.of(back));
    }

    @Test
    void anOlderDeviceMovesIntoACellThatTheNewerHasLeft() {
        Fan older = show.seat(1, ONE).getFirst();
        Fan newer = show.join(older.name, ListenerOptions.DEFAULT.preferring(TWO));
        show.runFor(3 * SECOND);
        newer.leave();
        show.runFor(SECOND);

        show.cluster.ok(new Write.Drain(Write.Target.CELL, ONE, 60_000, false));
        show.runFor(3 * SECOND);

        assertThat(older.hears() && older.seat().cell().equals(TWO)).isTrue();
        show.assertListsExactly(List.of(older));
    }

    @Test
    void twoAppsThatShareAReceiptAndHearInTwoCellsAreBothListed() {
        Fan first = show.seat(1, ONE).getFirst();
        Fan second = first.startAnotherApp(first.receiptOfTheSameDevice(), TWO);
        show.runFor(20 * SECOND);

        assertThat(List.of(first, second)).allMatch(Fan::hears);
        show.assertListsExactly(List.of(first, second));
    }

    @Test
    void twoAppsThatShareAReceiptAreBothListedFromTheStart() {
        Fan first = show.seat(1, ONE).getFirst();
        first.startAnotherApp(first.machine.receipt(), TWO);
        show.runFor(5 * SECOND);

        assertThat(show.cluster.ok(new Read.ListListeners(ROOM, "", 10)).listeners())
                .as("seats listed for two apps")
                .hasSize(2);
    }

    @Test
    @KnownIssue("seats listed for two apps")
    void twoAppsThatShareAnUnmarkedReceiptAreBothListedFromTheStart() {
        Fan first = show.seat(1, ONE).getFirst();
        first.startAnotherApp(first.receiptOfTheSameDevice(), TWO);
        show.runFor(5 * SECOND);

        assertThat(show.cluster.ok(new Read.ListListeners(ROOM, "", 10)).listeners())
                .as("seats listed for two apps")
                .hasSize(2);
    }

    @Test
    void oneSavedReceiptRestoredInEachCellInTurnGivesRisingGenerations() {
        Fan fan = show.seat(1, ONE).getFirst();
        byte[] saved = fan.machine.receipt();
        for (String cell : List.of(ONE, ONE, TWO, ONE, TWO)) {
            long before = fan.seat().generation();
            fan.phone.kill();
            fan = fan.startAnotherApp(saved, cell);
            show.runFor(SECOND);
            assertThat(fan.seat().generation()).isGreaterThan(before);
        }
    }

    @Test
    void aDevicesGenerationsRiseBeyondItsHundred() {
        restartOverAHundredTimes(true, Fan::receiptOfTheSameDevice);
    }

    @Test
    void aDevicesGenerationsRiseBeyondItsHundredEvenFromAnEarlierReceipt() {
        restartOverAHundredTimes(false, fan -> fan.machine.receipt());
    }

    @Test
    void aDevicesGenerationsRiseBeyondItsHundredEvenFromAnEarlierUnmarkedReceipt() {
        restartOverAHundredTimes(false, Fan::receiptOfTheSameDevice);
    }

    private void restartOverAHundredTimes(boolean savesEach, Function<Fan, byte[]> save) {
        Fan fan = show.seat(1, ONE).getFirst();
        byte[] saved = save.apply(fan);
        for (int restarts = 0; restarts < Generations.PER_DEVICE + 10; restarts++) {
            long before = fan.seat().generation();
            fan.leave();
            show.runFor(SECOND / 2);
            fan = fan.restart(savesEach ? save.apply(fan) : saved);
            show.runFor(SECOND / 4);

            assertThat(fan.hears())
                    .as("%s hears after restart %d", fan, restarts)
                    .isTrue();
            assertThat(fan.seat().generation())
                    .as("the generation after a restart")
                    .isGreaterThan(before);
        }
    }

    private Fan drainIntoTheCellOfANewerDevice(Fan older) {
        Fan newer = show.join(older.name, ListenerOptions.DEFAULT.preferring(TWO));
        show.runFor(3 * SECOND);
        show.cluster.ok(new Write.Drain(Write.Target.CELL, ONE, 60_000, false));
        show.runFor(3 * SECOND);
        return newer;
    }
}
