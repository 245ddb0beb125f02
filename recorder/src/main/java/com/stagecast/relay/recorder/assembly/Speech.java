package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.speak.Talking;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.recorder.piece.Note;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Who spoke when, by the places of their frames in the file. A stage's frames say which of its voices are talking. */
final class Speech {
    /** A shorter pause is part of the turn. */
    private static final long PAUSE_MS = 1000;

    private final Map<Long, String> holders = new HashMap<>();
    private final List<RecordingIndex.Turn> turns = new ArrayList<>();
    private final Map<String, Integer> lastTurnOf = new HashMap<>();
    private final Set<Long> unnamed = new HashSet<>();
    private long grant;
    private List<String> talking = List.of();

    void onHolder(Note.Holder holder) {
        holders.put(holder.grant(), holder.speaker());
    }

    void onFrame(Frame frame, long startMs, long endMs) {
        for (String speaker : speakersOf(frame)) {
            Integer last = lastTurnOf.get(speaker);
            if (last != null && startMs - turns.get(last).endMs() < PAUSE_MS) {
                turns.set(last, new RecordingIndex.Turn(speaker, turns.get(last).startMs(), endMs));
            } else {
                lastTurnOf.put(speaker, turns.size());
                turns.add(new RecordingIndex.Turn(speaker, startMs, endMs));
            }
        }
    }

    boolean isOfStage(Frame frame) {
        return Names.STAGE.equals(holders.get(frame.grant()));
    }

    /** Whether a grant's holder was named only after some of its frames. */
    boolean hasLateName() {
        return unnamed.stream().anyMatch(holders::containsKey);
    }

    /** One that has had no frames, and knows all of these holders. */
    Speech rewound() {
        Speech again = new Speech();
        again.holders.putAll(holders);
        return again;
    }

    List<RecordingIndex.Turn> turns() {
        return turns;
    }

    private List<String> speakersOf(Frame frame) {
        String holder = holders.getOrDefault(frame.grant(), "");
        if (holder.isEmpty()) {
            unnamed.add(frame.grant());
        }
        if (!holder.equals(Names.STAGE)) {
            return List.of(holder);
        }
        talking =
                Objects.requireNonNullElse(Talking.read(frame.payload()), frame.grant() == grant ? talking : List.of());
        grant = frame.grant();
        return talking;
    }
}
