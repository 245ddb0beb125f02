package com.stagecast.relay.control.registry;

import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.FirstCatalog;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.protocol.env.Env;
import java.util.List;
import java.util.function.Consumer;

/** The log of a group of one, in memory. A registry is founded with the nodes of its cluster file. */
record SoloLog(Env env, ReplicatedState state) implements ReplicatedLog {
    SoloLog {
        if (state instanceof RegistryState registry) {
            List<Command> founding =
                    FirstCatalog.commands(List.copyOf(registry.catalog().nodes()), env.wallMs(), Levels.OWN.highest());
            env.post(() -> registry.apply(Command.toLogEntry(founding)));
        }
    }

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
