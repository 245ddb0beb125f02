package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.speak.Talking;
import com.stagecast.relay.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Who spoke when, by the places of their frames in the file.  */
final class Speech {
    /** A shorter pause is part of the turn. */
    private static final long PAUSE_MS = 1000;

    private final Map<Long, String> holders;
    private final List<RecordingIndex.Turn> turns = new ArrayList<>();
    private final Map<String, Integer> lastTurnOf = new HashMap<>();

    private long grant;
    private List<String> talking = List.of();

    /** @param holders by grant */
    Speech(Map<Long, String> holders) {
        this.holders = holders;
    }

    void onFrame(Frame frame, long startMs, long endMs) {
        speakersOf(frame).forEach(speaker -> onSpoken(speaker, startMs, endMs));
    }

    void onSpoken(String speaker, long startMs, long endMs) {
        Integer last = lastTurnOf.get(speaker);
        if (last != null && startMs - turns.get(last).endMs() < PAUSE_MS) {
            turns.set(last, new RecordingIndex.Turn(speaker, turns.get(last).startMs(), endMs));
        } else {
            lastTurnOf.put(speaker, turns.size());
            turns.add(new RecordingIndex.Turn(speaker, startMs, endMs));
        }
    }

    /** Only pieces of format 2 have such frames, which say who is talking. */
    boolean isOfStage(Frame frame) {
        return Names.STAGE.equals(holders.get(frame.grant()));
    }

    List<RecordingIndex.Turn> turns() {
        return turns;
    }

    private List<String> speakersOf(Frame frame) {
        String holder = holders.getOrDefault(frame.grant(), "");

        if (!holder.equals(Names.STAGE)) {
            return List.of(holder);
        }
        talking =
                Objects.requireNonNullElse(Talking.read(frame.payload()), frame.grant() == grant ? talking : List.of());
        grant = frame.grant();
        return talking;
    }
}
