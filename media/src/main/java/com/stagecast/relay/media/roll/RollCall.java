package com.stagecast.relay.media.roll;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A bridge's roll call of the voice servers that have listeners. Each call carries the bridge's clock, and names those
 * who have not echoed a recent one. An echo proves both directions and an empty socket, so a server that is dead, paused,
 * deaf or slow is absent alike, and no clocks are compared. A server that answers that it is gray is named too.
 *
 * <pre>
 * call   = ROLL | calledUs | (name | owedMs, or 0 if it is back and has restarted | is only gray)...
 * answer = ROLL | calledUs, or 0 to be put on the roll | patienceMs | holdMs | is gray
 * leave  = ROLL
 * </pre>
 */
public final class RollCall {
    /** By then its listeners have seats elsewhere. */
    private static final long FORGET_AFTER_NS = 5 * Timing.SECOND;

    /** Longer than a server is covered after it is back. */
    private static final long TELL_RESTART_NS = Timing.MAX_AGE_NS;

    private final Env env;
    private final Map<Link, Answer> roll = new LinkedHashMap<>();
    private final Writer out = new Writer();
    private long callAtNs;

    /** A server's newest answer. */
    private static final class Answer {
        long calledNs;
        long patienceNs;
        long holdNs;
        boolean gray;
        int session;
        long restartedNs = Long.MIN_VALUE / 2;
    }

    public RollCall(Env env) {
        this.env = env;
    }

    public void onAnswer(Link from, Reader in) {
        if (in.remaining() == 0) {
            roll.remove(from);
            return;
        }
        long nowNs = env.nowNs();
        long calledNs = Math.min(in.varint(), nowNs / 1000) * 1000;
        Answer answer = roll.get(from);
        if (answer == null) {
            answer = new Answer();
            answer.session = from.sessions();
            roll.put(from, answer);
            calledNs = calledNs == 0 ? nowNs : calledNs;
        }
        if (calledNs > answer.calledNs) {
            answer.restartedNs = answer.session == from.sessions() ? answer.restartedNs : nowNs;
            answer.session = from.sessions();
            answer.calledNs = calledNs;
            answer.patienceNs = readNs(in);
            answer.holdNs = readNs(in);
            answer.gray = in.bool();
        }
    }

    public long onTick() {
        long nowNs = env.nowNs();
        if (roll.isEmpty()) {
            return Long.MAX_VALUE;
        } else if (nowNs >= callAtNs) {
            callAtNs = nowNs + Budgets.ROLL_CALL_NS;
            call(nowNs);
        }
        return callAtNs;
    }

    private void call(long nowNs) {
        roll.values().removeIf(answer -> nowNs - answer.calledNs > FORGET_AFTER_NS);
        out.clear().choice(Topic.ROLL).varint(nowNs / 1000);
        roll.forEach((server, answer) -> {
            long silentNs = nowNs - answer.calledNs;
            boolean absent = silentNs > Budgets.ABSENT_AFTER_NS + answer.patienceNs;
            boolean owes = absent || answer.gray;
            if (owes || nowNs - answer.restartedNs < TELL_RESTART_NS) {
                int length = out.length();
                out.text(server.node()).varint(owes ? (silentNs + answer.holdNs) / Timing.MS : 0);
                out.bool(!absent);
                out.truncate(out.length() > Datagram.MAX_MESSAGE_BYTES ? length : out.length());
            }
        });
        roll.keySet().forEach(server -> server.send(out));
    }

    static long readNs(Reader in) {
        return Math.min(in.count() * Timing.MS, Timing.MAX_AGE_NS);
    }
}
