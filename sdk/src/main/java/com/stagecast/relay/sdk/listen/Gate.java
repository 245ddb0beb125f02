package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.AudioCipher;
import com.stagecast.relay.protocol.listen.AudioHead;
import com.stagecast.relay.protocol.listen.AudioKeys;
import com.stagecast.relay.protocol.listen.CompactBody;
import com.stagecast.relay.protocol.listen.FramePacker;
import com.stagecast.relay.protocol.listen.FrameReader;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.listen.Sequencer;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/**
 * The last gate for order, copies, fencing and age, across every server that a listener ever uses. A frame behind a
 * hole waits here while the missing ones can still be fetched in time. Each voice of a stage is a {@link Stream} of its own.
 */
final class Gate {
    private static final ThreadLocal<AudioCipher> CIPHER = ThreadLocal.withInitial(AudioCipher::new);
    private static final ThreadLocal<FramePacker> PACKER = ThreadLocal.withInitial(FramePacker::new);
    private static final ThreadLocal<CompactBody> COMPACT = ThreadLocal.withInitial(CompactBody::new);

    /** A hole that cannot be repaired in time may still be a datagram that was overtaken. */
    private static final long REORDER_NS = 30 * Timing.MS;

    /** Two datagrams that leave together may arrive swapped, this far apart. */
    private static final long SWAP_NS = 2 * Timing.MS;

    /** A clock that was only read through a queue makes frames look older than they are, and is worth reading again. */
    private static final long LOOSE_CLOCK_NS = Timing.MAX_AGE_NS / 4;

    /** With less time than this left to a frame, the clock is read again before its drift costs the next ones. */
    private static final long NEARLY_NS = 10 * Timing.MS;

    /**
     * Servers' wall clocks can make a frame look this much too young, if every link on its path is lopsided. On any other
     * path this is left for the thread to be preempted between the last look at the clock and the application's first.
     */
    static final long HAND_OVER_NS = Timing.WALL_SKEW_NS;

    /** What a waiting frame keeps of its 400 ms, for a late timer and the callbacks before its own. */
    private static final long SPARE_NS = HAND_OVER_NS + 20 * Timing.MS;

    /** No frame that is in hand waits until the silence has reached the promised 500 ms. */
    private static final long LONGEST_SILENCE_NS = 500 * Timing.MS - HAND_OVER_NS;

    /** 100 ms, less a frame at each end of an outage. */
    private static final long BEYOND_ROUND_TRIP_NS = 60 * Timing.MS;

    /** The frame behind a hole comes 20 ms after the lost one would have, and the copy may be 10 ms late. */
    private static final long CLOSE_COPY_WAIT_NS = Repeats.CLOSE_LAG_NS - 10 * Timing.MS;

    private static final int FRAMES_TO_SHOW_JITTER = 25;
    private static final long USUAL_FRAME_MS = 20;

    private static final long REMEMBER_LOSS_NS = 60 * Timing.SECOND;

    /** Longer than a pause for breath, or a stall of the link. */
    private static final long REMEMBER_LATE_NS = 2 * Timing.SECOND;

    final Jam jam = new Jam();
    final Repeats repeats = new Repeats();
    final CatchUp catchUp = new CatchUp();
    final Succession succession = new Succession();
    final Gaps gaps;

    /** Null unless the application wants more than audio. */
    @Nullable
    Inbox inbox;

    private final Env env;
    private final Streams streams = new Streams();
    private final Repair repair = new Repair(jam);
    private final String ownVoice;
    private Stream current = streams.floor; // of the last frame that was played
    private @Nullable Voice voice; // of that frame
    private long newestNs; // when a frame last came in time that was the newest of its stream
    private long lossyUntilNs;
    private long copiesUntilNs; // while repeats come, a hole is waited out
    private long unreadNs; // how long the datagram at hand waited on this device
    private long repairWaitNs; // for the datagram at hand
    private long copiedByAgeNs; // of a frame, when the close copy of the one before it has come
    private long leftNs; // of the last new frame
    private long firstLateNs = Long.MAX_VALUE; // of the frames that have come too late since one was played
    private long lastLateNs;
    private long played;
    private long lost;
    private long late;
    private long repaired;
    private long datagrams;

