package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.state.Result;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The requests that this member has taken. Each is offered to the leader until this member itself applies it, and is
 * answered from this member's own state. So any member serves any request, and no answer crosses the network.
 */
final class Calls {
    static final int MAX_OPEN = 16_384;

    private static final long OFFER_AGAIN_NS = 200 * Timing.MS;
    private static final long CHECK_INTERVAL_NS = 20 * Timing.MS;
    private static final long READ_TIMEOUT_NS = 2 * Timing.SECOND;
    static final long WRITE_TIMEOUT_NS = Preflight.MAX_HOLD_NS + 2 * Timing.SECOND;

    private final Env env;
    private final RegistryState state;
    private final Voters voters;
    private final Consumer<Command> leader;
    private final Map<Long, Open> unapplied = new LinkedHashMap<>();
    private final List<AtBarrier> atBarrier = new ArrayList<>();
    private long checkAtNs;

    private static final class Open {
        final Command.Awaited command;
        final long deadlineNs;
        final Consumer<Answer<Object>> done;
        long offerAtNs;

        Open(Command.Awaited command, long deadlineNs, Consumer<Answer<Object>> done) {
            this.command = command;
            this.deadlineNs = deadlineNs;
            this.done = done;
        }
    }

    private static final class AtBarrier {
        final Open call;
        final Room room;

        /** A catalog version in which the barrier has passed, or 0 while it has not. */
        long passedBy;

        AtBarrier(Open call, Room room) {
            this.call = call;
            this.room = room;
        }
    }

    Calls(Env env, RegistryState state, Voters voters, Consumer<Command> leader) {
        this.env = env;
        this.state = state;
        this.voters = voters;
        this.leader = leader;
    }

    void write(String requestId, Write<?> write, Consumer<Answer<Object>> done) {
        UUID id = requestId.isEmpty()
                ? new UUID(env.random().nextLong(), env.random().nextLong())
                : UUID.nameUUIDFromBytes(requestId.getBytes(StandardCharsets.UTF_8));
        Command.Call call = new Command.Call(env.random().nextLong(), id, env.wallMs(), write);
        if (write instanceof Write.Drain drain && CellDrains.needsCheck(drain)) {
            drainCell(call, drain.name(), done);
        } else {
            open(call, WRITE_TIMEOUT_NS, done);
        }
    }

    /** A retry of a drain that was made is not checked, since it must get its first answer again. */
    private void drainCell(Command.Call call, String cell, Consumer<Answer<Object>> done) {
        long deadlineNs = env.nowNs() + WRITE_TIMEOUT_NS;
        catchUp(caughtUp -> {
            if (caughtUp instanceof Answer.Failed<Object>) {
                done.accept(caughtUp);
                return;
            }
            try {
                if (!state.hasAnswered(call.requestId())) {
                    CellDrains.check(state.catalog(), cell, unappliedWrites());
                }
                open(call, deadlineNs - env.nowNs(), done);
            } catch (RefusedException e) {
                done.accept(e.toAnswer());
            }
        });
    }

    private List<Write<?>> unappliedWrites() {
        List<Write<?>> writes = new ArrayList<>();
        for (Open each : unapplied.values()) {
            if (each.command instanceof Command.Call call) {
                writes.add(call.write());
            }
        }
        return writes;
    }

    /** Succeeds once this member has every write that was acknowledged before now. */
    void catchUp(Consumer<Answer<Object>> done) {
        open(new Command.Mark(env.random().nextLong()), READ_TIMEOUT_NS, done);
    }

    void onMark(long nonce) {
        Open call = unapplied.remove(nonce);
        if (call != null) {
            finish(call, new Answer.Ok<>(nonce));
        }
    }

    void onResult(long nonce, Result result) {
        Open call = unapplied.remove(nonce);
        if (call == null) {
            return;
        }
        switch (result) {
            case Result.Refused(Problem problem, String message) -> finish(call, new Answer.Failed<>(problem, message));
            case Result.Changed(long version) -> finish(call, new Answer.Ok<>(new Write.Change(version)));
            case Result.RoomIs(Room room)
            when room.floor().pending() && changesFloor(call.command) -> atBarrier.add(new AtBarrier(call, room));
            case Result.RoomIs(Room room) -> finish(call, new Answer.Ok<>(RoomInfo.of(room)));
        }
    }

    /**
     * The log or the voters have moved on. A hand-off is answered once its barrier has passed and the cells know that it
     * has, since their votes then tell the brokers. Before that, losing the registry would leave the new holder unheard.
     */
    void onProgress() {
        if (atBarrier.isEmpty()) {
            return;
        }
        long knownToCells = Math.max(voters.blockedBelow(Lane.A), voters.blockedBelow(Lane.B));
        atBarrier.removeIf(waiting -> {
            Floor floor = waiting.room.floor();
            if (waiting.passedBy == 0 && state.fences().oldestOf(waiting.room.name()) > floor.grant()) {
                waiting.passedBy = state.catalog().version();
            }
            if (waiting.passedBy == 0 || knownToCells < waiting.passedBy) {
                return false;
            }
            Room passed = waiting.room.with(new Floor(floor.grant(), floor.speaker(), false));
            finish(waiting.call, new Answer.Ok<>(RoomInfo.of(passed)));
            return true;
        });
    }

    void onNewLeader() {
        unapplied.values().forEach(call -> call.offerAtNs = 0);
        checkAtNs = 0;
    }

    long onTick(long now) {
        if (unapplied.isEmpty() && atBarrier.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (now >= checkAtNs) {
            checkAtNs = now + CHECK_INTERVAL_NS;
            unapplied
                    .values()
                    .removeIf(call ->
                            expires(call, now, Problem.UNAVAILABLE, "no majority of the registry answered in time"));
            atBarrier.removeIf(waiting -> expires(
                    waiting.call,
                    now,
                    Problem.BARRIER_PENDING,
                    "the floor has changed, but too few cells have confirmed the hand-off"));
            unapplied.values().stream().filter(call -> now >= call.offerAtNs).forEach(this::offer);
        }
        return checkAtNs;
    }

    private static boolean changesFloor(Command command) {
        return command instanceof Command.Call call && !(call.write() instanceof Write.AssignCells);
    }

    private void open(Command.Awaited command, long timeoutNs, Consumer<Answer<Object>> done) {
        Open call = new Open(command, env.nowNs() + timeoutNs, done);
        if (unapplied.size() + atBarrier.size() >= MAX_OPEN) {
            finish(call, new Answer.Failed<>(Problem.OVERLOADED, "this member has " + MAX_OPEN + " requests open"));
        } else {
            unapplied.put(command.nonce(), call);
            offer(call);
        }
    }

    private void offer(Open call) {
        call.offerAtNs = env.nowNs() + OFFER_AGAIN_NS;
        leader.accept(call.command);
    }

    private boolean expires(Open call, long now, Problem problem, String message) {
        if (now >= call.deadlineNs) {
            finish(call, new Answer.Failed<>(problem, message));
        }
        return now >= call.deadlineNs;
    }

    /** Later, since a caller may call again from its callback, and we may be in the middle of a log entry. */
    private void finish(Open call, Answer<Object> answer) {
        env.post(() -> call.done.accept(answer));
    }
}
