package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.media.recording.LaneWatch;
import com.stagecast.relay.media.recording.Run;
import com.stagecast.relay.media.recording.Runs;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.speak.Sent;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.speak.Supply;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the speakers of one recorded room say that they have sent. A speaker sends both brokers the same, so a broker that hears from each
 * of them after the other broker was lost knows all that the other can have aired.
 */
final class SourceWatch {
    /** A holder may take this long to dial after its grant, and may hang up this long before its turn ends. */
    private static final long GRACE_NS = 750 * Timing.MS;

    /** A source that is silent for longer may have had a stand-in at the other broker. */
    private static final long LONGEST_SILENCE_NS = 2 * SpeakMessage.Ping.REST_NS;

    /** Longer than it takes to replace a broker and report on it. */
    private static final long TURNS_KEPT_NS = 8 * Timing.SECOND;

    /** A ping can overtake its frames, and if the turn ends just then, nobody airs them. So newer ones do not count as lost yet. */
    private static final long FRAMES_FOLLOW_NS = 100 * Timing.MS;

    /** A lease's length of the shortest frames. */
    private static final int MOST_REFUSED = 400;

    private static final long NEVER = Long.MAX_VALUE;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    private final long recording;
    private final Function<String, @Nullable Microphone> microphones;
    private final List<Turn> turns = new ArrayList<>(2);
    private long doubtedUntilNs;

    /** False if the watch began in a hand-off, until that is over. */
    private boolean knowsWhoIsOnAir;

    private boolean isSteady;
    private boolean hasBarriers;

    /** One speaker's time under one grant. */
    private static final class Turn {
        final String speaker;
        final long grant;
        final long beganNs;

        /** Null for a lone holder. */
        final @Nullable TrackLabel label;

        /** What this broker has not aired since its last frame, and the other may have. */
        final List<FrameBuffer> refused = new ArrayList<>(0);

        @Nullable
        Run unaired;

        long refusedNs = NEVER;

        /** When the next turn's first frame was captured, if a barrier keeps this turn's from being played after that. */
        long silencedNs = NEVER;

        long endedNs = NEVER;
        long endedIn = NEVER;
        long mayBeAiredUntilNs = NEVER;
        long source;
        long heardNs = LONG_AGO;
        long leftNs = LONG_AGO;
        Sent logged = Sent.NOTHING;

        /** The numbers that its live source had used when it was first heard here, which may be from before the start. */
        long knownUpTo = NEVER;

        Turn(String speaker, long grant, @Nullable TrackLabel label, long nowNs) {
            this.speaker = speaker;
            this.grant = grant;
            this.label = label;
            beganNs = nowNs;
        }

        long grantOfFrames() {
            return label == null ? grant : Track.grantOf(label.voice().id());
        }

        boolean isKnownUpTo(long ns) {
            return heardNs >= Math.min(ns, mayBeAiredUntilNs) || leftNs + GRACE_NS >= Math.min(ns, endedNs);
        }

        /** A broker that is cut off airs for no longer than its lease. */
        boolean mayYetBeAired(long nowNs) {
            return nowNs - Timing.BROKER_LEASE_NS < refusedNs;
        }
    }

    SourceWatch(Room room, Function<String, @Nullable Microphone> microphones, boolean seesStart, long nowNs) {
        recording = room.options().recording();
        this.microphones = microphones;
        doubtedUntilNs = seesStart ? LONG_AGO : nowNs;
        onRoom(room, 0, nowNs);
    }

    void doubtUntil(long ns) {
        doubtedUntilNs = Math.max(doubtedUntilNs, ns);
    }

