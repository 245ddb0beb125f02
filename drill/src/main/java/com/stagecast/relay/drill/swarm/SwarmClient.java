package com.stagecast.relay.drill.swarm;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Random;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The world of one simulated client. Its randomness is fast and unfit for real secrets; its counters are shared. */
public final class SwarmClient implements Env {
    /** The millisecond for which the timer wheel holds this client. */
    long dueMs = Long.MAX_VALUE;

    private final Swarm swarm;
    private Wire.Place place;
    private @Nullable Machine machine;
    private @Nullable Consumer<Address> tap;
    private boolean closed;

    SwarmClient(Swarm swarm) {
        this.swarm = swarm;
        place = swarm.place(this);
    }

    public void start(Machine client) {
        machine = client;
        wake();
    }

    /** Has the machine ticked soon. Call it after calling the machine directly. */
    public void wake() {
        swarm.timers().schedule(this, 0);
    }

    /** Is told where each of its datagrams goes. */
    public void tap(Consumer<Address> onSent) {
        tap = onSent;
    }

    public Address address() {
        return place.address();
    }

    /** Has the kernel note when datagrams come to its present address, for {@link #unreadNs}. */
    public void stampArrivals() {
        swarm.stampArrivals(place);
    }

    /** How long the datagram that is being delivered had waited on this host, or 0 if that is not known. */
    public long unreadNs() {
        return swarm.unreadNs();
    }

    /** How long it had been in the drill's trunks before that. */
    public long carriedNs() {
        return swarm.carriedNs();
    }

    /** Moves to a fresh address without telling the machine, as a NAT does. What comes to the old one is lost. */
    public void changeAddress() {
        if (!closed) {
            Wire.Place old = place;
            place = swarm.place(this);
            swarm.vacate(old);
        }
    }

    /** Ends the client without a word to anybody. */
    public void close() {
        if (!closed) {
            closed = true;
            machine = null;
            swarm.vacate(place);
        }
    }

    Wire.Place place() {
        return place;
    }

    @Nullable
    Machine machine() {
        return machine;
    }

    @Override
    public long nowNs() {
        return swarm.stepNs();
    }

    /** It stands still with {@link #nowNs}, or a client would take a slow step for a sleep of its device, and drop frames. */
    @Override
    public long wallMs() {
        return swarm.wallLeadMs + nowNs() / Timing.MS;
    }

    @Override
    public Random random() {
        return swarm.random();
    }

    @Override
    public void send(Address to, byte[] datagram, int length) {
        if (!closed) {
            swarm.send(place, to, datagram, length);
            if (tap != null) {
                tap.accept(to);
            }
        }
    }

    @Override
    public void post(Runnable task) {
        swarm.post(() -> {
            if (!closed) {
                wake();
                task.run();
            }
        });
    }

    /** Separate devices would not hold up each other's audio with it. */
    @Override
    public <T> void offload(Supplier<T> work, Consumer<T> done) {
        ForkJoinPool.commonPool().execute(() -> {
            T result = work.get();
            post(() -> done.accept(result));
        });
    }

    @Override
    public Counters counters() {
        return swarm.counters();
    }
}
