package com.stagecast.relay.drill.swarm;

import com.stagecast.relay.host.Loop;
import com.stagecast.relay.host.linux.Affinity;
import com.stagecast.relay.host.linux.Epoll;
import com.stagecast.relay.host.linux.Messages;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs many thousands of simulated clients on one thread, each at a UDP address of its own. Everything but {@link
 * #post}, {@link #ask}, {@link #close} and the measurements is for that thread.
 *
 * <p>It looks at its sockets every millisecond instead of waiting on them. Datagrams then come in batches, and a sender
 * on the same host never pays to wake it.
 */
public final class Swarm extends Loop {
    private static final Address FIRST_LOOPBACK_IP = Address.ipv4(0x7f010001, 0);
    private static final int SHARED_IPS = 0xfe0000;
    private static final int SHARED_BUFFER_BYTES = 64 << 20;
    private static final int MAX_BATCHES = 16;
    private static final long TIMERS_YIELD_NS = 10 * Timing.MS;
    private static final long FRESH_NS = 5 * Timing.MS;
    private static final long CHORES_FOR_NS = Timing.MS;

    /** The key is the client's IPv4 address on a shared socket, and otherwise its socket's descriptor. */
    record Place(Socket socket, int key, Address address) {}

    private record Chore(long askedNs, Runnable work) {}

    /** At most one for each client. */
    private final Queue<Chore> chores = new ArrayDeque<>();

    private final Random random = new Random();
    private final Messages inbox = new Messages();
    private final Messages outbox = new Messages();
    private final byte[] datagram = new byte[Datagram.MAX_BYTES];
    private final Reader reader = new Reader(datagram);
    private final Int2ObjectMap<SwarmClient> clientsByKey = new Int2ObjectOpenHashMap<>();
    private final TimerWheel timers = new TimerWheel(nowNs());
    private final AtomicLong worstLagNs = new AtomicLong();
    private final AtomicLong worstChoreWaitNs = new AtomicLong();
    private final Counter received = counters().get("udp_received_total");
    private final Counter refused = counters().dropped("send_refused");
    private final Counter unclaimed = counters().dropped("no_such_client");
    private final Counter kernelDrops = counters().dropped("kernel_receive_buffer");
    private final Epoll epoll;

    /** The address of every client, or the first of the range that they take theirs from. */
    private final Address local;

    private final boolean shared;
    private final Socket first;
    private final int firstPortNumber;
    private int addressesUsed;
    private long drainedNs = nowNs();

    /** All that had arrived by this time has been read; 0 if this turn could not read it all. */
    private long emptyNs;

    private Swarm(String name, Epoll epoll, Address local, boolean shared) throws IOException {
        super(name);
        this.epoll = epoll;
        this.local = local.withPort(0);
        this.shared = shared;
        first = openSocket();
        firstPortNumber = first.localAddress().port();
        if (shared) {
            first.requestBuffers(SHARED_BUFFER_BYTES);
        }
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
        return new Swarm(name, new Epoll(), firstIp, true);
    }

    /** For servers anywhere: each client has its own socket on this address, so the limit on open files applies. */
    public static Swarm onPorts(String name, Address ip) throws IOException {
        return new Swarm(name, new Epoll(), ip, false);
    }

    /** For any thread: keeps this swarm on one core, so that the scheduler cannot put two busy ones together. */
    public void keepTo(int core) {
        ask(() -> {
                    Affinity.keepTo(core);
                    return core;
                })
                .join();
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

    /** For any thread: datagrams that were lost because this swarm read its shared socket too slowly. */
    public long kernelDrops() {
        return kernelDrops.value();
    }

    Random random() {
        return random;
    }

    TimerWheel timers() {
        return timers;
    }

    /** Gives the client an address that no other has. */
    Place place(SwarmClient client) {
        Place place = shared ? nextIp() : nextSocket();
        clientsByKey.put(place.key(), client);
        return place;
    }

    private Place nextIp() {
        int ip = (int) local.low() + addressesUsed++ % SHARED_IPS;
        return new Place(first, ip, Address.ipv4(ip, firstPortNumber));
    }

    private Place nextSocket() {
        try {
            Socket socket = openSocket();
            return new Place(socket, socket.fd(), socket.localAddress());
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    void vacate(Place place) {
        clientsByKey.remove(place.key());
        if (!shared) {
            place.socket().close();
        }
    }

    void send(Place from, Address to, byte[] bytes, int length) {
        Socket socket = from.socket();
        if (length > Datagram.MAX_BYTES || (socket.isIpv4() && !to.isIpv4())) {
            refused.increment();
            return;
        }
        outbox.add(to, socket.isIpv4(), bytes, 0, length);
        if (shared) {
            outbox.sendLastFrom(from.key());
        }
        if (!shared || outbox.count() == Messages.CAPACITY) {
            refused.add(outbox.send(socket));
        }
    }

    @Override
    protected long turn() {
        long startNs = nowNs();
        boolean drained = shared ? receive(first.fd()) : receiveFromAll();
        emptyNs = drained ? startNs : 0;
        runPosted();
        // Timers give way briefly, so that silence is not judged while its end is waiting in the socket.
        if (drained || startNs - drainedNs > TIMERS_YIELD_NS) {
            timers.expire(nowNs(), this::onTimer);
        }
        if (drained) {
            runChores();
        }
        refused.add(outbox.send(first));
        long endNs = nowNs();
        worstLagNs.accumulateAndGet(endNs - drainedNs, Math::max);
        if (!drained) {
            return endNs;
        }
        drainedNs = startNs;
        return chores.isEmpty() ? timers.nextDueNs() : endNs;
    }

    private void runChores() {
        long untilNs = nowNs() + CHORES_FOR_NS;
        while (!chores.isEmpty() && nowNs() < untilNs) {
            Chore chore = chores.remove();
            worstChoreWaitNs.accumulateAndGet(nowNs() - chore.askedNs(), Math::max);
            runSafely(chore.work());
        }
    }

    private boolean receiveFromAll() {
        for (int batch = 0; batch < MAX_BATCHES; batch++) {
            int ready = epoll.poll();
            for (int i = 0; i < ready; i++) {
                int fd = epoll.readyFd(i);
                if (clientsByKey.containsKey(fd)) { // or it has been closed since, and may now be another thread's
                    receive(fd);
                }
            }
            if (ready < Epoll.CAPACITY) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether the socket is empty. */
    private boolean receive(int fd) {
        for (int batch = 0; batch < MAX_BATCHES; batch++) {
            int count = inbox.receive(fd);
            received.add(count);
            for (int i = 0; i < count; i++) {
                SwarmClient client = clientsByKey.get(shared ? inbox.localIp(i) : fd);
                Machine machine = client == null ? null : client.machine();
                int length = inbox.read(i, datagram);
                if (client == null || machine == null || length < 0) {
                    unclaimed.increment();
                } else {
                    deliver(machine, inbox.peer(i), reader.wrap(datagram, length));
                    tickClient(client);
                }
            }
            if (count < Messages.CAPACITY || (!shared && !clientsByKey.containsKey(fd))) {
                return true;
            }
        }
        return false;
    }

    /** A client that is ticked with its audio still unread would blame its server, and ask for more to be sent. */
    private void onTimer(SwarmClient client) {
        long nowNs = nowNs();
        if (nowNs - emptyNs > FRESH_NS && client.machine() != null) {
            if (!shared) {
                receive(client.socket().fd());
            } else if (emptyNs != 0) {
                emptyNs = receive(first.fd()) ? nowNs : 0;
            }
        }
        tickClient(client);
    }

    private void tickClient(SwarmClient client) {
        Machine machine = client.machine();
        if (machine != null) {
            timers.schedule(client, tick(machine));
        }
    }

    private Socket openSocket() throws IOException {
        Socket socket = Socket.udp(shared ? Address.ipv4(0, 0) : local);
        if (!shared) {
            epoll.addOncePerArrival(socket);
        }
        return socket;
    }

    @Override
    protected void measure() {
        kernelDrops.set(first.kernelDrops());
    }

    @Override
    protected void release() {
        List.copyOf(clientsByKey.values()).forEach(SwarmClient::close);
        first.close();
        epoll.close();
    }
}