    /** {@code ownVoice} is the participant of a speaker's token, or empty. */
    Gate(Env env, String ownVoice) {
        this.env = env;
        this.ownVoice = ownVoice;
        gaps = new Gaps(env.nowNs());
    }

    /** The last frame that was let through, of whichever voice. */
    Mark mark() {
        return current.mark();
    }

    /** The floor's grant under which that frame was spoken. */
    long floorGrant() {
        return Math.max(streams.floor.mark().grant(), succession.stageGrant());
    }

    /** When a hand-off's silence began, or {@code Long.MAX_VALUE} if there is none. */
    long handoffSilentSinceNs() {
        Frame last = current.last;
        return last != null && current.cutShort.isAfter(Mark.of(last)) ? current.lastPlayedNs : Long.MAX_VALUE;
    }

    boolean isLossy(long nowNs) {
        return nowNs < lossyUntilNs;
    }

    /** Whether frames keep coming, and none in time. The server's beacons may be in time all the while. */
    boolean getsOnlyLateFrames(long nowNs) {
        return lastLateNs - Timing.MAX_AGE_NS >= firstLateNs && nowNs - lastLateNs < REMEMBER_LATE_NS;
    }

    boolean isJammed() {
        return jam.isOn(env.nowNs());
    }

    /**
     * Takes an audio datagram, and says whether it was this line's. {@link #next} gives its frames.
     *
     * @param otherByNs when another server that is playing has promised its next datagram, or 0
     */
    boolean onAudio(Line from, AudioKeys keys, Reader datagram, long otherByNs, long nowNs) {
        AudioCipher cipher = CIPHER.get();
        Reader body = cipher.open(keys, from.clock.latestPeerUs(nowNs), datagram);
        if (body == null) {
            return false;
        }
        long stampUs = cipher.stampUs();
        if (inbox != null) {
            inbox.onBody(from, body, from.clock.earliestLocalNs(Math.max(0, stampUs), nowNs), nowNs);
            if (body.remaining() == 0) {
                return true;
            }
        }
        CompactBody compact = CompactBody.isAt(body) ? COMPACT.get() : null;
        AudioHead head = compact == null ? AudioHead.read(body) : compact.readHead(body, stampUs);
        Reception heard = from.heard;
        long sentNs = from.clock.earliestLocalNs(Math.max(0, stampUs), nowNs);
        unreadNs = env.waitedNs();
        jam.ownLag.onAudio(unreadNs, nowNs);
        long delayNs = Math.max(0, nowNs - unreadNs - sentNs);
        boolean inTime = delayNs < Timing.MAX_AGE_NS;
        jam.settling.onDelay(delayNs, nowNs);
        // Before a pong, a slow handshake makes any audio look slow, but not ever slower.
        if (((from.isMeasured() || heard.hasSlowedDown()) && otherByNs == 0) || delayNs < Jam.SLOW_NS) {
            jam.onAudio(from.id, delayNs, nowNs);
        }
        Stream named = streams.of(head.previous().grant());
        Mark seen = heard.seen.last(head.previous().grant());
        boolean skipsOne = head.previous().isAfter(seen) && heard.isPlaying(nowNs) && !heard.seen.isEmpty();
        long skipped = seen.equals(Mark.NONE) ? 1 : head.previous().sequence() - seen.sequence();
        long missed = skipsOne ? Math.max(1, skipped) : 0;
        boolean lostOne = skipsOne && head.previous().isAfter(named.mark()); // else a standby may only have paused
        lossyUntilNs = lostOne ? nowNs + REMEMBER_LOSS_NS : lossyUntilNs;
        if (heard.seen.add(head.previous())) {
            heard.seen.lossUntilNs = nowNs + Timing.MAX_AGE_NS;
        }
        // A thinned datagram stands for the frames that were left out too, or an old loss would count for seconds.
        long spansMs = head.busy() ? Math.max(head.nextMs(), head.holdMs()) : head.holdMs() + USUAL_FRAME_MS;
        heard.count((int) (spansMs / USUAL_FRAME_MS), asUsualFrames(missed), nowNs);
        long fresh = 0;
        boolean continuesNamed = false;
        if (body.remaining() > 0) {
            datagrams++;
            repairWaitNs = repairWaitNs(heard, stampUs, sentNs, nowNs);
            FrameReader frames = compact != null
                    ? compact
                    : PACKER.get()
                            .start(
                                    stampUs,
                                    head.previous().grant(),
                                    head.previous().sequence());
            Mark previous = !named.isTrack() && head.previous().isAfter(named.tooOld) ? head.previous() : Mark.NONE;
            boolean hasHadNews = false;
            while (body.remaining() > 0) {
                Frame frame = frames.read(body, from.clock, nowNs);
                Stream stream = streams.of(frame.grant());
                Mark itsSeen = heard.seen.last(frame.grant());
                boolean news = frame.isAfter(itsSeen.grant(), itsSeen.sequence());
                boolean isCopy = stream.equals(named)
                        ? !frame.isAfter(
                                head.previous().grant(), head.previous().sequence())
                        : hasHadNews && !news;
                if (isCopy) {
                    offerCopy(stream, frame, nowNs);
                    continue;
                }
                Mark awaited = stream.isTrack() ? awaitedInTrack(stream, frame, heard.seen, nowNs) : previous;
                Mark place = offer(stream, from, head, frame, awaited, fresh++ == 0, otherByNs, nowNs);
                previous = stream.isTrack() ? Mark.NONE : place;
                inTime = !place.equals(Mark.NONE) || isLateOnlyHere(frame, nowNs);
                hasHadNews |= news;
                continuesNamed |= stream.equals(named);
            }
            repeats.count(fresh, lostOne && !head.busy() ? missed : 0);
        }
        if (!continuesNamed && inTime && played > 0 && head.previous().isAfter(named.announced)) {
            named.announced = head.previous();
            named.announcedUntilNs = nowNs + Timing.MAX_AGE_NS - from.rttNs();
        }
        if (head.lull() && head.previous().equals(Mark.NONE)) {
            streams.floor.sequencer.expectStart();
        }
        if (inTime && head.feedAlive()) {
            gaps.onWord(head.speaker(), nowNs);
            if (inbox != null) {
                inbox.onFed(nowNs);
            }
        }
        boolean namesMissing = fresh == 0 && played > 0 && head.previous().isAfter(named.newest);
        if (fresh == 0 && inTime && head.nextMs() > 0 && isInOrder(nowNs)) {
            catchUp.onNothingMissing(head.nextMs() * Timing.MS, nowNs);
        }
        heard.onAudio(head, stampUs, unreadNs, inTime, nowNs < lossyUntilNs, namesMissing, from.rttNs(), nowNs);
        if (heard.isOverloaded()) {
            jam.onOverload(nowNs);
        }
        return true;
    }

