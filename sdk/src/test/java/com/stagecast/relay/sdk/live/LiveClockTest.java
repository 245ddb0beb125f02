package com.stagecast.relay.sdk.live;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.testing.KnownIssue;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Twenty seconds of a microphone, in blocks of 20 ms. */
class LiveClockTest {
    private static final int BLOCKS = 1000;
    private static final long BLOCK_NS = 20 * MS;

    @ParameterizedTest
    @CsvSource({"1, 0", "1, 5", "5, 30", "25, 150"})
    void aBacklogKeepsItsAgeHoweverItComes(int blocksAtOnce, int everyMs) {
        int sent = play(
                i -> 20L * i,
                i -> i < 100 ? 20L * i : Math.max(20L * i, 7000 + (long) (i - 100) / blocksAtOnce * everyMs));

        assertThat(sent).isGreaterThan(600);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 50})
    void whatADeviceKeptFromBeforeAStallIsDropped(int kept) {
        int sent = play(
                i -> i < 100 + kept ? 20L * i : 7020 + 20L * (i - 100 - kept),
                i -> i < 100 ? 20L * i : Math.max(7000, 7020 + 20L * (i - 100 - kept)));

        assertThat(sent).isEqualTo(BLOCKS - kept - 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 5, 15})
    void aDeviceThatGivesBurstsLosesLessThanItsFirstTwo(int blocksAtOnce) {
        int sent = play(i -> 20L * i, i -> 20L * Math.min(BLOCKS - 1, (i / blocksAtOnce + 1) * blocksAtOnce - 1));

        assertThat(sent).isGreaterThan(BLOCKS - 2 * blocksAtOnce);
    }

    @Test
    void aReaderThatIsOftenLateLosesNothing() {
        Random random = new Random(1);
        long[] readMs = new long[BLOCKS];
        for (int i = 1; i < BLOCKS; i++) {
            boolean isLate = i > 10 && i < BLOCKS - 20 && readMs[i - 1] < 20L * i && random.nextInt(4) == 0;
            readMs[i] = Math.max(readMs[i - 1], 20L * i + (isLate ? random.nextInt(250) : 0));
        }

        assertThat(play(i -> 20L * i, i -> readMs[i])).isEqualTo(BLOCKS - 1);
    }

    @Test
    @KnownIssue("[block 101]")
    void aBacklogThatBeginsAtThePaceOfRealTimeKeepsItsAge() {
        int sent = play(i -> 20L * i, i -> i < 100 ? 20L * i : Math.max(20L * i, 7000 + 20L * Math.min(i - 100, 4)));

        assertThat(sent).isGreaterThan(600);
    }

    @Test
    void itDoesIfItsDeviceSaysWhenItWasCaptured() {
        LiveClock<Integer> clock = new LiveClock<>();
        for (int i = 0; i < BLOCKS; i++) {
            long readMs = i < 100 ? 20L * i : Math.max(20L * i, 7000 + 20L * Math.min(i - 100, 4));

            List<LiveClock.Dated<Integer>> due = clock.onCaptured(i, i * BLOCK_NS, BLOCK_NS, readMs * MS, i * BLOCK_NS);

            assertThat(due)
                    .isEqualTo(readMs - 20L * i < 400 ? List.of(new LiveClock.Dated<>(i, i * BLOCK_NS)) : List.of());
        }
    }

    /** A capture gives phrases of 2.5 s in blocks of 100 ms, and ffmpeg cuts those anew, so the delay is a sawtooth. */
    @Test
    @KnownIssue("blocks sent")
    void phrasesThatComeThroughTwoSizesOfBlockLoseNoWords() {
        LiveClock<Integer> clock = new LiveClock<>();
        int sent = 0;
        for (int i = 0; i < BLOCKS; i++) {
            long samplesRead = (960L * (i + 1) + 4095) / 4096 * 4096;
            long captured = (samplesRead + 4799) / 4800;
            long readMs = 100 * captured + 1000 * ((captured - 1) / 25);
            sent += clock.onRead(i, i * BLOCK_NS, BLOCK_NS, readMs * MS, true).size();
        }

        assertThat(sent).as("blocks sent").isGreaterThan(BLOCKS - 5 * 8); // less than 100 ms of each phrase is lost
    }

    /** What is held until the next burst comes is as much older by then, and listeners drop it. */
    @ParameterizedTest
    @CsvSource({"10, 140", "10, 180", "6, 110"})
    void aDeviceThatGivesBurstsAndLosesSoundHasAllLaterSoundSent(int burst, int lostMs) {
        LiveClock<Integer> clock = new LiveClock<>();
        int lossAt = 10 * burst;
        long sent = 0;
        for (int i = 0; i < 100 * burst; i++) {
            long readMs = 20L * burst * (i / burst) + (i < lossAt ? 0 : lostMs);
            for (LiveClock.Dated<Integer> each : clock.onRead(i, i * BLOCK_NS, BLOCK_NS, readMs * MS, false)) {
                sent += each.sound() >= lossAt && each.sound() / burst == i / burst ? 1 : 0;
            }
        }

        assertThat(sent).as("blocks after the loss").isEqualTo(100L * burst - lossAt);
    }

    /** As ffmpeg does after it has stood still, it catches up at 1.05 times real time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSourceIsLateWhileItsBacklogDrainsSlowly(boolean mayHavePaused) {
        LiveClock<Integer> clock = new LiveClock<>();
        for (int i = 0; i < 2500; i++) {
            long readMs = i < 100 ? 20L * i : Math.max(20L * i, 4000 + 19L * (i - 100));

            clock.onRead(i, i * BLOCK_NS, BLOCK_NS, readMs * MS, mayHavePaused);

            if (i < 140 || i > 2150) {
                assertThat(clock.isLate()).as("block %d", i).isFalse();
            } else if (i > 300 && i < 1400) {
                assertThat(clock.isLate()).as("block %d", i).isTrue();
            }
        }
    }

    @Test
    void butNotAfterPausesOrABacklogThatComesAtOnce() {
        LiveClock<Integer> clock = new LiveClock<>();
        for (int i = 0; i < BLOCKS; i++) {
            long readMs = i < 500 ? 20L * i + i / 5 * 3000L : Math.max(20L * i + 297_000, 312_000);

            clock.onRead(i, i * BLOCK_NS, BLOCK_NS, readMs * MS, true);

            assertThat(clock.isLate()).as("block %d", i).isFalse();
        }
    }

    /** It takes the air back from its backup as its backlog ends, so any break after that is silence in the room. */
    @ParameterizedTest
    @CsvSource({"1000, 19", "2000, 19", "5000, 19", "20000, 19", "5000, 18", "20000, 15"})
    void aSourceThatCatchesUpSlowlyIsThenSentWithoutABreak(int stallMs, int everyMs) {
        LiveClock<Integer> clock = new LiveClock<>();
        boolean wasLate = false;
        boolean isBack = false;
        for (int i = 0; i < 500 + stallMs / (20 - everyMs); i++) {
            long readMs = i < 100 ? 20L * i : Math.max(20L * i, 2000 + stallMs + (long) everyMs * (i - 100));

            List<LiveClock.Dated<Integer>> due = clock.onRead(i, i * BLOCK_NS, BLOCK_NS, readMs * MS, true);

            wasLate |= clock.isLate();
            isBack |= wasLate && !due.isEmpty();
            if (isBack) {
                assertThat(due).as("block %d", i).isNotEmpty();
                assertThat(due.get(due.size() - 1).captureNs() / MS - 20L * i)
                        .as("block %d", i)
                        .isBetween(0L, 20L);
            }
        }
        assertThat(isBack).isTrue();
    }

    /** Returns how many blocks are sent, none of which may be dated later than it was captured. */
    private static int play(IntToLongFunction capturedMs, IntToLongFunction readMs) {
        LiveClock<Integer> clock = new LiveClock<>();
        int sent = 0;
        for (int i = 0; i < BLOCKS; i++) {
            for (LiveClock.Dated<Integer> each :
                    clock.onRead(i, i * BLOCK_NS, BLOCK_NS, readMs.applyAsLong(i) * MS, false)) {
                assertThat(each.captureNs() / MS - capturedMs.applyAsLong(each.sound()))
                        .as("block %d", each.sound())
                        .isBetween(0L, 20L);
                sent++;
            }
        }
        return sent;
    }
}
