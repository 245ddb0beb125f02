package com.stagecast.relay.media.voice;

import com.stagecast.relay.core.Index;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import java.util.ArrayList;
import java.util.List;

/** One room on this server: its merged stream, and everybody who needs it. */
final class Audience {
    final long room;
    final LaneMerge merge;
    final Broadcast broadcast;
    final Attendance attendance = new Attendance();

    /** The listeners who sit or stand by here, by participant. */
    final Index<String, Seat> seats = new Index<>(Seat.class, seat -> seat.participant);

    final List<Watcher> watchers = new ArrayList<>();

    /** How many seats, joins and watchers keep the room subscribed. */
    int users;

    long usedNs;
    long fedNs;
    long unfedSinceNs;

    /** When the feed was last seen to be out. */
    long outageNs;

    /** Its place among the server's rooms. */
    int index;

    boolean ended;

    /** How often in a row {@link DeadAir} has found its speaker connected and quiet. */
    int quietLooks;

    /** The audio that has come since {@link Egress} last looked, and when that was. */
    long audioBytes;

    long weighedNs;

    interface Watcher {
        void onFrame(Frame frame);
    }

    Audience(long room, LaneMerge merge, Broadcast broadcast) {
        this.room = room;
        this.merge = merge;
        this.broadcast = broadcast;
    }

    void offer(FrameBuffer frame, long nowNs) {
        if (merge.offer(frame, nowNs)) {
            passOn(frame, nowNs);
        }
        release(nowNs);
    }

    /** Passes on the frames whose turn has come. */
    void release(long nowNs) {
        for (Frame frame = merge.poll(nowNs); frame != null; frame = merge.poll(nowNs)) {
            passOn(new FrameBuffer().set(frame), nowNs);
        }
        if (merge.dueNs() != Long.MAX_VALUE) {
            broadcast.onFramesHeld(nowNs);
        }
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
