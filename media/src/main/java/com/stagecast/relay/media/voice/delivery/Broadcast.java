package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.listen.AudioHead;
import com.stagecast.relay.protocol.listen.FramePacker;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Decides what a room's listeners are sent, and when. Every datagram promises when the next will come, and a beacon
 * keeps the promise if no frame does. So a listener can tell a silent speaker from a silent server.
 */
public final class Broadcast implements Wave.Schedule {

    /** How late a frame may come from upstream before a beacon goes in its place. */
    public static final long GRACE_NS = 15 * Timing.MS;

    /** After this much silence, beacons slow down. */
    private static final long LULL_AFTER_NS = 100 * Timing.MS;

    private static final long LULL_BEACON_NS = 160 * Timing.MS;

    /** Frames beyond two bundles. A player has concealed any more by the time that they come, and most such requests are false alarms. */
    private static final int MOST_MADE_UP = 6;

    public final Backlog backlog = new Backlog();
    public final byte[] roomKey;

    public SpeakerState speaker = SpeakerState.UNKNOWN;

    private final FanOut fanOut;
    private final Pace pace;
    private final Wards wards;
    private final Stagger stagger;
    private final SteppingStones stones = new SteppingStones();
    private final List<Wave> waves = new ArrayList<>();
    private final List<Wave> playing = new ArrayList<>();
    private long frameNs = Pace.USUAL_FRAME_NS;
    private int framesAsOne = 1;
    private int frameBytes;
    private long frameDueNs;
    private long heldNs;
    private long lastStone = -1;
    private boolean feedAlive;

    public Broadcast(FanOut fanOut, Wards wards, Random random) {
        this.fanOut = fanOut;
        this.wards = wards;
        pace = fanOut.pace;
        roomKey = Keys.random(random, Keys.BYTES);
        stagger = new Stagger(random);
    }

    public boolean isFeedAlive() {
        return feedAlive;
    }

    /**
     * Puts a member in the right wave, and takes it out of any other.
     *
     * @param behind the server whose absence is to start it, or empty if it is to play now
     * @return whether it has changed waves
     */
    public boolean place(Wave.Member member, int repeats, String behind, long nowNs) {
        Wave before = member.wave;
        if (before != null && before.isFor(repeats, behind)) {
            return false;
        }
        remove(member);
        Wave wave = waveWithRoom(repeats, behind, before != null && before.plays ? before.next : backlog.end(), nowNs);
        wave.add(member);
        if (before == null || !before.plays || !wave.plays || before.next >= backlog.end()) {
            return true;
        } else if (before.next < wave.next) {
            sendTo(member, Math.max(before.next, backlog.start()), backlog.end(), true, nowNs);
        } else {
            wave.dueNs = Math.min(wave.dueNs, before.dueNs);
        }
        return true;
    }

    public void remove(Wave.Member member) {
        Wave wave = member.wave;
        if (wave != null) {
            wave.remove(member);
            if (wave.members.isEmpty()) {
                waves.remove(wave);
                playing.remove(wave);
                wards.remove(wave);
            }
        }
    }

    @Override
    public void start(Wave wave, long sinceNs, long nowNs) {
        wave.plays = true;
        wave.next = backlog.firstSince(sinceNs);
        playing.add(wave);
        fanOut.enqueueFirst(wave, nowNs);
    }

    @Override
    public void stop(Wave wave, boolean forgotten, long nowNs) {
        List.copyOf(wave.members).forEach(member -> member.onWaveStops(forgotten, nowNs));
        wave.plays = false;
        playing.remove(wave);
    }

    public void onFrame(FrameBuffer frame, long nowNs) {
        framesAsOne = Pace.framesAsOne(frame.durationUs());
        frameNs = Math.max(frame.durationUs() * 1000L, Pace.USUAL_FRAME_NS / framesAsOne);
        frameDueNs = nowNs + frameNs;
        feedAlive = true;
        speaker = SpeakerState.CONNECTED;
        backlog.add(frame, nowNs);
        frameBytes += (frame.payloadBytes() + FramePacker.USUAL_HEADER_BYTES - frameBytes) / 4;
        int bundle = bundle();
        boolean hasTime = fanOut.longestWaitNs(nowNs) < Pace.USUAL_FRAME_NS;
        for (int i = 0; i < playing.size(); i++) {
            Wave wave = playing.get(i);
            if (backlog.end() - wave.next >= bundle) {
                fanOut.enqueue(wave, nowNs);
            } else if (backlog.end() > wave.next) {
                wave.dueNs = Math.min(wave.dueNs, nowNs + holdNs());
            }
        }
        if (hasTime && bundle > 1 && !pace.sheds()) {
            for (Wave early; (early = stagger.early(playing, backlog.end(), bundle)) != null; ) {
                fanOut.enqueue(early, nowNs);
            }
        }
        if (stones.isOne(frame, nowNs)) {
            onStone(hasTime && !pace.sheds(), nowNs);
        }
    }

