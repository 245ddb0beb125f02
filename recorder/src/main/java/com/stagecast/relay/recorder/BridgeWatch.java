package com.stagecast.relay.recorder;

import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.recorder.piece.Note;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Notes the times for which one lane's bridge has fed a tape. Where a broker gives no account, that shows what listeners got from it. */
final class BridgeWatch {
    /** A bridge that is quiet for less is not told from one that is slow. */
    private static final long LONGEST_BLINK_MS = 250;

    private static final long NOTE_EVERY_MS = 400;

    private final Predicate<Writer> keep;
    private final Writer note = new Writer();
    private Note.@Nullable Bridge bridge;
    private long sinceMs;
    private long untilMs;

    BridgeWatch(Predicate<Writer> keep) {
        this.keep = keep;
    }

    void onFed(Note.Bridge by, long nowMs) {
        if (!by.equals(bridge) || nowMs - untilMs > LONGEST_BLINK_MS) {
            end();
            bridge = by;
            sinceMs = nowMs;
        }
        untilMs = nowMs;
        if (nowMs - sinceMs >= NOTE_EVERY_MS) {
            note();
        }
    }

    void end() {
        note();
        forget();
    }

    /** The time since its last note does not count. */
    void forget() {
        bridge = null;
    }

    private void note() {
        if (bridge != null && keep.test(Note.writeFed(note.clear(), bridge, sinceMs, untilMs))) {
            sinceMs = untilMs;
        }
    }
}
