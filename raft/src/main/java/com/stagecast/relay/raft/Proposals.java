package com.stagecast.relay.raft;

import com.stagecast.relay.core.log.Fellows;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.raft.store.Agreement;
import com.stagecast.relay.raft.store.DataDirectory;
import com.stagecast.relay.raft.store.Entry;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.apache.ratis.protocol.ClientId;
import org.jspecify.annotations.Nullable;

/** The log as its machine sees it: the commands that it has submitted and not yet heard of. On the machine's thread. */
final class Proposals implements ReplicatedLog {
    /** What is left of an entry after Ratis's fields and ours. */
    static final int MAX_COMMAND_BYTES = DataDirectory.MAX_ENTRY_BYTES - 1024;

    static final int MAX_IN_FLIGHT = 1024;
    private static final long MAX_BYTES_IN_FLIGHT = 16 << 20;
    private static final long PATIENCE_S = 5;

    private record Pending(int bytes, Consumer<Outcome> done) {}

    private final Env env;
    private final Supplier<@Nullable Engine> running;
    private final Executor submitter;
    private final Fellows fellows;
    private final ClientId client = ClientId.randomId();
    private final Map<Long, Pending> pending = new HashMap<>();
    private long bytesInFlight;
    private long nextCall;
    private volatile String trouble = "";
    private volatile boolean isAside;
    private IntSupplier unreadableLevel = () -> 0;
    private volatile Supplier<Agreement> agreement = () -> Agreement.AGREES;
    private volatile long foundingMs = NO_HISTORY;

    /** @param submitter one thread, which keeps commands in order and may block on Ratis's locks */
    Proposals(Env env, Supplier<@Nullable Engine> running, Executor submitter, Fellows fellows) {
        this.fellows = fellows;
        this.env = env;
        this.running = running;
        this.submitter = submitter;
    }

    @Override
    public void submit(byte[] command, Consumer<Outcome> done) {
        submit(Entry.COMMAND, command, done);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every outcome.
    void submit(Entry kind, byte[] body, Consumer<Outcome> done) {
        Engine engine = running.get();
        if (engine == null || !engine.leads()) {
            refuse("not_leader", done);
        } else if (body.length > MAX_COMMAND_BYTES) {
            refuse("too_large", done);
        } else if (pending.size() >= MAX_IN_FLIGHT || bytesInFlight + body.length > MAX_BYTES_IN_FLIGHT) {
            refuse("too_many", done);
        } else {
            long call = nextCall++;
            byte[] entry = kind.with(body);
            pending.put(call, new Pending(body.length, done));
            bytesInFlight += body.length;
            // Success is reported as the entry is applied, so that the caller sees the state that it left.
            CompletableFuture.supplyAsync(() -> engine.append(client, call, entry), submitter)
                    .thenCompose(reply -> reply)
                    .orTimeout(PATIENCE_S, TimeUnit.SECONDS)
                    .whenComplete((reply, failure) -> {
                        if (failure != null || !reply.isSuccess()) {
                            env.post(() -> settle(client, call, new Outcome.Unknown()));
                        }
                    });
        }
    }

    private void refuse(String reason, Consumer<Outcome> done) {
        env.counters().get("log_refused_total:" + reason).increment();
        env.post(() -> done.accept(new Outcome.Refused()));
    }

    /** Tells the submitter, if the entry is ours and it has not been told yet. */
    void settle(ClientId author, long call, Outcome outcome) {
        Pending waiting = author.equals(client) ? pending.remove(call) : null;
        if (waiting != null) {
            bytesInFlight -= waiting.bytes();
            if (outcome instanceof Outcome.Unknown) {
                env.counters().get("log_unknown_total").increment();
            }
            waiting.done().accept(outcome);
        }
    }

    @Override
    public boolean isLeader() {
        Engine engine = running.get();
        return engine != null && engine.leads();
    }

    @Override
    public boolean isInGroup() {
        Engine engine = running.get();
        return engine != null
                && engine.isLed()
                && !engine.isInDoubt()
                && engine.stalls.trouble().isEmpty();
    }

    @Override
    public boolean isInDoubt() {
        return agreement.get() != Agreement.AGREES;
    }

    /** Call it before the folder's state is loaded. It holds while the log is closed too. */
    void followAgreement(Supplier<Agreement> ofFolder) {
        agreement = ofFolder;
    }

    @Override
    public @Nullable String leader() {
        Engine engine = running.get();
        return engine == null ? null : engine.leader();
    }

    @Override
    public long historyStart() {
        Engine engine = running.get();
        return engine != null && engine.isLed() ? engine.applier.historyStart() : NO_HISTORY;
    }

    @Override
    public boolean lacksFounder() {
        Engine engine = running.get();
        return engine != null && engine.gate.lacksFounder();
    }

    @Override
    public void letFound(long historyMs) {
        if (lacksFounder()) {
            foundingMs = historyMs;
        }
    }

    /** Whether it is let begin the first history. Any thread may ask. */
    boolean isLetFound() {
        return foundingMs == 0;
    }

    /** What {@link #letFound} was given, or {@link #NO_HISTORY}. Any thread may ask. */
    long foundingMs() {
        return foundingMs;
    }

    @Override
    public void report(String newTrouble) {
        trouble = newTrouble;
    }

    /** What the machine last reported. Any thread may ask. */
    String trouble() {
        return trouble;
    }

    @Override
    public void standAside(boolean aside) {
        isAside = aside;
    }

    /** Any thread may ask. */
    boolean isAside() {
        return isAside;
    }

    void followReplica(Replica replica) {
        unreadableLevel = replica::unreadableLevel;
    }

    @Override
    public int unreadableLevel() {
        return unreadableLevel.getAsInt();
    }

    @Override
    public Fellows fellows() {
        return fellows;
    }
}
