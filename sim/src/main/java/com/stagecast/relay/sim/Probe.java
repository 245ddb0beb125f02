package com.stagecast.relay.sim;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A machine that keeps what it receives for a test's thread, and may send it back. */
public final class Probe implements Machine {
    public static final Address LOOPBACK = Address.ipv4(0x7f000001, 0);

    private static final int PATIENCE_S = 30;

    public record Received(Address from, byte[] bytes) {}

    private final BlockingQueue<Received> received = new LinkedBlockingQueue<>();
    private final @Nullable Env echo;

    private Probe(@Nullable Env echo) {
        this.echo = echo;
    }

    public static Probe silent() {
        return new Probe(null);
    }

    public static Probe echoing(Env env) {
        return new Probe(env);
    }

    public static void await(BooleanSupplier condition) throws InterruptedException {
        for (int i = 0; !condition.getAsBoolean(); i++) {
            if (i > PATIENCE_S * 100) {
                throw new AssertionError("it did not happen");
            }
            Thread.sleep(10);
        }
    }

    public Received next() throws InterruptedException {
        Received next = received.poll(PATIENCE_S, TimeUnit.SECONDS);
        if (next == null) {
            throw new AssertionError("nothing arrived");
        }
        return next;
    }

    public int waiting() {
        return received.size();
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        byte[] bytes = datagram.raw(datagram.remaining());
        received.add(new Received(from, bytes));
        if (echo != null) {
            echo.send(from, bytes, bytes.length);
        }
    }

    @Override
    public long onTick() {
        return Long.MAX_VALUE;
    }
}