    /** A datagram names only the one frame before it, so once that shows a loss, any voice may have had frames in what was lost. */
    private static Mark awaitedInTrack(Stream stream, Frame frame, Seen seen, long nowNs) {
        Mark before = Mark.before(frame);
        return nowNs < seen.lossUntilNs && before.isAfter(stream.tooOld) ? before : Mark.NONE;
    }

    /** Short frames travel together, so one lost datagram is not to count as many. */
    private long asUsualFrames(long frames) {
        Frame last = current.last;
        long asOne = last == null ? 1 : Math.max(1, USUAL_FRAME_MS * 1000 / last.durationUs());
        return (frames + asOne - 1) / asOne;
    }

    boolean hasNext(long nowNs) {
        return streams.ready(nowNs) != null;
    }

    /** The next frame to play, which is counted as played. Null if it has been fenced or has grown too old. */
    @Nullable
    Frame next(long nowNs) {
        Stream stream = streams.ready(nowNs);
        Frame frame = stream == null ? null : stream.sequencer.poll(nowNs);
        if (stream == null || frame == null) {
            return null;
        } else if (!isInTime(frame, nowNs)) {
            late += frame.isTooOld(nowNs + HAND_OVER_NS) ? 1 : 0; // or else its speaker's turn is over
            return null;
        }
        Track track = stream.isTrack() ? trackIn(frame) : null;
        if (stream.isTrack()
                ? track == null || !succession.admit(frame, track.floorGrant())
                : !succession.admit(frame)) {
            return null;
        }
        Frame last = stream.last;
        if (last != null && last.grant() == frame.grant() && !frame.startsTake()) {
            long skipped = frame.sequence() - last.sequence() - 1;
            long betweenNs = frame.captureNs() - last.captureNs();
            // A new take's first frame may itself be lost, and then the sequence jumps further than time allows.
            lost += Math.min(skipped, Math.max(0, betweenNs / Math.max(1, frame.durationUs() * 1000L)));
        }
        // A voice begins a take whenever it is again one of the loudest, and nobody has waited for that.
        if (last != null && last.grant() == frame.grant() && !(stream.isTrack() && frame.startsTake())) {
            gaps.onNextOfSpeaker(last, frame, nowNs);
        }
        gaps.onPlayed(nowNs);
        catchUp.onPlayed(nowNs);
        current = stream;
        stream.last = frame;
        stream.lastPlayedNs = nowNs;
        firstLateNs = Long.MAX_VALUE;
        played++;
        voice = track == null ? null : voiceOf(stream, track);
        return track == null ? frame : frame.withPayload(track.packet());
    }

