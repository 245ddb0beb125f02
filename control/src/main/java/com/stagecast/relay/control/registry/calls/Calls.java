package com.stagecast.relay.control.registry.calls;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.drain.DrainRules;
import com.stagecast.relay.control.registry.drain.Judge;
import com.stagecast.relay.control.registry.drain.Turnstile;
import com.stagecast.relay.control.registry.fencing.Barrier;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.control.registry.state.Result;
import com.stagecast.relay.control.registry.watch.Voters;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The requests that this member has taken. Each is offered to the leader until this member itself applies it, and is
 * answered from this member's own state. So any member serves any request, and no answer crosses the network.
 */
public final class Calls {
    /** Bounds the memory of calls that a fault holds up. Writes that have priority may take as much again. */
    private static final int MAX_OPEN = 16_384;

    private static final long OFFER_AGAIN_NS = 200 * Timing.MS;
    private static final long CHECK_INTERVAL_NS = 20 * Timing.MS;
    private static final long READ_TIMEOUT_NS = 2 * Timing.SECOND;
    public static final long WRITE_TIMEOUT_NS = 4500 * Timing.MS; // a hand-off may have to depose a broker first

    private final Env env;
    private final ClusterClock clock;
    private final RegistryState state;
    private final Voters voters;
    private final Spread spread;
    private final Judge judge;
    private final Barrier barrier;
    private final EndedNames endedNames;
    private final KeyBudget keys;
    private final Leader leader;
    private final Set<Open> beingJudged = new LinkedHashSet<>();
    private final Map<Long, Open> unapplied = new LinkedHashMap<>();
    private final List<AtBarrier> atBarrier = new ArrayList<>();
    private final List<Namesake> namesakes = new ArrayList<>();
    private long checkAtNs;

    /** The way to whichever member leads. */
    public interface Leader {
        /** The version is that of this member's catalog, by which the write was judged. */
        void offer(Command command, long version);

        /** Whether a command that this member has applied takes effect in the running cluster. */
        boolean mayAcknowledge(Command command);

        /** Why a command that was offered may not have been applied. */
        String whyNot(Command command);
    }

    private static final class Open {
        final long deadlineNs;
        final Consumer<Answer<Object>> done;
        long offerAtNs;

        /** A call that is refused goes to the log as that refusal. */
        Command.Awaited command;

        /** Opens a write that the {@link Turnstile} guards. It runs again when another gets in first. */
        Runnable judgement = () -> {};

        long judgedAtVersion = Turnstile.UNJUDGED;

        Open(Command.Awaited command, long deadlineNs, Consumer<Answer<Object>> done) {
            this.command = command;
            this.deadlineNs = deadlineNs;
            this.done = done;
        }
    }

    /** A room that has been made, and is answered once its name means it everywhere. */
    private record Namesake(Open call, Room room) {}

    private static final class AtBarrier {
        final Open call;
        final Room room;

        /** The version of the last fence that it waits for. */
        final long upTo;

        boolean awaitsBrokers;

        AtBarrier(Open call, Room room, long upTo) {
            this.call = call;
            this.room = room;
            this.upTo = upTo;
        }
    }

    public Calls(
            Env env,
            ClusterClock clock,
            RegistryState state,
            Voters voters,
            Spread spread,
            Judge judge,
            Barrier barrier,
            EndedNames endedNames,
            KeyBudget keys,
            Leader leader) {
        this.keys = keys;
        this.endedNames = endedNames;
        this.env = env;
        this.clock = clock;
        this.state = state;
        this.voters = voters;
        this.spread = spread;
        this.judge = judge;
        this.barrier = barrier;
        this.leader = leader;
    }

    public void write(String requestId, Write<?> write, Consumer<Answer<Object>> done) {
        write(requestId, write, Judge.judges(write) ? judge.inquiryInto(write) : null, done);
    }

    /** Without an inquiry it goes straight to the log. */
    public void write(
            String requestId, Write<?> write, Judge.@Nullable Inquiry inquiry, Consumer<Answer<Object>> done) {
        UUID id = requestId.isEmpty()
                ? new UUID(env.random().nextLong(), env.random().nextLong())
                : UUID.nameUUIDFromBytes(requestId.getBytes(StandardCharsets.UTF_8));
        Command.Call call = new Command.Call(env.random().nextLong(), id, dateOf(write), write);
        Open open = new Open(call, env.nowNs() + WRITE_TIMEOUT_NS, done);
        try {
            keys.admit(id, write);
        } catch (RefusedException e) {
            finish(open, e.toAnswer());
            return;
        }
        begin(open, call, inquiry);
    }

