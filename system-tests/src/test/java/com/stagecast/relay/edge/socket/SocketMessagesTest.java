package com.stagecast.relay.edge.socket;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.edge.socket.SimSockets.Line;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a listener's WebSocket is sent besides audio. web/test has the client's half. */
class SocketMessagesTest {
    private static final String ROOM = "final";

    private final SimCluster cluster = SimCluster.start(Scale.of(1, 3, 100), 1);
    private final SimSockets sockets = new SimSockets(cluster);
    private final SimNode server = cluster.nodes(Role.VOICE).getFirst();
    private SimProcess device;
    private SpeakerMachine speaker;

    @BeforeEach
    void openRoom() {
        cluster.ok(new Write.CreateRoom(ROOM));
        cluster.ok(new Write.GrantFloor(ROOM, "ana"));
        device = cluster.client();
        String token = cluster.token("ana", ROOM, Claims.Access.SPEAKER);
        speaker = device.run(
                new SpeakerMachine(device, cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {}));
        talk();
    }

    @Test
    void aSocketIsSentOnlyWhatItAsksForAndNothingTwice() {
        Fan plain = new Fan("plain", Interests.NONE);
        Fan counter = new Fan("counter", Interests.LISTENER_COUNT);
        Fan reader = new Fan("reader", Interests.MESSAGES);
        run(3000);
        caption(5);
        run(500);
        int before = reader.all("manifest").size();
        run(10_000);

        assertThat(plain.types()).containsOnly("status", "receipt", "standby");
        assertThat(counter.types()).containsOnly("status", "receipt", "standby", "listeners");
        assertThat(counter.all("listeners").getLast().path("count").asInt()).isEqualTo(3);
        assertThat(reader.numbers()).containsExactly(1L, 2L, 3L, 4L, 5L);
        assertThat(reader.all("manifest")).hasSize(before);
    }

    @Test
    void aLateJoinerHasTheRetainedValueWithItsFirstAudio() {
        new Fan("first", Interests.NONE);
        cluster.ok(new Write.SendMessage(ROOM, "score", "1-0").retained());
        cluster.ok(new Write.SendMessage(ROOM, "score", "2-0").retained());
        run(10_000);

        Fan late = new Fan("late", Interests.MESSAGES);
        cluster.world().runUntil(() -> late.frames > 0, Timing.SECOND);
        run(10);

        assertThat(late.numbers()).containsExactly(2L);
        assertThat(late.all("manifest").getFirst().path("retained").toString()).isEqualTo("[2]");
    }

    @Test
    void aStandbyIsSilentUntilTheServerIsKilledAndThenNoCaptionIsLostOrLate() {
        Fan fan = new Fan("fan", Interests.MESSAGES);
        run(3000);
        caption(10);
        assertThat(fan.numbers()).doesNotHaveDuplicates();

        speakThenKill();
        caption(10);
        run(200);

        assertThat(fan.numbers().stream().distinct())
                .containsExactlyElementsOf(LongStream.rangeClosed(1, 21).boxed().toList());
        assertThat(fan.longestWaitMs).isLessThan(150);
    }

    @Test
    void aReaderThatStallsIsQueuedNothingAndThenLearnsWhatToAskFor() {
        Fan fan = new Fan("fan", Interests.MESSAGES);
        run(3000);
        fan.line.setStalled(true);
        caption(20);
        run(1500);
        fan.line.setStalled(false);
        run(100);

        assertThat(fan.numbers()).isEmpty();
        JsonNode manifest = fan.all("manifest").getLast();
        assertThat(manifest.path("last").asLong()).isEqualTo(20);

        fan.line.say("!resend " + manifest.path("sender").asText() + " 19 20 21");
        run(100);

        assertThat(fan.numbers()).containsExactly(19L, 20L);
    }

    @Test
    void noManifestVouchesForASpeakerPastItsHandOff() {
        Fan fan = new Fan("fan", Interests.MESSAGES);
        run(3000);
        caption(1);
        JsonNode first = fan.all("manifest").getLast();
        assertThat(first.path("participant").asText()).isEqualTo("ana");
        assertThat(first.path("untilMs").asLong()).isGreaterThan(serverMs());

        cluster.ok(new Write.GrantFloor(ROOM, "ben"));
        long handedOffMs = serverMs();
        fan.line.say("!resend " + first.path("sender").asText());
        run(100);

        assertThat(fan.all("manifest"))
                .hasSizeGreaterThan(1)
                .allMatch(manifest -> manifest.path("untilMs").asLong() <= handedOffMs);
    }

