package com.stagecast.relay.bench;

import com.stagecast.relay.protocol.env.Address;
import java.util.concurrent.atomic.AtomicInteger;

/** What the real listeners of the measured server have done since it failed. For any thread. */
final class Victims {
    private final Testbed testbed;
    private final AtomicInteger count = new AtomicInteger();
    private final AtomicInteger moved = new AtomicInteger();
    private final AtomicInteger requests = new AtomicInteger();

    Victims(Testbed testbed) {
        this.testbed = testbed;
    }

    void add() {
        count.incrementAndGet();
    }

    void onMoved() {
        moved.incrementAndGet();
    }

    void onSent(Address to) {
        if (!testbed.isMeasured(to)) {
            requests.incrementAndGet();
        }
    }

    int count() {
        return count.get();
    }

    double movedShare() {
        return Math.min(1, (double) moved.get() / count.get());
    }

    /** Datagrams to the other servers. */
    double requestsEach() {
        return (double) requests.get() / count.get();
    }
}
