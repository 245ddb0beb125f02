package com.stagecast.relay.media.voice.room;

import com.stagecast.relay.media.stream.FeedStart;
import com.stagecast.relay.media.stream.LaneMerge;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import java.util.function.ObjLongConsumer;

/** Takes both lanes of one stream, a room's own or a voice's track, and passes each frame on once and in order. */
final class MergedStream {
    final LaneMerge merge;

    private final FeedStart start = new FeedStart();
    private final ObjLongConsumer<FrameBuffer> passOn;

    /** False only if no frame waits, so that a quiet turn reads nothing else. */
    private boolean mayHold;

    private boolean isStarting;

    /** @param passOn takes a frame, which is only lent, and the time */
    MergedStream(Counters counters, ObjLongConsumer<FrameBuffer> passOn) {
        merge = new LaneMerge(counters);
        this.passOn = passOn;
    }

    void offer(FrameBuffer frame, long nowNs) {
        if (start.holds(frame, nowNs)) {
            isStarting = true;
        } else {
            mergeFirst(nowNs);
            merge(frame, nowNs);
            isStarting = false;
        }
    }

    /** Passes on the frames whose turn has come. */
    void release(long nowNs) {
        if (isStarting || mayHold) {
            mergeFirst(nowNs);
            passOnMerged(nowNs);
        }
    }

    long dueNs() {
        return mayHold ? merge.dueNs() : Long.MAX_VALUE;
    }

    boolean isWaiting() {
        return mayHold || isStarting;
    }

    boolean holdsFrames() {
        return mayHold;
    }

    private void passOnMerged(long nowNs) {
        for (Frame frame = merge.poll(nowNs); frame != null; frame = merge.poll(nowNs)) {
            passOn.accept(new FrameBuffer().set(frame), nowNs);
        }
        mayHold = merge.dueNs() != Long.MAX_VALUE;
    }

    private void mergeFirst(long nowNs) {
        Frame first = start.poll(nowNs);
        if (first != null) {
            merge(new FrameBuffer().set(first), nowNs);
        }
    }

    private void merge(FrameBuffer frame, long nowNs) {
        if (merge.offer(frame, nowNs)) {
            passOn.accept(frame, nowNs);
        }
        passOnMerged(nowNs);
    }
}
