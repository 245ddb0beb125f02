package com.stagecast.relay.drill.judge;

import static com.stagecast.relay.drill.judge.ViolationsTest.assertOnly;
import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.record.Ear;
import com.stagecast.relay.drill.record.HostRecord;
import com.stagecast.relay.drill.record.Incident;
import com.stagecast.relay.drill.record.MessageCheck;
import com.stagecast.relay.drill.record.MessageStamp;
import com.stagecast.relay.drill.record.MessageStamp.Author;
import com.stagecast.relay.drill.record.MessageTally;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.rig.Span;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Plants each wrong that a listener of messages can suffer. Message N is sent N tenths of a second into the run. */
class MessagesTest {
    private static final Author SPEAKER = new Author(1, Broadcast.GRANT, 1);
    private static final long LATENCY_NS = 50 * MS;

    private final Broadcast run = new Broadcast(1, "");
    private final RoomPlan room = run.programme.room(0);
    private final Ear ear = run.seat();
    private final List<MessageCheck> listeners = new ArrayList<>();

    @Test
    void passesAFlawlessRunAndTimesIt() {
        MessageCheck listener = join(0);
        send(Author.BACKEND, 1, 2, 3).forEach(stamp -> hand(listener, stamp));
        send(SPEAKER, 1, 2).forEach(stamp -> hand(listener, stamp));

        Report report = judge();

        assertThat(report.verdict()).isEqualTo(Verdict.PASSED);
        assertThat(report.value(Key.MESSAGES_MISSED)).isZero();
        assertThat(report.value(Key.MESSAGE_LATENCY_P99_MS)).isBetween(50.0, 50.5);
        assertThat(report.details()).containsEntry("messages_delivered", 5.0);
    }

    @Test
    void catchesADuplicate() {
        MessageCheck listener = join(0);
        List<MessageStamp> sent = send(Author.BACKEND, 1, 2);
        List.of(0, 1, 0).forEach(i -> hand(listener, sent.get(i)));

        assertOnly(judge(), Key.DUPLICATES, 1);
    }

    @Test
    void catchesAMessageAfterItsSuccessor() {
        MessageCheck listener = join(0);
        List<MessageStamp> sent = send(SPEAKER, 1, 2);
        listener.onMissed(new MessageSender(SPEAKER.grant(), 1, SPEAKER.participant()), 1);
        sent.reversed().forEach(stamp -> hand(listener, stamp));

        assertOnly(judge(), Key.OUT_OF_ORDER, 1);
    }

    @Test
    void catchesAnyFlippedBitAndAnotherRoomSenderOrTopic() {
        MessageCheck listener = join(0);
        MessageStamp stamp = send(SPEAKER, 1).getFirst();
        hand(listener, stamp);
        byte[] data = stamp.write(room, 40);
        for (int bit = 0; bit < data.length * 8; bit++) {
            byte[] flipped = data.clone();
            flipped[bit / 8] ^= (byte) (1 << bit % 8);
            listener.onMessage(handed(stamp, flipped), SECOND);
        }
        long grant = SPEAKER.grant();
        List.of(
                        handed(stamp, stamp.write(run.programme.room(1), 40)),
                        message("speaker-2", grant, stamp.topic(), false, RoomMessage.NO_CAPTURE, data),
                        message("speaker-1", grant + 1, stamp.topic(), false, RoomMessage.NO_CAPTURE, data),
                        message("speaker-1", grant, "other", false, RoomMessage.NO_CAPTURE, data),
                        message("speaker-1", grant, stamp.topic(), true, RoomMessage.NO_CAPTURE, data),
                        message("speaker-1", grant, stamp.topic(), false, SECOND, data))
                .forEach(wrong -> listener.onMessage(wrong, SECOND));

        assertOnly(judge(), Key.WRONG_ROOM_OR_BYTES, data.length * 8 + 6);
    }

