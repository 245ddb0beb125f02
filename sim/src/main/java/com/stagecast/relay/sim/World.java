package com.stagecast.relay.sim;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Virtual time, and the processes that live in it. The same seed gives the same run. One thread runs it, unless it has been
 * {@linkplain #split split}.
 */
public final class World {
    private final Random random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Map<Address, SimProcess> bound = new HashMap<>();
    private Network network = Network.withDelay(Timing.MS / 10);
    private Islands.@Nullable Shore shore;
    private long nowNs;
    private long eventCount;
    private @Nullable Islands islands;

    private record Event(long atNs, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return atNs != other.atNs ? Long.compare(atNs, other.atNs) : Long.compare(order, other.order);
        }
    }

    public World(long seed) {
        random = new Random(seed);
    }

    /** The true time, from 0. No process can read it. */
    public long nowNs() {
        return here().nowNs;
    }

    public Random random() {
        return here().random;
    }

    /**
     * Lets processes live on islands, which run on several cores. This world then only directs them. Code on an island may still
     * ask it for the time and for random numbers, and gets its island's.
     *
     * @param leastDelayNs no datagram may take less than this
     * @param islandAt where the process at an address lives, if anywhere
     */
    public Islands split(long leastDelayNs, Function<Address, @Nullable World> islandAt) {
        islands = new Islands(this, leastDelayNs, islandAt);
        return islands;
    }

    private World here() {
        return islands == null ? this : islands.running();
    }

    /** A new world with this one's network and time. */
    World island(Islands.Shore itsShore) {
        World island = new World(random.nextLong());
        island.network = network;
        island.nowNs = nowNs;
        island.shore = itsShore;
        return island;
    }

    public void setNetwork(Network newNetwork) {
        network = newNetwork;
    }

    /** Starts a process with a clock of its own, in place of any that had the address. Give it a machine to run. */
    public SimProcess spawn(Address address) {
        SimProcess process = new SimProcess(this, address, new Random(random.nextLong()));
        SimProcess former = bound.put(address, process);
        if (former != null) {
            former.kill();
        }
        return process;
    }

    public void after(long delayNs, Runnable action) {
        here().after(delayNs, this, action);
    }

    private void after(long delayNs, World where, Runnable action) {
        long atNs = nowNs + Math.max(0, delayNs);
        if (shore == null || where.equals(this)) {
            where.at(atNs, action);
        } else {
            shore.send(where, atNs, action);
        }
    }

    void at(long timeNs, Runnable action) {
        events.add(new Event(Math.max(nowNs, timeNs), eventCount++, action));
    }

    boolean hasEventBy(long timeNs) {
        return !events.isEmpty() && events.element().atNs <= timeNs;
    }

    public void runFor(long durationNs) {
        runUntil(() -> false, durationNs);
    }

    /** Runs until the condition holds, but for no longer than the limit, and says whether it holds. */
    public boolean runUntil(BooleanSupplier condition, long limitNs) {
        long endNs = nowNs + limitNs;
        while (islands != null && nowNs < endNs && !condition.getAsBoolean()) {
            runEvents(() -> false, islands.step(nowNs, endNs));
        }
        return runEvents(condition, endNs);
    }

    boolean runEvents(BooleanSupplier condition, long endNs) {
        while (!condition.getAsBoolean()) {
            if (!hasEventBy(endNs)) {
                nowNs = endNs;
                return false;
            }
            Event next = events.remove();
            nowNs = next.atNs;
            next.action.run();
        }
        return true;
    }

    /** Sends a datagram through the network, from any address. */
    public void send(Address from, Address to, byte[] datagram) {
        World there = shore == null ? this : shore.islandAt(to);
        if (there == null) {
            return;
        }
        network.carry(
                from,
                to,
                datagram,
                delayNs -> after(delayNs, there, () -> {
                    SimProcess receiver = there.bound.get(to);
                    if (receiver != null) {
                        receiver.receive(from, datagram);
                    }
                }));
    }

    void bind(Address address, SimProcess process) {
        bound.put(address, process);
    }

    void unbind(Address address, SimProcess process) {
        bound.remove(address, process);
    }
}
