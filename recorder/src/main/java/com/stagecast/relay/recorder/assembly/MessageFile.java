package com.stagecast.relay.recorder.assembly;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.message.Payload;
import com.stagecast.relay.media.recording.Point;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.piece.Note;
import com.stagecast.relay.recorder.piece.Pieces;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/**
 * Merges the recorders' copies of a room's messages into one file, with a line of JSON for each, in the order in which they were sent.
 * It begins with the values that were retained at the start. It holds a few pieces' messages at a time.
 */
final class MessageFile {
    /** Two tapes' dates for one message are closer than this. */
    private static final long DATES_AGREE_NS = Timing.SECOND;

    private static final ObjectMapper JSON = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .build();

    private final Pieces pieces;
    private final long startNs;
    private final List<Piece> withMessages = new ArrayList<>();
    private final Map<MessageSender, String> names = new HashMap<>();

    /** When the first broker had the stop. That is after the call, and before its answer, however late a recorder hears of it. */
    private long endNs = Long.MAX_VALUE;

    /** @param shiftsNs what puts each of its tapes' times on the file's clock */
    private record Piece(String key, long firstSentNs, Map<Long, Long> shiftsNs) {}

    /**
     * Times count from the start of the audio.
     *
     * @param atMs where it belongs in the audio: at its capture time if it has one, and else where it was sent
     * @param from the backend or a speaker
     * @param speaker empty for the backend, or if no recorder learnt the name
     */
    @SuppressWarnings("ArrayRecordComponent") // it is only written
    private record Line(
            long atMs,
            long sentMs,
            String from,
            String speaker,
            long number,
            String topic,
            String text,
            byte[] binary,
            boolean retain) {}

    MessageFile(Recording recording, Pieces pieces) {
        this.pieces = pieces;
        startNs = recording.startedAtMs() * Timing.MS;
    }

    /** Call it as the piece's audio is placed, so that its messages get the same shift. */
    void onPiece(String key, List<Note> notes, LongUnaryOperator shiftNsOfTape) {
        Map<Long, Long> shiftsNs = new HashMap<>();
        long byNs = 0;
        for (Note note : notes) {
            if (note instanceof Note.Clock clock) {
                byNs = shiftNsOfTape.applyAsLong(clock.tape());
                shiftsNs.put(clock.tape(), byNs);
            } else if (note instanceof Note.Report it && it.report().to().equals(Point.END)) {
                endNs = Math.min(endNs, it.report().atNs() + byNs);
            } else if (note instanceof Note.Sender(MessageSender sender)) {
                names.put(sender.unnamed(), sender.participant());
            }
        }
        messagesIn(notes, shiftsNs).stream()
                .mapToLong(RoomMessage::sentNs)
                .min()
                .ifPresent(firstNs -> withMessages.add(new Piece(key, firstNs, shiftsNs)));
    }

    boolean isEmpty() {
        return withMessages.isEmpty();
    }

    void write(OutputStream out, long stopMs) throws IOException {
        withMessages.sort(Comparator.comparingLong(Piece::firstSentNs));
        Merge merge = new Merge(out, stopMs * Timing.MS);
        for (Piece piece : withMessages) {
            merge.passBefore(piece.firstSentNs - DATES_AGREE_NS);
            messagesIn(pieces.read(piece.key), piece.shiftsNs).forEach(merge::add);
        }
        merge.passBefore(Long.MAX_VALUE);
        merge.writeOpening();
    }

    private static List<RoomMessage> messagesIn(List<Note> notes, Map<Long, Long> shiftsNs) {
        List<RoomMessage> messages = new ArrayList<>();
        long byNs = 0;
        for (Note note : notes) {
            if (note instanceof Note.Clock clock) {
                byNs = shiftsNs.getOrDefault(clock.tape(), 0L);
            } else if (note instanceof Note.Message(RoomMessage it)) {
                long captureNs = it.hasCapture() ? it.captureNs() + byNs : RoomMessage.NO_CAPTURE;
                messages.add(new RoomMessage(
                        it.sender(), it.number(), it.sentNs() + byNs, captureNs, it.topic(), it.data(), it.retain()));
            }
        }
        return messages;
    }

    /** One pass through the messages. The store may ask for another. */
    private final class Merge {
        private final OutputStream out;
        private final long stopNs;
        private final Map<MessageSender, NavigableMap<Long, RoomMessage>> waiting = new LinkedHashMap<>();
        private final Map<MessageSender, Spans> passed = new HashMap<>();
        private final Map<Map.Entry<MessageSender, String>, RoomMessage> opening = new LinkedHashMap<>();

        Merge(OutputStream out, long stopNs) {
            this.out = out;
            this.stopNs = stopNs;
        }

        /** A slow link can only make a message look older, so the later of two dates counts. */
        void add(RoomMessage message) {
            if (!passedOf(message).contains(message.number())) {
                waiting.computeIfAbsent(message.sender(), _ -> new TreeMap<>())
                        .merge(message.number(), message, (one, other) -> one.sentNs() >= other.sentNs() ? one : other);
            }
        }

        /** Each sender's go by their numbers, whatever their dates. */
        void passBefore(long limitNs) throws IOException {
            while (!waiting.isEmpty()) {
                NavigableMap<Long, RoomMessage> next = Collections.min(
                        waiting.values(),
                        Comparator.comparingLong(
                                its -> its.firstEntry().getValue().sentNs()));
                RoomMessage message = next.firstEntry().getValue();
                if (message.sentNs() >= limitNs) {
                    return;
                }
                next.pollFirstEntry();
                if (next.isEmpty()) {
                    waiting.remove(message.sender());
                }
                passedOf(message).add(message.number(), message.number() + 1);
                pass(message);
            }
        }

        /** Dates are uncertain, so a message that may have been sent within the recording is kept. */
        private void pass(RoomMessage message) throws IOException {
            if (message.sentNs() >= startNs - Timing.MAX_AGE_NS) {
                writeOpening();
                if (message.sentNs() - Timing.WALL_SKEW_NS <= endNs) {
                    write(message);
                }
            } else if (message.retain()) {
                opening.remove(Map.entry(message.sender(), message.topic()));
                opening.put(Map.entry(message.sender(), message.topic()), message);
            }
        }

        void writeOpening() throws IOException {
            for (RoomMessage value : opening.values()) {
                if (!value.clears()) {
                    write(value);
                }
            }
            opening.clear();
        }

        private void write(RoomMessage message) throws IOException {
            Payload data = Payload.of(message.data());
            long lastNs = Math.max(stopNs, message.sentNs()); // The audio runs on while a stop is held up.
            out.write(JSON.writeValueAsBytes(new Line(
                    offsetMs(message.hasCapture() ? Math.min(message.captureNs(), lastNs) : message.sentNs()),
                    offsetMs(message.sentNs()),
                    message.sender().isBackend() ? "backend" : "speaker",
                    names.getOrDefault(message.sender(), ""),
                    message.number(),
                    message.topic(),
                    data.text(),
                    data.binary(),
                    message.retain())));
            out.write('\n');
        }

        private long offsetMs(long atNs) {
            return Math.max(0, atNs - startNs) / Timing.MS;
        }

        private Spans passedOf(RoomMessage message) {
            return passed.computeIfAbsent(message.sender(), _ -> new Spans());
        }
    }
}
