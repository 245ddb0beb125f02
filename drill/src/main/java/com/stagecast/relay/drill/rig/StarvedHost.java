package com.stagecast.relay.drill.rig;

import com.stagecast.relay.drill.scenario.StolenTime;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.Bottleneck;
import com.stagecast.relay.sim.Stall;
import java.util.Iterator;

/**
 * A machine that plays many listeners while its time is stolen. One core carries their datagrams in both directions, and they cannot tell
 * its stalls from the network's. Another runs them all in turn, so their reads and timers are late. Any thread.
 */
public final class StarvedHost {
    /** A datagram that would wait longer finds the buffer full. */
    private static final long BUFFER_NS = Timing.SECOND;

    private final Core network;
    private final Core clients;

    /** The replay begins at {@code startNs} on the rig's clock. A client's datagram takes {@code costNs}, and carrying it a third of that. */
    public StarvedHost(StolenTime time, long startNs, long costNs) {
        network = new Core(time, 0, startNs, costNs / 3);
        clients = new Core(time, 1, startNs, costNs);
    }

    /** How long a datagram takes to come in or go out, or {@link Bottleneck#DROPPED}. */
    synchronized long carry(long nowNs) {
        return network.serve(nowNs);
    }

    /** How long a datagram waits for its client to handle it, or {@link Bottleneck#DROPPED}. */
    synchronized long handle(long nowNs) {
        return clients.serve(nowNs);
    }

    /** How late a timer fires that is due now. */
    synchronized long lagNs(long nowNs) {
        return clients.waitNs(nowNs);
    }

    private static final class Core {
        private final Iterator<Stall> stalls;
        private final long costNs;
        private Stall next = new Stall(0, 0);
        private long freeNs;

        Core(StolenTime time, int number, long startNs, long costNs) {
            stalls = time.stalls(number).map(stall -> stall.laterBy(startNs)).iterator();
            this.costNs = costNs;
        }

        long serve(long nowNs) {
            if (waitNs(nowNs) > BUFFER_NS) {
                return Bottleneck.DROPPED;
            }
            freeNs += costNs;
            return freeNs - nowNs;
        }

        long waitNs(long nowNs) {
            freeNs = Math.max(freeNs, nowNs);
            while (next.fromNs() <= freeNs) {
                freeNs = Math.max(freeNs, next.toNs());
                next = stalls.hasNext() ? stalls.next() : new Stall(Long.MAX_VALUE, Long.MAX_VALUE);
            }
            return freeNs - nowNs;
        }
    }
}
