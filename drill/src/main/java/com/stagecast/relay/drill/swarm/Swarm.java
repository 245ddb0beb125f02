package com.stagecast.relay.drill.swarm;

import com.stagecast.relay.host.Loop;
import com.stagecast.relay.host.linux.Affinity;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs many thousands of simulated clients on one thread, each at a UDP address of its own. Everything but {@link
 * #post}, {@link #ask}, {@link #close} and the measurements is for that thread.
 *
 * <p>It looks at its sockets every millisecond instead of waiting on them. Datagrams then come in batches, and a sender
 * on the same host never pays to wake it.
 */
public final class Swarm extends Loop {
    private static final Address FIRST_LOOPBACK_IP = Address.ipv4(0x7f010001, 0);
    private static final long TIMERS_YIELD_NS = 10 * Timing.MS;
    private static final long FRESH_NS = 5 * Timing.MS;
    private static final long CHORES_FOR_NS = Timing.MS;

    private record Chore(long askedNs, Runnable work) {}

    final long wallLeadMs = System.currentTimeMillis() - nowNs() / Timing.MS;

    /** At most one for each client. */
    private final Queue<Chore> chores = new ArrayDeque<>();

    private final Random random = new Random();
    private final Reader reader = new Reader(new byte[0]);
    private final Int2ObjectMap<SwarmClient> clientsByKey = new Int2ObjectOpenHashMap<>();
    private final TimerWheel timers = new TimerWheel(nowNs());
    private final AtomicLong worstLagNs = new AtomicLong();
    private final AtomicLong worstChoreWaitNs = new AtomicLong();
    private final Counter received = counters().get("udp_received_total");
    private final Counter refused = counters().dropped("send_refused");
    private final Counter unclaimed = counters().dropped("no_such_client");
    private final Counter kernelDrops = counters().dropped("kernel_receive_buffer");
    private final Wire wire;
    private final Wire.Receiver receiver = new Dispatcher();
    private final Consumer<SwarmClient> onTimer = this::onTimer;

    /** When the delivery or the tick that is running began, or 0 between them. */
    private long stepNs;

    /** When the datagram that is being delivered reached this host, or 0 if that is not known. */
    private long arrivedNs;

    private long carriedNs;

    private @Nullable HomeCore home;
    private long drainedNs = nowNs();
    private long timersRanNs = drainedNs;
    private volatile long restNs;

    /** All that had arrived by this time has been read; 0 if this turn could not read it all. */
    private long emptyNs;

    public Swarm(String name, Wire wire) throws IOException {
        super(name);
        this.wire = wire;
        post(this::takePrecedence); // or a node's audio threads on this host would crowd it out
        startThread();
    }

    /** For servers on this host: each client has its own address in 127.0.0.0/8, and all share one socket. */
    public static Swarm onLoopback(String name) throws IOException {
        return onRange(name, FIRST_LOOPBACK_IP);
    }

    /**
     * As {@link #onLoopback}, in any IPv4 /8 that is routed to this host and that it takes as local. Each swarm has its
     * own port, so several may use the same range.
     */
    public static Swarm onRange(String name, Address firstIp) throws IOException {
        return new Swarm(name, new SharedSocket(firstIp));
    }

    /** For servers anywhere: each client has its own socket on this address, so the limit on open files applies. */
    public static Swarm onPorts(String name, Address ip) throws IOException {
        return new Swarm(name, new OwnSockets(ip));
    }

    /** For any thread, before the swarm has siblings: gives it a {@link HomeCore}, so that the scheduler cannot put two busy ones together. */
    public void keepTo(int core, List<Integer> allCores) {
        ask(() -> {
                    home = new HomeCore(core, allCores, Affinity::keepTo);
                    return core;
                })
                .join();
    }

    /** For any thread: has it look less often than every millisecond. That saves wake-ups, and makes its clients up to so much later. */
    public void lookEvery(long ns) {
        restNs = ns - Timing.MS;
    }

    /** A new client, with a fresh address and no machine yet. */
    public SwarmClient open() {
        return new SwarmClient(this);
    }

    /** For any thread: the longest that a datagram or a timer can have waited for this swarm since the last call. */
    public long takeWorstLagNs() {
        return worstLagNs.getAndSet(0);
    }

    /**
     * Runs one client's costly work in its turn, a little between each two looks at the sockets and timers. Separate
     * devices would not hold each other up with it.
     */
    public void inSpareTime(Runnable work) {
        chores.add(new Chore(nowNs(), work));
    }

    /** For any thread: the longest that work has waited for spare time since the last call. */
    public long takeWorstSpareTimeWaitNs() {
        return worstChoreWaitNs.getAndSet(0);
    }

    /** For any thread: datagrams that were lost because this swarm read them too slowly. */
    public long kernelDrops() {
        return kernelDrops.value();
    }

    /** The time for clients. It stands still during a delivery and its tick, which would read it twenty times. */
    public long stepNs() {
        return stepNs == 0 ? nowNs() : stepNs;
    }

    /** For any thread: how many datagrams have come. */
    public long received() {
        return received.value();
    }

    Random random() {
        return random;
    }

    TimerWheel timers() {
        return timers;
    }

    /** Gives the client an address that no other has. */
    Wire.Place place(SwarmClient client) {
        Wire.Place place = wire.place(receiver);
        clientsByKey.put(place.key(), client);
        return place;
    }

    void stampArrivals(Wire.Place place) {
        wire.stampArrivals(place);
    }

    long unreadNs() {
        return arrivedNs == 0 ? 0 : Math.max(0, stepNs() - arrivedNs);
    }

    long carriedNs() {
        return carriedNs;
    }

    void vacate(Wire.Place place) {
        clientsByKey.remove(place.key());
        wire.vacate(place);
    }

    void send(Wire.Place from, Address to, byte[] bytes, int length) {
        refused.add(length > Datagram.MAX_BYTES ? 1 : wire.send(from, to, bytes, length));
    }

    @Override
    protected long turn() {
        long startNs = nowNs();
        long waitingSinceNs = Math.max(drainedNs, wire.receivedUpToNs());
        boolean drained = wire.receive(receiver);
        emptyNs = drained ? startNs : 0;
        runPosted();
        long timersUpToNs = runTimers(drained, startNs);
        runChores(drained ? CHORES_FOR_NS : 0);
        refused.add(wire.flush());
        long endNs = nowNs();
        long lagNs = endNs - Math.min(waitingSinceNs, timersRanNs);
        worstLagNs.accumulateAndGet(lagNs, Math::max);
        if (home != null && Thread.currentThread().threadId() == threadId()) {
            home.onLag(lagNs, endNs);
        }
        timersRanNs = timersUpToNs;
        if (!drained) {
            return endNs;
        }
        drainedNs = startNs;
        return chores.isEmpty() ? timers.nextDueNs() + restNs : endNs;
    }

    /** Or each read of a WebSocket would cost two switches of thread. */
    @Override
    protected boolean wakesForTasks() {
        return false;
    }

    /**
     * Silence must not be judged while its end waits unread, or the clients would ask for more. So timers keep behind a wire
     * that knows how far it has been read, and give way briefly to one that does not. Returns up to when they have run.
     */
    private long runTimers(boolean drained, long startNs) {
        if (!drained && wire.receivedUpToNs() != 0) {
            long upToNs = Math.max(timersRanNs, wire.receivedUpToNs());
            timers.expire(upToNs, onTimer);
            return upToNs;
        } else if (drained || startNs - drainedNs > TIMERS_YIELD_NS) {
            timers.expire(nowNs(), onTimer);
            return startNs;
        }
        return timersRanNs;
    }

    /** Runs at least one, because a backlog can last for many seconds, and a client stands still until its turn. */
    private void runChores(long forNs) {
        long untilNs = nowNs() + forNs;
        for (boolean hasTime = true; hasTime && !chores.isEmpty(); hasTime = nowNs() < untilNs) {
            Chore chore = chores.remove();
            worstChoreWaitNs.accumulateAndGet(nowNs() - chore.askedNs(), Math::max);
            runSafely(chore.work());
        }
        if (!chores.isEmpty()) { // The run may end before its turn.
            worstChoreWaitNs.accumulateAndGet(nowNs() - chores.element().askedNs(), Math::max);
        }
    }

    /** A client that is ticked with its audio still unread would blame its server, and ask for more to be sent. */
    private void onTimer(SwarmClient client) {
        long nowNs = nowNs();
        boolean stale = nowNs - emptyNs > FRESH_NS && client.machine() != null;
        if (stale && !wire.receiveFor(client.place(), receiver) && emptyNs != 0) {
            emptyNs = wire.receive(receiver) ? nowNs : 0;
        }
        stepNs = stale ? nowNs() : nowNs;
        tickClient(client);
        stepNs = 0;
    }

    private void tickClient(SwarmClient client) {
        Machine machine = client.machine();
        if (machine != null) {
            timers.schedule(client, tick(machine));
        }
    }

    @Override
    protected void measure() {
        kernelDrops.set(wire.drops());
    }

    @Override
    protected void release() {
        List.copyOf(clientsByKey.values()).forEach(SwarmClient::close);
        wire.close();
    }

    private final class Dispatcher implements Wire.Receiver {
        @Override
        public boolean has(int key) {
            return clientsByKey.containsKey(key);
        }

        @Override
        public void onArrivalStamp(long atNs) {
            arrivedNs = atNs;
        }

        @Override
        public void onCarried(long forNs) {
            carriedNs = forNs;
        }

        @Override
        public void onDatagram(int key, Address from, byte[] datagram, int length) {
            dispatch(key, from, datagram, length);
            arrivedNs = 0;
        }

        private void dispatch(int key, Address from, byte[] datagram, int length) {
            received.increment();
            SwarmClient client = clientsByKey.get(key);
            Machine machine = client == null ? null : client.machine();
            if (client == null || machine == null || length < 0) {
                unclaimed.increment();
                return;
            }
            stepNs = nowNs();
            deliver(machine, from, reader.wrap(datagram, length));
            long delayNs = machine instanceof Delaying link ? link.delayNs() : 0;
            if (delayNs == 0) {
                tickClient(client);
            } else if (delayNs != Long.MAX_VALUE) {
                timers.schedule(client, stepNs + delayNs);
            }
            stepNs = 0;
        }
    }
}