    /** A bundle that waited to be filled would lengthen the hand-off's silence at either end. */
    private void onStone(boolean endsBundles, long nowNs) {
        lastStone = backlog.end() - 1;
        for (Wave wave : waves) {
            if (wave.plays && endsBundles && wave.next <= lastStone) {
                fanOut.enqueue(wave, nowNs);
            } else if (!wave.plays && wave.isFar && stones.isEnding() && !pace.isBusy()) {
                wave.stone = lastStone;
                fanOut.enqueue(wave, nowNs);
            }
        }
        stones.warned(nowNs).forEach(member -> sendStone(member, nowNs));
    }

    /** A listener that this server stands by for is to get the {@link SteppingStones} of a hand-off that falls about now. */
    public void warn(Wave.Member member, Mark after, long nowNs) {
        if (!pace.isBusy()) {
            backlog.expire(nowNs);
            stones.warn(member, nowNs);
            if (backlog.after(after) <= lastStone) {
                sendStone(member, nowNs);
            }
        }
    }

    private void sendStone(Wave.Member member, long nowNs) {
        Wave wave = member.wave;
        if (wave != null && !wave.plays && !(wave.isFar && stones.isEnding())) {
            sendTo(member, backlog.end() - 1, backlog.end(), false, nowNs);
        }
    }

    /** Frames are waiting behind a hole, so this is no silence. */
    public void onFramesHeld(long nowNs) {
        heldNs = nowNs;
    }

    /** Queues the waves whose promise falls due, and returns when to call again. */
    public long onTick(boolean isFeedAlive, long nowNs) {
        boolean news = isFeedAlive != feedAlive;
        feedAlive = isFeedAlive;
        backlog.expire(nowNs);
        long dueNs = nowNs + promiseNs(nowNs);
        for (int i = 0; i < playing.size(); i++) {
            Wave wave = playing.get(i);
            if (wave.dueNs <= nowNs || news) {
                fanOut.enqueue(wave, nowNs);
            } else {
                dueNs = Math.min(dueNs, wave.dueNs);
            }
        }
        return dueNs;
    }

    @Override
    public void send(Wave wave, long nowNs) {
        if (wave.members.isEmpty()) {
            return;
        }
        backlog.expire(nowNs);
        long stone = wave.stone;
        wave.stone = -1;
        if (!wave.plays) {
            if (stone >= backlog.start()) {
                writeHead(false, 0, stone, false, nowNs);
                fanOut.send(fanOut.all(wave), wave.members.size(), roomKey, backlog, stone, stone + 1, 0);
            }
            return;
        }
        long end = backlog.end();
        long promiseNs = promiseNs(nowNs);
        wave.dueNs = nowNs + promiseNs;
        long owed = Math.clamp(wave.next, backlog.start(), end);
        // One that is late starts afresh from its newest bundle, so waves that have bunched together come apart.
        int most = Pace.isLate(nowNs - wave.queuedNs) ? bundle() : kept();
        long from = pace.sheds() ? Math.max(owed, end - most) : owed;
        int repeats = pace.sheds() || pace.isBusy() || wave.skips || isLull(nowNs) ? 0 : wave.repeats;
        // A wave that has waited takes all that has piled up. Sending the rest apart would double a late server's work.
        writeHead(wave.standsBy(), promiseNs, from, from <= owed && !wave.skips, nowNs);
        long next = fanOut.send(fanOut.all(wave), wave.members.size(), roomKey, backlog, from, end, repeats);
        if (next > from) {
            advance(wave, next, from - owed, next - from);
        }
        if (wave.next >= end || from >= end) { // what has expired is not owed
            return;
        } else if (end - wave.next >= bundle()) {
            fanOut.enqueue(wave, Math.max(wave.queuedNs, backlog.addedNs(wave.next)));
        } else { // A datagram that is not full would make a late server later.
            wave.dueNs = Math.min(wave.dueNs, backlog.addedNs(wave.next) + holdNs());
        }
    }

    /** Moves a wave past what it was sent, and past the frames that are shed after a whole run. */
    private void advance(Wave wave, long next, long skipped, long sent) {
        wave.run = pace.sheds() ? wave.run + (int) sent : 0;
        int shed = wave.run >= kept() ? leftOut() : 0;
        wave.skips = shed > 0;
        wave.run = wave.skips ? 0 : wave.run;
        wave.next = next + shed;
        (pace.isCongested() ? fanOut.thinned : fanOut.skipped).add((Math.max(0, skipped) + shed) * wave.members.size());
    }

