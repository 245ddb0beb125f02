package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.media.message.MessageBoard;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.media.voice.load.Tempo;
import com.stagecast.relay.media.voice.load.Thinning;
import com.stagecast.relay.protocol.listen.AudioHead;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.message.ItemSection;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** A room's audio for native listeners. Its {@link Schedule} times their waves. This writes their datagrams, and answers their requests. */
public final class Broadcast implements DatagramWave.Author {
    /** Beside a ping's repeats: the listener's device is {@linkplain Request.Behind behind}. */
    public static final int LARGEST_BUNDLES = 1 << Byte.SIZE;

    /** Frames beyond two bundles. A player has concealed any more by the time that they come, and most such requests are false alarms. */
    private static final int MOST_MADE_UP = 6;

    /** A round trip on a far link. */
    private static final long COVER_ARRIVES_NS = 200 * Timing.MS;

    private static final int LEAST_IN_VAIN = 3;
    private static final int IN_VAIN_ONE_IN = 3;

    public final Schedule schedule;
    public final byte[] roomKey;
    public SpeakerState speaker = SpeakerState.UNKNOWN;

    final Backlog backlog;

    private final FanOut fanOut;
    private final WaveQueue queue;
    private final Pace pace;
    private final Waves<Recipient, DatagramWave> waves;
    private final SteppingStones stones = new SteppingStones();
    private long lastStone = -1;
    private MessageBoard board = MessageBoard.EMPTY;

    /** Takes the fewest frames that it bundles. */
    private record DatagramTempo(Pace pace, int least) implements Tempo {
        @Override
        public int cycle() {
            return Math.max(least, pace.cycle());
        }

        @Override
        public int kept() {
            return pace.sheds() ? pace.kept() : cycle();
        }

        @Override
        public long mostFrames(long frameNs, int frameBytes) {
            return FanOut.ROOM_FOR_FRAMES / Math.max(1, frameBytes);
        }
    }

    public Broadcast(Sender sender, Random random) {
        fanOut = sender.fanOut;
        queue = sender.queue;
        pace = sender.pace;
        roomKey = Keys.random(random, Keys.BYTES);
        schedule = new Schedule(queue, sender.wards, new DatagramTempo(pace, 1), random);
        backlog = schedule.backlog;
        Tempo ifSlow = new DatagramTempo(pace, Thinning.CYCLE);
        waves = new Waves<>(schedule, (form, behind) -> new DatagramWave(schedule, this, ifSlow, form, behind));
    }

    /** Whether it has had a {@link Mirror}, and so must be given frames that never change. */
    public boolean sharesFrames() {
        return backlog.sharesFrames();
    }

    public boolean isFeedAlive() {
        return schedule.isFeedAlive();
    }

    public MessageBoard board() {
        return board;
    }

    public void setBoard(MessageBoard newest) {
        board = newest;
    }

    /**
     * Sends one member items out of turn, in at most so many datagrams.
     *
     * @param flags of {@link ItemSection}
     * @return how many bytes of items went
     */
    public int sendItems(Recipient member, List<RoomItem> items, int flags, int mostDatagrams) {
        Parcel parcel = new Parcel(items, flags);
        for (int sent = 0; sent < mostDatagrams && !parcel.isEmpty(); sent++) {
            fanOut.sendItems(fanOut.only(member), 1, roomKey, parcel);
        }
        return parcel.bytesTaken();
    }

    /** See {@link Waves#place}. Only standbys treat far listeners apart. */
    public boolean place(Recipient member, int repeats, @Nullable Thinning thinning, String behind, long nowNs) {
        return waves.place(
                member,
                DatagramWave.form(behind.isEmpty() ? repeats & ~Request.FAR : repeats, thinning, member),
                behind,
                nowNs);
    }

    public void remove(Recipient member) {
        waves.remove(member);
    }

    public void onFrame(FrameBuffer frame, long nowNs) {
        speaker = SpeakerState.CONNECTED;
        boolean hasTime = schedule.hasTimeToSpare(nowNs);
        schedule.onFrame(frame, nowNs);
        if (stones.isOne(frame, nowNs)) {
            onStone(hasTime, nowNs);
        }
    }

