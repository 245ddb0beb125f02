package com.stagecast.relay.control.uplink;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The registry's questions, on their way through the directory's log. A leader that has been replaced is the last to know, so only
 * the log can say that its records are the cell's. Questions that come together share one trip through it, and one look at whether
 * the records are current. Joins go first: a thread that is busy gives its replies only a tenth of its time.
 */
final class ReadQueue {
    private static final long GATHER_NS = 5 * Timing.MS;

    /** Several times what five members may have open. */
    private static final int MAX_QUESTIONS = 1 << 14;

    /** Its asker has given up by then. */
    private static final long LIFE_NS = Timing.SECOND;

    private static final double BUSY = 0.9;
    private static final int REST_PER_WORK = 9;

    /** Replies stop after this long, for the thread to read its socket. */
    private static final long TURN_NS = Timing.MS;

    /** Or after this many datagrams. A longer burst that is reordered falls out of its session's window. */
    private static final int DATAGRAMS_PER_TURN = 32;

    private static final long LEAST_REST_NS = Timing.MS / 10;

    private final Env env;
    private final CellRecords records;
    private final SequencedMap<Long, Asked> ready = new LinkedHashMap<>();
    private Map<Long, Asked> gathering = new LinkedHashMap<>();
    private long readyInEra;
    private long gatherUntilNs;
    private long restUntilNs;

    /** Sends a reply, and returns how many datagrams it took. */
    interface Reply {
        int send(Standing standing);
    }

    private record Asked(long atNs, Reply reply) {}

    ReadQueue(Env env, CellRecords records) {
        this.env = env;
        this.records = records;
    }

    /** A question that is asked again while it waits for its reply is answered once. */
    void add(long nonce, Reply reply) {
        if (gathering.size() + ready.size() >= MAX_QUESTIONS) {
            env.counters().dropped("too_many_questions").increment();
        } else if (!ready.containsKey(nonce)) {
            gathering.putIfAbsent(nonce, new Asked(env.nowNs(), reply));
        }
    }

    /** For how long replies have had to wait for this thread. */
    long waitedNs() {
        return ready.isEmpty() ? 0 : env.nowNs() - ready.firstEntry().getValue().atNs();
    }

    /** Returns when to call again. */
    long onTick(long nowNs) {
        if (!gathering.isEmpty() && nowNs >= gatherUntilNs) {
            gatherUntilNs = nowNs + GATHER_NS;
            Map<Long, Asked> batch = gathering;
            gathering = new LinkedHashMap<>();
            if (records.isLeader()) {
                records.catchUp(() -> onCaughtUp(batch));
            }
        }
        if (!ready.isEmpty() && nowNs >= restUntilNs) {
            replyToSome();
        }
        return Math.min(
                gathering.isEmpty() ? Long.MAX_VALUE : gatherUntilNs, ready.isEmpty() ? Long.MAX_VALUE : restUntilNs);
    }

    private void onCaughtUp(Map<Long, Asked> batch) {
        if (readyInEra != records.era()) {
            readyInEra = records.era();
            ready.clear();
        }
        batch.forEach((nonce, asked) -> ready.putIfAbsent(nonce, new Asked(env.nowNs(), asked.reply())));
    }

    private void replyToSome() {
        if (readyInEra != records.era()) {
            ready.clear();
            return;
        }
        long beganNs = env.nowNs();
        Standing standing = Standing.of(records);
        int datagrams = 0;
        do {
            Asked next = ready.pollFirstEntry().getValue();
            if (beganNs - next.atNs() < LIFE_NS) {
                datagrams += next.reply().send(standing);
            }
        } while (!ready.isEmpty() && datagrams < DATAGRAMS_PER_TURN && env.nowNs() - beganNs < TURN_NS);
        // What took much longer than a turn was a stall, and not work.
        long workedNs = Math.min(env.nowNs() - beganNs, 2 * TURN_NS);
        restUntilNs = env.nowNs() + Math.max(LEAST_REST_NS, env.load() >= BUSY ? REST_PER_WORK * workedNs : 0);
    }
}
