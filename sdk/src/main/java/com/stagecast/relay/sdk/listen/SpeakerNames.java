package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.time.Jitter;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/** Frames carry only their grant, so this asks the server whose each new one is. */
final class SpeakerNames {
    private static final long FIRST_RETRY_NS = 50 * Timing.MS;
    private static final long LONGEST_RETRY_NS = 4 * Timing.SECOND;

    private final Env env;
    private final Status status;
    private final boolean maySpeak;
    private Reply.Speaker known = new Reply.Speaker(0, "", 0);
    private long toldGrant;
    private long askedGrant;
    private long askAtNs;
    private long retryNs;

    SpeakerNames(Env env, Status status, boolean maySpeak) {
        this.maySpeak = maySpeak;
        this.env = env;
        this.status = status;
    }

    /** Speakers are few, and their players are silent until they know that a voice is not their own. */
    static long spreadNs(Reply.Speaker lastAnswer, boolean maySpeak) {
        return maySpeak ? 0 : lastAnswer.spreadMs() * Timing.MS;
    }

    void onAnswer(Reply.Speaker answer) {
        known = answer.grant() >= known.grant() ? answer : known;
    }

    /** Returns when to call again. */
    long onTick(long playedGrant, @Nullable Line server, long nowNs) {
        if (playedGrant > toldGrant && known.grant() >= playedGrant) {
            toldGrant = playedGrant;
            status.onSpeakerNamed(playedGrant, known.grant() == playedGrant ? known.participant() : "");
        }
        if (playedGrant <= toldGrant || server == null) {
            return Long.MAX_VALUE;
        }
        if (playedGrant > askedGrant) {
            askedGrant = playedGrant;
            retryNs = Math.max(FIRST_RETRY_NS, spreadNs(known, maySpeak));
            askAtNs = nowNs + Jitter.below(env, spreadNs(known, maySpeak) + 1);
        }
        if (nowNs >= askAtNs) {
            server.send(new Request.WhoSpeaks());
            askAtNs = nowNs + server.rttNs() + retryNs;
            retryNs = Math.min(LONGEST_RETRY_NS, 2 * retryNs);
        }
        return askAtNs;
    }
}