    /** Whose the frame is that {@link #next} gave, if it is of one voice of a stage. */
    @Nullable
    Voice voice() {
        return voice;
    }

    private @Nullable Track trackIn(Frame frame) {
        try {
            return Track.read(frame);
        } catch (MalformedException e) {
            env.counters().dropped("malformed").increment();
            return null;
        }
    }

    private Voice voiceOf(Stream stream, Track track) {
        String name = track.participant().isEmpty() ? stream.participant : track.participant();
        stream.participant = name;
        return new Voice(name, track.gainDb(), !ownVoice.isEmpty() && (name.isEmpty() || name.equals(ownVoice)));
    }

    /** Whether a frame may be handed to the application now. */
    static boolean isInTime(Frame frame, long nowNs) {
        return !frame.isTooOld(nowNs + HAND_OVER_NS) && !frame.hasExpired(nowNs + HAND_OVER_NS);
    }

    /** The frame that {@link #next} gave was out of time before it could be handed over. */
    void onNotPlayed() {
        played--;
        late++;
        lost++;
    }

    /** The capture times of waiting frames mean nothing after the clock has stood still. */
    void onSleep() {
        streams.dropWaiting();
    }

    boolean isWhole(long nowNs) {
        return repair.isIdle() && isInOrder(nowNs);
    }

    /** Asks for what is missing: first one server, then the other as well. Returns when to call again. */
    long repair(@Nullable Line first, @Nullable Line second, long nowNs) {
        boolean onlyCopiesCanHelp = nowNs < copiesUntilNs && first != null && leftNs < first.rttNs();
        Stream lacking = onlyCopiesCanHelp ? null : streams.lacking(nowNs);
        Mark upTo = lacking == null ? null : lacking.missingUpTo(nowNs);
        Mark after = lacking == null || lacking.mark().equals(Mark.NONE) ? mark() : lacking.mark();
        long askNs = upTo == null && played > 0 && first != null && first.heard.isOverdue(nowNs)
                ? repair.onTick(mark(), Mark.LAST, first, null, nowNs)
                : repair.onTick(after, upTo, first, second, nowNs);
        return Math.min(askNs, streams.dueNs());
    }

    /** Whether no frame is known to be missing. */
    boolean isInOrder(long nowNs) {
        return streams.lacking(nowNs) == null;
    }

    ListenerStats stats(int switches, long rttNs) {
        long ageNs = current.last == null ? 0 : current.lastPlayedNs - current.last.captureNs();
        long nowNs = env.nowNs();
        return new ListenerStats(
                played,
                lost,
                late,
                repaired,
                datagrams,
                switches,
                rttNs,
                ageNs,
                gaps.longestNs(nowNs),
                gaps.silentNs(nowNs),
                gaps.speaker());
    }

    /** A frame that can be played waits neither past its deadline, nor until a hand-off's silence is too long. */
    private long patienceNs(Stream stream, Frame frame, long nowNs) {
        long playableNs =
                isInTime(frame, nowNs) ? frame.captureNs() + frame.lifeUs() * 1000L - SPARE_NS - nowNs : Long.MAX_VALUE;
        long silenceLeftNs = LONGEST_SILENCE_NS - (nowNs - stream.lastPlayedNs);
        boolean endsHandoff =
                stream.last != null && frame.grant() != stream.last.grant() && silenceLeftNs > -HAND_OVER_NS;
        long usefulNs = Math.min(playableNs, patienceOfPlayerNs(stream, frame, nowNs));
        return Math.min(usefulNs, endsHandoff ? silenceLeftNs : patienceForHoleNs(stream, frame, nowNs));
    }