    /** A bundle that waited to be filled would lengthen the hand-off's silence at either end. */
    private void onStone(boolean endsBundles, long nowNs) {
        lastStone = backlog.end() - 1;
        if (endsBundles) {
            schedule.endBundles(nowNs);
        }
        for (DatagramWave wave : waves.all) {
            if (!wave.plays && wave.isFar && stones.isEnding() && !pace.isBusy()) {
                wave.stone = lastStone;
                queue.enqueue(wave, nowNs);
            }
        }
        stones.warned(nowNs).forEach(member -> sendStone(member, nowNs));
    }

    /** A listener that this server stands by for is to get the {@link SteppingStones} of a hand-off that falls about now. */
    public void warn(Recipient member, Mark after, long nowNs) {
        if (!pace.isBusy()) {
            backlog.expire(nowNs);
            stones.warn(member, nowNs);
            if (backlog.after(after) <= lastStone) {
                sendStone(member, nowNs);
            }
        }
    }

    private void sendStone(Recipient member, long nowNs) {
        if (member.wave instanceof DatagramWave wave && !wave.plays && !(wave.isFar && stones.isEnding())) {
            sendTo(member, backlog.end() - 1, backlog.end(), false, nowNs);
        }
    }

    /** Frames are waiting behind a hole, so this is no silence. */
    public void onFramesHeld(long nowNs) {
        schedule.onFramesHeld(nowNs);
    }

    /** Queues the waves whose promise falls due, and returns when to call again. */
    public long onTick(boolean isFeedAlive, long nowNs) {
        return schedule.onTick(isFeedAlive, nowNs);
    }

    @Override
    public void sendStone(DatagramWave wave, long stone, long nowNs) {
        backlog.expire(nowNs);
        if (stone >= backlog.start()) {
            writeHead(null, 0, stone, false, nowNs);
            fanOut.send(fanOut.all(wave), wave.size(), roomKey, backlog, stone, stone + 1, 0);
        }
    }

    @Override
    public long send(DatagramWave wave, long from, long to, boolean chained, long promiseNs, long nowNs) {
        Thinning thinning =
                wave.thinning != null && wave.thinning.leavesOutAny() && pace.mayThin() ? wave.thinning : null;
        BoardCursor cursor = wave.cursor;
        boolean hasRoom = thinning == null && !wave.isBarred && !pace.sheds();
        Parcel parcel = cursor == null ? null : cursor.due(board, wave.startedNs, hasRoom, pace.isBusy(), nowNs);
        long next;
        if (thinning != null) {
            next = sendThinned(wave, thinning, from, to, promiseNs, parcel, nowNs);
        } else {
            int repeats = pace.isBusy() || wave.skips || schedule.isLull(nowNs) ? 0 : wave.repeats;
            writeHead(wave, promiseNs, from, chained, nowNs);
            fanOut.carry(parcel);
            next = fanOut.send(fanOut.all(wave), wave.size(), roomKey, backlog, from, to, repeats);
        }
        if (cursor != null && parcel != null) {
            // What has no room beside the audio takes one more datagram, if the server has the time.
            if (!parcel.isEmpty() && hasRoom && !Pace.isLate(pace.lagNs())) {
                fanOut.sendItems(fanOut.all(wave), wave.size(), roomKey, parcel);
            }
            cursor.onSent(parcel);
        }
        return next;
    }

    /** Sends the first run of frames that are kept, or a beacon. Nothing is chained, since the listener is to wait for nothing. */
    private long sendThinned(
            DatagramWave wave,
            Thinning thinning,
            long from,
            long to,
            long promiseNs,
            @Nullable Parcel parcel,
            long nowNs) {
        long first = from;
        while (first < to && !thinning.keeps(backlog.get(first))) {
            first++;
        }
        long end = first;
        while (end < to && thinning.keeps(backlog.get(end))) {
            end++;
        }
        queue.thinned.add((first - from) * (wave.size() - wave.standbys));
        queue.thinnedCover.add((first - from) * wave.standbys);
        writeHead(wave, promiseNs, first, false, nowNs);
        fanOut.carry(parcel);
        return fanOut.send(fanOut.all(wave), wave.size(), roomKey, backlog, first, end, 0);
    }