    @Test
    void aReaderThatStallsAsTheLastMessageIsSentCanFetchItBeforeTheEnd() {
        Fan fan = new Fan("fan", Interests.MESSAGES);
        run(3000);
        fan.line.setStalled(true);
        cluster.ok(new Write.SendMessage(ROOM, "score", "2-1"));
        cluster.call("end", new Write.EndRoom(ROOM), _ -> {});
        run(800);
        fan.line.setStalled(false);
        run(100);

        assertThat(fan.all("manifest")).isNotEmpty();
        fan.line.say("!resend " + fan.all("manifest").getLast().path("sender").asText() + " 1");
        run(3000);

        assertThat(fan.types()).containsSubsequence("message", "end");
    }

    @Test
    void ordersThatMakeNoSenseChangeNothing() {
        Fan fan = new Fan("fan", Interests.ALL);
        run(3000);
        List.of(
                        "!resend",
                        "!resend 1.99999999999999999999 1",
                        "!resend 1.1" + " 1".repeat(33),
                        "!message ",
                        "!message {",
                        "!message {\"grant\":1,\"number\":0,\"topic\":\"t\",\"data\":\"\"}",
                        "!message {\"grant\":1,\"number\":1,\"topic\":\"t\",\"data\":\"?\"}",
                        "!signals {\"batch\":1,\"reactions\":{\"clap\":-5}}",
                        "!signals {\"batch\":2,\"reactions\":{\"clap\":1000000}}",
                        "!signals {\"turn\":\"up\"}",
                        "!message {\"grant\":1,\"number\":1,\"topic\":\"t\",\"data\":\"\"}")
                .forEach(fan.line::say);
        run(3000);
        fan.line.say("!signals {\"batch\":3,\"reactions\":{\"clap\":2}}");
        run(1000);
        fan.line.say("!signals {\"batch\":3,\"reactions\":{\"clap\":2}}");
        run(3000);

        assertThat(fan.all("sent"))
                .extracting(sent -> sent.path("result").asText())
                .containsExactly("no_floor");
        assertThat(fan.all("reactions"))
                .extracting(each -> each.at("/totals/clap").asInt())
                .containsExactly(0, 2);
        assertThat(fan.types()).doesNotContain("message", "end", "closed");
    }

    private void speakThenKill() {
        sendCaption();
        run(1);
        cluster.fleet().kill(server.node());
    }

    private void caption(int count) {
        for (int i = 0; i < count; i++) {
            sendCaption();
            run(100);
        }
    }

    /** Its topic is the time at which it was sent. */
    private void sendCaption() {
        String topic = Long.toString(cluster.world().nowNs() / Timing.MS);
        device.post(() -> speaker.sendMessage(OutgoingMessage.of(topic, "word"), _ -> {}));
    }

    private void talk() {
        device.post(() -> speaker.send(new byte[] {42}, 20_000, device.nowNs()));
        cluster.world().after(20 * Timing.MS, this::talk);
    }

    private long serverMs() {
        return server.process().nowNs() / Timing.MS;
    }

    private void run(long durationMs) {
        cluster.world().runFor(durationMs * Timing.MS);
    }

    /** It opens its standby's socket, and never takes the seat there. */
    private final class Fan implements SimSockets.Events {
        final Line line;
        int frames;
        long longestWaitMs;

        private final List<JsonNode> texts = new ArrayList<>();
        private final int interests;

        Fan(String name, int interests) {
            this.interests = interests;
            sockets.interests = interests;
            line = sockets.listen(server.node().name(), cluster.token(name, ROOM, Claims.Access.LISTENER), this);
        }

        @Override
        public void onText(Line from, JsonNode text) {
            String type = text.path("type").asText();
            if (type.equals("standby") && all("standby").isEmpty()) {
                sockets.interests = interests;
                sockets.standBy(text.path("url").asText(), text.path("ticket").asText(), this);
            } else if (type.equals("message")
                    && !numbers().contains(text.path("number").asLong())) {
                long nowMs = cluster.world().nowNs() / Timing.MS;
                longestWaitMs =
                        Math.max(longestWaitMs, nowMs - text.path("topic").asLong(nowMs));
            }
            if (!type.equals("beacon") && !type.equals("survey")) {
                texts.add(text);
            }
        }

        @Override
        public void onAudio(long sequence) {
            frames++;
        }

        List<String> types() {
            return texts.stream().map(text -> text.path("type").asText()).toList();
        }

        List<JsonNode> all(String type) {
            return texts.stream()
                    .filter(text -> text.path("type").asText().equals(type))
                    .toList();
        }

        List<Long> numbers() {
            return all("message").stream()
                    .map(text -> text.path("number").asLong())
                    .toList();
        }
    }
}