    /** A player pays for each wait with seconds of added delay. So it waits for no answer where copies or FEC do nearly as well. */
    private long patienceOfPlayerNs(Stream stream, Frame frame, long nowNs) {
        if (repeats.use() != FrameUse.KEPT && nowNs < copiesUntilNs) {
            return frame.captureNs() + copiedByAgeNs - nowNs;
        }
        boolean followsOneLost = frame.grant() == stream.mark().grant()
                && frame.sequence() == stream.mark().sequence() + 2;
        return followsOneLost && repeats.use() == FrameUse.PLAYED_WITH_FEC ? SWAP_NS : Long.MAX_VALUE;
    }

    /** After a long hole, waiting for its end would make the silence longer than the frames are worth. */
    private long patienceForHoleNs(Stream stream, Frame frame, long nowNs) {
        long missing = frame.grant() == stream.mark().grant()
                ? frame.sequence() - stream.mark().sequence()
                : 0;
        if (stream.last == null || missing <= 0 || missing > Sequencer.MAX_WAITING) {
            return Timing.MAX_AGE_NS; // it is the first, or the sequence has jumped at the start of a take
        }
        long holeNs = missing * frame.durationUs() * 1000;
        long pauseNs = Math.max(0, frame.captureNs() - stream.last.captureNs() - holeNs);
        return Math.min(Timing.MAX_AGE_NS - holeNs, LONGEST_SILENCE_NS - (nowNs - stream.lastPlayedNs - pauseNs));
    }

    /**
     * How long the frames of a datagram may wait behind a hole, so that the gap outlasts the link's outage by no more than a
     * round trip and 100 ms. Our measure of the round trip includes the jitter of both directions, which is taken off.
     */
    private long repairWaitNs(Reception heard, long stampUs, long sentNs, long nowNs) {
        long queueNs = heard.queueNs(stampUs, nowNs);
        long roundTripNs = played < FRAMES_TO_SHOW_JITTER ? 0 : nowNs - sentNs - queueNs - 2 * heard.jitterNs();
        return Math.max(REORDER_NS, roundTripNs + BEYOND_ROUND_TRIP_NS - queueNs);
    }

    /** Whether the frame reached this device in time, and grew too old before it was read. No server can do better. */
    private boolean isLateOnlyHere(Frame frame, long nowNs) {
        return frame.isTooOld(nowNs + HAND_OVER_NS) && !frame.isTooOld(nowNs - unreadNs + HAND_OVER_NS);
    }