    /**
     * Sends one member what is kept after one mark and up to another, or else a beacon.
     *
     * @return how many datagrams that took
     */
    public int catchUp(Wave.Member member, Mark after, Mark upTo, long nowNs) {
        backlog.expire(nowNs);
        long to = backlog.after(upTo);
        return sendTo(member, after.equals(Mark.NONE) ? to : Math.min(to, backlog.after(after)), to, true, nowNs);
    }

    /** The same for a listener who asks for cover. If it has no mark, or has missed much, it gets the newest frame. */
    public int cover(Wave.Member member, Mark after, long nowNs) {
        backlog.expire(nowNs);
        long from = backlog.after(after);
        boolean isKept =
                from > backlog.start() || !backlog.before(backlog.start()).equals(Mark.NONE);
        // A listener learns of a loss only when a bundle is overdue, so the longer that is, the more it lacks.
        long most = 2L * bundle() + (long) MOST_MADE_UP * framesAsOne;
        return isKept && !after.equals(Mark.NONE) && backlog.end() - from <= most
                ? catchUp(member, after, Mark.LAST, nowNs)
                : sendTo(member, Math.max(backlog.start(), backlog.end() - 1), backlog.end(), false, nowNs);
    }

    private int sendTo(Wave.Member member, long from, long to, boolean chained, long nowNs) {
        Wave wave = member.wave;
        long promiseNs = wave == null || !wave.plays ? 0 : Math.max(1, wave.dueNs - nowNs);
        long next = from;
        int datagrams = 0;
        do {
            // What came before the first kept frame, this server cannot send, and the listener is not to wait for.
            writeHead(wave != null && wave.standsBy(), promiseNs, next, chained && next != backlog.start(), nowNs);
            next = fanOut.send(fanOut.only(member), 1, roomKey, backlog, next, to, 0);
            datagrams++;
        } while (next < to);
        return datagrams;
    }

    private Wave waveWithRoom(int repeats, String behind, long next, long nowNs) {
        for (Wave wave : waves) {
            if (wave.members.size() < Wave.CAPACITY && wave.isFor(repeats, behind)) {
                return wave;
            }
        }
        Wave wave = new Wave(this, repeats, behind);
        wave.next = next;
        wave.dueNs = nowNs + promiseNs(nowNs);
        waves.add(wave);
        if (wave.standsBy()) {
            wards.add(wave);
        }
        if (wave.plays) {
            playing.add(wave);
        }
        return wave;
    }

    /** If the frames from {@code from} on are chained, a listener waits for the one before them. */
    private void writeHead(boolean unasked, long promiseNs, long from, boolean chained, long nowNs) {
        fanOut.startBody(
                AudioHead.flags(feedAlive, speaker, pace.isBusy(), pace.isTight(), isLull(nowNs), unasked),
                promiseNs == 0 ? 0 : ms(promiseNs + pace.lagNs()),
                ms(holdNs()),
                chained ? backlog.grantBefore(from) : Mark.NONE.grant(),
                chained ? backlog.sequenceBefore(from) : Mark.NONE.sequence());
    }

    /** How many frames to wait for. Long ones are held no longer than usual ones, and large ones only while they fit. */
    private int bundle() {
        long longestNs = Math.max(Pace.USUAL_FRAMES, pace.kept()) * Pace.USUAL_FRAME_NS;
        long most = Math.min(longestNs / frameNs, FanOut.ROOM_FOR_FRAMES / Math.max(1, frameBytes));
        return Math.clamp(most, 1, kept());
    }

    /** How many of this room's frames are sent in a row, before some may be {@link #leftOut}. */
    private int kept() {
        return pace.kept() * framesAsOne;
    }

    private int leftOut() {
        return (pace.cycle() - pace.kept()) * framesAsOne;
    }

    private long holdNs() {
        return bundle() == 1 ? 0 : (bundle() - 1) * frameNs + GRACE_NS;
    }

    private long promiseNs(long nowNs) {
        return isLull(nowNs)
                ? LULL_BEACON_NS
                : Math.max(Pace.USUAL_FRAME_NS, (bundle() + leftOut()) * frameNs) + GRACE_NS;
    }

    private boolean isLull(long nowNs) {
        return nowNs - Math.max(frameDueNs, heldNs) >= LULL_AFTER_NS;
    }

    private static int ms(long ns) {
        return (int) Math.ceilDiv(ns, Timing.MS);
    }
}
