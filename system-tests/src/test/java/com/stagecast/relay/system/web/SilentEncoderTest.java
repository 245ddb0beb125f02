package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.edge.ingest.Source;
import com.stagecast.relay.edge.socket.SimSockets;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an encoder is told when its packets stop coming, or its session ends. */
@Slow
class SilentEncoderTest {
    @Test
    void isNotOnAirIfNoneFollowsItsHandshake() throws Exception {
        Show show = new Show(1);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "cy"));
        Encoder encoder = new Encoder(show, "cy");
        show.run(1000);
        assertThat(encoder.session.status().onAir()).isTrue();
        shakeHands(show, encoder);

        show.run(1100);

        assertThat(encoder.session.status().onAir()).isFalse();
    }

    /** It is given dated packets, as from a WebSocket. */
    @Test
    void isNotOnAirWhileAllOfThemComeTooLate() throws Exception {
        Show show = new Show(1);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "cy"));
        Source source = (Source) new Encoder(show, "cy").session;

        speak(show, source, 100, 1500);
        assertThat(source.status().onAir()).as("in time").isTrue();
        speak(show, source, 500, 1100);
        assertThat(source.status().onAir()).as("too late").isFalse();
        speak(show, source, 100, 20);
        assertThat(source.status().onAir()).as("in time again").isTrue();
        show.run(2000);
        assertThat(source.status().onAir()).as("in a silence of its own").isTrue();
    }

    /** On WebSocket a client may send no audio, but it answers each status. */
    @Test
    void isNotOnAirWhileItsSocketBringsNothingAtAll() throws Exception {
        Show show = new Show(1);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "cy"));
        Source source = (Source) new Encoder(show, "cy").session;
        Told told = new Told();
        SimSockets.Line line = new SimSockets(show.cluster).speak(show.owner.name(), source, told);
        speak(show, source, 100, 1500);
        show.run(3000);
        assertThat(told.status.path("onAir").asBoolean())
                .as("in a silence of its own")
                .isTrue();

        line.fallSilent();
        show.run(2050);
        assertThat(told.status.path("onAir").asBoolean()).as("in a stall").isFalse();

        line.comeBack();
        speak(show, source, 100, 20);
        assertThat(source.status().onAir()).as("with its next packet").isTrue();
    }

    @Test
    void isReadyFromItsFirstPacketAndNoSooner() throws Exception {
        Show show = new Show(1);
        Source source = (Source) new Encoder(show, "cy").session;
        Told told = new Told();
        new SimSockets(show.cluster).speak(show.owner.name(), source, told);
        show.run(1500);
        assertThat(told.status.get("ready").asBoolean()).as("before any audio").isFalse();

        speak(show, source, 100, 20);

        assertThat(source.status().ready()).isTrue();
        speak(show, source, 100, 1000);
        assertThat(told.status.get("ready").asBoolean()).isTrue();
    }

    @Test
    void isNotOnAirWhileItsPacketsComeOnlyJustInTimeForItsNode() throws Exception {
        Show show = new Show(1);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "cy"));
        Source source = (Source) new Encoder(show, "cy").session;
        speak(show, source, 399, 1500);
        int heard = show.packets.size();

        speak(show, source, 399, 1500);

        assertThat(show.packets).hasSize(heard);
        assertThat(source.status().onAir())
                .as("on air, though the listener gets nothing")
                .isFalse();
    }

    @Test
    void isNotOnAirWhileItsPacketsComeTooLateInBursts() throws Exception {
        Show show = new Show(1);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "cy"));
        Source source = (Source) new Encoder(show, "cy").session;
        speak(show, source, 100, 1500);

        for (int burst = 0; burst < 3; burst++) {
            show.run(1200);
            speak(show, source, 500, 100);
        }

        assertThat(source.status().onAir())
                .as("on air, though every burst is too late")
                .isFalse();
    }

    @Test
    void makesWayForItsBackupOnceAllOfThemComeTooLate() throws Exception {
        Show show = new Show(1);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "cy"));
        Source main = (Source) new Encoder(show, "cy").session;
        speak(show, main, 100, 1000);
        Source backup = (Source) new Encoder(show, "cy").session;
        for (int ms = 0; ms < 1000; ms += 20) {
            send(show, main, 100);
            speak(show, backup, 0, 20);
        }
        assertThat(backup.status().yielding()).isTrue();

        for (int ms = 0; ms < 400; ms += 20) {
            send(show, main, 450);
            speak(show, backup, 0, 20);
        }

        assertThat(backup.status().onAir()).as("the backup is on air").isTrue();
    }

    /** A goodbye hangs ffmpeg, which otherwise finds that its checks go unanswered, and exits. */
    @ParameterizedTest
    @CsvSource({"actpass, true", "passive, false", "active, false"})
    void isSentAGoodbyeAtItsSessionsEndUnlessItPicksItsOwnRole(String setup, boolean isSentOne) throws Exception {
        Show show = new Show(1);
        Encoder encoder = new Encoder(show, "cy", setup);
        shakeHands(show, encoder);
        byte[] filler = new byte[1200]; // it has proved no address, so it is sent only as much as it sends
        filler[0] = 23;
        encoder.send(filler);
        show.run(10);

        encoder.session.close();
        show.run(100);

        assertThat(encoder.isSecured()).isEqualTo(!isSentOne);
    }

    private static void shakeHands(Show show, Encoder encoder) throws Exception {
        encoder.check();
        show.run(10);
        encoder.shakeHands();
        show.edges.shakeHandsUntil(() -> encoder.isSecured() && show.counter(show.owner, "dtls_handshakes_total") == 2);
        assertThat(encoder.isSecured()).isTrue();
    }

    private static void speak(Show show, Source source, int ageMs, int forMs) {
        for (int ms = 0; ms < forMs; ms += 20) {
            send(show, source, ageMs);
            show.run(20);
        }
    }

    private static void send(Show show, Source source, int ageMs) {
        SimProcess node = show.cluster.node(show.owner.name()).process();
        source.send(new byte[] {8, 0, 0, 0, 0, 0, 0, 0}, node.nowNs() - ageMs * Timing.MS, Track.NO_LEVEL);
    }

    private static final class Told implements SimSockets.Events {
        JsonNode status;

        @Override
        public void onText(SimSockets.Line from, JsonNode message) {
            status = message.path("type").asText().equals("status") ? message : status;
        }

        @Override
        public void onAudio(long sequence) {}
    }
}
