package com.stagecast.relay.system.recording;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.recording.Taping.ROOM;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.ops.Write.SendMessage;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A recording keeps the room's messages, each at its place in the audio. */
@Slow
class RecordedMessagesTest {
    private final Taping taping = new Taping(1, 2);

    enum Fault {
        NONE,
        ONE_RECORDER_DIES,
        EACH_RESTARTS_IN_TURN
    }

    @ParameterizedTest
    @EnumSource
    void eachIsKeptOnceAtItsWord(Fault fault) throws IOException {
        Taping.Caster ann = taping.open();
        taping.run(2 * SECOND);

        for (int second = 0; second < 40; second++) {
            inject(fault, second);
            long wordNs = taping.sent.getLast();
            long agoNs = taping.cluster.world().nowNs() - wordNs;
            OutgoingMessage said = OutgoingMessage.of("word", "" + wordNs).capturedAt(ann.device.nowNs() - agoNs);
            ann.device.post(() -> ann.machine.sendMessage(said, _ -> {}));
            SendMessage caption =
                    new SendMessage(ROOM, "caption", "" + wordNs).capturedAt(taping.cluster.wallMs() - agoNs / MS);
            taping.run(SECOND);
            taping.cluster.ok(second % 2 == 0 ? caption : caption.retained());
        }
        taping.end(ann);

        RecordingInfo info = taping.await(RecordingInfo.State.FINISHED);
        List<JsonNode> lines = messagesOf(info);
        for (String speaker : List.of("", "ann")) {
            assertThat(lines)
                    .filteredOn(line -> line.path("speaker").asText().equals(speaker))
                    .map(line -> line.path("number").asLong())
                    .containsExactlyElementsOf(
                            LongStream.rangeClosed(1, 40).boxed().toList());
        }
        List<Taping.Placed> frames = taping.framesOf(info);
        for (JsonNode line : lines) {
            assertThat(frames)
                    .filteredOn(frame -> frame.capturedNs() == line.path("text").asLong())
                    .singleElement()
                    .satisfies(word ->
                            assertThat(line.path("at_ms").asLong()).isCloseTo(word.startUs() / 1000, within(40L)));
        }
        assertThat(taping.indexOf(info).file()).isEqualTo(info.file());
    }

    @Test
    void itBeginsWithWhatWasRetainedAndHasNothingElseFromOutsideItsTime() throws IOException {
        taping.cluster.ok(new Write.CreateRoom(ROOM));
        taping.cluster.ok(new SendMessage(ROOM, "score", "0-1").retained());
        taping.cluster.ok(new SendMessage(ROOM, "score", "1-1").retained());
        taping.cluster.ok(new SendMessage(ROOM, "caption", "before"));
        taping.run(SECOND);
        taping.cluster.ok(new Write.StartRecording(ROOM));
        taping.cluster.ok(new SendMessage(ROOM, "caption", "first"));
        taping.run(2 * SECOND);
        taping.cluster.ok(new SendMessage(ROOM, "logo", new byte[] {-1}));
        taping.cluster.ok(new Write.StopRecording(ROOM));
        taping.run(100 * MS);
        taping.cluster.ok(new SendMessage(ROOM, "caption", "after"));

        List<JsonNode> lines = messagesOf(taping.await(RecordingInfo.State.FINISHED));

        assertThat(lines)
                .map(line -> line.path("text").asText() + line.path("binary").asText())
                .containsExactly("1-1", "first", "/w==");
        assertThat(lines.getFirst().path("at_ms").asLong()).isZero();
        assertThat(lines.getLast().path("at_ms").asLong()).isCloseTo(2000, within(100L));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 100})
    void theLastBeforeTheRoomEndsIsKept(long delayMs) throws IOException {
        // The registry's clock is behind by as long as its neighbours' answers take.
        Conditions slow = new Conditions(0, 0, delayMs * MS, false, false, false, Set.of(), 0, 0);
        Stream.of(Role.BROKER, Role.DIRECTORY)
                .flatMap(role -> taping.cluster.nodes(role).stream())
                .forEach(node -> taping.cluster.fleet().impose(node.node(), slow));
        taping.run(3 * SECOND);
        taping.open();
        taping.run(2 * SECOND);
        taping.cluster.ok(new SendMessage(ROOM, "score", "2-1"));
        taping.cluster.ok(new Write.EndRoom(ROOM));

        assertThat(messagesOf(taping.await(RecordingInfo.State.FINISHED))).hasSize(1);
    }

    @Test
    void nothingAfterTheStopIsKeptThoughOneRecorderHearsOfItLate() throws IOException {
        taping.open();
        taping.run(2 * SECOND);
        taping.cluster.ok(new SendMessage(ROOM, "caption", "last"));
        Node late = taping.cluster.nodes(Role.RECORDER).getFirst().node();
        taping.cluster.fleet().pause(late);
        taping.cluster.ok(new Write.StopRecording(ROOM));
        for (int i = 0; i < 5; i++) {
            taping.run(100 * MS);
            taping.cluster.ok(new SendMessage(ROOM, "caption", "off the record"));
        }
        taping.cluster.fleet().resume(late);

        assertThat(messagesOf(taping.await(RecordingInfo.State.FINISHED)))
                .map(line -> line.path("text").asText())
                .containsExactly("last");
    }

    @Test
    void withoutMessagesItsIndexIsOneThatARecorderOfLevel1Reads() throws IOException {
        Taping.Caster ann = taping.open();
        taping.run(SECOND);
        taping.end(ann);

        RecordingInfo info = taping.assertWhole();

        assertThat(info.file().messages()).isEmpty();
        assertThat(new String(taping.storage.objects().get(info.file().index()), UTF_8))
                .doesNotContain("messages");
    }

    private void inject(Fault fault, int second) {
        if (fault != Fault.NONE && second == 5) {
            taping.kill(0);
        } else if (fault == Fault.EACH_RESTARTS_IN_TURN) {
            switch (second) {
                case 15 -> taping.start(0);
                case 20 -> taping.kill(1);
                case 35 -> taping.start(1);
                default -> {}
            }
        }
    }

    private List<JsonNode> messagesOf(RecordingInfo info) throws IOException {
        List<JsonNode> lines = new ArrayList<>();
        for (String line : new String(taping.storage.objects().get(info.file().messages()), UTF_8)
                .lines()
                .toList()) {
            lines.add(Json.MAPPER.readTree(line));
        }
        return lines;
    }
}
