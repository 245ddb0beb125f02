package com.stagecast.relay.media.voice.room;

import com.stagecast.relay.media.message.MessageBoard;
import com.stagecast.relay.media.voice.delivery.Broadcast;
import com.stagecast.relay.media.voice.delivery.Mirror;
import com.stagecast.relay.media.voice.delivery.RoomAudio;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One form of a room's audio, with a stage as its mix or as tracks, and the listeners of this server who take that form. */
public final class Outlet implements RoomAudio {
    public final List<Watcher> watchers = new ArrayList<>(0);

    /** How many listeners and watchers take it. */
    int takers;

    /** The audio that it has had since the room's bitrate was last measured. */
    long audioBytes;

    private final LongConsumer wake;
    private final Broadcast broadcast;
    private final Mirrors mirrors = new Mirrors();

    public interface Watcher {
        void onFrame(Frame frame);
    }

    /** @param wake has its room tended by a time */
    Outlet(LongConsumer wake, Broadcast broadcast) {
        this.wake = wake;
        this.broadcast = broadcast;
    }

    /** The audio for one more listener, in a shard or else on the hub's thread, until {@link #releaseAudio}. */
    public RoomAudio acquireAudio(Mirror.@Nullable Home shard, Random random) {
        return shard == null ? this : mirrors.acquire(shard, broadcast, random);
    }

    public void releaseAudio(Mirror.@Nullable Home shard) {
        if (shard != null) {
            mirrors.release(shard);
        }
    }

    @Override
    public Broadcast broadcast() {
        return broadcast;
    }

    @Override
    public void wake(long byNs) {
        wake.accept(byNs);
    }

    /** Whether the hub's own thread sends it to any listener. */
    boolean playsHere() {
        return takers > 0 && broadcast.schedule.playsToAnybody();
    }

    /** Returns when the broadcast is next due. */
    long tick(boolean isFeedAlive, SpeakerState speaker, long nowNs) {
        if (isFeedAlive != broadcast.isFeedAlive() || speaker != broadcast.speaker) {
            mirrors.onStatus(isFeedAlive, speaker);
        }
        broadcast.speaker = speaker;
        return broadcast.onTick(isFeedAlive, nowNs);
    }

    void onBoard(MessageBoard board) {
        broadcast.setBoard(board);
        mirrors.onBoard(board);
    }

    void onFramesHeld(long nowNs) {
        broadcast.onFramesHeld(nowNs);
        mirrors.onFramesHeld(nowNs);
    }

    void onFrame(FrameBuffer frame, long nowNs) {
        audioBytes += frame.payloadBytes();
        FrameBuffer kept = broadcast.sharesFrames() ? new FrameBuffer().set(frame) : frame;
        mirrors.onFrame(kept, nowNs);
        broadcast.onFrame(kept, nowNs);
        if (!watchers.isEmpty()) {
            Frame lasting = frame.toFrame();
            // Backwards, since a watcher may close itself.
            for (int i = watchers.size() - 1; i >= 0; i = Math.min(i, watchers.size()) - 1) {
                watchers.get(i).onFrame(lasting);
            }
        }
    }
}
