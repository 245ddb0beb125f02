package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/**
 * The standby and the spare that were named to a listener whose join had to wait. Others are waiting behind it, and a standby's
 * handshake would take their time. So it is dialled after the rush, or as soon as the server falls silent or says that it is busy,
 * or its audio is half way to being too old.
 */
final class DeferredAdvice {
    /** And up to half as long again, so that every listener has its standby within 2 s of its seat. */
    private static final long DEFERRED_NS = 1200 * Timing.MS;

    private static final long NEVER = Long.MAX_VALUE;

    private Reply.Advice kept = Reply.Advice.NONE;
    private long untilNs = NEVER;

    void onJoined(Line server, long nowNs) {
        kept = Reply.Advice.NONE;
        untilNs = server.wasKeptWaiting() ? nowNs + DEFERRED_NS + Math.floorMod(server.id, DEFERRED_NS / 2) : NEVER;
    }

    /** Says whether the advice is to wait. */
    boolean keeps(Reply.Advice advice) {
        if (untilNs != NEVER) {
            kept = new Reply.Advice(
                    advice.standby() == null ? kept.standby() : advice.standby(),
                    advice.spare() == null ? kept.spare() : advice.spare());
        }
        return untilNs != NEVER;
    }

    long dueNs(@Nullable Line server) {
        if (untilNs == NEVER) {
            return NEVER;
        }
        return server == null || server.heard.wasBusy() || server.heard.ageNs() > Timing.MAX_AGE_NS / 2 + server.rttNs()
                ? 0
                : Math.min(untilNs, Backups.silentAtNs(server));
    }

    Reply.Advice release() {
        Reply.Advice advice = kept;
        kept = Reply.Advice.NONE;
        untilNs = NEVER;
        return advice;
    }
}
