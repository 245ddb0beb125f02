package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.core.level.TooOldException;
import com.stagecast.relay.core.log.Fellows;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.drill.rig.sim.seam.Log;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A log that came through the seam, as this build's machines need it. {@link LentLog} is the other end. */
final class GuestLog implements ReplicatedLog, Fellows {
    private final Log log;

    GuestLog(Function<Log.State, Log> opener, ReplicatedState state) {
        log = opener.apply(new Log.State() {
            @Override
            public byte[] apply(byte[] command) {
                try {
                    return state.apply(command);
                } catch (TooOldException e) {
                    throw new Log.TooOld(e.level());
                }
            }

            @Override
            public Supplier<byte[]> snapshot() {
                ReplicatedState.Snapshot snapshot = state.snapshot();
                return () -> Snapshots.bytesOf(snapshot);
            }

            @Override
            public byte[] summary() {
                return Snapshots.bytesOf(state.summary());
            }

            @Override
            public void restore(byte[] snapshot) {
                try {
                    Snapshots.restore(state, snapshot);
                } catch (TooOldException e) {
                    throw new Log.TooOld(e.level());
                }
            }
        });
    }

    @Override
    public void submit(byte[] command, Consumer<Outcome> done) {
        log.submit(
                command,
                result -> done.accept(new Outcome.Applied(result)),
                () -> done.accept(new Outcome.Refused()),
                () -> done.accept(new Outcome.Unknown()));
    }

    @Override
    public boolean isLeader() {
        return log.isLeader();
    }

    @Override
    public @Nullable String leader() {
        return log.leader().orElse(null);
    }

    @Override
    public void standAside(boolean isAside) {
        log.standAside(isAside);
    }

    @Override
    public int unreadableLevel() {
        return log.unreadableLevel();
    }

    @Override
    public long historyStart() {
        return log.historyStart();
    }

    @Override
    public Fellows fellows() {
        return this;
    }

    @Override
    public void answerWith(Supplier<byte[]> report) {
        log.answerWith(report);
    }

    @Override
    public void poll(BiConsumer<String, byte[]> onReport) {
        log.poll(onReport);
    }

    @Override
    public void handOver(List<String> heirs) {
        log.handOver(heirs);
    }
}
