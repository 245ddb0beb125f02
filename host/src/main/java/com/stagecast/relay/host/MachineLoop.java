package com.stagecast.relay.host;

import com.stagecast.relay.host.linux.Background;
import com.stagecast.relay.host.linux.Epoll;
import com.stagecast.relay.host.linux.Messages;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.host.send.Outlet;
import com.stagecast.relay.host.send.Sending;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Copies;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real world for one machine: a thread and a UDP socket of its own. Others may {@link #open} ports beside it. */
public final class MachineLoop extends Loop implements Env {
    /** Holds about 10,000 small datagrams: one from each listener of a full voice server. */
    static final int BUFFER_BYTES = 4 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(MachineLoop.class);

    /** Bounds the time between ticks under a flood. */
    private static final int MAX_READS_PER_TURN = 4 * Messages.CAPACITY;

    private final Random random = new SecureRandom();
    private final Workers workers = new Workers(this);
    private final Messages inbox = new Messages();
    private final byte[] datagram = new byte[Datagram.MAX_BYTES];
    private final Reader reader = new Reader(datagram);
    private final Counter received = counters().get("udp_received_total");
    private final Counter oversize = counters().dropped("oversize_datagram");
    private final Int2ObjectMap<Port> extrasByFd = new Int2ObjectOpenHashMap<>();

    /** Kept apart from the sockets that fan out, since being in an epoll set makes each send dearer. */
    private final Epoll extraSockets;

    /** One for all the ports that come and go, since its buffers would outlive each until a collection. */
    private final Outlet extrasOutlet;

    /** This thread's, in whichever loop's turn it is. */
    private final Outlet outlet;

    private final String name;
    private final Sending sending;
    private final List<MachineLoop> branches = new CopyOnWriteArrayList<>();
    private final Port main;
    private final @Nullable Address defaultSource;
    private Port[] extras = {};
    private Port[] fanningOut = {};
    private @Nullable Port clients;
    private boolean isFirst;
    private long gatherUntilNs;
    private boolean behind;
    private boolean mustFlushInTurn;
    private int atHand = -1;
    private long wasEmptyNs; // the socket of the datagram at hand

    private MachineLoop(
            String name,
            @Nullable Counters shared,
            Socket socket,
            Epoll extraSockets,
            Sending sending,
            int toBranch,
            int bufferBytes)
            throws IOException {
        super(
                name,
                shared == null ? new Counters() : shared,
                shared == null ? "" : ":" + name,
                socket.fd(),
                extraSockets.fd());
        this.name = name;
        this.sending = sending;
        this.extraSockets = extraSockets;
        defaultSource = socket.localAddress().isWildcard() ? DefaultSource.find() : null;
        // The branches serve the listeners, so they get the interface's queues first.
        boolean hasQueue = toBranch == 0 || toBranch < sending.queues(socket.localAddress());
        outlet = (hasQueue ? sending : Sending.UDP).open(socket, counters());
        main = new Port(this, socket, Port.Kind.MAIN);
        extrasOutlet = Sending.UDP.open(socket, counters());
        socket.requestBuffers(bufferBytes);
        if (shared == null) {
            reportBuffer(socket.receiveBufferBytes(), bufferBytes);
        }
    }

    private void reportBuffer(int granted, int bufferBytes) {
        counters().get("udp_receive_buffer_bytes").set(granted);
        LOG.info("{} is on UDP {} with a receive buffer of {} bytes", name, main.address(), granted);
        if (granted < bufferBytes) {
            LOG.warn("bursts may overflow it: set net.core.rmem_max and wmem_max to {}", bufferBytes);
        }
    }

    /** Port 0 takes any free port. */
    public static MachineLoop bind(String name, Address local) throws IOException {
        return bind(name, local, Sending.UDP);
    }

    public static MachineLoop bind(String name, Address local, Sending sending) throws IOException {
        return bind(name, local, sending, 0);
    }

    /** For a loop that will {@link #branch} into so many. */
    public static MachineLoop bind(String name, Address local, Sending sending, int toBranch) throws IOException {
        return bind(name, local, sending, toBranch, BUFFER_BYTES);
    }

    static MachineLoop bind(String name, Address local, Sending sending, int toBranch, int bufferBytes)
            throws IOException {
        Socket socket = Socket.udp(local);
        try {
            return new MachineLoop(name, null, socket, new Epoll(), sending, toBranch, bufferBytes);
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** Builds the machine on the loop's thread, waits for that, and runs it until {@link #close}. */
    public <M extends Machine> M start(Function<Env, M> constructor) {
        var built = ask(() -> {
            M made = constructor.apply(this);
            main.start(made);
            return made;
        });
        startThread();
        try {
            return built.join();
        } catch (CompletionException e) {
            close();
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    /** Lets this thread go ahead of the compilers, the collector and handshakes where they share a core. */
    public void putFirst() {
        post(() -> {
            isFirst = true;
            boolean granted = takePrecedence();
            counters().get("loop_has_priority").set(granted ? 1 : 0);
            if (!granted) {
                Background.yieldIfOnOneCore();
                LOG.warn("on a busy core, other threads may hold up audio: set LimitNICE=-15, or grant CAP_SYS_NICE");
            }
        });
    }

    /** Makes {@link #behindNs} and {@link #waitedNs} known. */
    public void stampArrivals() {
        main.socket().stampArrivals();
    }

    @Override
    public void readNodesFirst() {
        try {
            Socket socket = main.socket().share(1).getFirst();
            socket.requestBuffers(BUFFER_BYTES);
            socket.stampArrivals();
            clients = new Port(this, socket, Port.Kind.MAIN);
            watch(socket.fd());
        } catch (IOException e) {
            throw new UncheckedIOException(e.getMessage(), e);
        }
    }

    @Override
    public List<Branch> branch(int count) {
        Queue<Socket> sockets = new ArrayDeque<>();
        try {
            sockets.addAll(main.socket().share(count));
            for (; !sockets.isEmpty(); sockets.remove()) {
                String itsName = name + "-" + (branches.size() + 1);
                branches.add(
                        new MachineLoop(itsName, counters(), sockets.element(), new Epoll(), sending, 0, BUFFER_BYTES));
            }
        } catch (IOException e) {
            sockets.forEach(Socket::close);
            throw new UncheckedIOException(e.getMessage(), e);
        }
        return branches.stream().map(this::adopt).toList();
    }

    private Branch adopt(MachineLoop branch) {
        branch.stampArrivals();
        if (isFirst) {
            branch.post(branch::takePrecedence);
        }
        var _ = branch.failure()
                .thenAccept(cause -> post(() -> {
                    throw new AssertionError(
                            branch.name + " has ended", cause); // an error, so that it ends this loop too
                }));
        return new Branch(branch, machine -> {
            branch.start(_ -> machine);
            addSibling(branch);
        });
    }

    @Override
    public boolean isAlive() {
        return super.isAlive() && branches.stream().allMatch(MachineLoop::isAlive);
    }

    /** Where the socket is bound. */
    public Address address() {
        return main.address();
    }

    /** Opens another socket, for another machine that shares this thread. Call it on the loop's thread. */
    public Port open(Address local) throws IOException {
        Socket socket = Socket.udp(local);
        Port port = add(new Port(this, socket, Port.Kind.EXTRA));
        extraSockets.add(socket);
        return port;
    }

    /**
     * Opens another port of the loop's own address, which shares its AF_XDP queue. That may hold its
     * datagrams at any time, so leave it to the loop to close.
     */
    public Port openForFanOut(int number) throws IOException {
        Port port = add(new Port(this, Socket.udp(address().withPort(number)), Port.Kind.FAN_OUT));
        watch(port.socket().fd());
        fanningOut = Stream.concat(Stream.of(fanningOut), Stream.of(port)).toArray(Port[]::new);
        return port;
    }

    /** The same port on each of this loop's branches, only to send from. Their threads end before it is closed. */
    public List<Env> onBranches(Port port) {
        return branches.stream()
                .<Env>map(each -> new Port(each, port.socket(), Port.Kind.FAN_OUT))
                .toList();
    }

    private Port add(Port port) {
        Socket socket = port.socket();
        socket.requestBuffers(BUFFER_BYTES);
        extrasByFd.put(socket.fd(), port);
        extras = extrasByFd.values().toArray(Port[]::new);
        return port;
    }

    void forget(Port port) {
        extrasOutlet.flush();
        extrasByFd.remove(port.socket().fd());
        extras = extrasByFd.values().toArray(Port[]::new);
    }

    @Override
    public long wallMs() {
        return System.currentTimeMillis();
    }

    @Override
    public Random random() {
        return random;
    }

    @Override
    public void send(Address to, byte[] bytes, int length) {
        main.send(to, bytes, length);
    }

    @Override
    public void sendCopies(Copies copies) {
        main.sendCopies(copies);
    }

    @Override
    public int offloadBatch() {
        return Workers.JOBS_IN_A_SLICE;
    }

    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> done) {
        workers.add(work, done);
    }

    @Override
    public void gatherUntil(long timeNs) {
        gatherUntilNs = timeNs;
    }

    /** Another machine's datagrams must not wait, nor those that one turn could not take. */
    @Override
    protected long gathersUntilNs() {
        return extras.length > 0 || inbox.count() == Messages.CAPACITY ? Long.MIN_VALUE : gatherUntilNs;
    }

    @Override
    public long behindNs() {
        return behind ? waitedNs() : 0;
    }

    @Override
    public long waitedNs() {
        long arrivedNs = atHand < 0 ? 0 : inbox.arrivedWallNs(atHand);
        // The stamp is by the wall clock, which may have stepped.
        return arrivedNs == 0 ? 0 : Math.clamp(wallMs() * Timing.MS - arrivedNs, 0, nowNs() - wasEmptyNs);
    }

    @Override
    protected long turn() {
        holdWakeUps();
        boolean emptied = receive(main);
        if (clients != null) {
            int count = receive(clients, main);
            emptied &= count < MAX_READS_PER_TURN;
            if (count >= Messages.CAPACITY) {
                receive(main); // Or the time that so many took would pass for a silence of the other nodes.
            }
        }
        behind = !emptied;
        for (Port port : fanningOut) {
            receive(port);
        }
        int ready = extras.length == fanningOut.length ? 0 : extraSockets.poll();
        for (int i = 0; i < ready; i++) {
            Port port = extrasByFd.get(extraSockets.readyFd(i));
            if (port != null) {
                receive(port);
            }
        }
        sendWakeUpsIfLong();
        runPosted();
        workers.runResults();
        sendWakeUpsIfLong();
        workers.dispatch();
        long dueNs = tick(main);
        for (Port port : extras) {
            dueNs = Math.min(dueNs, tick(port));
        }
        extrasOutlet.flush();
        if (mustFlushInTurn) {
            mustFlushInTurn = false;
            sendWakeUpsIfLong();
            runner().flush();
        }
        workers.dispatch();
        return behind ? nowNs() : Math.min(dueNs, workers.dueNs(nowNs()));
    }

    @Override
    protected void flush() {
        outlet.flush();
    }

    /** The outlet for what a port sends in this turn. */
    Outlet outletOf(Port.Kind kind) {
        mustFlushInTurn |= kind == Port.Kind.FAN_OUT;
        return kind == Port.Kind.EXTRA ? extrasOutlet : ((MachineLoop) runner()).outlet;
    }

    /** Siblings share a port. A helper sends from its own socket, since the other may be closed before it has flushed. */
    Socket mainSocket() {
        return ((MachineLoop) runner()).main.socket();
    }

    /** The others serve one client each, who must not be able to end the rest. */
    @Override
    protected boolean isVital(Machine machine) {
        return Stream.concat(Stream.of(main), Stream.of(fanningOut)).anyMatch(port -> machine.equals(port.machine()));
    }

    private long tick(Port port) {
        Machine machine = port.machine();
        return machine == null ? Long.MAX_VALUE : tick(machine);
    }

    /** Returns whether it emptied the socket. */
    private boolean receive(Port port) {
        return receive(port, port) < MAX_READS_PER_TURN;
    }

    /** Hands what has come to one port to the machine of another, or the same, and returns how many that was. */
    private int receive(Port from, Port port) {
        int total = 0;
        int count = Messages.CAPACITY;
        for (; total < MAX_READS_PER_TURN && count == Messages.CAPACITY && port.machine() != null; total += count) {
            long askedNs = nowNs();
            count = inbox.receive(from.socket().fd());
            wasEmptyNs = from.wasEmptyNs;
            from.wasEmptyNs = count < Messages.CAPACITY ? askedNs : wasEmptyNs;
            received.add(count);
            for (int i = 0; i < count; i++) {
                Machine machine = port.machine();
                atHand = i;
                int length = inbox.read(i, datagram);
                if (length < 0) {
                    oversize.increment();
                } else if (machine != null && !sending.takesAnswer(datagram, length)) {
                    deliver(machine, inbox.caller(i, defaultSource), reader.wrap(datagram, length));
                }
            }
        }
        atHand = -1;
        return total;
    }

    @Override
    protected void measure() {
        main.measure();
        if (clients != null) {
            clients.measure();
        }
        for (Port port : extras) {
            port.measure();
        }
    }

    @Override
    protected void release() {
        branches.forEach(Loop::close);
        outlet.close(); // before the ports, since it may still send for them
        main.close();
        if (clients != null) {
            clients.close();
        }
        for (Port port : extras) {
            port.close();
        }
        extraSockets.close();
    }
}
