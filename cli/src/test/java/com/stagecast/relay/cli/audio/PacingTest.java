package com.stagecast.relay.cli.audio;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.recorder.ogg.OpusReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Ten seconds of a live source, in packets of 20 ms. */
class PacingTest {
    private static final int PACKETS = 500;

    private final List<Sent> sent = new ArrayList<>();
    private long nowNs;
    private final Pacing.Live pacing = new Pacing.Live(() -> nowNs);

    /** {@code errorMs} is how much fresher it is said to be than it is. */
    private record Sent(int number, long errorMs) {}

    @ParameterizedTest
    @ValueSource(ints = {150, 500, 3000})
    void aBacklogKeepsItsAge(int stallMs) {
        play(i -> 20L * i, i -> i < 100 ? 20L * i : Math.max(20L * i, 2000 + stallMs));

        assertTrueToTheEnd(PACKETS - 10 - Math.max(0, stallMs - 380) / 20);
    }

    @ParameterizedTest
    @CsvSource({"16, 0", "10, 40"})
    void aBacklogThatDrainsSlowlyOrUnevenlyKeepsItsAge(int everyMs, int jitterMs) {
        long[] readMs = new long[PACKETS];
        for (int i = 1; i < PACKETS; i++) {
            long drainedMs = i < 100 ? 0 : 3000 + (i - 100L) * everyMs + (i - 100) % 3 * jitterMs / 2;
            readMs[i] = Math.max(readMs[i - 1], Math.max(20L * i, drainedMs));
        }

        play(i -> 20L * i, i -> readMs[i]);

        assertTrueToTheEnd(250);
    }

    @ParameterizedTest
    @CsvSource({"33, 1", "22, 1", "25, 4", "40, 10"})
    void aBacklogThatKeepsGrowingKeepsItsAge(int packetMs, int atOnce) {
        play(i -> 20L * i, i -> i < 100 ? 20L * i : 1980 + ((i - 100L) / atOnce + 1) * atOnce * packetMs);

        assertThat(sent).hasSizeGreaterThanOrEqualTo(100).allMatch(packet -> packet.errorMs() <= 20);
    }

    /** At first it cannot be told from a source that has paused. */
    @Test
    void aBacklogThatDrainsVerySlowlyKeepsItsAgeOnceItHasShown() {
        play(i -> 20L * i, i -> i < 100 ? 20L * i : 4000 + (i - 100) * 19_200L / 1000);

        assertThat(sent).isNotEmpty().allMatch(packet -> packet.number() < 270);
    }

    @Test
    void aSourceThatJittersIsHeardAgainAfterEachPause() {
        Random random = new Random(1);
        long[] readMs = new long[PACKETS];
        for (int i = 1; i < PACKETS; i++) {
            readMs[i] = Math.max(readMs[i - 1], 20L * i + i / 50 * 1000L + random.nextInt(30));
        }
        play(i -> 20L * i + i / 50 * 1000L, i -> readMs[i]);

        assertTrueToTheEnd(PACKETS - 20);
    }

    @Test
    void whatPiledUpBeforeTheStartIsSkippedEvenIfItTrickles() {
        play(i -> 20L * i, i -> Math.max(20L * i, 3000 + 5L * i));

        assertTrueToTheEnd(280);
    }

    @ParameterizedTest
    @ValueSource(ints = {19_800, 20_200})
    void aClockThatIsOffNeitherFallsBehindNorLosesAudio(int packetUs) {
        play(i -> i * packetUs / 1000, i -> i * packetUs / 1000);

        assertTrueToTheEnd(PACKETS - 12);
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 390, 5000})
    void aSourceThatPausesLosesNothing(int pauseMs) {
        IntToLongFunction capturedMs = i -> 20L * i + (i < 100 ? 0 : pauseMs);
        play(capturedMs, capturedMs);

        assertThat(sent)
                .containsExactlyElementsOf(IntStream.range(0, PACKETS)
                        .mapToObj(i -> new Sent(i, 0))
                        .toList());
    }

    @Test
    void shortBurstsBetweenPausesAreSentWithin40Ms() {
        List<Long> agesMs = new ArrayList<>();

        for (int i = 0; i < PACKETS; i++) {
            nowNs = (20L * i + i / 5 * 1000L) * MS;
            pacing.await(packet(i)).forEach(each -> agesMs.add((nowNs - each.captureNs()) / MS));
        }

        assertThat(agesMs).hasSize(PACKETS).allMatch(ms -> ms <= 40);
    }

    @Test
    void whatWaitedInThePipeThroughAPauseIsNotTakenForFresh() {
        play(i -> 20L * i + (i < 150 ? 0 : 5000), i -> i < 100 ? 20L * i : Math.max(8000, 20L * i + 5000));

        assertTrueToTheEnd(PACKETS - 50);
    }

    @Test
    void aSourceThatSendsInClumpsLosesNothingAfterItsStart() {
        play(i -> 20L * i, i -> 80L * (i / 4) + 60);

        assertTrueToTheEnd(PACKETS - 20);
    }

    @Test
    void whatWasSaidBeforeTheFloorCameIsSkipped() {
        play(i -> 20L * i, i -> 20L * i);
        nowNs += 200 * MS;
        pacing.onResumed();

        assertThat(pacing.await(packet(PACKETS))).isEmpty();
    }

    private void play(IntToLongFunction capturedMs, IntToLongFunction readMs) {
        for (int i = 0; i < PACKETS; i++) {
            nowNs = readMs.applyAsLong(i) * MS;
            for (Pacing.Dated each : pacing.await(packet(i))) {
                int number = (int) (each.packet().startUs() / 20_000);
                sent.add(new Sent(number, each.captureNs() / MS - capturedMs.applyAsLong(number)));
            }
        }
    }

    private static OpusReader.Packet packet(int number) {
        return new OpusReader.Packet(new byte[0], number * 20_000L, 20_000);
    }

    private void assertTrueToTheEnd(int leastSent) {
        assertThat(sent).hasSizeGreaterThanOrEqualTo(leastSent).allMatch(packet -> packet.errorMs() <= 20);
        assertThat(sent.getLast().number()).isEqualTo(PACKETS - 1);
    }
}
