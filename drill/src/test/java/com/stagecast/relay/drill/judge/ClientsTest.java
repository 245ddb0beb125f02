package com.stagecast.relay.drill.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.record.Ear;
import com.stagecast.relay.drill.record.Envelope;
import com.stagecast.relay.drill.scenario.Client;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each kind of client is held to its own promises. */
class ClientsTest {
    private static final long ONE_WAY_NS = 30 * Timing.MS;

    @Test
    void aFewWhoFareBadlyDoNotHideAmongAnotherKind() {
        Broadcast run = new Broadcast(201, "");
        for (int i = 0; i < 200; i++) {
            run.playAll(seat(run, Client.SDK));
        }
        Ear ear = seat(run, Client.WEBSOCKET);
        for (int slot = run.firstSlot; slot < run.endSlot - 15; slot++) {
            if (slot % 10 != 0) {
                ear.onFrame(run.frame(slot), run.script.captureNs(slot) + 300 * Timing.MS);
            }
        }

        Report report = run.judge();
        assertThat(report.value(Key.LATENCY_P99_MS)).isBetween(299.0, 303.0);
        assertThat(report.value(Key.DELIVERED)).isBetween(0.89, 0.91);
        assertThat(report.details()).containsEntry("sdk_delivered", 1.0).containsEntry("websocket_gap_ms", 40.0);
    }

    @ParameterizedTest
    @CsvSource({"WHEP, 420, 0", "WHEP, 440, 1", "WEBSOCKET, 420, 1", "SDK, 420, 1"})
    void onlyAStockPlayersFramesAreAgedAsTheyLeftTheServer(Client client, int ageMs, int late) {
        Broadcast run = new Broadcast(1, "");
        int slot = run.slotAt(5);
        seat(run, client).onFrame(run.frame(slot), run.script.captureNs(slot) + ageMs * Timing.MS, ONE_WAY_NS);

        assertThat(run.judge().value(Key.PLAYED_LATE)).isEqualTo(late);
    }

    /** The successor is played first, and the last speaker 10 ms later. Each frame had been in the drill for a while. */
    @ParameterizedTest
    @CsvSource({
        "SDK, 0, WHEP, 11, 0",
        "SDK, 0, WHEP, 9, 1",
        "WHEP, 30, WHEP, 41, 0",
        "WHEP, 30, WHEP, 39, 1",
        "WHEP, 0, SDK, 30, 1",
        "WHEP, 0, WEBSOCKET, 30, 1"
    })
    void onlyAStockPlayersFramesAreFencedAsTheyLeftTheServer(
            Client first, int firstHeldMs, Client second, int secondHeldMs, int fenced) {
        Broadcast run = new Broadcast(2, "");
        int slot = run.slotAt(5);
        long nowNs = run.dueNs(slot) + 50 * Timing.MS;
        seat(run, first).onFrame(run.frame(slot, Broadcast.GRANT + 1, 1), nowNs, firstHeldMs * Timing.MS);
        seat(run, second).onFrame(run.frame(slot), nowNs + 10 * Timing.MS, secondHeldMs * Timing.MS);

        assertThat(run.judge().value(Key.FENCED_FRAMES)).isEqualTo(fenced);
    }

    @Test
    void aSuccessorThatHasLeftForAStockPlayerFencesOthersWhileItIsOnItsWay() {
        Broadcast run = new Broadcast(2, "");
        int slot = run.slotAt(5);
        seat(run, Client.SDK).onFrame(run.frame(slot), run.dueNs(slot));
        seat(run, Client.WHEP)
                .onFrame(run.frame(slot, Broadcast.GRANT + 1, 1), run.dueNs(slot) + 10 * Timing.MS, 11 * Timing.MS);

        assertThat(run.judge().value(Key.FENCED_FRAMES)).isOne();
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 1"})
    void anEnvelopeCannotPassAStampOffUnderAnotherGrant(int error, int forged) {
        Broadcast run = new Broadcast(1, "");
        int slot = run.slotAt(5);
        Frame spoken = run.frame(slot);
        Frame byRtp = Broadcast.frame(slot, 0, 0, Envelope.wrap(spoken.grant() + error, spoken.payload()));
        seat(run, Client.WHEP).onFrame(Envelope.open(byRtp), run.dueNs(slot));

        assertThat(run.judge().value(Key.WRONG_ROOM_OR_BYTES)).isEqualTo(forged);
    }

    private static Ear seat(Broadcast run, Client client) {
        Ear ear = run.seat();
        ear.uses(client);
        return ear;
    }
}
