package com.stagecast.relay.system.web;

import static com.stagecast.relay.protocol.wire.Timing.MAX_AGE_NS;
import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.edge.ingest.RtpSpeaker;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.speak.Origin;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plain RTP that {@code speak --rtp} takes in on the encoder's host. Each packet holds the time of its capture. */
class RtpSpeakerTest {
    private static final String ROOM = "final";
    private static final Address ENCODER = Address.ipv4(0x7f000001, 4000);

    private final SimCluster cluster = SimCluster.start(Scale.of(1, 2, 100), 1);
    private final SimProcess host = cluster.client();
    private final List<Frame> heard = new ArrayList<>();
    private RtpSpeaker speaker;
    private LongUnaryOperator routeNs = _ -> 0;
    private long oldestNs;
    private int sequence;
    private int timestamp;

    @BeforeEach
    void goOnAir() {
        cluster.ok(new Write.CreateRoom(ROOM));
        cluster.ok(new Write.GrantFloor(ROOM, "studio"));
        String token = cluster.token("studio", ROOM, Claims.Access.SPEAKER);
        speaker = host.run(new RtpSpeaker(host, cluster.relay(), token, _ -> Track.NO_LEVEL, new SpeakerEvents() {}));
        SimProcess phone = cluster.client();
        ListenerEvents ear = new ListenerEvents() {
            @Override
            public void onFrame(Frame frame) {
                heard.add(frame);
                oldestNs = Math.max(
                        oldestNs, nowNs() - ByteBuffer.wrap(frame.payload()).getLong(1));
            }
        };
        String fan = cluster.token("fan", ROOM, Claims.Access.LISTENER);
        phone.run(new ListenerMachine(phone, cluster.relay(), fan, ListenerOptions.DEFAULT, ear));
        cluster.world()
                .setNetwork((from, _, _, arrive) ->
                        arrive.accept(MS / 10 + (from.equals(host.address()) ? routeNs.applyAsLong(nowNs()) : 0)));
        speak(150);
    }

    @AfterEach
    void nothingWasPlayedLate() {
        assertThat(oldestNs).isLessThan(MAX_AGE_NS);
    }

    @Test
    void isHeardWholeAndIsNotUnprotected() {
        assertThat(speak(200)).isEqualTo(200);

        Read.SpeakerPage page = cluster.ok(new Read.ListSpeakers(ROOM, "", 10));
        assertThat(page.air()).isEqualTo(Read.Air.ON_AIR);
        assertThat(page.unprotected()).isFalse();
    }

    @Test
    void asABackupItProtectsAnEncoderThatComesInThroughOneNodeAndTakesOverFromIt() {
        SimProcess node = cluster.client();
        Origin origin = new Origin(cluster.nodes(Role.VOICE).getFirst().node().name(), 0, false);
        SpeakerOptions options = new SpeakerOptions(0, true, 0, origin, SpeakerOptions.ANY_GRANT);
        String token = cluster.token("studio", ROOM, Claims.Access.SPEAKER);
        SpeakerMachine main =
                node.run(new SpeakerMachine(node, cluster.relay(), token, options, new SpeakerEvents() {}));
        for (int i = 0; i < 400; i++) {
            byte[] longer = Arrays.copyOf(opus(), 50);
            node.post(() -> main.send(longer, 20_000, node.nowNs()));
            if (i < 100) {
                run(20);
            } else {
                speak(1);
            }
        }
        assertThat(heard).singleElement().matches(frame -> frame.payload().length == 50);
        assertThat(cluster.ok(new Read.ListSpeakers(ROOM, "", 10)).unprotected())
                .isFalse();

        node.kill();

        assertThat(speak(100)).isGreaterThan(75);
    }

    /** A voice node that took these packets in would play them late, since they come with no reports. */
    @Test
    void isNotHeardWhileItsRouteIsSlowAndIsHeardAgainAfterwards() {
        routeNs = _ -> 1000 * MS;
        assertThat(speak(500)).isZero();

        routeNs = _ -> 0;
        speak(100);
        assertThat(speak(100)).isEqualTo(100);
    }

    @Test
    void norIsItPlayedLateOnARouteWhoseDelayCreepsUp() {
        long sinceNs = nowNs();
        routeNs = atNs -> (atNs - sinceNs) / 125;
        speak(3000);

        assertThat(speak(100)).isZero();
    }

    @Test
    void aPauseInItsCaptureCostsNoAudio() {
        run(1000);

        assertThat(speak(100)).isEqualTo(100);
    }

    @ParameterizedTest
    @CsvSource({"-100, -96000", "5000, -900000000", "5000, 900000000", "-5000, 900000000"})
    void aRestartCostsAtMostItsFirstPacket(int numbersAhead, int ticksAhead) {
        run(500);
        sequence += numbersAhead;
        timestamp += ticksAhead;

        assertThat(speak(100)).isBetween(99, 100);
    }

    @Test
    void whatWaitedInItsSocketKeepsItsAge() {
        host.pause();
        speak(100);
        host.resume();
        speak(100);

        assertThat(speak(100)).isEqualTo(100);
    }

    @Test
    void aLostPacketLeavesAHole() {
        sequence++;
        timestamp += 960;
        run(20);
        long before = heard.getLast().sequence();

        assertThat(speak(50)).isEqualTo(50);
        assertThat(heard.getFirst().sequence()).isEqualTo(before + 2);
    }

    @Test
    void repeatsReportsRubbishAndASecondEncoderCostNothing() {
        heard.clear();
        for (int i = 0; i < 100; i++) {
            byte[] packet = next();
            send(ENCODER, packet);
            send(ENCODER, packet);
            send(ENCODER.withPort(4002), packet(i, 960 * i));
            send(ENCODER, new byte[] {(byte) 0x80, (byte) 200, 0, 6});
            send(ENCODER, new byte[i % 12]);
            run(20);
        }

        assertThat(heard).hasSize(100);
    }

    /** Returns how many frames were heard meanwhile. */
    private int speak(int packets) {
        heard.clear();
        for (int i = 0; i < packets; i++) {
            send(ENCODER, next());
            run(20);
        }
        return heard.size();
    }

    private byte[] next() {
        timestamp += 960;
        return packet(sequence++, timestamp);
    }

    private byte[] packet(int number, int ticks) {
        Writer out = new Writer();
        new RtpHeader(false, false, 97, number & 0xffff, ticks, 7).write(out);
        return out.raw(opus()).toBytes();
    }

    private byte[] opus() {
        return ByteBuffer.allocate(40).put((byte) 8).putLong(nowNs()).array();
    }

    private void send(Address from, byte[] datagram) {
        host.post(() -> speaker.onRtp(from, datagram, host.nowNs()));
    }

    private void run(long ms) {
        cluster.world().runFor(ms * MS);
    }

    private long nowNs() {
        return cluster.world().nowNs();
    }
}
