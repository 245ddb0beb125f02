package com.stagecast.relay.sim;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BooleanSupplier;

/** Virtual time, and the processes that live in it. One thread runs it, and the same seed gives the same run. */
public final class World {
    private final Random random;
    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Map<Address, SimProcess> bound = new HashMap<>();
    private Network network = Network.withDelay(Timing.MS / 10);
    private long nowNs;
    private long eventCount;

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
        return nowNs;
    }

    public Random random() {
        return random;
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
        events.add(new Event(nowNs + Math.max(0, delayNs), eventCount++, action));
    }

    public void runFor(long durationNs) {
        runUntil(() -> false, durationNs);
    }

    /** Runs until the condition holds, but for no longer than the limit, and says whether it holds. */
    public boolean runUntil(BooleanSupplier condition, long limitNs) {
        long endNs = nowNs + limitNs;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().atNs > endNs) {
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
        network.carry(
                from,
                to,
                datagram,
                delayNs -> after(delayNs, () -> {
                    SimProcess receiver = bound.get(to);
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
