package com.stagecast.relay.drill.history;

import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.drill.rig.Admin.Answer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call of the control API on one room, with all its retries.
 *
 * @param speaker what a grant asks for
 * @param cells what a creation or an assignment asks for
 * @param endNs the largest long while there is no answer
 */
public record Call(Kind kind, String speaker, List<String> cells, long startNs, long endNs, Answer<Room> answer) {
    /** What was asked. */
    public enum Kind {
        CREATE,
        END,
        ASSIGN,
        GRANT,
        READ
    }

    public static Call begun(Kind kind, String speaker, List<String> cells, long startNs) {
        return new Call(kind, speaker, cells, startNs, Long.MAX_VALUE, new Answer.Unknown<>());
    }

    public Call ended(long nowNs, Answer<Room> finalAnswer) {
        return new Call(kind, speaker, cells, startNs, nowNs, finalAnswer);
    }

    boolean isDone() {
        return answer instanceof Answer.Done;
    }

    boolean isRejected() {
        return answer instanceof Answer.Rejected;
    }

    @Nullable
    Room seen() {
        return answer instanceof Answer.Done<Room> done ? done.value() : null;
    }

    @Override
    public String toString() {
        String asked = kind == Kind.GRANT ? " to \"" + speaker + "\"" : kind == Kind.ASSIGN ? " to " + cells : "";
        return "%s%s at %.3f s".formatted(kind, asked, startNs / 1e9);
    }
}
