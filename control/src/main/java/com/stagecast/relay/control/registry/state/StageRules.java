package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.RequestChecks;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.core.catalog.Quotas;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Stage;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What a room's stage becomes. */
final class StageRules {
    /** What a voice takes in a catalog entry, beside its name. */
    private static final int VOICE_BYTES = 32;

    /** Older logs hold stages of up to this many voices, with as many leavers. */
    private static final int FORMER_MAX_VOICES = 4;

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
    static Stage next(Stage old, List<StageVoice> wanted, long grant, long version, boolean hasTracks) {
        List<Stage.Voice> voices = new ArrayList<>();
        for (StageVoice voice : wanted) {
            Stage.Voice stays = old.voice(voice.participant());
            voices.add(new Stage.Voice(
                    stays != null
                            ? stays.id()
                            : version * (hasTracks ? Stage.MAX_VOICES : FORMER_MAX_VOICES) + voices.size(),
                    stays != null ? stays.grant() : grant,
                    Stage.Voice.STAYS,
                    voice.participant(),
                    voice.gainDb(),
                    voice.muted()));
        }
        return new Stage(List.copyOf(voices));
    }

    /**
     * Voices that make way for newcomers talk on until those can start, as a speaker does in a hand-off. One that is only
     * taken off is cut at once, and so are those for whom the room's entry has no space.
     */
    static Stage withLeavers(Stage next, Room old, long grant) {
        if (next.voices().stream().noneMatch(voice -> voice.grant() == grant)) {
            return next;
        }
        Stream<Stage.Voice> leavers = old.stage().voices().stream()
                .filter(voice -> next.voice(voice.participant()) == null)
                .map(voice -> voice.endingBy(grant));
        Stage both = new Stage(Stream.concat(next.voices().stream(), leavers).toList());
        return fits(both, old.cells(), old.quotas()) ? both : next;
    }

    static Stage without(Stage old, String participant) {
        return new Stage(old.voices().stream()
                .filter(voice -> !voice.participant().equals(participant))
                .toList());
    }

    /** A room's entry must fit one datagram, so its voices, its cells and its quotas share one space. */
    private static boolean fits(Stage stage, List<String> cells, Quotas quotas) {
        int kept = quotas.version() == 0 ? 0 : Math.max(RequestChecks.QUOTA_BYTES, quotas.bytes());
        return (stage.isEmpty() && kept == 0) || bytesLeft(stage, cells) >= kept;
    }

    /** A stage that older logs can hold is counted as they did. */
    static int bytesLeft(Stage stage, List<String> cells) {
        int ofVoices = stage.voices().size() > 2 * FORMER_MAX_VOICES
                ? stage.bytes()
                : stage.voices().stream()
                        .mapToInt(voice -> VOICE_BYTES + voice.participant().getBytes(StandardCharsets.UTF_8).length)
                        .sum();
        return RequestChecks.MAX_CELL_LIST_BYTES
                - ofVoices
                - cells.stream().mapToInt(cell -> cell.length() + 1).sum();
    }

    static void requireFit(Stage stage, List<String> cells, Quotas quotas) {
        if (!fits(stage, cells, quotas)) {
            throw new RefusedException(
                    Problem.LIMIT_REACHED,
                    "the names of the room's voices and cells are too long together; assign it to fewer cells, or to none to allow all");
        }
    }
}
