package com.stagecast.relay.drill.record;

import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.record.MessageStamp.Author;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks the bytes and the order of the messages that one client is handed. What it lacks shows only beside the senders'
 * records, so it leaves a {@link Stay} for the judge. It belongs to the thread that owns its tally.
 */
public final class MessageCheck {
    private static final long NONE = Long.MIN_VALUE;
    private static final long TICK_NS = Timing.SECOND / 4;

    private final Programme programme;
    private final Tally tally;
    private final RoomPlan room;
    private final Ear ear;
    private final long startedNs;
    private final Map<Author, Stream> streams = new LinkedHashMap<>(4);
    private final Map<String, Long> missed = new TreeMap<>();
    private final List<String> cells = new ArrayList<>(1);
    private final List<Reigns.Span> stalls = new ArrayList<>();
    private long fromNs = NONE;
    private long firstFrameNs = NONE;
    private long frameGrant;
    /** From the drill's clock to the capture times of the client's frames. */
    private long captureOffsetNs;

    private static final class Stream {
        final MessageTally.Deliveries deliveries;
        final List<Stay.Run> ended = new ArrayList<>();
        int first = -1;
        int last = -1;

        Stream(MessageTally.Deliveries deliveries) {
            this.deliveries = deliveries;
        }

        void add(int serial) {
            if (first < 0 || serial != last + 1) {
                if (first >= 0) {
                    ended.add(current());
                }
                first = serial;
            }
            last = serial;
        }

        boolean has(int serial) {
            return (serial >= first && serial <= last)
                    || ended.stream().anyMatch(run -> run.has(deliveries.author(), serial));
        }

        Stay.Run current() {
            return new Stay.Run(deliveries.author(), first, last);
        }
    }

    public MessageCheck(Programme programme, Tally tally, RoomPlan room, Ear ear, long nowNs) {
        this.programme = programme;
        this.tally = tally;
        this.room = room;
        this.ear = ear;
        startedNs = nowNs;
    }

    public void onSeated(String cell) {
        if (!cells.contains(cell)) {
            cells.add(cell);
        }
    }

    /** From the first call on, it is owed the room's messages. */
    public void onListening(long nowNs) {
        fromNs = fromNs == NONE ? nowNs : fromNs;
    }

    /** A frame of speech has been played, which was captured at this time on the drill's clock. */
    public void onFrame(Frame frame, long capturedNs, long nowNs) {
        frameGrant = frame.grant();
        captureOffsetNs = frame.captureNs() - capturedNs;
        if (firstFrameNs == NONE) {
            firstFrameNs = nowNs;
            onListening(nowNs);
        }
    }

    public void onStall(long sinceNs, long untilNs) {
        stalls.add(new Reigns.Span(down(sinceNs), up(untilNs)));
    }

    public void onMessage(RoomMessage message, long nowNs) {
        MessageStamp stamp = MessageStamp.read(room, message.data());
        if (stamp == null || !isAsSent(message, stamp)) {
            String what = "%s got a message on %s from %s that was not sent so in that room"
                    .formatted(ear.who(), message.topic(), Author.term(message.sender()));
            tally.count(Key.WRONG_ROOM_OR_BYTES, nowNs, what);
            return;
        }
        Stream stream = streams.computeIfAbsent(
                stamp.author(), author -> new Stream(tally.messages.deliveries(room.number(), author)));
        stream.deliveries.of(stamp.serial()).add(nowNs, ear.who().listener(), 1);
        if (stamp.serial() <= stream.last) {
            boolean twice = stream.has(stamp.serial());
            String what = "%s got message %d of %s %s"
                    .formatted(
                            ear.who(),
                            stamp.serial(),
                            stamp.author().term(),
                            twice ? "a second time" : "after " + stream.last);
            tally.count(twice ? Key.DUPLICATES : Key.OUT_OF_ORDER, nowNs, what);
            return;
        }
        stream.add(stamp.serial());
        if (ear.isUndisturbed()) {
            time(message, stamp, nowNs);
        }
    }

    public void onMissed(MessageSender sender, long count) {
        missed.merge(Author.term(sender), count, Long::sum);
    }

    public void close(long nowNs) {
        if (fromNs == NONE) {
            return;
        }
        List<Stay.Run> runs = new ArrayList<>();
        for (Stream stream : streams.values()) {
            runs.addAll(stream.ended);
            runs.add(stream.current());
        }
        long startedInSecondNs = Math.floorDiv(startedNs, Timing.SECOND) * Timing.SECOND;
        Stay stay = new Stay(
                room.number(),
                startedInSecondNs,
                up(fromNs),
                down(nowNs),
                cells,
                stalls,
                ear.host().stalls(startedNs, nowNs),
                runs,
                missed);
        tally.messages.add(new MessageTally.Alike(stay, 1, ear.who()));
    }

    private static boolean isAsSent(RoomMessage message, MessageStamp stamp) {
        return message.sender().participant().equals(stamp.author().participant())
                && message.sender().grant() == stamp.author().grant()
                && message.topic().equals(stamp.topic())
                && message.retain() == stamp.retained()
                && message.hasCapture() == stamp.timed();
    }

    private void time(RoomMessage message, MessageStamp stamp, long nowNs) {
        if (fromNs != NONE && stamp.sentNs() >= fromNs && programme.faultyNs(stamp.sentNs(), nowNs) == 0) {
            (stamp.author().isBackend() ? tally.messages.backendLatency : tally.messages.speakerLatency)
                    .recordValue(Math.max(0, nowNs - stamp.sentNs() - ear.host().stalledNs(stamp.sentNs(), nowNs)));
            if (stamp.timed() && frameGrant == stamp.author().grant()) {
                long errorNs = message.captureNs() - captureOffsetNs - stamp.sentNs();
                tally.measure(Key.CAPTION_ERROR_MS, Math.abs(errorNs) / 1e6, nowNs, ear.who());
            }
        } else if (stamp.retained()
                && stamp.sentNs() < startedNs - Timing.SECOND
                && programme.faultyNs(Math.min(stamp.sentNs(), startedNs), nowNs) == 0) {
            tally.measure(
                    Key.RETAINED_WAIT_MS,
                    firstFrameNs == NONE
                            ? 0
                            : (nowNs - firstFrameNs - ear.host().stalledNs(firstFrameNs, nowNs)) / 1e6,
                    nowNs,
                    ear.who());
        }
    }

    private static long down(long timeNs) {
        return Math.floorDiv(timeNs, TICK_NS) * TICK_NS;
    }

    private static long up(long timeNs) {
        return Math.ceilDiv(timeNs, TICK_NS) * TICK_NS;
    }
}
