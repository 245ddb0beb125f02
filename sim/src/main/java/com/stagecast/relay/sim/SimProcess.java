package com.stagecast.relay.sim;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Steering;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One thread with one port in a {@link World}. Its monotonic clock starts anywhere and runs up to 100 ppm off. Its
 * {@linkplain #branch branches} have a core each, and share its address, clocks, costs and fate.
 */
public final class SimProcess implements Env {
    private static final long START_OF_2027_MS = 1_798_761_600_000L;
    private static final int SOCKET_BUFFER_DATAGRAMS = 2048;

    /** How much later than asked a timer fires. It also keeps a machine that is always due from stopping time. */
    static final long TIMER_SLACK_NS = 50_000;

    /** What a real loop reads from its socket between two ticks, at most. */
    private static final int INPUTS_PER_TURN = 256;

    /** After this many datagrams of clients, a real loop reads what nodes have sent once more before it ticks. */
    private static final int INPUTS_PER_BATCH = 64;

    /** A turn's cost is spent at its start, so this bounds how long a cost outlasts its removal. */
    private static final long LONGEST_READING_NS = 500 * Timing.MS;

    private static final long NONE_AT_HAND = -1;

    private final World world;
    private final Core ownCore;
    private final Random random;
    private final SimProcess root;
    private final Counters counters;
    private final Queue<Runnable> fromClients = new ArrayDeque<>();
    private final Queue<Runnable> backlog = new ArrayDeque<>();
    private final long driftPpm;
    private List<SimProcess> branches = List.of();

    /** That of the thread which runs its turn. */
    private Core core;

    private Siblings.@Nullable Member sibling;
    private @Nullable List<Outgoing> heldBack;
    private boolean readsNodesFirst;
    private boolean readsNodesAgain;
    private Address address;
    private @Nullable Machine machine;
    private long clockOffsetNs;
    private long wallOffsetMs;
    private long tickAtNs = Long.MAX_VALUE;
    private long workNs;
    private long workDoneNs;
    private long datagramCostNs;
    private long receiveCostNs;
    private Counter dearWork = new Counters().get("none");
    private long dearWorkNs;
    private long arrivedNs = NONE_AT_HAND;
    private boolean behind;
    private double load;
    private boolean awaitsCore;
    private boolean paused;
    private boolean dead;

    record Outgoing(Address to, byte[] datagram) {}

    /** What a turn has left to send, and when in the world's time the next is due. */
    record Turn(List<Outgoing> datagrams, long dueNs) {}

    SimProcess(World world, Address address, Random random) {
        this.world = world;
        root = this;
        counters = new Counters();
        ownCore = new Core(world);
        core = ownCore;
        this.address = address;
        this.random = random;
        clockOffsetNs = random.nextLong(1000 * Timing.SECOND, 1_000_000 * Timing.SECOND);
        driftPpm = random.nextLong(-100, 101);
    }

    private SimProcess(SimProcess root) {
        this.root = root;
        world = root.world;
        counters = root.counters;
        ownCore = new Core(world);
        core = ownCore;
        address = root.address;
        random = new Random(root.random.nextLong());
        driftPpm = root.driftPpm;
    }

    @Override
    public void readNodesFirst() {
        branch(0);
        readsNodesFirst = true;
    }

    /** Those of an earlier machine end. */
    @Override
    public List<Branch> branch(int count) {
        branches.forEach(SimProcess::kill);
        sibling = null;
        branches = Stream.generate(() -> new SimProcess(this)).limit(count).toList();
        return branches.stream().map(each -> new Branch(each, each::run)).toList();
    }

    /** For a test that stalls one. */
    public List<SimProcess> branches() {
        return branches;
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
        branches.forEach(SimProcess::kill);
        backlog.clear();
        fromClients.clear();
        world.unbind(address, this);
    }

    public boolean isAlive() {
        return !dead;
    }

    /** Stops the thread. Its clocks go on, and its socket fills. */
    public void pause() {
        paused = true;
        branches.forEach(SimProcess::pause);
    }

    public void resume() {
        paused = false;
        branches.forEach(SimProcess::resume);
        if (sibling != null) {
            sibling.onInput(false);
        } else if (root.datagramCostNs > 0) {
            awaitCore();
        } else {
            enter(() -> {
                run(backlog, Integer.MAX_VALUE);
                run(fromClients, Integer.MAX_VALUE);
            });
        }
    }

    /** Takes its core away in these times of the world, which are in order and apart. Its branches keep theirs. */
    public void setStalls(Stream<Stall> stalls) {
        Iterator<Stall> each = stalls.iterator();
        if (each.hasNext() && root.sibling == null && !root.branches.isEmpty()) {
            root.joinSiblings();
        }
        ownCore.setStalls(each);
    }

    private void joinSiblings() {
        List<SimProcess> all = Stream.concat(Stream.of(this), branches.stream()).toList();
        List<Siblings.Member> members =
                Siblings.of(world, all, all.stream().map(each -> each.ownCore).toList());
        for (int i = 0; i < all.size(); i++) {
            all.get(i).sibling = members.get(i);
            members.get(i).onInput(false);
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
        setDatagramCostsNs(costNs, costNs);
    }

    /** The same, with a cost for each way. */
    public void setDatagramCostsNs(long toSendNs, long toReceiveNs) {
        datagramCostNs = toSendNs;
        receiveCostNs = toReceiveNs;
    }

    /** Takes its thread for a while, within the work at hand. It needs a cost for datagrams too. */
    public void spend(long costNs) {
        core.spend(costNs);
    }

    /** How far its work has put it ahead of the world. */
    public long aheadNs() {
        return core.aheadNs();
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
        return root.clockOffsetNs + world.nowNs() + core.aheadNs() + world.nowNs() / 1000 * driftPpm / 1000;
    }

    @Override
    public long wallMs() {
        return START_OF_2027_MS + root.wallOffsetMs + world.nowNs() / Timing.MS;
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
        if (heldBack != null) {
            core.spend(root.datagramCostNs / Siblings.PARTS_OF_A_SEND);
            heldBack.add(new Outgoing(to, copy));
            if (heldBack.size() == Siblings.MOST_HELD_BACK) {
                sendOn(core, heldBack);
                heldBack.clear();
            }
        } else if (root.datagramCostNs > 0) {
            core.spend(root.datagramCostNs);
            world.after(core.aheadNs(), () -> transmit(to, copy));
        } else {
            transmit(to, copy);
        }
    }

    void sendOn(Core sender, List<Outgoing> datagrams) {
        for (Outgoing each : datagrams) {
            sender.spend(root.datagramCostNs - root.datagramCostNs / Siblings.PARTS_OF_A_SEND);
            world.after(sender.aheadNs(), () -> transmit(each.to(), each.datagram()));
        }
    }

    private void transmit(Address to, byte[] datagram) {
        if (!dead) {
            world.send(root.address, to, datagram);
        }
    }

    @Override
    public void post(Runnable task) {
        world.after(0, () -> {
            enter(task);
            if (sibling != null && isRunnable()) {
                sibling.onInput(true);
            }
        });
    }

    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> done) {
        if (root.workNs == 0) {
            Env.super.offload(work, done);
        } else {
            root.workDoneNs = Math.max(root.workDoneNs, world.nowNs()) + root.workNs;
            world.after(root.workDoneNs - world.nowNs(), () -> enter(() -> done.accept(work.get())));
        }
    }

    @Override
    public double load() {
        return Math.max(root.load, sibling == null ? core.load() : sibling.load());
    }

    @Override
    public long sendDelayNs() {
        return sibling == null ? 0 : sibling.sendDelayNs();
    }

    @Override
    public long behindNs() {
        return behind ? waitedNs() : 0;
    }

    @Override
    public long waitedNs() {
        return arrivedNs == NONE_AT_HAND ? 0 : world.nowNs() + core.aheadNs() - arrivedNs;
    }

    @Override
    public Counters counters() {
        return counters;
    }

    void receive(Address from, byte[] datagram) {
        int socket = Steering.socketOf(new Reader(datagram), Math.max(1, branches.size()));
        if (socket == Steering.NODES) {
            receive(from, datagram, backlog);
        } else if (branches.isEmpty()) {
            receive(from, datagram, readsNodesFirst ? fromClients : backlog);
        } else {
            SimProcess branch = branches.get(socket - 1);
            branch.receive(from, datagram, branch.fromClients);
        }
    }

    private void receive(Address from, byte[] datagram, Queue<Runnable> socket) {
        Machine receiver = machine;
        if (receiver != null && socket.size() < SOCKET_BUFFER_DATAGRAMS) {
            long cameNs = world.nowNs();
            enter(socket, () -> {
                core.spend(root.receiveCostNs);
                long before = root.dearWork.value();
                deliver(receiver, from, datagram.clone(), cameNs);
                core.spend((root.dearWork.value() - before) * root.dearWorkNs);
            });
        } else if (receiver != null) {
            counters.dropped("kernel_receive_buffer").increment();
        }
    }

    /** Hands a machine a datagram that has waited in a socket since the given time of the world. */
    public void deliver(Machine receiver, Address from, byte[] datagram, long cameNs) {
        arrivedNs = cameNs;
        receiver.onDatagram(from, new Reader(datagram));
        arrivedNs = NONE_AT_HAND;
    }

    private void enter(Runnable input) {
        enter(backlog, input);
    }

    private void enter(Queue<Runnable> queue, Runnable input) {
        if (dead) {
            return;
        }
        if (paused) {
            queue.add(input);
        } else if (sibling != null) {
            queue.add(input);
            sibling.onInput(false);
        } else if (awaitsCore || core.aheadNs() > 0) {
            queue.add(input);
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
        if (isRunnable() && sibling == null) {
            run(backlog, (int) Math.min(INPUTS_PER_TURN, 1 + LONGEST_READING_NS / Math.max(1, root.receiveCostNs)));
            int clients = readsNodesAgain ? 0 : Math.min(fromClients.size(), INPUTS_PER_TURN);
            run(fromClients, clients);
            behind = !backlog.isEmpty() || !fromClients.isEmpty();
            readsNodesAgain = clients >= INPUTS_PER_BATCH;
            if (!readsNodesAgain) {
                tick();
            }
            if (readsNodesAgain || !backlog.isEmpty() || !fromClients.isEmpty()) {
                awaitCore();
            }
        }
    }

    boolean isRunnable() {
        return !paused && !dead;
    }

    boolean hasInput() {
        return !backlog.isEmpty() || !fromClients.isEmpty();
    }

    /** For {@link Siblings}, who give it a core that is free. */
    Turn takeTurnOn(Core runner) {
        List<Outgoing> datagrams = new ArrayList<>();
        core = runner;
        heldBack = datagrams;
        run(backlog, INPUTS_PER_TURN);
        run(fromClients, INPUTS_PER_TURN);
        behind = hasInput();
        long dueNs = machine == null || dead ? Long.MAX_VALUE : machine.onTick();
        long waitNs = behind ? 0 : Math.min(Math.max(dueNs, nowNs()) - nowNs(), Timing.SECOND);
        long endNs = world.nowNs() + core.aheadNs();
        heldBack = null;
        core = ownCore;
        return new Turn(datagrams, endNs + waitNs);
    }

    private static void run(Queue<Runnable> inputs, int most) {
        for (int i = 0; i < most && !inputs.isEmpty(); i++) {
            inputs.remove().run();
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
