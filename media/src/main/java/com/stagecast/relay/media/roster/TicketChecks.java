package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/** Asks the directory whether tickets of capped rooms still have their seats. No answer counts as a no. */
final class TicketChecks {
    /** Outlasts the directory's election. */
    private static final long PATIENCE_NS = Timing.SECOND;

    private static final long ASK_AGAIN_NS = 100 * Timing.MS;
    private static final long GATHER_NS = 5 * Timing.MS;
    private static final int MOST_WAITING = 16_384;

    private final SequencedMap<Long, Check> waiting = new LinkedHashMap<>();
    private long lastNumber;
    private long askAtNs;

    private static final class Check {
        final Seat seat;
        final long untilNs;
        final Consumer<Boolean> done;
        long dueNs;

        Check(Seat seat, long untilNs, Consumer<Boolean> done) {
            this.seat = seat;
            this.untilNs = untilNs;
            this.done = done;
        }
    }

    /** @param firstNumber differs from run to run, so that no answer is taken for another question's */
    TicketChecks(long firstNumber) {
        lastNumber = firstNumber;
    }

    void add(Seat seat, long nowNs, Consumer<Boolean> done) {
        if (waiting.size() < MOST_WAITING) {
            waiting.put(++lastNumber, new Check(seat, nowNs + PATIENCE_NS, done));
        } else {
            done.accept(false);
        }
    }

    void onAnswer(DirectoryMessage.Checked answer) {
        answer.held().forEach(number -> finish(number, true));
        answer.freed().forEach(number -> finish(number, false));
    }

    /** Returns when to call again. */
    long onTick(long nowNs, Consumer<DirectoryMessage> toLeader) {
        while (!waiting.isEmpty() && nowNs >= waiting.firstEntry().getValue().untilNs) {
            finish(waiting.firstEntry().getKey(), false);
        }
        if (!waiting.isEmpty() && nowNs >= askAtNs) {
            askAtNs = nowNs + GATHER_NS;
            List<Seat.At> due = new ArrayList<>();
            waiting.forEach((number, check) -> {
                if (nowNs >= check.dueNs) {
                    check.dueNs = nowNs + ASK_AGAIN_NS;
                    due.add(check.seat.at(number));
                }
            });
            DirectoryMessage.inParts(due, Seat.At::seat)
                    .forEach(part -> toLeader.accept(new DirectoryMessage.Check(part)));
        }
        return waiting.isEmpty() ? Long.MAX_VALUE : askAtNs;
    }

    private void finish(long number, boolean isHeld) {
        Check check = waiting.remove(number);
        if (check != null) {
            check.done.accept(isHeld);
        }
    }
}
