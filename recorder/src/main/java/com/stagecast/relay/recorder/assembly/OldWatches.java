package com.stagecast.relay.recorder.assembly;

import com.stagecast.relay.recorder.piece.Note;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads what pieces of formats 1 and 2 have in place of reports, so that a recording that was whole under an earlier release stays so. */
final class OldWatches {
    /** Format 1 called a feed alive for this long before it was, and for this long after. */
    private static final long BEGINS_MS = 500;

    private static final long ENDS_MS = 1000;

    /** The time that the order to record could take to reach a recorder. */
    private static final long STARTS_WITHIN_MS = 1000;

    private OldWatches() {}

    /** The times for which the tapes had all that was aired. */
    static Spans of(Map<Note.Lanes, Spans> noted) {
        Spans known = sure(noted.get(Note.Lanes.A), 0, 0).and(sure(noted.get(Note.Lanes.B), 0, 0));
        sure(noted.get(Note.Lanes.BOTH), 0, 0).forEach(known::add);
        sure(noted.get(Note.Lanes.EITHER), BEGINS_MS, ENDS_MS).forEach(known::add);
        return known;
    }

    private static Spans sure(@Nullable Spans noted, long beginsMs, long endsMs) {
        Spans sure = new Spans();
        if (noted != null) {
            noted.forEach(
                    (fromMs, toMs) -> sure.add(fromMs <= STARTS_WITHIN_MS ? 0 : fromMs + beginsMs, toMs - endsMs));
        }
        return sure;
    }
}
