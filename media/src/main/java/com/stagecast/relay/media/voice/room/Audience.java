package com.stagecast.relay.media.voice.room;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.media.stream.FeedStart;
import com.stagecast.relay.media.stream.LaneMerge;
import com.stagecast.relay.media.voice.delivery.Broadcast;
import com.stagecast.relay.media.voice.delivery.Mirror;
import com.stagecast.relay.media.voice.delivery.RoomAudio;
import com.stagecast.relay.media.voice.delivery.Timetable;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** One room on this server: its merged stream, and everybody who needs it. */
public final class Audience extends Timetable.Entry implements RoomAudio {
    public final long room;
    final LaneMerge merge;
    private final FeedStart start = new FeedStart();
    public final Broadcast broadcast;
    final Mirrors mirrors = new Mirrors();
    private final Timetable<Audience> timetable;
    final Attendance attendance = new Attendance();

    public final List<Watcher> watchers = new ArrayList<>();

    /** How many seats, joins and watchers keep the room subscribed. */
    int users;

    long usedNs;
    long fedNs;
    long complainedNs;
    long unfedSinceNs;

    /** When the feed was last seen to be out. */
    public long outageNs;

    public boolean ended;

    /** How often in a row its speaker has been found connected and quiet. */
    int quietLooks;

    /** The audio that has come since its bitrate was last measured, and when that was. */
    long audioBytes;

    long weighedNs;

    /** The voices of its stage that its frames named last, and the grant of those frames. */
    private List<String> talking = List.of();

    private long talkingGrant;

    /** The floor that its newest frame was spoken under, if this server has known it. The catalog forgets that at the next grant. */
    public @Nullable Floor heardFloor;

    /** The survey asks each of its listeners once in this long on average. */
    public int surveyIntervalS;

    /** How many visits to its seats the next question waits for, for each second of that interval. It is drawn anew each time. */
    public double surveyStride;

    public int visitsSinceSurvey;

    /** The highest mark that a listener has shown far above its frames, until the brokers have been told. */
    Mark listenersMark = Mark.NONE;

    public interface Watcher {
        void onFrame(Frame frame);
    }

    Audience(long room, LaneMerge merge, Broadcast broadcast, Timetable<Audience> timetable) {
        this.timetable = timetable;
        this.room = room;
        this.merge = merge;
        this.broadcast = broadcast;
    }

    /** The room's audio for one more listener, in a shard or else on the hub's thread, until {@link #releaseAudio}. */
    public RoomAudio acquireAudio(Mirror.@Nullable Home shard, Random random) {
        return shard == null ? this : mirrors.acquire(shard, broadcast, random);
    }

    public void releaseAudio(Mirror.@Nullable Home shard) {
        if (shard != null) {
            mirrors.release(shard);
        }
    }

    public void onListenersMark(Mark mark) {
        listenersMark = mark.isAfter(listenersMark) ? mark : listenersMark;
    }

    /** Who is heard in its newest frames. A lone holder's frames name nobody, and may still come when a stage has been set. */
    public List<String> talking() {
        return heardFloor == null || heardFloor.speaker().equals(Names.STAGE) ? talking : List.of(heardFloor.speaker());
    }

    public int users() {
        return users;
    }

    @Override
    public Broadcast broadcast() {
        return broadcast;
    }

    @Override
    public void wake(long byNs) {
        timetable.wake(this, byNs);
    }

    /** Returns when the broadcast is next due. */
    long tick(boolean isFeedAlive, SpeakerState speaker, long nowNs) {
        if (isFeedAlive != broadcast.isFeedAlive() || speaker != broadcast.speaker) {
            mirrors.onStatus(isFeedAlive, speaker);
        }
        broadcast.speaker = speaker;
        return broadcast.onTick(isFeedAlive, nowNs);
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
            mirrors.onFramesHeld(nowNs);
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
        List<String> named = frame.talking();
        if (named != null || frame.grant() != talkingGrant) {
            talking = named != null ? named : List.of();
            talkingGrant = frame.grant();
        }
        mirrors.onFrame(frame, nowNs);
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
