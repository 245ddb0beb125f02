package com.stagecast.relay.sim;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One thread with one socket in a {@link World}. Its monotonic clock starts anywhere and runs up to 100 ppm off. */
public final class SimProcess implements Env {
    private static final long START_OF_2027_MS = 1_798_761_600_000L;
    private static final int SOCKET_BUFFER_DATAGRAMS = 2048;

    /** How much later than asked a timer fires. It also keeps a machine that is always due from stopping time. */
    private static final long TIMER_SLACK_NS = 50_000;

    /** What a real loop reads from its socket between two ticks, at most. */
    private static final int INPUTS_PER_TURN = 256;

    private final World world;
    private final Core core;
    private final Random random;
    private final Counters counters = new Counters();
    private final Queue<Runnable> backlog = new ArrayDeque<>();
    private final long driftPpm;
    private Address address;
    private @Nullable Machine machine;
    private long clockOffsetNs;
    private long wallOffsetMs;
    private long tickAtNs = Long.MAX_VALUE;
    private long workNs;
    private long workDoneNs;
    private long datagramCostNs;
    private Counter dearWork = new Counters().get("none");
    private long dearWorkNs;
    private long arrivedNs;
    private boolean behind;
    private double load;
    private boolean awaitsCore;
    private boolean paused;
    private boolean dead;

    SimProcess(World world, Address address, Random random) {
        this.world = world;
        core = new Core(world);
        this.address = address;
        this.random = random;
        clockOffsetNs = random.nextLong(1000 * Timing.SECOND, 1_000_000 * Timing.SECOND);
        driftPpm = random.nextLong(-100, 101);
    }

    /** Starts running a machine that was built on this process, and returns it. */
    public <M extends Machine> M run(M newMachine) {
        machine = newMachine;
        post(() -> {});
        return newMachine;
    }

    public Address address() {
        return address;
    }

    /** Takes another address without telling the machine, as a NAT does. */
    public void moveTo(Address newAddress) {
        world.unbind(address, this);
        address = newAddress;
        world.bind(address, this);
    }

    public void kill() {
        dead = true;
        backlog.clear();
        world.unbind(address, this);
    }

    public boolean isAlive() {
        return !dead;
    }

    /** Stops the thread. Its clocks go on, and its socket fills. */
    public void pause() {
        paused = true;
    }

    public void resume() {
        paused = false;
        if (datagramCostNs > 0) {
            awaitCore();
        } else {
            enter(() -> runBacklog(Integer.MAX_VALUE));
        }
    }

    /** Pauses for a while as a suspended device does: the monotonic clock stops too. */
    public void sleep(long durationNs) {
        pause();
        world.after(durationNs, () -> {
            clockOffsetNs -= durationNs;
            resume();
        });
    }

    public void stepWallClock(long byMs) {
        wallOffsetMs += byMs;
    }

    /** Sets what {@link #load()} reports at least. */
    public void setLoad(double share) {
        load = share;
    }

    /** Makes each datagram that it sends or receives take time, in which its other input waits. Other work takes none. */
    public void setDatagramCostNs(long costNs) {
        datagramCostNs = costNs;
    }

    /** Takes its thread for a while, within the work at hand. It needs a cost for datagrams too. */
    public void spend(long costNs) {
        core.spend(costNs);
    }

    /** Adds to a datagram's cost each time that it raises this counter. */
    public void setCostNs(String counter, long eachNs) {
        dearWork = counters.get(counter);
        dearWorkNs = eachNs;
    }

    /** Gives it one worker, which takes this long over each piece of work that is offloaded. */
    public void setWorkNs(long eachNs) {
        workNs = eachNs;
    }

    @Override
    public long nowNs() {
        return clockOffsetNs + world.nowNs() + core.aheadNs() + world.nowNs() / 1000 * driftPpm / 1000;
    }

    @Override
    public long wallMs() {
        return START_OF_2027_MS + wallOffsetMs + world.nowNs() / Timing.MS;
    }

    @Override
    public Random random() {
        return random;
    }

    @Override
    public void send(Address to, byte[] datagram, int length) {
        if (length > Datagram.MAX_BYTES) {
            throw new AssertionError("a datagram of " + length + " bytes would be fragmented");
        }
        byte[] copy = Arrays.copyOf(datagram, length);
        if (datagramCostNs > 0) {
            core.spend(datagramCostNs);
            world.after(core.aheadNs(), () -> transmit(to, copy));
        } else {
            transmit(to, copy);
        }
    }

    private void transmit(Address to, byte[] datagram) {
        if (!dead) {
            world.send(address, to, datagram);
        }
    }

    @Override
    public void post(Runnable task) {
        world.after(0, () -> enter(task));
    }

    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> done) {
        if (workNs == 0) {
            Env.super.offload(work, done);
        } else {
            workDoneNs = Math.max(workDoneNs, world.nowNs()) + workNs;
            world.after(workDoneNs - world.nowNs(), () -> enter(() -> done.accept(work.get())));
        }
    }

    @Override
    public double load() {
        return Math.max(load, core.load());
    }

    @Override
    public long behindNs() {
        return behind ? waitedNs() : 0;
    }

    @Override
    public long waitedNs() {
        return world.nowNs() + core.aheadNs() - arrivedNs;
    }

    @Override
    public Counters counters() {
        return counters;
    }

    void receive(Address from, byte[] datagram) {
        Machine receiver = machine;
        if (receiver != null && backlog.size() < SOCKET_BUFFER_DATAGRAMS) {
            long cameNs = world.nowNs();
            enter(() -> {
                arrivedNs = cameNs;
                core.spend(datagramCostNs);
                long before = dearWork.value();
                receiver.onDatagram(from, new Reader(datagram.clone()));
                core.spend((dearWork.value() - before) * dearWorkNs);
            });
        }
    }

    private void enter(Runnable input) {
        if (dead) {
            return;
        }
        if (paused) {
            backlog.add(input);
        } else if (awaitsCore || core.aheadNs() > 0) {
            backlog.add(input);
            awaitCore();
        } else {
            input.run();
            tick();
        }
    }

    private void awaitCore() {
        if (!awaitsCore) {
            awaitsCore = true;
            world.after(core.aheadNs(), this::takeTurn);
        }
    }

    private void takeTurn() {
        awaitsCore = false;
        if (!paused && !dead) {
            runBacklog(INPUTS_PER_TURN);
            behind = !backlog.isEmpty();
            tick();
            if (!backlog.isEmpty()) {
                awaitCore();
            }
        }
    }

    private void runBacklog(int most) {
        for (int i = 0; i < most && !backlog.isEmpty(); i++) {
            backlog.remove().run();
        }
    }

    private void tick() {
        if (machine != null && !dead) {
            long waitNs = Math.min(Math.max(machine.onTick(), nowNs()) - nowNs(), Timing.SECOND)
                    + Math.max(TIMER_SLACK_NS, core.aheadNs());
            long atNs = world.nowNs() + waitNs;
            if (atNs + TIMER_SLACK_NS < tickAtNs) {
                tickAtNs = atNs;
                world.after(waitNs, () -> onTimer(atNs));
            }
        }
    }

    private void onTimer(long atNs) {
        if (atNs == tickAtNs) {
            tickAtNs = Long.MAX_VALUE;
            enter(() -> {});
        }
    }
}
