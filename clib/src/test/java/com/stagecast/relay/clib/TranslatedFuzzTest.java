package com.stagecast.relay.clib;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.clib.core.Call;
import com.stagecast.relay.clib.core.Role;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.testing.CProgram;
import com.stagecast.relay.testing.RealTime;
import io.github.jaredmdobson.concentus.OpusApplication;
import io.github.jaredmdobson.concentus.OpusEncoder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded bad input, which the core must survive on a JVM, and answer alike in C. {@code -Dfuzz.times=N} tries N times as many
 * seeds.
 */
@RealTime
@Tag(CProgram.TAG)
class TranslatedFuzzTest {
    private Show show;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, 2L * Integer.getInteger("fuzz.times", 1));
    }

    @AfterEach
    void replay(@TempDir Path folder) throws Exception {
        show.assertNothingFailedAndCDoesTheSame(folder);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aStrangersDamagedCopiesOfEveryDatagramDoNotDisturbTheSound(long seed) {
        show = new Show(seed);
        Forger forger = new Forger(seed);
        SimDevice fan = show.player(show.token("fan"));
        fan.tamper =
                real -> List.of(real, forger.damage(real), forger.damage(real), new byte[0], Arrays.copyOf(real, 1500));
        show.caster.tamper = fan.tamper;
        show.humTo(fan, 2000);

        assertThat(show.humTo(fan, 2000)).isZero();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void clientsSurviveServersThatSealNonsense(long seed) throws Exception {
        show = new Show(seed);
        Forger forger = new Forger(seed);
        Random random = new Random(seed);
        show.cluster.ok(new Write.CreateRoom("side"));
        show.cluster.ok(new Write.GrantFloor("side", "bo"));
        SimDevice speaker = show.device(Role.SPEAKER, show.url(List.of()));
        List<SimDevice> devices = new ArrayList<>(List.of(speaker)); // not the caster, whom nonsense would silence
        for (int i = 0; i < 6; i++) {
            devices.add(show.device(Role.LISTENER, show.url(List.of())));
        }
        List<SimNode> servers = show.cluster.nodes(com.stagecast.relay.protocol.wire.Role.VOICE);
        Supplier<long[]> clocksUs = () -> servers.stream()
                .mapToLong(node -> node.process().nowNs() / 1000)
                .toArray();
        for (SimDevice each : devices) {
            each.tamper = real -> List.of(random.nextInt(3) == 0 ? forger.forge(real, clocksUs.get()) : real);
        }

        for (int frame = 0; frame < 1500; frame++) {
            if (frame % 10 == 0) { // nonsense can leave a client deaf for good, so each starts afresh in turn
                int turn = frame / 10 % devices.size();
                devices.get(turn)
                        .join(
                                turn == 0
                                        ? show.cluster.token("bo", "side", Claims.Access.SPEAKER)
                                        : show.token("fan-" + frame),
                                "");
            }
            for (SimDevice each : List.of(show.caster, speaker)) {
                each.call(Call.SEND, new byte[40], 20_000, each.process.nowNs());
            }
            for (int step = 0; frame % 10 == 0 && step < 8; step++) { // a join's keys are needed within a round trip
                show.cluster.world().runFor(Timing.MS / 5);
                forger.borrowKeysFrom(show.trace.core);
            }
            show.cluster.world().runFor(20 * Timing.MS);
        }

        assertThat(forger.sealed).isGreaterThan(200);
        assertThat(forger.audio).isGreaterThan(500);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aPlayerSurvivesDamagedOpusOfEveryMode(long seed) throws Exception {
        show = new Show(seed);
        Forger forger = new Forger(seed);
        Random random = new Random(seed);
        SimDevice fan = show.player(show.token("fan"));
        OpusEncoder opus = new OpusEncoder(48_000, 2, OpusApplication.OPUS_APPLICATION_AUDIO);
        short[] noise = new short[1920];
        byte[] room = new byte[600];

        for (int frame = 0; frame < 1000; frame++) {
            IntStream.range(0, noise.length).forEach(i -> noise[i] = (short) random.nextInt(-8000, 8000));
            opus.setBitrate(8000 << (frame / 25 % 5));
            byte[] packet = Arrays.copyOf(room, opus.encode(noise, 0, 960, room, 0, room.length));
            show.caster.call(
                    Call.SEND,
                    random.nextBoolean() ? forger.damage(packet) : packet,
                    20_000,
                    show.caster.process.nowNs());
            for (int block = 0; block < 2; block++) {
                show.cluster.world().runFor(10 * Timing.MS);
                fan.read();
            }
        }

        assertThat(fan.playedNs()).isGreaterThan(5 * Timing.SECOND);
        assertThat(show.humTo(fan, 1000)).isLessThan(500);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aPlayerHearsAgainOnceItsGatewaysStopSendingDamagedBytes(long seed) {
        show = new Show(seed);
        Forger forger = new Forger(seed);
        Random random = new Random(seed);
        SimDevice fan = show.player(show.token("fan"));
        fan.link = SimDevice.Link.NO_UDP;
        fan.gateway.tamper = bytes -> random.nextInt(6) == 0 ? forger.damage(bytes) : bytes;
        show.cluster.world().runFor(60 * Timing.SECOND);

        fan.gateway.tamper = bytes -> bytes;
        show.cluster.world().runFor(20 * Timing.SECOND);

        assertThat(show.humTo(fan, 1000)).isLessThan(500);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void damagedUrlsTokensAndResumptionsAreRefusedOrPassedOver(long seed) {
        show = new Show(seed);
        Forger forger = new Forger(seed);
        UnaryOperator<String> damage = text -> new String(forger.damage(text.getBytes(UTF_8)), UTF_8);
        String token = show.token("fan");
        SimDevice fan = show.player(token);
        show.cluster.world().runFor(Timing.SECOND);
        String resumption = fan.resumption;
        String url = show.url(List.of(new byte[32])).replace("@", "@[2001:db8::1]:443,192.0.2.1:7,");
        byte[] claims = Base64.getUrlDecoder().decode(token.split("\\.", -1)[1]);
        int refused = 0;

        for (int round = 0; round < 300; round++) {
            String forged =
                    "e30." + Base64.getUrlEncoder().withoutPadding().encodeToString(forger.damage(claims)) + ".x";
            refused += fan.join(forged, "") ? 0 : 1;
            refused += fan.join(damage.apply(token), "") ? 0 : 1;
            refused += new SimDevice(show.trace, show.cluster).open(Role.LISTENER, damage.apply(url)) ? 0 : 1;
            assertThat(fan.join(token, damage.apply(resumption))).isTrue();
        }

        assertThat(refused).isGreaterThan(300);
        assertThat(show.humTo(fan, 2000)).isLessThan(1500);
    }
}
