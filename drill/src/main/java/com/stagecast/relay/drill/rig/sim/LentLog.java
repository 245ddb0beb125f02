package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.log.ReplicatedLog.Outcome;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.drill.rig.sim.seam.Log;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A member of one of this simulation's replica groups, lent to any build through the seam. */
final class LentLog implements Log {
    private final ReplicatedLog log;

    LentLog(ReplicatedLog.Opener opener, State state) {
        log = opener.open(new ReplicatedState() {
            @Override
            public byte[] apply(byte[] command) {
                return state.apply(command);
            }

            @Override
            public Snapshot snapshot() {
                Supplier<byte[]> snapshot = state.snapshot();
                return out -> out.write(snapshot.get());
            }

            @Override
            public Snapshot summary() {
                byte[] summary = state.summary();
                return out -> out.write(summary);
            }

            @Override
            public void restore(InputStream in) throws IOException {
                state.restore(in.readAllBytes());
            }
        });
    }

    @Override
    public void submit(byte[] command, Consumer<byte[]> applied, Runnable refused, Runnable unknown) {
        log.submit(command, outcome -> {
            switch (outcome) {
                case Outcome.Applied(byte[] result) -> applied.accept(result);
                case Outcome.Refused() -> refused.run();
                case Outcome.Unknown() -> unknown.run();
            }
        });
    }

    @Override
    public boolean isLeader() {
        return log.isLeader();
    }

    @Override
    public Optional<String> leader() {
        return Optional.ofNullable(log.leader());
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
    public void answerWith(Supplier<byte[]> report) {
        log.fellows().answerWith(report);
    }

    @Override
    public void poll(BiConsumer<String, byte[]> onReport) {
        log.fellows().poll(onReport);
    }

    @Override
    public void handOver(List<String> heirs) {
        log.fellows().handOver(heirs);
    }
}
