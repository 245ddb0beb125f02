package com.stagecast.relay.drill.rig.real;

import com.stagecast.relay.drill.fault.Timer;
import com.stagecast.relay.drill.rig.Device;
import com.stagecast.relay.drill.rig.LinkModel;
import com.stagecast.relay.drill.rig.LinkedDevice;
import com.stagecast.relay.drill.rig.Port;
import com.stagecast.relay.drill.rig.Shard;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.node.BoringSsl;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A thread of simulated clients with real sockets. */
public final class SwarmShard implements Shard, AutoCloseable {
    /** The most ghosts where each client holds a socket, since a process may hold only so many. */
    public static final int GHOSTS_ON_PORTS = 100;

    /** A burst of tasks gives way to the sockets this often, so that those who already listen do not fall behind. */
    private static final long TASKS_FOR_NS = 2 * Timing.MS;

    private final Swarm swarm;
    private final Timer clock;
    private final UnaryOperator<Machine> steer;
    private final StepClock stepClock = new StepClock();
    private final Agenda agenda = new Agenda();
    private final SwarmClient alarm;
    private int ghostsLeft;
    private volatile boolean used;
    private volatile long dropsBefore;
    private long dropsAtPeriod;

    /**
     * Takes over a swarm.
     *
     * @param maxGhosts how many addresses it watches at a time after they were given up
     * @param steer wraps each device, to change what it is told
     */
    public SwarmShard(Swarm swarm, Timer clock, int maxGhosts, UnaryOperator<Machine> steer) {
        BoringSsl.install(); // One thread makes the key exchanges of thousands of phones.
        this.swarm = swarm;
        this.clock = clock;
        this.steer = steer;
        ghostsLeft = maxGhosts;
        alarm = swarm.ask(swarm::open).join();
        swarm.post(() -> alarm.start(new Alarm()));
    }

    @Override
    public void at(long timeNs, Runnable task) {
        if (agenda.add(timeNs, task)) {
            swarm.post(alarm::wake);
        }
    }

    @Override
    public Device open(long seed, LinkModel link, long wallOffsetMs, Device.Watcher watcher) {
        used = true;
        return new LinkedDevice(new SwarmPort(), stepClock, seed, link, wallOffsetMs, watcher);
    }

    @Override
    public long takeLagNs() {
        long lagNs = swarm.takeWorstLagNs();
        return used ? lagNs : 0;
    }

    @Override
    public long takeKeyExchangeWaitNs() {
        return swarm.takeWorstSpareTimeWaitNs();
    }

    @Override
    public void startMeasuring() {
        takeLagNs();
        takeKeyExchangeWaitNs();
        dropsAtPeriod = swarm.kernelDrops();
        dropsBefore = dropsAtPeriod;
    }

    @Override
    public void endPeriod(boolean hostStalled) {
        long drops = swarm.kernelDrops();
        long before = dropsBefore;
        dropsBefore = before + (hostStalled ? drops - dropsAtPeriod : 0);
        dropsAtPeriod = drops;
    }

    List<String> troubles() {
        long drops = swarm.kernelDrops() - dropsBefore;
        return drops > 0 ? List.of("simulated clients read too slowly, and lost " + drops + " datagrams") : List.of();
    }

    List<String> crashes() {
        return swarm.counters().get("loop_errors_total").value() > 0
                ? List.of("a simulated client threw an exception; see the log")
                : List.of();
    }

    @Override
    public void close() {
        swarm.close();
    }

    /** The drill's clock, which stands still whenever the swarm's does. */
    private final class StepClock implements Timer {
        /** The drill's clock may be following another host's. */
        private static final long SET_EVERY_NS = 100 * Timing.MS;

        private static final int TRIES = 3;

        private long aheadNs;
        private long setAtNs = Long.MIN_VALUE;
        private long latestNs = Long.MIN_VALUE;

        @Override
        public long nowNs() {
            long stepNs = swarm.stepNs();
            if (stepNs >= setAtNs) {
                setAtNs = stepNs + SET_EVERY_NS;
                set();
            }
            latestNs = Math.max(latestNs, stepNs + aheadNs);
            return latestNs;
        }

        /** A pause between the two readings would set it behind, so the best of several tries counts. */
        private void set() {
            aheadNs = Long.MIN_VALUE;
            for (int i = 0; i < TRIES; i++) {
                long drillNs = clock.nowNs();
                aheadNs = Math.max(aheadNs, drillNs - swarm.nowNs());
            }
        }

        @Override
        public void at(long timeNs, Runnable task) {
            clock.at(timeNs, task);
        }
    }

    private final class Alarm implements Machine {
        @Override
        public void onDatagram(Address from, Reader datagram) {}

        @Override
        public long onTick() {
            long untilNs = clock.nowNs() + TASKS_FOR_NS;
            for (long nowNs = clock.nowNs(); nowNs < untilNs; nowNs = clock.nowNs()) {
                Runnable due = agenda.takeDue(nowNs);
                if (due == null) {
                    break;
                }
                due.run();
            }
            long nextNs = agenda.nextNs();
            return nextNs == Long.MAX_VALUE ? nextNs : swarm.nowNs() + nextNs - clock.nowNs();
        }
    }

    private final class SwarmPort implements Port {
        private SwarmClient client = swarm.open();
        private @Nullable Machine machine;

        @Override
        public Env env() {
            return client;
        }

        @Override
        public void run(Machine device) {
            machine = steer.apply(device);
            client.start(machine);
        }

        @Override
        public void wake() {
            client.wake();
        }

        @Override
        public void stampArrivals() {
            client.stampArrivals();
        }

        @Override
        public long unreadNs() {
            return client.unreadNs();
        }

        @Override
        public long carriedNs() {
            return client.carriedNs();
        }

        @Override
        public void inSpareTime(Runnable work) {
            swarm.inSpareTime(() -> {
                client.wake();
                work.run();
            });
        }

        @Override
        public void move(Machine ghost) {
            close(ghost);
            client = swarm.open();
            if (machine != null) {
                client.start(machine);
            }
        }

        @Override
        public void close(Machine ghost) {
            SwarmClient old = client;
            if (ghostsLeft == 0) {
                old.close();
                return;
            }
            ghostsLeft--;
            old.start(ghost);
            at(clock.nowNs() + HAUNT_NS, () -> {
                ghostsLeft++;
                old.close();
            });
        }
    }
}