    /** Returns the frame's place, or {@link Mark#NONE} if it has come too late. */
    private Mark offer(
            Stream stream,
            Line from,
            AudioHead head,
            Frame frame,
            Mark previous,
            boolean isFirst,
            long otherByNs,
            long nowNs) {
        Mark place = Mark.of(frame);
        boolean news = from.heard.seen.add(place);
        boolean isTooOld = frame.isTooOld(nowNs + HAND_OVER_NS);
        if (isLateOnlyHere(frame, nowNs)) {
            catchUp.onPlayed(nowNs);
        }
        if ((!isTooOld || isLateOnlyHere(frame, nowNs)) && place.isAfter(stream.newest)) {
            stream.newest = place;
            newestNs = nowNs;
            stream.cutShort = frame.lifeUs() < Frame.FULL_LIFE_US ? place : stream.cutShort;
        }
        if (news) {
            from.heard.onNewFrame(frame.captureNs() + unreadNs, newestNs, nowNs);
        }
        boolean isNearlyTooOld = frame.isTooOld(nowNs - unreadNs + HAND_OVER_NS + NEARLY_NS);
        if (isNearlyTooOld && news && !head.busy() && from.clock.bestRttNs() > LOOSE_CLOCK_NS) {
            from.readClockAgain(nowNs);
        }
        if (isTooOld) {
            if (news) {
                stream.tooOld = place;
                late++;
                firstLateNs = nowNs - lastLateNs < REMEMBER_LATE_NS ? Math.min(firstLateNs, nowNs) : nowNs;
                lastLateNs = nowNs;
            }
            return Mark.NONE;
        }
        long itsLeftNs = waitsUntilNs(frame) - nowNs;
        long neededNs =
                stream.tooOld.equals(Mark.NONE) ? 0 : LOOSE_CLOCK_NS; // after one that was too old, this may be luck
        if (played == 0 && itsLeftNs < neededNs && !from.isMeasured()) {
            // The next would be too old until a ping is answered, so this would be a click before a silence.
            // If that answer is overdue, another server may do better.
            return from.unansweredNs(nowNs) < from.rttNs() + Reception.FLAW_NS ? place : Mark.NONE;
        }
        if (news && isFirst && !head.busy()) {
            leftNs = itsLeftNs;
            copiedByAgeNs = nowNs - frame.captureNs() + head.holdMs() * Timing.MS + CLOSE_COPY_WAIT_NS;
            repeats.onFrame(
                    itsLeftNs + unreadNs, head.holdMs() * Timing.MS, frame.durationUs(), from.clock.bestRttNs());
        }
        boolean staysBusy = head.busy() && from.heard.wasBusy();
        boolean canBeFilled = (itsLeftNs > from.rttNs() || nowNs < copiesUntilNs)
                && !staysBusy
                && !stream.mark().equals(Mark.NONE);
        long waitNs = canBeFilled ? itsLeftNs : Math.min(itsLeftNs, REORDER_NS);
        Mark awaited = previous;
        if (otherByNs > nowNs
                && Mark.before(frame).isAfter(previous)
                && Mark.before(frame).isAfter(stream.tooOld)) {
            awaited = Mark.before(frame); // what this server has skipped, the other is about to send
            waitNs = previous.isAfter(stream.mark()) ? waitNs : 0;
        }
        if (isFirst && startsCoverAfterStall(stream, from, head, frame, nowNs)) {
            awaited = Mark.before(frame);
            waitNs = itsLeftNs;
        }
        waitNs = Math.max(waitNs, Math.min(itsLeftNs, otherByNs - nowNs));
        // A near link gets no copies, so there a request that was lost has to be made again.
        if (isLossy(nowNs) && from.clock.bestRttNs() > Repeats.NEAR_RTT_NS) {
            waitNs = Math.min(waitNs, repairWaitNs);
        }
        Sequencer.Verdict verdict = stream.sequencer.offer(
                frame, place, awaited, nowNs + Math.min(waitNs, patienceNs(stream, frame, nowNs)));
        repaired += verdict == Sequencer.Verdict.TAKEN && !news ? 1 : 0;
        if (stream.stuck.isToBeTold(stream.mark(), frame, nowNs)) {
            from.send(new Request.Proof(0, stream.mark()));
        }
        return place;
    }

    /**
     * A standby may start with its newest frame. On a link that loses nothing, those before it are only held up, and are
     * worth waiting for if the silence leaves time to fetch them.
     */
    private boolean startsCoverAfterStall(Stream stream, Line from, AudioHead head, Frame frame, long nowNs) {
        return played > 0
                && head.previous().equals(Mark.NONE)
                && head.nextMs() > 0
                && !(head.busy() || from.heard.wasBusy()) // or it has shed them
                && !isLossy(nowNs)
                && frame.grant() == stream.mark().grant()
                && !frame.startsTake()
                && frame.sequence() - stream.mark().sequence() <= Sequencer.MAX_WAITING // or the sequence has jumped
                && Mark.before(frame).isAfter(stream.tooOld)
                && patienceNs(stream, frame, nowNs) > from.clock.bestRttNs() + REORDER_NS;
    }

    /** The copy of an earlier frame of the same hole may be yet to come, so a copy waits too. */
    private void offerCopy(Stream stream, Frame frame, long nowNs) {
        copiesUntilNs = nowNs + Timing.MAX_AGE_NS;
        if (played > 0
                && frame.isAfter(stream.mark().grant(), stream.mark().sequence())
                && !frame.isTooOld(nowNs + HAND_OVER_NS)) {
            Mark before = Mark.before(frame);
            long untilNs = Math.min(waitsUntilNs(frame), nowNs + patienceNs(stream, frame, nowNs));
            Sequencer.Verdict verdict =
                    stream.sequencer.offer(frame, before.isAfter(stream.tooOld) ? before : Mark.NONE, untilNs);
            repaired += verdict == Sequencer.Verdict.TAKEN ? 1 : 0;
        }
    }

    private static long waitsUntilNs(Frame frame) {
        return frame.captureNs() + Timing.MAX_AGE_NS - SPARE_NS;
    }
}
