package com.stagecast.relay.system.web;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.edge.ingest.RtpPort;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.session.Resources;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What real encoders do to an RTP stream, as a listener hears it. WHIP adds only SRTP to this path. */
@Slow
class RtpSourceTest {
    /** The first byte of an Opus packet of 20 ms. The rest is the time at which it was sent. */
    private static final long OPUS = 0x08L << 56;

    private final List<Long> sent = new ArrayList<>();
    private final List<Long> heard = new ArrayList<>();
    private Show show;
    private SimProcess encoder;
    private SimProcess phone;
    private int opusType = 111;
    private int sequence = 30_000;
    private int timestamp = 1_000_000;
    private long worstDelayNs;
    private int notOpus;

    @BeforeEach
    void register() throws Exception {
        show = new Show(1);
        show.cluster.ok(new Write.GrantFloor(Show.ROOM, "cy"));
        show.edges
                .on(show.owner)
                .registerRtp(7, false, show.cluster.token("cy", Show.ROOM, Claims.Access.SPEAKER), show);
        show.run(2000);
        encoder = show.cluster.client();
        phone = show.cluster.client();
        String token = show.cluster.token("ear", Show.ROOM, Claims.Access.LISTENER);
        phone.run(new ListenerMachine(phone, show.cluster.relay(), token, ListenerOptions.DEFAULT, this::onFrame));
        show.run(1000);
    }

    @ParameterizedTest
    @CsvSource({
        "5000, 0, 0",
        "450, 0, 0",
        "0, 0, -480000",
        "0, 0, 480000000",
        "0, -10, 0",
        "0, -20000, 0",
        "0, 20000, 0",
        "2000, -20000, -123456789",
        "2000, 20000, 123456789"
    })
    void aBreakInTheTimelineCostsNoAudioAndUnder100Ms(int pauseMs, int sequenceJump, int timestampJump) {
        speak(50);
        show.run(pauseMs);
        sequence += sequenceJump;
        timestamp += timestampJump;
        speak(100);

        assertHeardWhole();
    }

    @Test
    void aBacklogIsDropped() {
        speak(50);
        long stalledNs = show.cluster.world().nowNs();
        show.run(3000);
        for (int i = 0; i < 150; i++) {
            sendOpus(stalledNs + i * 20L * MS);
        }
        speak(50);

        assertThat(worstDelayNs).isLessThan(450 * MS);
        assertThat(heard).endsWith(sent.getLast()).containsAll(sent.subList(200, 250));
    }

    @Test
    void dtmfAndComfortNoiseAreNotRelayedAndHoldUpNothing() {
        comfortNoise();
        for (int round = 0; round < 3; round++) {
            int began = timestamp;
            for (int i = 0; i < 10; i++) {
                send(101, began, new byte[] {1, 10, (byte) ((960 * i) >> 8), (byte) (960 * i)});
                show.run(10);
                sendOpus(show.cluster.world().nowNs());
                show.run(10);
            }
            speak(20);
            comfortNoise();
        }

        assertThat(notOpus).isZero();
        assertHeardWhole();
    }

    /** Each of these reads as a packet of Opus that lasts until the next. */
    @ParameterizedTest
    @CsvSource({"030a03c0, 120", "070a03c0, 100", "090a03c0, 40", "5101020304050607080910, 80"})
    void signalsThatComeAtThePaceOfWhatTheyReadAsAreNotRelayed(String payload, int everyMs) {
        speak(20);
        for (int i = 0; i < 4; i++) {
            send(101, timestamp, HexFormat.of().parseHex(payload));
            timestamp += 48 * everyMs;
            show.run(everyMs);
        }
        speak(20);

        assertThat(notOpus).isZero();
        assertHeardWhole();
    }

    /** The first packet leaves together with the second, which follows a skipped number and so does not wait for it. */
    @Test
    void packetsOfPaddingAloneBetweenTheAudioCostNothing() {
        for (int i = 0; i < 50; i++) {
            sendOpus(show.cluster.world().nowNs());
            show.run(10);
            send(opusType, timestamp, new byte[0]);
            show.run(10);
        }

        assertThat(heard).containsSequence(sent.subList(1, 50));
        assertThat(worstDelayNs).isLessThan(100 * MS);
    }

    /** The first packet waits for the second, so the two travel together. */
    @Test
    void theFirstFrameIsHeardThoughTheSecondOvertakesIt() {
        boolean[] held = {false};
        show.cluster.world().setNetwork((_, to, datagram, arriveAfterNs) -> {
            boolean first = !held[0] && to.equals(phone.address()) && sent.size() == 2 && datagram[0] == Datagram.AUDIO;
            held[0] |= first;
            arriveAfterNs.accept(first ? 5 * MS : MS / 10);
        });
        speak(20);

        assertThat(held[0]).isTrue();
        assertHeardWhole();
    }

    @Test
    void anEncoderMayComeBackWithAnotherPayloadType() {
        speak(20);
        opusType = 96;
        speak(20);

        assertHeardWhole();
    }

    @Test
    void aRepeatedRegistrationIsTheSameOneAndEndsWithIt() {
        Resources resources = new Resources(encoder, "node");
        Resources.Resource first = resources.add(show.session, "");
        speak(20);
        show.edges
                .on(show.owner)
                .registerRtp(7, false, show.cluster.token("cy", Show.ROOM, Claims.Access.SPEAKER), show);
        speak(20);
        assertHeardWhole();
        assertThat(show.ended).isFalse();
        assertThat(resources.add(show.session, "")).isSameAs(first);

        first.session().close();
        speak(20);

        assertThat(heard).hasSize(40);
        assertThat(show.ended).isTrue();
    }

    private void assertHeardWhole() {
        assertThat(heard).isEqualTo(sent);
        assertThat(worstDelayNs).isLessThan(100 * MS);
    }

    /** Under the static type and a dynamic one, with a level that reads as 20 ms of Opus. */
    private void comfortNoise() {
        for (int i = 0; i < 6; i++) {
            send(i < 3 ? 13 : 105, timestamp, new byte[] {0x48, 1, 2, 3, 4, 5, 6});
            timestamp += 5 * 960;
            show.run(100);
        }
    }

    private void speak(int packets) {
        for (int i = 0; i < packets; i++) {
            sendOpus(show.cluster.world().nowNs());
            show.run(20);
        }
    }

    private void sendOpus(long captureNs) {
        sent.add(captureNs);
        send(
                opusType,
                timestamp,
                ByteBuffer.allocate(8).putLong(OPUS | captureNs).array());
        timestamp += 960;
    }

    private void send(int type, int stamp, byte[] payload) {
        Writer packet = new Writer();
        new RtpHeader(false, false, type, sequence++ & 0xffff, stamp, 7).write(packet);
        packet.raw(payload);
        Address node = show.owner.address();
        encoder.post(() -> encoder.send(node.withPort(node.port() + RtpPort.OFFSET), packet.array(), packet.length()));
    }

    private void onFrame(Frame frame) {
        if (frame.payload().length == 8) {
            heard.add(ByteBuffer.wrap(frame.payload()).getLong() ^ OPUS);
            worstDelayNs = Math.max(worstDelayNs, show.cluster.world().nowNs() - heard.getLast());
        } else {
            notOpus++;
        }
    }
}
