package com.stagecast.relay.recorder;

import com.stagecast.relay.media.stream.Account;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.recorder.assembly.Spans;
import com.stagecast.relay.recorder.piece.Note;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Notes the times for which a tape has all that was aired: those of each broker's {@link Account} whose frames it has had. */
final class Watches {
    /** An account may overtake its frames. This many are two seconds' worth. */
    private static final int MOST_WAITING = 16;

    private final Predicate<Writer> keep;
    private final SeenFrames seen;
    private final Writer note = new Writer();
    private final Queue<Account> waiting = new ArrayDeque<>();
    /** No time is noted twice, so a piece that is lost takes the proof of its time with it. */
    private final Map<Note.Lanes, Spans> noted = new EnumMap<>(Note.Lanes.class);

    private long doubtedUntilMs;
    private @Nullable Mark awaited;
    private long joinedAtMs;

    /** {@code keep} takes a note, and says whether there was room for it. */
    Watches(Predicate<Writer> keep, SeenFrames seen) {
        this.keep = keep;
        this.seen = seen;
    }

    void onAccount(Account account) {
        if (waiting.size() == MOST_WAITING) {
            waiting.remove();
        }
        waiting.add(account);
    }

    /** Unless the frame before comes yet, nothing tells when the turn began. */
    void onTurnJoinedLate(Mark before, long atMs) {
        awaited = before;
        joinedAtMs = atMs;
    }

    void look(TapeClock clock) {
        if (awaited != null && !seen.has(awaited.grant(), awaited.sequence())) {
            if (clock.nowMs() < joinedAtMs + Timing.MAX_AGE_NS / Timing.MS) {
                return;
            }
            doubtUntil(joinedAtMs);
        }
        awaited = null;
        waiting.removeIf(account -> {
            boolean isMet = account.newest().stream().allMatch(mark -> seen.has(mark.grant(), mark.sequence()));
            if (isMet) {
                note(account.lane() == Lane.A ? Note.Lanes.A : Note.Lanes.B, account.ofLane(), clock);
                note(Note.Lanes.BOTH, account.ofBoth(), clock);
            }
            return isMet;
        });
    }

    /** No time before this is noted any more. */
    void doubtUntil(long ms) {
        doubtedUntilMs = Math.max(doubtedUntilMs, ms);
    }

    private void note(Note.Lanes lanes, Account.Span span, TapeClock clock) {
        Spans done = noted.computeIfAbsent(lanes, _ -> new Spans());
        done.lacking(Math.max(clock.msOf(span.fromNs()), doubtedUntilMs), clock.msOf(span.toNs()))
                .forEach((fromMs, toMs) -> {
                    if (keep.test(Note.writeWatch(note.clear(), lanes, fromMs, toMs))) {
                        done.add(fromMs, toMs);
                    }
                });
    }
}
