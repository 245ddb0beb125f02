package com.stagecast.relay.media.voice.room;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.media.message.MessageBoard;
import com.stagecast.relay.media.stream.Forms;
import com.stagecast.relay.media.voice.delivery.Broadcast;
import com.stagecast.relay.media.voice.delivery.Schedule;
import com.stagecast.relay.media.voice.delivery.Sender;
import com.stagecast.relay.media.voice.delivery.Timetable;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One room on this server: its merged stream, and everybody who needs it. */
public final class Audience extends Timetable.Entry {
    /** While frames flow and other threads send them, the timer has only to notice that they have stopped, and whether the feed has too. */
    private static final long FRAMES_STOP_NS = 50 * Timing.MS;

    public final long room;

    /** That of {@link #oneStream}. */
    public final Broadcast broadcast;

    public final AudienceMessages messages;

    /** How many listeners have their seat in it here. */
    public int seated;

    final Outlet oneStream;
    private final MergedStream stream;
    private final Env env;
    private final Sender sender;

    /** Null until somebody has asked for tracks. */
    private @Nullable Tracks tracks;

    /** Mostly one voice talks, so its stream is kept at hand until the room is next tended. */
    private long lastTrack;

    private @Nullable MergedStream ofLastTrack;
    private final Timetable<Audience> timetable;
    final Attendance attendance = new Attendance();

    /** How many seats, joins and watchers keep the room subscribed. */
    int users;

    long usedNs;

    /** Until then a frame may put its timer off. */
    long restsUntilNs;

    /** The grant of {@link #heardFloor}, which saves each frame a look at that. */
    long heardGrant = -1;

    long fedNs;
    long complainedNs;
    long unfedSinceNs;

    /** When the feed was last seen to be out. */
    public long outageNs;

    public boolean ended;

    /** How often in a row its speaker has been found connected and quiet. */
    int quietLooks;

    /** When its bitrate was last measured. */
    long weighedNs;

    /** The voices of its stage that its frames named last, and the grant of those frames. */
    private List<String> talking = List.of();

    private long talkingGrant;

    /** The newest grant under which a mix has come. */
    private long mixGrant;

    /** The floor that its newest frame was spoken under, if this server has known it. The catalog forgets that at the next grant. */
    public @Nullable Floor heardFloor;

    /** The survey asks each of its listeners once in this long on average. */
    public int surveyIntervalS;

    /** How many visits to its seats the next question waits for, for each second of that interval. It is drawn anew each time. */
    public double surveyStride;

    public int visitsSinceSurvey;

    /** The highest mark that a listener has shown far above its frames, until the brokers have been told. */
    Mark listenersMark = Mark.NONE;

    Audience(long room, Env env, Sender sender, Timetable<Audience> timetable, Consumer<Audience> onStaleBoard) {
        this.timetable = timetable;
        this.room = room;
        this.env = env;
        this.sender = sender;
        stream = new MergedStream(env.counters(), this::passOn);
        broadcast = new Broadcast(sender, env.random());
        oneStream = new Outlet(this::wake, broadcast);
        messages = new AudienceMessages(this::onBoard, () -> onStaleBoard.accept(this));
    }

    /** The room's audio in the form that a listener takes. */
    public Outlet outlet(boolean takesTracks) {
        if (takesTracks && tracks == null) {
            tracks = new Tracks(new Outlet(this::wake, new Broadcast(sender, env.random())), env.counters());
            tracks.outlet.tick(broadcast.isFeedAlive(), broadcast.speaker, env.nowNs());
            tracks.outlet.onBoard(messages.board());
            lastTrack = 0;
        }
        return takesTracks && tracks != null ? tracks.outlet : oneStream;
    }

    public void onListenersMark(Mark mark) {
        listenersMark = mark.grant() != listenersMark.grant() || mark.isAfter(listenersMark) ? mark : listenersMark;
    }

