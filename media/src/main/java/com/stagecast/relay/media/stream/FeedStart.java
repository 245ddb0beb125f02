package com.stagecast.relay.media.stream;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Starts a room's feed on the shorter of its lanes. A server that subscribes in mid-speech gets both lanes at once, and
 * the longer one is some frames behind. Starting there would hold the other's frames back until it had caught up, and
 * all of those would be too old for a far listener. So the first frame waits until the other lane's is due.
 */
public final class FeedStart {
    private @Nullable Frame first;
    private long untilNs = Long.MAX_VALUE;
    private boolean started;

    /** Says whether the frame has been kept for {@link #poll}. If not, poll before passing it on. */
    public boolean holds(FrameBuffer frame, long nowNs) {
        if (first != null) {
            boolean isAhead = frame.lane() != first.lane()
                    && !frame.startsTake()
                    && frame.isAfter(first.grant(), first.sequence() + 1);
            first = isAhead ? null : first;
            untilNs = isAhead ? Long.MAX_VALUE : nowNs;
            return false;
        } else if (started) {
            return false;
        }
        started = true;
        long frameNs = frame.durationUs() * 1000L;
        boolean otherMayBeAhead = !frame.startsTake() && nowNs - frame.captureNs() > 2 * frameNs;
        if (otherMayBeAhead) {
            first = frame.toFrame();
            untilNs = nowNs + frameNs;
        }
        return otherMayBeAhead;
    }

    /** The first frame, once it has waited and the other lane has not overtaken it. */
    public @Nullable Frame poll(long nowNs) {
        if (nowNs < untilNs) {
            return null;
        }
        Frame due = first;
        first = null;
        untilNs = Long.MAX_VALUE;
        return due;
    }
}
