package com.stagecast.relay.raft;

import java.time.Duration;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;

/** Notices a log that stands still with entries waiting. A disk that hangs gives no error, and deposes no leader. */
final class Stalls {
    /** As long as a door goes on sending newcomers to a directory that commits nothing. */
    private static final Duration AFTER = Duration.ofSeconds(2);

    private final Mark synced = new Mark();
    private final Mark committed = new Mark();

    private static final class Mark {
        private long index;
        private volatile long waitsSinceNs = Long.MAX_VALUE;

        void note(long reached, long wanted) {
            if (reached >= wanted) {
                waitsSinceNs = Long.MAX_VALUE;
            } else if (reached != index || waitsSinceNs == Long.MAX_VALUE) {
                waitsSinceNs = System.nanoTime();
            }
            index = reached;
        }

        boolean isStuck() {
            return waitsSinceNs < System.nanoTime() - AFTER.toNanos();
        }
    }

    /** One thread calls it, a few times a second. */
    void look(RaftLog log, boolean leads) {
        TermIndex last = log.getLastEntryTermIndex();
        long flushed = log.getFlushIndex();
        synced.note(flushed, last == null ? flushed : last.getIndex());
        committed.note(log.getLastCommittedIndex(), leads ? flushed : RaftLog.INVALID_LOG_INDEX);
    }

    /** Empty while the log moves. Any thread may ask. */
    String trouble() {
        if (synced.isStuck()) {
            return "has a disk that hangs";
        }
        return committed.isStuck() ? "commits nothing, since too few members store its entries" : "";
    }
}