    @Test
    void catchesARefusedMessageAndDoesNotOweOne() {
        MessageStamp refused = stamp(Author.BACKEND, 1, false);
        run.tally.messages.sent.add(new MessageTally.Sent(0, refused, refused.sentNs(), true, true));
        MessageStamp next = send(Author.BACKEND, 2).getFirst();
        hand(join(0), next);
        MessageCheck wronged = join(0);
        hand(wronged, refused);
        hand(wronged, next);

        assertOnly(judge(), Key.WRONG_ROOM_OR_BYTES, 1);
    }

    @Test
    void catchesASpeakersMessageAfterTheNextGrantWasAcknowledged() {
        MessageCheck listener = join(0);
        run.tally.messages.fences.add(new MessageTally.Fence(0, Broadcast.GRANT + 1, 200 * MS));
        send(SPEAKER, 1, 2).forEach(stamp -> hand(listener, stamp));

        assertOnly(judge(), Key.FENCED_FRAMES, 1);
    }

    @Test
    void catchesAMessageThatOutlivedItsFiveSeconds() {
        MessageStamp stamp = send(Author.BACKEND, 1).getFirst();
        join(0).onMessage(handed(stamp, stamp.write(room, 200)), 7 * SECOND);

        assertOnly(judge(), Key.PLAYED_LATE, 1);
    }

    @Test
    void catchesAHoleAFirstAndALastMessageAndAWholeSenderThatWereNotReported() {
        MessageCheck listener = join(0);
        List<MessageStamp> sent = send(Author.BACKEND, 1, 2, 3, 4, 5);
        send(SPEAKER, 1);
        hand(listener, sent.get(1));
        hand(listener, sent.get(3));

        Report report = judge();

        assertOnly(report, Key.MESSAGES_MISREPORTED, 4);
        assertThat(report.value(Key.MESSAGES_MISSED)).isEqualTo(4);
    }

    @Test
    void countsAReportedLossThatNothingExcuses() {
        send(Author.BACKEND, 1);
        join(0).onMissed(MessageSender.backend(1), 1);

        Report report = judge();

        assertThat(report.value(Key.MESSAGES_MISREPORTED)).isZero();
        assertThat(report.value(Key.MESSAGES_MISSED)).isEqualTo(1);
    }

    @Test
    void excusesALossWithTheListenersCellButStillWantsItReported() {
        run.incidents.add(new Incident("fault 1", "", 0, SECOND, List.of(), List.of("cell-1"), false, false, 0));
        send(Author.BACKEND, 1);
        join(0);

        Report report = judge();

        assertOnly(report, Key.MESSAGES_MISREPORTED, 1);
        assertThat(report.value(Key.MESSAGES_MISSED)).isZero();
    }

    @Test
    void excusesOnlyTheMessagesThatWereSentWhileItsHostStoodStill() {
        run.hostStalls.add(new Span(SECOND, 2 * SECOND));
        send(Author.BACKEND, 1, 15, 25);
        join(0).onMissed(MessageSender.backend(1), 3);

        assertThat(judge().value(Key.MESSAGES_MISSED)).isEqualTo(2);
    }

    @Test
    void owesNothingFromBeforeAJoinOrFromASpeakersLastMoment() {
        send(Author.BACKEND, 1);
        send(SPEAKER, 50);
        run.tally.offAir.add(new Tally.OffAir(0, 5100 * MS, 5600 * MS));
        join(3 * SECOND);

        Report report = judge();

        assertThat(report.verdict()).isEqualTo(Verdict.PASSED);
        assertThat(report.value(Key.MESSAGES_MISSED)).isZero();
    }

    @Test
    void catchesAReportOfAMessageFromBeforeTheJoin() {
        send(Author.BACKEND, 1);
        join(3 * SECOND).onMissed(MessageSender.backend(1), 1);

        assertOnly(judge(), Key.MESSAGES_MISREPORTED, 1);
    }

