package com.stagecast.relay.drill.fault;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.raft.net.Impairment;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/** Imposes a node's conditions on real Raft, which has its own threads, its own TCP connections and the disk. */
record RaftFaults(Harness harness) implements Impairment {
    /** What TCP takes to notice a loss. */
    private static final long RETRANSMIT_NS = 200 * Timing.MS;

    @Override
    public void beforeSync() {
        sleep(harness.conditions().syncNs());
    }

    @Override
    public void beforeExchange(String member) throws IOException {
        Conditions conditions = harness.conditions();
        if (!conditions.hears(member) || conditions.loss() > 0.9) {
            throw new IOException("a drill has cut the link to " + member);
        }
        Node peer = harness.peerNamed(member);
        boolean lost = ThreadLocalRandom.current().nextDouble() < conditions.loss();
        sleep(conditions.delayNs() + (peer == null ? 0 : harness.distanceNs(peer)) + (lost ? RETRANSMIT_NS : 0));
    }

    private static void sleep(long durationNs) {
        long untilNs = System.nanoTime() + durationNs;
        for (long leftNs = durationNs;
                leftNs > 0 && !Thread.currentThread().isInterrupted();
                leftNs = untilNs - System.nanoTime()) {
            LockSupport.parkNanos(leftNs);
        }
    }
}
