package com.stagecast.relay.control.registry.reports;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.registry.watch.Cells;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds a participant's assignment. If they hear in one seat and have a newer join that is not taken up, nobody knows yet which
 * will stand, so the look-up asks again until that join is taken up or given up.
 */
final class LookUps {
    private static final long PAUSE_NS = 100 * Timing.MS;

    /** Leaves a question that is lost the time to be repeated. */
    private static final long LAST_LOOK_NS = 400 * Timing.MS;

    private static final int MAX_WAITING = 256;

    private final Env env;

    private final Queue<Waiting> waiting = new ArrayDeque<>();

    private record Waiting(long untilNs, Runnable lookAgain, Runnable giveUp) {}

    LookUps(Env env) {
        this.env = env;
    }

    /** Calls back by {@code latestNs}, unless it throws as {@link Cells#ask} does. */
    void start(Room room, String participant, Cells cells, long latestNs, Consumer<Read.Assignment> done) {
        new ListenerReads(cells).assignment(room, participant, found -> {
            long againNs = env.nowNs() + PAUSE_NS;
            Runnable giveUp = () -> done.accept(withItsCellSilent(found));
            if (!isInDoubt(found)) {
                done.accept(found);
            } else if (againNs + LAST_LOOK_NS > latestNs || waiting.size() >= MAX_WAITING) {
                giveUp.run();
            } else {
                waiting.add(new Waiting(againNs, () -> start(room, participant, cells, latestNs, done), giveUp));
            }
        });
    }

    /** Returns when to call again. */
    long onTick(long nowNs) {
        while (!waiting.isEmpty() && waiting.element().untilNs() <= nowNs) {
            Waiting due = waiting.remove();
            try {
                due.lookAgain().run();
            } catch (RefusedException _) {
                due.giveUp().run();
            }
        }
        return waiting.isEmpty() ? Long.MAX_VALUE : waiting.element().untilNs();
    }

    private static boolean isInDoubt(Read.Assignment found) {
        return !found.seats().isEmpty() && found.seats().getLast().generation() < found.generation();
    }

    private static Read.Assignment withItsCellSilent(Read.Assignment found) {
        List<String> silent = Stream.concat(found.silentCells().stream(), Stream.of(found.cell()))
                .distinct()
                .sorted()
                .toList();
        return new Read.Assignment(
                found.participant(), found.cell(), found.generation(), found.server(), found.seats(), silent);
    }
}