    private void begin(Open open, Command.Call call, Judge.@Nullable Inquiry inquiry) {
        if (inquiry == null) {
            open(open);
            return;
        }
        open.judgement = () -> inquire(open, call, inquiry);
        catchUp(caughtUp -> {
            if (caughtUp instanceof Answer.Failed<Object>) {
                finish(open, caughtUp);
            } else {
                open.judgement.run();
            }
        });
    }

    /** A removal is later than the last of the same participant, or it would not end the session that came between. */
    private long dateOf(Write<?> write) {
        if (!(write instanceof Write.RemoveParticipant(String name, String participant))) {
            return clock.nowMs();
        }
        Room room = state.catalog().room(name);
        RemovedParticipant earlier = room == null ? null : state.catalog().removedParticipant(room.id(), participant);
        return earlier == null ? clock.nowMs() : Math.max(clock.nowMs(), earlier.atMs() + 1);
    }

    /** A retry of a write that was answered is not judged, since it must get its first answer again. */
    private void inquire(Open open, Command.Call call, Judge.Inquiry inquiry) {
        open.judgedAtVersion = Turnstile.UNJUDGED;
        if (state.wasUsed(call.requestId())) {
            open(open);
            return;
        }
        beingJudged.add(open);
        try {
            inquiry.hold(verdict -> {
                if (beingJudged.remove(open)) {
                    decide(open, call, verdict);
                }
            });
        } catch (RefusedException e) {
            beingJudged.remove(open);
            finish(open, e.toAnswer());
        }
    }

    /** Another copy of the call may be on its way, so only the log can say which answer is the first. */
    private void decide(Open open, Command.Call call, Judge.Verdict verdict) {
        try {
            open.judgedAtVersion = verdict.reach();
        } catch (RefusedException e) {
            Answer.Failed<?> refusal = e.toAnswer();
            if (refusal.problem().isRetryable()) {
                finish(open, e.toAnswer());
                return;
            }
            open.command = new Command.Refuse(call, refusal.problem(), refusal.message());
        }
        open(open);
    }

    private boolean isOvertaken(Open open) {
        return open.judgedAtVersion != Turnstile.UNJUDGED
                && open.command instanceof Command.Call call
                && DrainRules.isOvertaken(state, call.write(), open.judgedAtVersion);
    }

    /** Succeeds once this member has every write that was acknowledged before now. */
    public void catchUp(Consumer<Answer<Object>> done) {
        open(new Open(new Command.Mark(env.random().nextLong()), env.nowNs() + READ_TIMEOUT_NS, done));
    }

    public void onMark(long nonce) {
        Open call = unapplied.remove(nonce);
        if (call != null) {
            finish(call, new Answer.Ok<>(nonce));
        }
    }

    /** The leader had no time for it. */
    public void onOverload(long nonce) {
        Open call = unapplied.remove(nonce);
        if (call != null) {
            String why =
                    "the registry has more writes than it can finish. Send this one again later, under the same key";
            finish(call, new Answer.Failed<>(Problem.OVERLOADED, why));
        }
    }

    public void onResult(long nonce, Result result) {
        Open call = unapplied.remove(nonce);
        if (call == null) {
            return;
        }
        switch (result) {
            case Result.Refused(Problem problem, String message) -> finish(call, new Answer.Failed<>(problem, message));
            case Result.Changed(long version) -> finish(call, new Answer.Ok<>(new Write.Change(version)));
            case Result.RoomIs(Room room) -> {
                if (writeOf(call) instanceof Write.CreateRoom && endedNames.isUnconfirmed(room.name())) {
                    // A lane's only voter may be away, and then the brokers' word will do.
                    long version = state.catalog().version();
                    barrier.awaitAllBrokers(
                            room, call.deadlineNs, () -> endedNames.onBrokersReached(room.name(), version));
                }
                answerOnceItHolds(call, room);
            }
        }
    }

    private static Write<?> writeOf(Open call) {
        return (call.command instanceof Command.Refuse refusal ? refusal.call() : (Command.Call) call.command).write();
    }

    private void answerOnceItHolds(Open call, Room room) {
        Floor floor = room.floor();
        switch (writeOf(call)) {
            case Write.EndRoom _ -> awaitBrokers(new AtBarrier(call, room, Long.MAX_VALUE));
            case Write.RemoveParticipant _ -> awaitBrokers(new AtBarrier(call, room, floor.grant()));
            case Write.CreateRoom _ when endedNames.isInDoubt(room.name()) -> namesakes.add(new Namesake(call, room));
            case Write.CreateRoom _
            when state.fences().holdUp(room, room.id()) -> atBarrier.add(new AtBarrier(call, room, room.id()));
            case Write.GrantFloor _, Write.RevokeFloor _
            when floor.pending() || state.restoreBarrier().isUp() ->
                atBarrier.add(new AtBarrier(call, room, floor.grant()));
            default -> answerOnceSpread(call, room);
        }
    }

