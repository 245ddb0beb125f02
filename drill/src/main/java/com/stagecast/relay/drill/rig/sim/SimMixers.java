package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.drill.fault.Harness;
import com.stagecast.relay.mixer.Mixer;
import com.stagecast.relay.mixer.Mixers;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** The mixers of one life of a simulated broker. Each is a process on the broker's machine, and shares its fate and its conditions. */
final class SimMixers implements Mixers.Host {
    private final Supplier<SimProcess> spawner;
    private final Harness harness;
    private final List<SimProcess> processes = new ArrayList<>();

    SimMixers(Supplier<SimProcess> spawner, Harness harness) {
        this.spawner = spawner;
        this.harness = harness;
    }

    List<SimProcess> processes() {
        return List.copyOf(processes);
    }

    @Override
    public Runnable run(Function<Env, Mixer> constructor) {
        SimProcess process = spawner.get();
        processes.add(process);
        Mixer mixer = harness.runBeside(Role.BROKER, new Env.Branch(process, process::run), constructor);
        return () -> process.post(() -> {
            mixer.close();
            process.kill();
            processes.remove(process);
        });
    }
}
