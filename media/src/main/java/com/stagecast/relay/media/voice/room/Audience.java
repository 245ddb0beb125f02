package com.stagecast.relay.media.voice.room;

import com.stagecast.relay.media.stream.FeedStart;
import com.stagecast.relay.media.stream.LaneMerge;
import com.stagecast.relay.media.voice.delivery.Broadcast;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import java.util.ArrayList;
import java.util.List;

/** One room on this server: its merged stream, and everybody who needs it. */
public final class Audience {
    public final long room;
    final LaneMerge merge;
    private final FeedStart start = new FeedStart();
    public final Broadcast broadcast;
    final Attendance attendance = new Attendance();

    public final List<Watcher> watchers = new ArrayList<>();

    /** How many seats, joins and watchers keep the room subscribed. */
    int users;

    long usedNs;
    long fedNs;
    long unfedSinceNs;

    /** When the feed was last seen to be out. */
    public long outageNs;

    /** Its place among the server's rooms. */
    int index;

    public boolean ended;

    /** How often in a row its speaker has been found connected and quiet. */
    int quietLooks;

    /** The audio that has come since its bitrate was last measured, and when that was. */
    long audioBytes;

    long weighedNs;

    public interface Watcher {
        void onFrame(Frame frame);
    }

    Audience(long room, LaneMerge merge, Broadcast broadcast) {
        this.room = room;
        this.merge = merge;
        this.broadcast = broadcast;
    }

    void offer(FrameBuffer frame, long nowNs) {
        if (!start.holds(frame, nowNs)) {
            mergeFirst(nowNs);
            merge(frame, nowNs);
        }
    }

    /** Passes on the frames whose turn has come. */
    void release(long nowNs) {
        mergeFirst(nowNs);
        passOnMerged(nowNs);
    }

    private void passOnMerged(long nowNs) {
        for (Frame frame = merge.poll(nowNs); frame != null; frame = merge.poll(nowNs)) {
            passOn(new FrameBuffer().set(frame), nowNs);
        }
        if (merge.dueNs() != Long.MAX_VALUE) {
            broadcast.onFramesHeld(nowNs);
        }
    }

    private void mergeFirst(long nowNs) {
        Frame first = start.poll(nowNs);
        if (first != null) {
            merge(new FrameBuffer().set(first), nowNs);
        }
    }

    private void merge(FrameBuffer frame, long nowNs) {
        if (merge.offer(frame, nowNs)) {
            passOn(frame, nowNs);
        }
        passOnMerged(nowNs);
    }

    private void passOn(FrameBuffer frame, long nowNs) {
        audioBytes += frame.payloadBytes();
        broadcast.onFrame(frame, nowNs);
        if (!watchers.isEmpty()) {
            Frame lasting = frame.toFrame();
            // Backwards, since a watcher may close itself.
            for (int i = watchers.size() - 1; i >= 0; i = Math.min(i, watchers.size()) - 1) {
                watchers.get(i).onFrame(lasting);
            }
        }
    }
}
