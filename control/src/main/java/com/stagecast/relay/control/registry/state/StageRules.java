package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.RequestChecks;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.core.catalog.Stage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** What a room's stage becomes. */
final class StageRules {
    /** What a voice takes in a catalog entry, beside its name. */
    private static final int VOICE_BYTES = 23;

    private StageRules() {}

    /** Whether every voice that has the floor stays, so that nobody needs to be fenced. */
    static boolean keepsGrant(Stage old, List<StageVoice> wanted) {
        return !old.isEmpty()
                && wanted.stream()
                                .filter(voice -> old.voice(voice.participant()) != null)
                                .count()
                        == old.voices().size();
    }

    /** Newcomers begin under this grant, and take their ids from this catalog version. */
    static Stage next(Stage old, List<StageVoice> wanted, long grant, long version) {
        List<Stage.Voice> voices = new ArrayList<>();
        for (StageVoice voice : wanted) {
            Stage.Voice stays = old.voice(voice.participant());
            voices.add(new Stage.Voice(
                    stays != null ? stays.id() : version * Stage.MAX_VOICES + voices.size(),
                    stays != null ? stays.grant() : grant,
                    voice.participant(),
                    voice.gainDb(),
                    voice.muted()));
        }
        return new Stage(List.copyOf(voices));
    }

    static Stage without(Stage old, String participant) {
        return new Stage(old.voices().stream()
                .filter(voice -> !voice.participant().equals(participant))
                .toList());
    }

    /** A room's entry must fit one datagram, so its voices share the space of its cells. */
    static void requireFit(Stage stage, List<String> cells) {
        int bytes = stage.voices().stream()
                        .mapToInt(voice -> VOICE_BYTES + voice.participant().getBytes(StandardCharsets.UTF_8).length)
                        .sum()
                + cells.stream().mapToInt(cell -> cell.length() + 1).sum();
        if (!stage.isEmpty() && bytes > RequestChecks.MAX_CELL_LIST_BYTES) {
            throw new RefusedException(
                    Problem.LIMIT_REACHED,
                    "the names of the room's voices and cells are too long together; assign it to fewer cells, or to none to allow all");
        }
    }
}
