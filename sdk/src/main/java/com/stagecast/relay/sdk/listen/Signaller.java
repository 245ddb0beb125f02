package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Signals;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a listener's reactions and its hand until its server has them, and puts them in its pings. A server with few listeners lets
 * it ping sooner for them.
 */
final class Signaller {
    /** Until a server has said how long to wait. */
    private static final long FIRST_WAIT_NS = Timing.SECOND;

    private final Runnable onHandLowered;
    private final Map<String, Integer> waiting = new LinkedHashMap<>();
    private int waitingCount;
    private List<Signals.Count> unanswered = Collections.emptyList();
    private int batch;
    private int turn;
    private long raisedNs;
    private long raisedAtMs;
    private long confirmedAtMs;
    private boolean isInUse;
    private long sendAtNs = Long.MAX_VALUE;

    // These are about the present server.
    private @Nullable Line line;
    private long firstSentNs;
    private int answeredTurn;
    private boolean isIgnored;
    private long waitNs = FIRST_WAIT_NS;

    /** @param mayReact whether to learn at once how long its server wants reactions to wait */
    Signaller(boolean mayReact, Runnable onHandLowered) {
        isInUse = mayReact;
        this.onHandLowered = onHandLowered;
    }

    void react(String name, int count) {
        int taken = Math.min(count, Signals.MOST_IN_BATCH - waitingCount);
        if (taken > 0) {
            waiting.merge(name, taken, Integer::sum);
            waitingCount += taken;
            isInUse = true;
        }
    }

    boolean isHandUp() {
        return turn % 2 == 1;
    }

    void setHand(boolean isUp, long nowNs) {
        if (isUp != isHandUp()) {
            turn++;
            raisedNs = nowNs;
            raisedAtMs = 0;
            confirmedAtMs = 0;
            isInUse = true;
        }
    }

    /** Whether this server lacks something that it would take. */
    boolean hasNewsFor(Line server) {
        follow(server);
        return !isIgnored && (waitingCount > 0 || !unanswered.isEmpty() || answeredTurn != turn);
    }

    /** Has the server pinged if it is time, and returns when to call again. Each session has its own point in the wait. */
    long onTick(Line server, long nowNs) {
        if (!isInUse
                || !hasNewsFor(server)
                || waitNs >= Signals.LONGEST_WAIT_MS * Timing.MS
                || server.heard.isBusy(nowNs)) {
            sendAtNs = Long.MAX_VALUE;
        } else if (sendAtNs == Long.MAX_VALUE || nowNs >= sendAtNs) {
            if (nowNs >= sendAtNs) {
                server.pingSoon();
            }
            sendAtNs = nowNs + waitNs - Math.floorMod(nowNs - server.id, waitNs);
        }
        return sendAtNs;
    }

    @Nullable
    Signals forPing(Line server, long nowNs) {
        follow(server);
        if (!isInUse || isIgnored) {
            return null;
        }
        firstSentNs = Math.min(firstSentNs, nowNs);
        if (unanswered.isEmpty() && waitingCount > 0) {
            batch++;
            unanswered = new ArrayList<>();
            waiting.forEach((name, count) -> unanswered.add(new Signals.Count(name, count)));
            waiting.clear();
            waitingCount = 0;
        }
        long ageMs = isHandUp() && raisedAtMs == 0 ? (nowNs - raisedNs) / Timing.MS : 0;
        return new Signals(batch, unanswered, turn, ageMs, raisedAtMs, confirmedAtMs);
    }

    void onPong(Line server, Reply.Pong pong) {
        follow(server);
        Signals.Answer answer = pong.signals();
        if (answer == null) {
            isIgnored |= pong.askedNs() >= firstSentNs; // by a server of an earlier release
            return;
        }
        waitNs = Math.max(1, answer.waitMs()) * Timing.MS;
        if (answer.batch() == batch) {
            unanswered = Collections.emptyList();
        }
        answeredTurn = Math.max(answeredTurn, answer.turn());
        if (answer.turn() == turn && isHandUp() && answer.raisedAtMs() == 0) {
            setHand(false, 0);
            answeredTurn = turn; // The server has it down already.
            onHandLowered.run();
        } else if (answer.turn() == turn && isHandUp()) {
            raisedAtMs = answer.raisedAtMs();
            confirmedAtMs = Math.max(confirmedAtMs, answer.nowMs());
        }
    }

    /** The last server may have counted what it left unanswered, so no other gets that. */
    private void follow(Line server) {
        if (server != line) {
            line = server;
            unanswered = Collections.emptyList();
            firstSentNs = Long.MAX_VALUE;
            answeredTurn = 0;
            isIgnored = false;
        }
    }
}
