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
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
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
    private final Throttle throttle;
    private final Leader leader;
    private final FenceWaits fenceWaits;
    private final MessageLimits messageLimits;

    /** Every open call is in one of these two, which are in the order of their deadlines. */
    private final SequencedSet<Open> writes = new LinkedHashSet<>();

    private final SequencedSet<Open> marks = new LinkedHashSet<>();

    /** By nonce, in the order in which they are to be offered again. */
    private final SequencedMap<Long, Open> unapplied = new LinkedHashMap<>();

    /** Those of them that are good only while no other write gets in first. */
    private final Set<Open> judged = new LinkedHashSet<>();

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

    private final class Open {
        final long deadlineNs;
        final Consumer<Answer<Object>> done;
        long offerAtNs;
        int offers;

        /** The room under which the throttle counts it, while it does. */
        @Nullable
        String waitingRoom;

        /** Ends it at its deadline, in the way that fits what it is waiting for. */
        Runnable expire = () -> failAsUnapplied(this);

        /** A call that is refused goes to the log as that refusal. */
        Command.Awaited command;

        /** Opens a write that the {@link Turnstile} guards. It runs again when another gets in first. */
        Runnable judgement = () -> {};

        long judgedAtVersion = Turnstile.UNJUDGED;

        /** What a write to a room will be told, once it is applied. */
        @Nullable
        RoomInfo answer;

        Open(Command.Awaited command, long deadlineNs, Consumer<Answer<Object>> done) {
            this.command = command;
            this.deadlineNs = deadlineNs;
            this.done = done;
        }
    }

    /** A room that has been made, and is answered once its name means it everywhere. */
    private record Namesake(Open call, Room room) {}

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
            Throttle throttle,
            Leader leader) {
        this.throttle = throttle;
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
        messageLimits = new MessageLimits(env, state);
        fenceWaits = new FenceWaits(state.fences());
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
        writes.add(open);
        try {
            requireRoom(Admissions.hasPriority(state.catalog(), write) ? 2 * MAX_OPEN : MAX_OPEN);
            if (write instanceof Write.SendMessage message) {
                admit(id, message);
            }
            keys.admit(id, write);
        } catch (RefusedException e) {
            finish(open, e.toAnswer());
            return;
        }
        begin(open, call, inquiry);
    }

    private void admit(UUID id, Write.SendMessage message) {
        if (state.restoreBarrier().isUp()) { // no broker could pass it on
            throw new RefusedException(
                    Problem.UNAVAILABLE,
                    "the registry " + state.restoreBarrier().trouble());
        }
        messageLimits.admit(id, message);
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
            } else if (writes.contains(open)) {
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
        open.expire = () -> fail(open, Problem.UNAVAILABLE, "the cells did not answer in time");
        try {
            inquiry.hold(verdict -> {
                if (writes.contains(open)) {
                    decide(open, call, verdict);
                }
            });
        } catch (RefusedException e) {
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
        return open.command instanceof Command.Call call
                && DrainRules.isOvertaken(state, call.write(), open.judgedAtVersion);
    }

    /** Succeeds once this member has every write that was acknowledged before now. */
    public void catchUp(Consumer<Answer<Object>> done) {
        Open mark = new Open(new Command.Mark(env.random().nextLong()), env.nowNs() + READ_TIMEOUT_NS, done);
        marks.add(mark);
        try {
            requireRoom(MAX_OPEN);
            open(mark);
        } catch (RefusedException e) {
            finish(mark, e.toAnswer());
        }
    }

    public void onMark(long nonce) {
        Open call = unapplied.remove(nonce);
        if (call != null) {
            finish(call, new Answer.Ok<>(nonce));
        }
    }

    /** The leader has not logged it. If it was offered more than once, another copy may yet be applied. */
    public void onRefusal(long nonce, Answer.Failed<?> refusal) {
        Open call = unapplied.remove(nonce);
        if (call != null) {
            stopWaiting(call, throttle::onRefused);
            fail(call, call.offers > 1 ? Problem.OVERLOADED : refusal.problem(), refusal.message());
        }
    }

    public void onResult(long nonce, Result result) {
        Open call = unapplied.remove(nonce);
        if (call == null) {
            return;
        }
        judged.remove(call);
        stopWaiting(call, throttle::onTaken);
        switch (result) {
            case Result.Refused(Problem problem, String message) -> fail(call, problem, message);
            case Result.Changed(long version) -> finish(call, new Answer.Ok<>(new Write.Change(version)));
            case Result.Sent(long number, long atMs) -> finish(call, new Answer.Ok<>(new Write.Sent(number, atMs)));
            case Result.RoomIs(Room room, RoomInfo.Revisions revisions) -> {
                call.answer = RoomInfo.of(asAnswered(writeOf(call), room), revisions);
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

    /** It follows from the logged result alone, so a retry is told the same, whatever it has to wait for. */
    private static Room asAnswered(Write<?> write, Room room) {
        boolean outwaitsTheFence = switch (write) {
            case Write.GrantFloor grant -> grant.cueMs() == 0;
            case Write.RemoveParticipant _ -> !room.notice().isCued();
            case Write.RevokeFloor _, Write.SetStage _ -> true;
            default -> false;
        };
        return outwaitsTheFence
                ? room.with(new Floor(room.floor().grant(), room.floor().speaker(), false))
                : room;
    }

    private void answerOnceItHolds(Open call, Room room) {
        Floor floor = room.floor();
        switch (writeOf(call)) {
            case Write.EndRoom _ -> awaitBrokers(call, room, Long.MAX_VALUE);
            // A cue has nothing to do with somebody who only listens.
            case Write.RemoveParticipant removal
            when state.fences().holderUnderCue(room) != null && room.stage().voice(removal.participant()) == null ->
                awaitBrokers(call, room, 0);
            case Write.RemoveParticipant _ -> awaitBrokers(call, room, floor.grant());
            // It is the brokers that say which frames a recording has.
            case Write.StartRecording _, Write.StopRecording _ -> awaitBrokers(call, room, 0);
            case Write.CreateRoom _
            when endedNames.isInDoubt(room.name()) -> {
                call.expire = () ->
                        fail(call, Problem.BARRIER_PENDING, "the room is made, but its name may still mean the last");
                namesakes.add(new Namesake(call, room));
            }
            case Write.CreateRoom _ when state.fences().holdUp(room, room.id()) -> awaitFences(call, room, room.id());
            case Write.GrantFloor cued when cued.cueMs() > 0 -> answerOnceSpread(call, room);
            case Write.GrantFloor _, Write.RevokeFloor _, Write.SetStage _
            when floor.pending()
                    || state.restoreBarrier().isUp()
                    || state.fences().holdUp(room, floor.grant()) -> awaitFences(call, room, floor.grant());
            default -> answerOnceSpread(call, room);
        }
    }

    private void answerOnceSpread(Open call, Room room) {
        call.expire = () -> failAsPending(call);
        spread.await(
                room,
                state.lastChange(),
                call.deadlineNs,
                () -> finish(call, new Answer.Ok<>(Objects.requireNonNull(call.answer))));
    }

    /** Listeners are shut out by no fence. But the catalog goes wherever a broker's audio does. */
    private void awaitBrokers(Open call, Room room, long upToFence) {
        call.expire = () -> failAsPending(call);
        barrier.awaitBrokers(room, call.deadlineNs, () -> {
            if (writes.contains(call)) {
                awaitFences(call, room, upToFence);
                checkAtNs = 0;
            }
        });
    }

    private void awaitFences(Open call, Room room, long upToFence) {
        Runnable cancel = fenceWaits.add(new FenceWaits.Wait(room, upToFence, () -> answerOnceSpread(call, room)));
        call.expire = () -> {
            cancel.run();
            failAsPending(call);
        };
    }

    /** The log or the voters have moved on. */
    public void onProgress() {
        if (state.restoreBarrier().isUp()) {
            return;
        }
        endedNames.onProgress(() -> Math.min(voters.blockedBelow(Lane.A), voters.blockedBelow(Lane.B)));
        fenceWaits.check();
        spread.onProgress();
    }

    /** How many calls are open. */
    public int size() {
        return writes.size() + marks.size();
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
            expire(marks, now);
            expire(writes, now);
            for (Open call : judged.stream().filter(this::isOvertaken).toList()) {
                judged.remove(call);
                unapplied.remove(call.command.nonce());
                call.judgement.run();
            }
            List<Namesake> waited = List.copyOf(namesakes);
            namesakes.clear();
            waited.stream()
                    .filter(each -> writes.contains(each.call()))
                    .forEach(each -> answerOnceItHolds(each.call(), each.room()));
            onProgress();
            spread.check(now);
            while (!unapplied.isEmpty() && now >= unapplied.firstEntry().getValue().offerAtNs) {
                offer(unapplied.firstEntry().getValue());
            }
        }
        return checkAtNs;
    }

    private static void expire(SequencedSet<Open> calls, long now) {
        while (!calls.isEmpty() && now >= calls.getFirst().deadlineNs) {
            calls.getFirst().expire.run();
        }
    }

    private void requireRoom(int mostOpen) {
        if (size() > mostOpen) {
            throw new RefusedException(Problem.OVERLOADED, "this member has " + mostOpen + " requests open");
        }
    }

    private void open(Open call) {
        call.expire = () -> failAsUnapplied(call);
        if (call.judgedAtVersion != Turnstile.UNJUDGED) {
            judged.add(call);
        }
        if (call.waitingRoom == null
                && call.command instanceof Command.Call asked
                && asked.write() instanceof Write.OfRoom write) {
            call.waitingRoom = write.room();
            throttle.onOffered(write.room());
        }
        offer(call);
    }

    private static void stopWaiting(Open call, Consumer<String> withRoom) {
        if (call.waitingRoom != null) {
            withRoom.accept(call.waitingRoom);
            call.waitingRoom = null;
        }
    }

    private void offer(Open call) {
        call.offers++;
        call.offerAtNs = env.nowNs() + OFFER_AGAIN_NS;
        unapplied.putLast(call.command.nonce(), call);
        // It has just been judged, or found not to be overtaken.
        leader.offer(
                call.command, Math.max(call.judgedAtVersion, state.catalog().version()));
    }

    private void failAsUnapplied(Open call) {
        fail(call, Problem.UNAVAILABLE, leader.whyNot(call.command));
    }

    private void failAsPending(Open call) {
        String why = state.restoreBarrier().isUp()
                ? "the registry " + state.restoreBarrier().trouble()
                : "too few cells or brokers have confirmed it";
        fail(call, Problem.BARRIER_PENDING, "the change is committed, but " + why);
    }

    private void fail(Open call, Problem problem, String message) {
        finish(call, new Answer.Failed<>(problem, message));
    }

    /** Later, since a caller may call again from its callback, and we may be in the middle of a log entry. */
    private void finish(Open call, Answer<Object> answer) {
        if (!writes.remove(call) && !marks.remove(call)) {
            return; // its deadline came first
        }
        unapplied.remove(call.command.nonce());
        judged.remove(call);
        stopWaiting(call, throttle::onTaken);
        Answer<Object> given = answer instanceof Answer.Failed<Object> || leader.mayAcknowledge(call.command)
                ? answer
                : new Answer.Failed<>(Problem.UNAVAILABLE, leader.whyNot(call.command));
        env.post(() -> call.done.accept(given));
    }
}