    @Test
    void catchesALateJoinerWithNoRetainedValueOrAnOldOne() {
        List<MessageStamp> scores = IntStream.of(1, 2)
                .mapToObj(serial -> accept(stamp(Author.BACKEND, serial, true)))
                .toList();
        join(3 * SECOND);
        MessageCheck stale = join(3 * SECOND);
        scores.forEach(score -> stale.onMessage(handed(score, score.write(room, 40)), 3 * SECOND));
        join(3 * SECOND).onMessage(handed(scores.get(1), scores.get(1).write(room, 40)), 3300 * MS);

        Report report = judge();

        assertOnly(report, Key.WRONG_RETAINED, 2);
        assertThat(report.value(Key.RETAINED_WAIT_MS)).isEqualTo(300);
    }

    @Test
    void measuresHowFarACaptionIsFromItsWord() {
        MessageStamp caption = accept(new MessageStamp(SPEAKER, 1, SECOND, 0, true, false));
        byte[] data = caption.write(room, 40);
        join(0).onMessage(message("speaker-1", SPEAKER.grant(), caption.topic(), false, 930 * MS, data), SECOND);

        assertThat(judge().value(Key.CAPTION_ERROR_MS)).isEqualTo(70);
    }

    @Test
    void keepsOneEntryForListenersWhoFaredAlikeAndJudgesItFromAFile(@TempDir Path folder) throws IOException {
        List<MessageStamp> sent = send(Author.BACKEND, 1, 2, 3);
        for (int i = 0; i < 1000; i++) {
            MessageCheck listener = join(0);
            hand(listener, sent.get(0));
            hand(listener, sent.get(2));
        }
        record().write(folder.resolve("record"));

        HostRecord read = HostRecord.read(folder.resolve("record"));

        assertThat(read.tally().messages.stays()).hasSize(1);
        assertOnly(Judge.judge(run.scenario, List.of(read), 0), Key.MESSAGES_MISREPORTED, 1000);
    }

    private MessageCheck join(long atNs) {
        MessageCheck listener = new MessageCheck(run.programme, run.tally, room, ear, atNs);
        listener.onSeated("cell-1");
        listener.onFrame(run.frame(0), run.frame(0).captureNs(), atNs);
        listeners.add(listener);
        return listener;
    }

    private static MessageStamp stamp(Author author, int serial, boolean retained) {
        return new MessageStamp(author, serial, serial * 100L * MS, 0, false, retained);
    }

    private List<MessageStamp> send(Author author, int... serials) {
        return IntStream.of(serials)
                .mapToObj(serial -> accept(stamp(author, serial, false)))
                .toList();
    }

    private MessageStamp accept(MessageStamp stamp) {
        run.tally.messages.sent.add(new MessageTally.Sent(0, stamp, stamp.sentNs(), false, true));
        return stamp;
    }

    private void hand(MessageCheck listener, MessageStamp stamp) {
        listener.onMessage(handed(stamp, stamp.write(room, 200)), stamp.sentNs() + LATENCY_NS);
    }

    private static RoomMessage handed(MessageStamp stamp, byte[] data) {
        Author author = stamp.author();
        return message(
                author.participant(), author.grant(), stamp.topic(), stamp.retained(), RoomMessage.NO_CAPTURE, data);
    }

    private static RoomMessage message(
            String name, long grant, String topic, boolean retain, long captureNs, byte[] data) {
        // The relay's own number and time are absurd, to show that the judge does not use them.
        return new RoomMessage(new MessageSender(grant, 1, name), 1, Long.MAX_VALUE, captureNs, topic, data, retain);
    }

    private HostRecord record() {
        run.playAll(ear);
        listeners.forEach(listener -> listener.close(Broadcast.END_NS));
        return run.record();
    }

    private Report judge() {
        return Judge.judge(run.scenario, List.of(record()), 0);
    }
}