    void onRoom(Room room, long version, long nowNs) {
        boolean hadNotice = !isSteady;
        isSteady = !room.notice().isGiven();
        hasBarriers = !room.fastHandoff();
        List<Turn> current = new ArrayList<>();
        Floor floor = room.floor();
        if (floor.speaker().equals(Names.STAGE)) {
            for (Stage.Voice voice : room.stageWithFloor().voices()) {
                current.add(turnOf(voice.participant(), voice.grant(), new TrackLabel(voice, floor.grant()), nowNs));
            }
        } else if (!floor.speaker().isEmpty()
                && (!floor.pending() || room.notice().isScheduled())) {
            current.add(turnOf(floor.speaker(), floor.grant(), null, nowNs));
        }
        if (isSteady) {
            doubtUntil(knowsWhoIsOnAir || version == 0 ? LONG_AGO : nowNs);
            knowsWhoIsOnAir = true;
            turns.stream()
                    .filter(turn -> turn.endedNs == NEVER && !current.contains(turn))
                    .forEach(turn -> end(turn, version, nowNs, hadNotice ? 0 : Timing.BROKER_LEASE_NS));
        }
    }

    /**
     * Takes the frame as it was aired. A turn can go on after a moment without the floor, as when one hand-off overtakes another. What was
     * refused then goes to the sink, or the file would have a hole.
     */
    void onAired(String speaker, FrameBuffer frame, Consumer<FrameBuffer> sink) {
        for (Turn turn : turns) {
            if (turn.speaker.equals(speaker)) {
                turn.heardNs = turn.source == 0 ? turn.heardNs : Math.max(turn.heardNs, frame.captureNs());
                if (turn.grantOfFrames() == frame.grant()) {
                    turn.refused.forEach(sink);
                    turn.refused.clear();
                    turn.unaired = null;
                    turn.refusedNs = NEVER;
                    silenceThoseBefore(turn, frame.captureNs());
                }
            }
        }
    }

    /** Takes the frame as its speaker sent it. */
    void onRefused(String speaker, FrameBuffer frame, long nowNs) {
        Turn turn = find(speaker, frame.grant());
        if (turn != null && turn.mayYetBeAired(nowNs) && turn.refused.size() < MOST_REFUSED) {
            turn.refusedNs = Math.min(turn.refusedNs, nowNs);
            if (turn.refused.stream().noneMatch(other -> other.sequence() == frame.sequence())) {
                FrameBuffer copy = new FrameBuffer().set(frame);
                turn.refused.add(turn.label == null ? copy : turn.label.put(copy, new Writer()));
            }
        }
    }

    /**
     * The live source has pinged, or said goodbye.
     *
     * @param sent null if it does not say
     * @param saidNs no later than when it did
     * @param log null unless this broker is airing the recording
     */
    void onWord(Connection from, @Nullable Sent sent, boolean leaves, long saidNs, long nowNs, @Nullable AirLog log) {
        for (Turn turn : turns) {
            boolean isIdleBackup = from.supply == Supply.IDLE && turn.source != 0 && turn.source != from.hello.source();
            if (turn.speaker.equals(from.microphone.speaker) && !isIdleBackup) {
                noticeBreak(turn, from.hello.source(), nowNs);
                if (sent != null) {
                    turn.heardNs = Math.max(turn.heardNs, saidNs);
                    turn.leftNs = leaves ? nowNs : turn.leftNs;
                    count(turn, from, sent, nowNs, isSteady && turn.endedNs == NEVER ? log : null);
                }
            }
        }
    }

    /** Whether this broker knows the numbers of all that was sent between two moments. */
    boolean knowsAll(long fromNs, long toNs) {
        return knowsWhoIsOnAir
                && doubtedUntilNs <= fromNs
                && turns.stream()
                        .allMatch(turn ->
                                turn.beganNs > toNs || turn.mayBeAiredUntilNs < fromNs || turn.isKnownUpTo(toNs));
    }

    /** What a broker may have aired in a gap and this one has not, as when only this one heard that a turn had ended. The frames go to the sink. */
    List<Run> unairedIn(LaneWatch.Gap gap, Consumer<FrameBuffer> sink) {
        Runs runs = new Runs();
        for (Turn turn : turns) {
            if (turn.endedIn > gap.after().version() && (turn.refusedNs == NEVER || turn.refusedNs <= gap.endsNs())) {
                List<FrameBuffer> playable = turn.refused.stream()
                        .filter(frame -> frame.captureNs() + frame.durationUs() * 500L < turn.silencedNs)
                        .toList();
                for (FrameBuffer frame : playable) {
                    runs.add(frame, 0);
                    sink.accept(frame);
                }
                if (turn.unaired != null && playable.size() == turn.refused.size()) {
                    runs.add(turn.unaired, false, 0);
                }
            }
        }
        return runs.list();
    }

