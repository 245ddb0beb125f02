package com.stagecast.relay.raft;

import static com.stagecast.relay.raft.Internals.field;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.RaftServer;
import org.jspecify.annotations.Nullable;

/**
 * A transfer of leadership that fails or throws at its start gets no timeout, and stays pending for ever (RATIS-2834). That
 * leader then refuses every write. This ends any transfer that has outlived its timeout.
 */
final class StuckTransfers {
    private final AtomicReference<@Nullable Object> pending;
    private final long limitMs;
    private @Nullable Object seen;
    private long seenForMs;

    @SuppressWarnings("unchecked") // reflection knows no type arguments
    StuckTransfers(RaftServer.Division division, long limitMs) throws IOException {
        this.limitMs = limitMs;
        try {
            pending = (AtomicReference<@Nullable Object>) field(field(division, "transferLeadership"), "pending");
        } catch (ReflectiveOperationException e) {
            throw new IOException("this version of Ratis cannot be made to end a failed transfer", e);
        }
    }

    /** Takes the time since the last look. */
    void look(long pauseMs) {
        Object now = pending.get();
        seenForMs = now != null && now.equals(seen) ? seenForMs + pauseMs : 0;
        seen = now;
        if (seenForMs > limitMs) {
            pending.compareAndSet(now, null);
        }
    }
}
