package com.stagecast.relay.drill.judge;

import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.programme.Script;
import com.stagecast.relay.drill.record.Ear;
import com.stagecast.relay.drill.record.Finding;
import com.stagecast.relay.drill.record.HostRecord;
import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.record.OwnHost;
import com.stagecast.relay.drill.record.Stamp;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.rig.Span;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/** One host's listeners with no relay behind them: a test hands them whatever frames it likes, at any time. */
final class Broadcast {
    static final long LATENCY_NS = 30 * Timing.MS;
    static final long GRANT = 7;
    static final long END_NS = 10 * Timing.SECOND;

    final Scenario scenario;
    final Programme programme;
    final Script script;
    final Tally tally = new Tally();
    final List<Incident> incidents = new ArrayList<>();
    final List<String> troubles = new ArrayList<>();
    final List<String> crashes = new ArrayList<>();
    final List<Span> hostStalls = new ArrayList<>();
    final int firstSlot;
    final int endSlot;
    Finding lag = Finding.of(0);

    private final List<Ear> ears = new ArrayList<>();

    /** A run of 10 s with two rooms. {@code more} goes on in the first room's table. */
    Broadcast(int listeners, String more) {
        scenario = Scenario.parse("""
                name = "planted"
                scale = { run_s = 10, cells = 2, voice_servers_per_cell = 2, seats_per_server = 100000 }
                [[rooms]]
                id = "match"
                listeners = %d
                %s
                [[rooms]]
                id = "other"
                listeners = 0
                """.formatted(listeners, more));
        programme = new Programme(scenario);
        script = programme.room(0).script();
        firstSlot = script.slotAt(0) + 1;
        endSlot = script.slotAt(END_NS - LATENCY_NS);
    }

    Ear join(boolean cleanLink) {
        Ear ear = new Ear(
                programme,
                tally,
                new OwnHost(() -> List.copyOf(hostStalls), 0),
                programme.room(0),
                ears.size(),
                cleanLink,
                -1,
                0);
        ears.add(ear);
        return ear;
    }

    Ear seat(String cell, boolean cleanLink) {
        Ear ear = join(cleanLink);
        ear.onSeated(cell + "-voice-1", cell, 10 * Timing.MS);
        tally.seated.merge(0, 1L, Long::sum);
        return ear;
    }

    Ear seat() {
        return seat("cell-1", true);
    }

    int slotAt(double seconds) {
        return script.slotAt((long) (seconds * 1e9));
    }

    Frame frame(int slot) {
        return frame(slot, GRANT, 1);
    }

    Frame frame(int slot, long grant, long brokerEpoch) {
        int owedSoFar = (int) (script.speechNs(script.captureNs(0), script.captureNs(slot + 1)) / Script.SLOT_NS);
        return frame(slot, grant, brokerEpoch, Stamp.speech(script, grant, slot, owedSoFar, true, 83));
    }

    static Frame frame(long sequence, long grant, long brokerEpoch, byte[] payload) {
        // The relay's own idea of the capture time is absurd, to show that the judge does not use it.
        return new Frame(grant, sequence, false, 0, 20_000, Long.MAX_VALUE, Lane.A, brokerEpoch, payload);
    }

    long dueNs(int slot) {
        return script.captureNs(slot) + LATENCY_NS;
    }

    void play(Ear ear, int fromSlot, int toSlot) {
        for (int slot = fromSlot; slot < toSlot; slot++) {
            if (script.isSpeech(slot)) {
                ear.onFrame(frame(slot), dueNs(slot));
            }
        }
    }

    void playAll(Ear ear) {
        play(ear, firstSlot, endSlot);
    }

    void playAllBut(Ear ear, IntPredicate missing) {
        for (int slot = firstSlot; slot < endSlot; slot++) {
            play(ear, slot, missing.test(slot) ? slot : slot + 1);
        }
    }

    HostRecord record() {
        ears.forEach(ear -> ear.close(END_NS));
        tally.add(Tally.Sum.PLACES, ears.size());
        tally.present.put(0, (long) ears.size());
        return new HostRecord(
                HostRecord.playOf(scenario), tally, incidents, Map.of(), Map.of(), lag, troubles, crashes);
    }

    Report judge() {
        return Judge.judge(scenario, List.of(record()), 0);
    }
}