    /** Who is heard in its newest frames. A lone holder's frames name nobody, and may still come when a stage has been set. */
    public List<String> talking() {
        if (heardFloor != null && !heardFloor.speaker().equals(Names.STAGE)) {
            return List.of(heardFloor.speaker());
        }
        return tracks != null && oneStream.takers == 0 ? tracks.talking(env.nowNs()) : talking;
    }

    public int users() {
        return users;
    }

    /** How much audio has come since the last call, in its dearer form. */
    long takeAudioBytes() {
        long bytes = oneStream.audioBytes;
        oneStream.audioBytes = 0;
        if (tracks != null) {
            bytes = Math.max(bytes, tracks.outlet.audioBytes);
            tracks.outlet.audioBytes = 0;
        }
        return bytes;
    }

    int forms() {
        return (oneStream.takers > 0 ? Forms.MIX : 0) | (tracks != null && tracks.outlet.takers > 0 ? Forms.TRACKS : 0);
    }

    private boolean playsHere() {
        return oneStream.playsHere() || (tracks != null && tracks.outlet.playsHere());
    }

    void wake(long byNs) {
        timetable.wake(this, byNs);
    }

    /** The stream that a frame belongs to, or null for a track that nobody here takes. */
    @Nullable
    MergedStream streamOf(FrameBuffer frame, long nowNs) {
        if (!Track.is(frame.grant())) {
            return stream;
        }
        if (frame.grant() != lastTrack) {
            lastTrack = frame.grant();
            ofLastTrack = tracks == null ? null : tracks.streamOf(lastTrack, nowNs);
        }
        return ofLastTrack;
    }

    void offer(MergedStream to, FrameBuffer frame, long nowNs) {
        mixGrant = frame.isMix() ? Math.max(mixGrant, frame.grant()) : mixGrant;
        to.offer(frame, nowNs);
        noteHeld(nowNs);
        restsUntilNs = to.isWaiting() ? 0 : restsUntilNs;
        if (nowNs < restsUntilNs && !playsHere()) {
            timetable.putOff(this, nowNs + FRAMES_STOP_NS, nowNs);
        } else {
            wake(Math.min(to.dueNs(), nowNs + Schedule.GRACE_NS));
        }
    }

    /** Passes on the frames whose turn has come, and returns when the next is due. */
    long release(boolean isOutage, long nowNs) {
        lastTrack = 0;
        stream.release(nowNs);
        noteHeld(nowNs);
        if (isOutage) {
            stream.merge.onOutage();
        } else {
            stream.merge.onFed(nowNs);
        }
        return Math.min(stream.dueNs(), tracks == null ? Long.MAX_VALUE : tracks.release(isOutage, nowNs));
    }

    /** Returns when a broadcast is next due. */
    long tick(boolean isFeedAlive, SpeakerState speaker, long nowNs) {
        long dueNs = oneStream.tick(isFeedAlive, speaker, nowNs);
        return tracks == null ? dueNs : Math.min(dueNs, tracks.outlet.tick(isFeedAlive, speaker, nowNs));
    }

    private void onBoard(MessageBoard board) {
        oneStream.onBoard(board);
        if (tracks != null) {
            tracks.outlet.onBoard(board);
        }
    }

    private void noteHeld(long nowNs) {
        if (stream.holdsFrames()) {
            oneStream.onFramesHeld(nowNs);
            if (tracks != null) {
                tracks.outlet.onFramesHeld(nowNs);
            }
        }
    }

    private void passOn(FrameBuffer frame, long nowNs) {

        List<String> named = frame.talking();
        if (named != null || frame.grant() != talkingGrant) {
            talking = named != null ? named : List.of();
            talkingGrant = frame.grant();
        }
        oneStream.onFrame(frame, nowNs);
        if (tracks != null && !isMix(frame)) {
            tracks.onLoneFrame(frame, nowNs);
        }
    }

    /** A frame that waited on its way has lost the broker's word on that. */
    private boolean isMix(FrameBuffer frame) {
        return frame.grant() <= mixGrant
                || (heardFloor != null
                        && heardFloor.grant() == frame.grant()
                        && heardFloor.speaker().equals(Names.STAGE));
    }
}
