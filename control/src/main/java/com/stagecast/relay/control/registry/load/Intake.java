package com.stagecast.relay.control.registry.load;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;

/**
 * The line in which new calls wait while the work in hand is done, and the one rule for overload: a call that has waited too
 * long here is refused. So whatever is slow, the queue forms here, where it delays no call that has begun and no lease.
 * Rooms take turns, so one that floods the line has only its own calls refused.
 */
public final class Intake {
    /** A burst, or a stall of this member, is worked off if that takes no longer. */
    private static final long BURST_NS = Timing.SECOND;

    /** A line that has not emptied in all that time never will, and to wait in it only makes each answer late. */
    private static final long PATIENCE_NS = 100 * Timing.MS;

    /** Between two such handfuls the thread reads its socket and applies the log, so its turns stay short. */
    private static final int PER_TURN = 32;

    private static final long TURN_NS = Timing.MS;

    private final Env env;
    private final BooleanSupplier hasRoom;
    private final SequencedMap<Long, Waiting> line = new LinkedHashMap<>();
    private final SequencedMap<String, Queue<Waiting>> byRoom = new LinkedHashMap<>();
    private long formedNs;

    /** A line that empties sooner after a refusal has only shed its overload, and the next is no new burst. */
    private long calmAtNs;

    private long nextTurnNs;
    private int leftInTurn = PER_TURN;

    private record Waiting(long nonce, String room, long sinceNs, Runnable begin, Runnable refuse) {}

    public Intake(Env env, BooleanSupplier hasRoom) {
        this.env = env;
        this.hasRoom = hasRoom;
    }

    /** Runs one of the two, now or later. A call that is in the line already keeps its place. */
    public void add(long nonce, String room, Runnable begin, Runnable refuse) {
        if (line.isEmpty() && env.nowNs() >= calmAtNs) {
            formedNs = env.nowNs();
        }
        Waiting waiting = new Waiting(nonce, room, env.nowNs(), begin, refuse);
        if (line.putIfAbsent(nonce, waiting) == null) {
            byRoom.computeIfAbsent(room, _ -> new ArrayDeque<>(1)).add(waiting);
        }
        beginSome();
    }

    public void clear() {
        line.clear();
        byRoom.clear();
    }

    public long onTick(long nowNs) {
        if (nowNs >= nextTurnNs) {
            nextTurnNs = nowNs + TURN_NS;
            leftInTurn = PER_TURN;
        }
        beginSome();
        while (!line.isEmpty()
                && nowNs - formedNs > BURST_NS
                && nowNs - line.firstEntry().getValue().sinceNs() > PATIENCE_NS) {
            calmAtNs = nowNs + BURST_NS;
            env.counters().dropped("registry_overloaded").increment();
            takeOldestOf(line.firstEntry().getValue().room()).refuse().run();
        }
        return line.isEmpty() ? Long.MAX_VALUE : nextTurnNs;
    }

    private void beginSome() {
        while (!line.isEmpty() && leftInTurn > 0 && hasRoom.getAsBoolean()) {
            leftInTurn--;
            Map.Entry<String, Queue<Waiting>> next = byRoom.pollFirstEntry();
            byRoom.putLast(next.getKey(), next.getValue());
            takeOldestOf(next.getKey()).begin().run();
        }
    }

    private Waiting takeOldestOf(String room) {
        Queue<Waiting> its = Objects.requireNonNull(byRoom.get(room));
        Waiting oldest = its.remove();
        if (its.isEmpty()) {
            byRoom.remove(room);
        }
        line.remove(oldest.nonce());
        return oldest;
    }
}
