package com.stagecast.relay.host;

import com.stagecast.relay.host.linux.Messages;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.host.send.Outlet;
import com.stagecast.relay.host.send.Sending;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real world for one machine: a thread and a UDP socket of its own. */
public final class MachineLoop extends Loop implements Env {
    /** Holds about 10,000 small datagrams: one from each listener of a full voice server. */
    static final int BUFFER_BYTES = 4 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(MachineLoop.class);

    /** Bounds the time between ticks under a flood. */
    private static final int MAX_BATCHES_PER_TURN = 4;

    private final RandomGenerator random = new SecureRandom();
    private final Messages inbox = new Messages();
    private final byte[] datagram = new byte[Datagram.MAX_BYTES];
    private final Reader reader = new Reader(datagram);
    private final Counter received = counters().get("udp_received_total");
    private final Counter oversize = counters().dropped("oversize_datagram");
    private final Counter kernelDrops = counters().dropped("kernel_receive_buffer");
    private final Socket socket;
    private final Address address;
    private final Outlet outlet;
    private @Nullable Machine machine;

    private MachineLoop(String name, Socket socket, Sending sending, int bufferBytes) throws IOException {
        super(name, socket.fd());
        this.socket = socket;
        address = socket.localAddress();
        outlet = sending.open(socket, counters());
        socket.requestBuffers(bufferBytes);
        int granted = socket.receiveBufferBytes();
        counters().get("udp_receive_buffer_bytes").set(granted);
        LOG.info("{} is on UDP {} with a receive buffer of {} bytes", name, address, granted);
        if (granted < bufferBytes) {
            LOG.warn("bursts may overflow it: set net.core.rmem_max and wmem_max to {}", bufferBytes);
        }
    }

    /** Port 0 takes any free port. */
    public static MachineLoop bind(String name, Address local) throws IOException {
        return bind(name, local, Sending.UDP);
    }

    public static MachineLoop bind(String name, Address local, Sending sending) throws IOException {
        return bind(name, local, sending, BUFFER_BYTES);
    }

    static MachineLoop bind(String name, Address local, Sending sending, int bufferBytes) throws IOException {
        Socket socket = Socket.udp(local);
        try {
            return new MachineLoop(name, socket, sending, bufferBytes);
        } catch (IOException e) {
            socket.close();
            throw e;
        }
    }

    /** Builds the machine on the loop's thread, waits for that, and runs it until {@link #close}. */
    public <M extends Machine> M start(Function<Env, M> constructor) {
        var built = ask(() -> {
            M made = constructor.apply(this);
            machine = made;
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

    /** Where the socket is bound. */
    public Address address() {
        return address;
    }

    @Override
    public long wallMs() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator random() {
        return random;
    }

    @Override
    public void send(Address to, byte[] bytes, int length) {
        if (length > Datagram.MAX_BYTES) {
            oversize.increment();
        } else {
            outlet.send(to, bytes, 0, length);
        }
    }

    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> done) {
        Workers.POOL.execute(() -> {
            T result = work.get();
            post(() -> done.accept(result));
        });
    }

    @Override
    public double load() {
        return Math.max(super.load(), outlet.load());
    }

    @Override
    protected long turn() {
        if (machine != null) {
            receive(machine);
        }
        runPosted();
        long dueNs = machine == null ? Long.MAX_VALUE : tick(machine);
        outlet.flush();
        return dueNs;
    }

    private void receive(Machine receiver) {
        int count = Messages.CAPACITY;
        for (int batch = 0; batch < MAX_BATCHES_PER_TURN && count == Messages.CAPACITY; batch++) {
            count = inbox.receive(socket);
            received.add(count);
            for (int i = 0; i < count; i++) {
                int length = inbox.read(i, datagram);
                if (length < 0) {
                    oversize.increment();
                } else {
                    deliver(receiver, inbox.peer(i), reader.wrap(datagram, length));
                }
            }
        }
    }

    @Override
    protected void measure() {
        kernelDrops.set(socket.kernelDrops());
    }

    @Override
    protected void release() {
        outlet.close();
        socket.close();
    }
}