    private void answerOnceSpread(Open call, Room room) {
        spread.await(
                room,
                call.deadlineNs,
                hasLeft -> finish(
                        call,
                        hasLeft
                                ? new Answer.Ok<>(RoomInfo.of(room))
                                : new Answer.Failed<>(Problem.BARRIER_PENDING, whyPending())));
    }

    /** Listeners are shut out by no fence. But the catalog goes wherever a broker's audio does. */
    private void awaitBrokers(AtBarrier waiting) {
        waiting.awaitsBrokers = true;
        atBarrier.add(waiting);
        barrier.awaitBrokers(waiting.room, waiting.call.deadlineNs, () -> {
            waiting.awaitsBrokers = false;
        });
    }

    /** The log or the voters have moved on. */
    public void onProgress() {
        if (state.restoreBarrier().isUp()) {
            return;
        }
        endedNames.onProgress(() -> Math.min(voters.blockedBelow(Lane.A), voters.blockedBelow(Lane.B)));
        atBarrier.removeIf(waiting -> {
            if (waiting.awaitsBrokers || state.fences().holdUp(waiting.room, waiting.upTo)) {
                return false;
            }
            Floor floor = waiting.room.floor();
            answerOnceSpread(waiting.call, waiting.room.with(new Floor(floor.grant(), floor.speaker(), false)));
            return true;
        });
        spread.onProgress();
    }

    /** How many calls are open. */
    public int size() {
        return beingJudged.size() + unapplied.size() + atBarrier.size() + namesakes.size() + spread.size();
    }

    public void onNewLeader() {
        unapplied.values().forEach(call -> call.offerAtNs = 0);
        checkAtNs = 0;
    }

    public long onTick(long now) {
        if (size() == 0) {
            return Long.MAX_VALUE;
        }
        if (now >= checkAtNs) {
            checkAtNs = now + CHECK_INTERVAL_NS;
            beingJudged.removeIf(call -> expires(call, now, Problem.UNAVAILABLE, "the cells did not answer in time"));
            unapplied.values().removeIf(call -> expires(call, now, Problem.UNAVAILABLE, leader.whyNot(call.command)));
            for (Open call :
                    unapplied.values().stream().filter(this::isOvertaken).toList()) {
                unapplied.remove(call.command.nonce());
                call.judgement.run();
            }
            List<Namesake> waited = List.copyOf(namesakes);
            namesakes.clear();
            waited.stream()
                    .filter(each -> !expires(
                            each.call(),
                            now,
                            Problem.BARRIER_PENDING,
                            "the room is made, but its name may still mean the last"))
                    .forEach(each -> answerOnceItHolds(each.call(), each.room()));
            atBarrier.removeIf(waiting -> expires(waiting.call, now, Problem.BARRIER_PENDING, whyPending()));
            spread.check(now);
            unapplied.values().stream().filter(call -> now >= call.offerAtNs).forEach(this::offer);
        }
        return checkAtNs;
    }

    private String whyPending() {
        return "the change is committed, but "
                + (state.restoreBarrier().isUp()
                        ? "the registry " + state.restoreBarrier().trouble()
                        : "too few cells or brokers have confirmed it");
    }

    private void open(Open call) {
        boolean hasPriority =
                call.command instanceof Command.Call write && Admissions.hasPriority(state.catalog(), write.write());
        if (size() >= (hasPriority ? 2 : 1) * MAX_OPEN) {
            finish(call, new Answer.Failed<>(Problem.OVERLOADED, "this member has " + MAX_OPEN + " requests open"));
        } else {
            unapplied.put(call.command.nonce(), call);
            offer(call);
        }
    }

    private void offer(Open call) {
        call.offerAtNs = env.nowNs() + OFFER_AGAIN_NS;
        // It has just been judged, or found not to be overtaken.
        leader.offer(
                call.command, Math.max(call.judgedAtVersion, state.catalog().version()));
    }

    private boolean expires(Open call, long now, Problem problem, String message) {
        if (now >= call.deadlineNs) {
            finish(call, new Answer.Failed<>(problem, message));
        }
        return now >= call.deadlineNs;
    }

    /** Later, since a caller may call again from its callback, and we may be in the middle of a log entry. */
    private void finish(Open call, Answer<Object> answer) {
        Answer<Object> given = answer instanceof Answer.Failed<Object> || leader.mayAcknowledge(call.command)
                ? answer
                : new Answer.Failed<>(Problem.UNAVAILABLE, leader.whyNot(call.command));
        env.post(() -> call.done.accept(given));
    }
}