    void forgetOld(long nowNs) {
        turns.removeIf(turn -> {
            boolean isOld = turn.endedNs < nowNs - TURNS_KEPT_NS;
            if (isOld && (!turn.isKnownUpTo(NEVER) || !turn.refused.isEmpty() || turn.unaired != null)) {
                doubtUntil(turn.mayBeAiredUntilNs);
            }
            return isOld;
        });
    }

    /** The voices of a stage talk on while one of them is taken off. */
    private void silenceThoseBefore(Turn next, long captureNs) {
        for (Turn turn : turns) {
            if (hasBarriers && turn.grant < next.grant && (turn.label == null || next.label == null)) {
                turn.silencedNs = Math.min(turn.silencedNs, captureNs);
            }
        }
    }

    /** While this broker did not hear the speaker's live source, the other may have aired one that this one knows nothing of. */
    private void noticeBreak(Turn turn, long source, long nowNs) {
        boolean isBreak = turn.source == 0
                ? nowNs - turn.beganNs > GRACE_NS
                : turn.source != source || nowNs - Math.max(turn.heardNs, turn.beganNs) > LONGEST_SILENCE_NS;
        if (isBreak && !turn.isKnownUpTo(NEVER)) {
            doubtUntil(Math.min(nowNs, turn.mayBeAiredUntilNs));
        }
        turn.knownUpTo = turn.source == source ? turn.knownUpTo : NEVER;
        turn.source = source;
    }

    /** Numbers from before the recording's start are left out. */
    private void count(Turn turn, Connection from, Sent sent, long nowNs, @Nullable AirLog log) {
        long knownUpTo = turn.grant > recording ? 0 : turn.knownUpTo;
        long last = sent.grant() == turn.grant ? sent.last() : 0;
        turn.knownUpTo = Math.min(turn.knownUpTo, last);
        if (last <= knownUpTo || sent.equals(turn.logged)) {
            return;
        }
        boolean hasStart = sent.first() > knownUpTo;
        long endNs =
                from.clock.isKnown() ? from.clock.earliestLocalNs(sent.endUs(), nowNs) + from.wall.creditNs() : nowNs;
        long highest = from.microphone.highest();
        boolean isAwaited = last > highest && nowNs - endNs < FRAMES_FOLLOW_NS;
        long lastDue = isAwaited ? highest : last;
        if (log != null && lastDue >= sent.first() && lastDue > knownUpTo) {
            turn.logged = isAwaited ? turn.logged : sent;
            log.add(
                    new Run(
                            turn.grantOfFrames(),
                            hasStart ? sent.first() : lastDue,
                            lastDue,
                            endNs,
                            endNs,
                            !from.hello.yields()),
                    hasStart);
        }
        if ((log == null || isAwaited) && last > highest && turn.mayYetBeAired(nowNs)) {
            turn.unaired = new Run(turn.grantOfFrames(), last, last, endNs, endNs, false);
        }
    }

    private void end(Turn turn, long version, long nowNs, long mayBeAiredForNs) {
        turn.endedNs = nowNs;
        turn.endedIn = version;
        turn.mayBeAiredUntilNs = nowNs + mayBeAiredForNs;
        Microphone microphone = microphones.apply(turn.speaker);
        if (microphone != null) {
            microphone.heardOutUntilNs = turn.mayBeAiredUntilNs + LONGEST_SILENCE_NS;
        }
    }

    private Turn turnOf(String speaker, long grant, @Nullable TrackLabel label, long nowNs) {
        Turn turn = find(speaker, grant);
        if (turn == null) {
            turn = new Turn(speaker, grant, label, nowNs);
            turns.add(turn);
        }
        return turn;
    }

    private @Nullable Turn find(String speaker, long grant) {
        return turns.stream()
                .filter(turn -> turn.grant == grant && turn.speaker.equals(speaker))
                .findAny()
                .orElse(null);
    }
}
