package com.stagecast.relay.control.registry;

import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.protocol.env.Env;
import java.util.function.Consumer;

/** The log of a group of one, in memory. */
record SoloLog(Env env, ReplicatedState state) implements ReplicatedLog {
    @Override
    public void submit(byte[] command, Consumer<Outcome> done) {
        env.post(() -> done.accept(new Outcome.Applied(state.apply(command))));
    }

    @Override
    public boolean isLeader() {
        return true;
    }

    @Override
    public String leader() {
        return "node-1";
    }
}