    /** How many frames {@link #catchUp} has just sent for these marks. */
    public int framesBetween(Mark after, Mark upTo) {
        return after.equals(Mark.NONE) ? 0 : (int) Math.max(0, backlog.after(upTo) - backlog.after(after));
    }

    /** Whether a listener with this mark drops all that is being sent. */
    public boolean isKeptOutBy(Mark mark) {
        FrameBuffer newest = backlog.newestUnder(mark.grant());
        return newest != null && mark.isFarAbove(newest);
    }

    /**
     * Sends one member what is kept after one mark and up to another, or else a beacon.
     *
     * @return how many datagrams that took
     */
    public int catchUp(Recipient member, Mark after, Mark upTo, long nowNs) {
        backlog.expire(nowNs);
        long to = backlog.after(upTo);
        return sendTo(member, after.equals(Mark.NONE) ? to : Math.min(to, backlog.after(after)), to, true, nowNs);
    }

    /** A member who is played to unasked has asked for cover. If many do, the cover is as late as their server, and only fills their link. */
    public void onAskedWhileCovered(Recipient member, long nowNs) {
        Wave wave = member.wave;
        if (wave != null && nowNs - wave.startedNs > COVER_ARRIVES_NS && member.askedInVainNs != wave.startedNs) {
            member.askedInVainNs = wave.startedNs;
            if (++wave.askedInVain >= Math.max(LEAST_IN_VAIN, wave.size() / IN_VAIN_ONE_IN)) {
                pace.onCoverInVain();
            }
        }
    }

    /** The same as {@link #catchUp}, for a listener who asks for cover. If it has no mark, or has missed much, it gets the newest frame. */
    public int cover(Recipient member, Mark after, long nowNs) {
        backlog.expire(nowNs);
        long from = backlog.after(after);
        boolean isKept =
                from > backlog.start() || !backlog.before(backlog.start()).equals(Mark.NONE);
        // A listener learns of a loss only when a bundle is overdue, so the longer that is, the more it lacks.
        long most = 2L * schedule.bundle(schedule.datagrams) + (long) MOST_MADE_UP * schedule.framesAsOne();
        return isKept && !after.equals(Mark.NONE) && backlog.end() - from <= most
                ? catchUp(member, after, Mark.LAST, nowNs)
                : sendTo(member, Math.max(backlog.start(), backlog.end() - 1), backlog.end(), false, nowNs);
    }

    @Override
    public int sendTo(Recipient member, long from, long to, boolean chained, long nowNs) {
        DatagramWave wave = (DatagramWave) member.wave;
        long promiseNs = wave == null || !wave.plays ? 0 : Math.max(1, wave.dueNs - nowNs);
        long next = from;
        int datagrams = 0;
        do {
            // What came before the first kept frame, this server cannot send, and the listener is not to wait for.
            writeHead(
                    wave,
                    promiseNs,
                    next,
                    chained && next != backlog.start() && (wave == null || wave.thinning == null),
                    nowNs);
            next = fanOut.send(fanOut.only(member), 1, roomKey, backlog, next, to, 0);
            datagrams++;
        } while (next < to);
        return datagrams;
    }

    /** If the frames from {@code from} on are chained, a listener waits for the one before them. */
    private void writeHead(@Nullable DatagramWave wave, long promiseNs, long from, boolean chained, long nowNs) {
        Thinning thinning = wave == null ? null : wave.thinning;
        boolean busy = pace.isBusy() || thinning != null;
        boolean unasked = wave != null && wave.standsBy();
        // A promise of more than a frame's life tells a listener that no request would help.
        long patienceNs = Math.max(pace.patienceNs(), thinning == null || !pace.mayThin() ? 0 : thinning.patienceNs());
        fanOut.startBody(
                AudioHead.flags(isFeedAlive(), speaker, busy, pace.isNearlyFull(), schedule.isLull(nowNs), unasked),
                promiseNs == 0 ? 0 : ms(promiseNs + patienceNs),
                ms(schedule.holdNs(wave == null ? schedule.datagrams : wave.tempo())),
                chained ? backlog.grantBefore(from) : Mark.NONE.grant(),
                chained ? backlog.sequenceBefore(from) : Mark.NONE.sequence());
    }

    private static int ms(long ns) {
        return (int) Math.ceilDiv(ns, Timing.MS);
    }
}
