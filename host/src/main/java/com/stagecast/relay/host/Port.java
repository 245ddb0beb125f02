package com.stagecast.relay.host;

import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Copies;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One socket of a {@link MachineLoop} and the machine behind it, which is ticked in every turn of that loop. */
public final class Port implements Env, AutoCloseable {
    /** When its loop last found nothing more to read. */
    long wasEmptyNs;

    private final MachineLoop loop;
    private final Socket socket;
    private final Address address;
    private final Kind kind;
    private final Counter sentBytes;
    private final Counter kernelDrops;
    private @Nullable Machine machine;
    private long kernelDropsCounted;
    private boolean open = true;

    enum Kind {
        /** The role's own port. Its datagrams leave after the turn, so a stall may reorder them, as a network may. */
        MAIN,
        /** It shares that port's outlet. Its datagrams leave within the turn, since stock players rely on their order. */
        FAN_OUT,
        EXTRA
    }

    Port(MachineLoop loop, Socket socket, Kind kind) {
        this.loop = loop;
        this.socket = socket;
        address = socket.localAddress();
        this.kind = kind;
        sentBytes = loop.counters().get("udp_sent_bytes_total");
        kernelDrops = loop.counters().dropped("kernel_receive_buffer");
    }

    public void start(Machine owner) {
        machine = owner;
        post(() -> {}); // another turn, in case this one's ticks are over
    }

    /** Makes {@link #waitedNs} known. */
    public void stampArrivals() {
        socket.stampArrivals();
    }

    public Address address() {
        return address;
    }

    /** Sends what is waiting, and stops the machine. */
    @Override
    public void close() {
        if (open) {
            open = false;
            machine = null;
            loop.forget(this);
            socket.close();
        }
    }

    @Override
    public long nowNs() {
        return loop.nowNs();
    }

    @Override
    public long wallMs() {
        return loop.wallMs();
    }

    @Override
    public Random random() {
        return loop.random();
    }

    @Override
    public void send(Address to, byte[] datagram, int length) {
        if (length > Datagram.MAX_BYTES) {
            counters().dropped("oversize_datagram").increment();
        } else if (open) {
            loop.advance();
            sentBytes.add(length);
            loop.outletOf(kind).send(sendingSocket(), Hairpin.route(to), datagram, 0, length);
        }
    }

    @Override
    public void sendCopies(Copies copies) {
        if (copies.length() > Datagram.MAX_BYTES) {
            counters().dropped("oversize_datagram").add(copies.count());
        } else if (open) {
            loop.advance();
            sentBytes.add((long) copies.length() * copies.count());
            loop.outletOf(kind).send(sendingSocket(), copies);
        }
    }

    @Override
    public void sendNow() {
        loop.outletOf(kind).flush();
    }

    @Override
    public void post(Runnable task) {
        loop.post(task);
    }

    @Override
    public int offloadBatch() {
        return loop.offloadBatch();
    }

    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> done) {
        loop.offload(work, done);
    }

    @Override
    public double load() {
        return loop.load();
    }

    @Override
    public long waitedNs() {
        return loop.waitedNs();
    }

    @Override
    public Counters counters() {
        return loop.counters();
    }

    Socket socket() {
        return socket;
    }

    private Socket sendingSocket() {
        return kind == Kind.MAIN ? loop.mainSocket() : socket;
    }

    @Nullable
    Machine machine() {
        return machine;
    }

    void measure() {
        long total = socket.kernelDrops();
        kernelDrops.add(total - kernelDropsCounted);
        kernelDropsCounted = total;
    }
}
