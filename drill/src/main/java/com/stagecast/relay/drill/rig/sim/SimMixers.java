package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.drill.fault.Harness;
import com.stagecast.relay.drill.rig.sim.seam.Host;
import com.stagecast.relay.mixer.Job;
import com.stagecast.relay.mixer.Mixer;
import com.stagecast.relay.mixer.Mixers;
import com.stagecast.relay.mixer.Supervisor;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The mixers of one life of a simulated broker, under the real {@link Supervisor}. Each is on the broker's machine, and shares
 * its fate and its conditions. A worker starts in no time, as a spare one does.
 */
public final class SimMixers implements Mixers.Host {
    private final NodeContext broker;
    private final Supplier<SimProcess> spawner;
    private final Harness harness;
    private final Supervisor supervisor;
    private final List<SimProcess> processes = new ArrayList<>();
    private final List<Worker> workers = new ArrayList<>();
    private long lookAtNs = Long.MAX_VALUE;

    SimMixers(NodeContext broker, Supplier<SimProcess> spawner, Harness harness) {
        this.broker = broker;
        this.spawner = spawner;
        this.harness = harness;
        supervisor = new Supervisor(
                () -> {
                    workers.add(new Worker());
                    return workers.getLast();
                },
                broker.env().counters(),
                false);
    }

    List<SimProcess> processes() {
        return List.copyOf(processes);
    }

    /** A thread for a mixer of another build, which does without the supervisor. */
    Host lend() {
        SimProcess process = spawner.get();
        processes.add(process);
        Env.Branch port = harness.beside(Role.BROKER, new Env.Branch(process, process::run));
        return new LentThread(port.env(), port.start(), () -> {
            process.kill();
            processes.remove(process);
        });
    }

    /** Ends every worker that has a stage, as a crash of the codec would. */
    public void crash() {
        busyWorkers().forEach(Worker::kill);
    }

    /** Stops every worker that has a stage, or lets them go on if they have not been replaced. */
    public void setStalled(boolean stalled) {
        busyWorkers().forEach(worker -> worker.setStalled(stalled));
    }

    private List<Worker> busyWorkers() {
        return workers.stream().filter(worker -> !worker.running.isEmpty()).toList();
    }

    @Override
    public void mix(List<Job> jobs) {
        lookAtNs = Math.min(lookAtNs, broker.env().nowNs() + Supervisor.LOOK_EVERY_NS);
        supervisor.mix(jobs);
    }

    /** Has the broker's thread stand in for the supervisor's too. */
    Machine beside(Machine role) {
        return new Machine() {
            @Override
            public void onDatagram(Address from, Reader datagram) {
                role.onDatagram(from, datagram);
            }

            @Override
            public long onTick() {
                long dueNs = role.onTick();
                if (broker.env().nowNs() >= lookAtNs) {
                    lookAtNs = broker.env().nowNs() + Supervisor.LOOK_EVERY_NS;
                    supervisor.look();
                }
                return Math.min(dueNs, lookAtNs);
            }
        };
    }

    private record Running(SimProcess process, Mixer mixer) {}

    private final class Worker implements Supervisor.Worker {
        final Map<Long, Running> running = new LinkedHashMap<>();
        boolean isStalled;
        long answers;

        @Override
        public void mix(List<Job> jobs) {
            if (isStalled || !isAlive()) {
                return;
            }
            answers++;
            for (long id : List.copyOf(running.keySet())) {
                if (jobs.stream().noneMatch(job -> job.id() == id)) {
                    running.computeIfPresent(id, (_, ended) -> {
                        ended.process.post(() -> {
                            ended.mixer.close();
                            end(ended);
                        });
                        return null;
                    });
                }
            }
            for (Job job : jobs) {
                Running each = running.computeIfAbsent(job.id(), _ -> start(job));
                each.process.post(() -> each.mixer.setDeposed(job.isDeposed()));
            }
        }

        @Override
        public long answers() {
            return answers;
        }

        @Override
        public boolean isAlive() {
            return workers.contains(this);
        }

        @Override
        public void kill() {
            workers.remove(this);
            running.values().forEach(this::end);
            running.clear();
        }

        void setStalled(boolean stalled) {
            if (stalled != isStalled) {
                running.values().stream()
                        .map(Running::process)
                        .forEach(stalled ? SimProcess::pause : SimProcess::resume);
            }
            isStalled = stalled;
        }

        private Running start(Job job) {
            SimProcess process = spawner.get();
            processes.add(process);
            Mixer mixer = harness.runBeside(
                    Role.BROKER, new Env.Branch(process, process::run), env -> SimRoles.mixer(broker, env, job));
            return new Running(process, mixer);
        }

        private void end(Running each) {
            each.process.kill();
            processes.remove(each.process);
        }
    }
}
