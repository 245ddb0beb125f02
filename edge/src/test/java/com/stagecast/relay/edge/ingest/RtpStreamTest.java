package com.stagecast.relay.edge.ingest;

import static com.stagecast.relay.protocol.wire.Timing.MAX_AGE_NS;
import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.edge.rtp.Rtcp;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.sdk.speak.Aired;
import com.stagecast.relay.testing.KnownIssue;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RtpStreamTest {
    /** 20 ms. */
    private static final byte[] OPUS = {8};

    private final List<RtpStream.Place> places = new ArrayList<>();
    private final RtpStream stream = new RtpStream();

    @Test
    void aBackupIsCountedAlikeByTheNodeThatHadTheMainAndByOneThatWaited() {
        List<RtpStream.Place> atMains = new ArrayList<>();
        List<RtpStream.Place> atTwin = new ArrayList<>();
        RtpStream mains = new RtpStream();
        RtpPacket last = new RtpPacket(new RtpHeader(false, false, 111, 1000, 0, 1), OPUS, 0);
        RtpPacket backup = new RtpPacket(new RtpHeader(false, false, 111, 9000, 48_000_000, 1), OPUS, 220 * MS);
        mains.offer(last, null, 0, atMains::add);
        Aired stopped = new Aired(atMains.getLast().count(), 0, 220 * MS);

        mains.onNewEncoder();
        mains.offer(backup, stopped, 220 * MS, atMains::add);
        RtpStream twins = new RtpStream();
        RtpPacket earlier = new RtpPacket(new RtpHeader(false, false, 111, 8989, 47_989_440, 1), OPUS, 0);
        twins.offer(earlier, new Aired(stopped.count(), 0, 0), 0, atTwin::add);
        twins.offer(backup, stopped, 220 * MS, atTwin::add);

        assertThat(atMains.getLast().count()).isEqualTo(atTwin.getLast().count());
    }

    @Test
    void aTwinThatStartsAfterSeveralWrapsCountsAlike() {
        send(65_000, 200_000, i -> 20L * i);
        long highest = places.getLast().count();
        places.clear();

        new RtpStream().offer(packet(200_000, 0), new Aired(highest - 3, 199_996 * 20_000L, 0), 0, places::add);
        stream.offer(packet(200_000, 20L * 200_000), new Aired(highest, 199_999 * 20_000L, 0), 0, places::add);

        assertThat(places).extracting(RtpStream.Place::count).containsExactly(highest + 1, highest + 1);
        assertThat(places.getFirst().mediaUs()).isEqualTo(places.getLast().mediaUs());
    }

    @Test
    void theSlowerTwinKeepsItsCounts() {
        for (int i = 0; i < 100; i++) {
            stream.offer(packet(i, 20L * i + (i < 10 ? 0 : 800)), aired(i + (i < 10 ? 0 : 40), 0), 0, places::add);
        }

        assertThat(places).hasSizeGreaterThanOrEqualTo(100).allMatch(place -> place.count() == 65_536 + number(place));
    }

    @Test
    void aTwinThatLostTheLastPacketBeforeAPauseKeepsItsCounts() {
        send(0, 9, i -> 20L * i);
        RtpHeader afterPause = new RtpHeader(false, false, 111, 10, 90 * 960, 7);

        stream.offer(new RtpPacket(afterPause, OPUS, 1800 * MS), aired(9, 1500), 0, places::add);

        assertThat(places.getLast().count()).isEqualTo(65_536 + 10);
    }

    /** In the pause the encoder's numbers stood still, or rose with comfort noise, or kept step with its timestamps. */
    @ParameterizedTest
    @ValueSource(ints = {10, 60, 510})
    void aTwinThatBeginsInAPauseSendsNothingUntilItCountsAsTheOlderOneDoes(int number) {
        send(0, 10, i -> 20L * i);
        List<RtpStream.Place> atNew = new ArrayList<>();
        RtpStream newTwin = new RtpStream();
        RtpPacket first = new RtpPacket(new RtpHeader(false, false, 111, number, 510 * 960, 7), OPUS, 10_200 * MS);
        stream.offer(first, aired(9, 10_000), 10_000 * MS, places::add);
        newTwin.offer(first, aired(9, 3000), 3000 * MS, atNew::add);

        Aired resumed = new Aired(places.getLast().count(), places.getLast().mediaUs(), 0);
        RtpPacket second = new RtpPacket(new RtpHeader(false, false, 111, number + 1, 511 * 960, 7), OPUS, 10_220 * MS);
        stream.offer(second, resumed, 0, places::add);
        newTwin.offer(second, resumed, 0, atNew::add);

        assertThat(atNew)
                .extracting(RtpStream.Place::count)
                .containsExactly(places.getLast().count());
    }

    @Test
    void aSourceThatBeginsBehindTheBrokersIsCountedAboveThemFromItsFirstPacket() {
        for (int i = 0; i < 11; i++) {
            stream.offer(packet(i, 20L * i), aired(20_000, 200), 0, places::add);
        }

        assertThat(places).hasSize(11).allMatch(place -> place.count() == 2 * 65_536 + number(place));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 1000})
    void aBacklogKeepsItsAgeAtAnySpeedFromTwiceRealTime(int speed) {
        send(0, 1, _ -> 0);
        send(1, 600, i -> Math.max(20L * i, 5000 + 20L * i / speed));

        assertThat(stale()).isEmpty();
        assertThat(places.getLast().captureNs()).isEqualTo(599 * 20 * MS);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void aBacklogThatDrainsWithJitterKeepsItsAge(int seed) {
        Random random = new Random(seed);
        long[] lastMs = {0};
        send(0, 1, _ -> 0);
        send(1, 600, i -> lastMs[0] = Math.max(lastMs[0], Math.max(20L * i, 3000 + 10L * i) + random.nextInt(41)));

        assertThat(stale()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 85})
    void audioThatQueuesOnAFullLinkKeepsItsAge(int percentCarried) {
        send(0, 1000, i -> 2000L * i / percentCarried);

        assertThat(stale()).isEmpty();
    }

    @Test
    void audioKeepsItsAgeOnceItsQueueIsFullAndLosesPackets() {
        for (int i = 0; i < 1000; i++) {
            if (i < 333 || i % 7 != 0) {
                send(i, i + 1, n -> 20L * n + Math.min(1000, 3L * n));
            }
        }

        assertThat(stale()).isEmpty();
    }

    @Test
    void shortBreaksThatAddUpCostNoAudio() {
        send(0, 1000, i -> 20L * i + 80L * Math.min(12, i / 12));

        assertThat(fresh().stream().map(RtpStreamTest::number).distinct()).hasSize(1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void norDoTheyOnALinkThatLosesPacketsAndHasJitter(int seed) {
        Random random = new Random(seed);
        int sent = 0;
        for (int i = 0; i < 1000; i++) {
            if (random.nextInt(20) > 0) {
                send(i, i + 1, n -> 20L * n + 60L * Math.min(15, n / 10) + random.nextInt(2 * seed));
                sent++;
            }
        }

        assertThat(fresh().stream().map(RtpStreamTest::number).distinct().count())
                .isEqualTo(sent);
    }

    /** Its lag grows by 3%, in steps that jitter hides, as it does behind a link that carries 97%. */
    @Test
    @KnownIssue("packets in time")
    void manyTinyBreaksCostNoAudio() {
        Random random = new Random(1);
        send(0, 3000, i -> 20L * i + 10L * (i / 15) + random.nextInt(8));

        assertThat(fresh().stream().map(RtpStreamTest::number).distinct().count())
                .as("packets in time")
                .isEqualTo(3000);
    }

    /** Its checks show that no queue is on its route. */
    @ParameterizedTest
    @CsvSource({"10, 15, 8", "20, 8, 2", "20, 8, 40", "15, 25, 20"})
    void norDoTheyIfItsSenderAnswersChecks(int breakMs, int every, int jitterMs) {
        Random random = new Random(1);
        long[] lastMs = {0};
        for (int i = 0; i < 3000; i += 50) {
            send(
                    i,
                    i + 50,
                    n -> lastMs[0] =
                            Math.max(lastMs[0], 20L * n + (long) breakMs * (n / every) + random.nextInt(jitterMs)));
            stream.onRoundTrip((30 + random.nextInt(jitterMs)) * MS);
        }

        assertThat(fresh().stream().map(RtpStreamTest::number).distinct().count())
                .isEqualTo(3000);
    }

    /** As ffmpeg does by WHIP too, it sends in bursts and only reports, every 5 s. */
    @ParameterizedTest
    @ValueSource(ints = {8, 15})
    void norFromItsSecondReportOnIfItSendsReports(int every) {
        IntToLongFunction arrivalMs = i -> (20L * i + 15L * (i / every)) / 85 * 85;
        for (int i = 0; i < 3000; i += 225) {
            report(i, arrivalMs.applyAsLong(i), arrivalMs.applyAsLong(i));
            send(i, i + 225, arrivalMs);
        }

        assertThat(fresh().stream()
                        .map(RtpStreamTest::number)
                        .filter(number -> number >= 225)
                        .distinct()
                        .count())
                .isEqualTo(3150 - 225);
    }

    @Test
    void aQueueThatItsReportsWaitInKeepsItsAge() {
        for (int i = 0; i < 3000; i += 250) {
            report(i, 20L * i, 22L * i);
            send(i, i + 250, n -> 22L * n);
        }

        assertThat(stale()).size().isZero();
    }

    /** It sends just what one does whose capture has tiny breaks. */
    @Test
    @KnownIssue("played late")
    void anEncoderThatAnswersChecksAndIsTooSlowIsNotPlayedLate() {
        for (int i = 0; i < 1000; i += 50) {
            send(i, i + 50, n -> 22L * n);
            stream.onRoundTrip(30 * MS);
        }

        assertThat(stale()).size().as("played late").isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {85, 97})
    void aQueueThatItsChecksWaitInKeepsItsAge(int percentCarried) {
        stream.onRoundTrip(30 * MS);
        for (int i = 0; i < 3000; i += 50) {
            send(i, i + 50, n -> 2000L * n / percentCarried);
            stream.onRoundTrip((30 + 2000L * (i + 49) / percentCarried - 20L * (i + 49)) * MS);
        }

        assertThat(stale()).size().isZero();
    }

    /** As {@code ffmpeg -re} does after a stall. At first that cannot be told from a pause. */
    @Test
    void aBacklogThatDrainsSlowlyKeepsItsAgeOnceItHasShown() {
        send(0, 2500, i -> i < 100 ? 20L * i : Math.max(20L * i, 4000 + 19L * (i - 100)));

        assertThat(stale()).filteredOn(place -> number(place) > 250).size().isZero();
        assertThat(fresh().stream().filter(place -> number(place) >= 2100)).hasSize(400);
    }

    /** {@code ffmpeg -re} does so until it has made up for its handshake. */
    @Test
    void anEncoderThatRunsFivePercentFastLosesNothing() {
        send(0, 2000, i -> Math.max(19L * i, 20L * i - 1000));

        assertThat(fresh().stream().map(RtpStreamTest::number)).hasSize(2000).doesNotHaveDuplicates();
    }

    /** As ffmpeg's do when its sound device has paused for 3 s: they leap too far, and then nearly stand still. */
    @Test
    void timestampsThatOvershootAfterAPauseCostUnder100Ms() {
        Random random = new Random(1);
        for (int i = 0; i < 500; i++) {
            int capturedMs = 20 * i + (i < 100 ? 0 : 3000);
            int aheadMs = i < 100 ? 0 : Math.max(0, 550 - 18 * (i - 100));
            RtpHeader header = new RtpHeader(false, false, 111, i, 48 * (capturedMs + aheadMs), 7);
            stream.offer(new RtpPacket(header, OPUS, (capturedMs + random.nextInt(8)) * MS), null, 0, places::add);
        }

        assertThat(fresh().stream().map(RtpStream.Place::count).distinct().count())
                .as("packets in time")
                .isGreaterThan(495);
    }

    /** Its timestamps stand still between its phrases. One that is shorter than a watch may be lost. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void aGatedEncoderOnALinkWithJitterLosesNextToNothing(int seed) {
        Random random = new Random(seed);
        long[] pausesMs = {60, 80, 80, 300, 600};
        long pausedMs = 0;
        long arrivalMs = 0;
        for (int i = 0, phraseEnd = 100; i < 2000; i++) {
            if (i == phraseEnd) {
                pausedMs += pausesMs[random.nextInt(pausesMs.length)];
                phraseEnd += 4 * random.nextInt(2, 16);
            }
            arrivalMs = Math.max(arrivalMs, 20L * i + pausedMs + random.nextInt(41));
            stream.offer(packet(i, arrivalMs), null, 0, places::add);
        }

        assertThat(fresh().stream().map(RtpStreamTest::number).distinct().count())
                .isGreaterThan(1960);
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 65, 70, 75, 80, 85, 90})
    void norIsAFullLinkWithJitterTakenForThat(int percentCarried) {
        Random random = new Random(percentCarried);
        long[] lastMs = {0};
        send(0, 2000, i -> lastMs[0] = Math.max(lastMs[0], 2000L * i / percentCarried + random.nextInt(41)));

        assertThat(stale()).size().isZero();
    }

    /** By chance, this seed's jitter makes the queue's growth look like steps. */
    @Test
    void norOneWhoseJitterFeignsBreaks() {
        Random random = new Random(27_385);
        long[] lastMs = {0};
        send(0, 2000, i -> lastMs[0] = Math.max(lastMs[0], 2000L * i / 85 + random.nextInt(41)));

        assertThat(stale()).as("played late").isEmpty();
    }

    @Test
    void aFullLinkThatSendsInTurnsIsNotTakenForBreaks() {
        send(0, 1000, i -> 118L * (i / 5));

        assertThat(stale()).isEmpty();
    }

    @Test
    void aReportShowsThatALagWasTheRoutes() {
        for (int i = 0; i < 1000; i += 100) {
            long delayMs = i == 0 ? 0 : 1000;
            report(i, 20L * i, 20L * i + delayMs);
            send(i, i + 100, n -> 20L * n + (n < 50 ? 0 : 1000));
        }

        assertThat(stale()).allMatch(place -> number(place) < 100);
    }

    /** The first packet of each burst has waited 80 ms at its encoder, which is no part of the route's delay. */
    @Test
    void allOfItThoughItsPacketsComeInBursts() {
        IntToLongFunction arrivalMs = i -> 100L * (i / 5) + 80 + (i < 50 ? 0 : 1000);
        for (int i = 0; i < 1000; i += 100) {
            report(i, 20L * i + 80, arrivalMs.applyAsLong(i));
            send(i, i + 100, arrivalMs);
        }

        assertThat(places.getLast().packet().arrivalNs() - places.getLast().captureNs())
                .isBetween(980 * MS, 1000 * MS);
    }

    /** Its timestamps run on through the mute, if there is one. */
    @ParameterizedTest
    @ValueSource(ints = {0, 150, 1500})
    void soDoesOneThatIsTheFirstDatagramOnTheSlowerRoute(int muted) {
        for (int i = 0; i < 1000 + muted; i++) {
            long arrivalMs = 20L * i + (i < 200 ? 0 : 1000);
            if (i % 100 == 0) {
                report(i, 20L * i, arrivalMs);
            }
            if (i < 200 || i >= 200 + muted) {
                send(i, i + 1, _ -> arrivalMs);
            }
        }

        assertThat(stale()).size().isZero();
    }

    @ParameterizedTest
    @CsvSource({"false, 2", "false, 20", "true, 2", "true, 20"})
    void jitterDoesNotWearARoutesDelayAway(boolean answersChecks, int jitterMs) {
        Random random = new Random(jitterMs);
        for (int i = 0; i < 15_000; i++) {
            long delayMs = (i < 200 ? 0L : 1000L) + random.nextInt(jitterMs);
            if (i % 50 == 0 && !answersChecks) {
                report(i, 20L * i, 20L * i + delayMs);
            }
            send(i, i + 1, n -> 20L * n + delayMs);
            if (i % 50 == 0 && answersChecks) {
                stream.onRoundTrip(delayMs * MS);
            }
        }

        assertThat(stale()).filteredOn(place -> number(place) > 300).size().isZero();
    }

    /** It pauses every 3 s, so that there is always some lag which could be the route's. */
    @ParameterizedTest
    @ValueSource(ints = {100, 1000, 8000})
    void aSenderWhoseClocksAreSlowIsHeardForAnHour(int partsPerMillion) {
        Random random = new Random(partsPerMillion);
        for (int i = 0; i < 150_000; i++) {
            long sentMs = 20L * i + 600L * (i / 150);
            long arrivalMs = sentMs + sentMs * partsPerMillion / 1_000_000 + random.nextInt(20);
            if (i % 200 == 0) {
                report(i, sentMs, arrivalMs);
            }
            send(i, i + 1, _ -> arrivalMs);
        }

        assertThat(fresh().stream().map(RtpStreamTest::number).distinct().count())
                .isEqualTo(150_000);
    }

    /** It sends just what a sender does whose clocks are 0.8% slow. */
    @Test
    @KnownIssue("played late")
    void audioOnARouteWhoseDelayCreepsUpKeepsItsAge() {
        for (int i = 0; i < 5000; i += 100) {
            report(i, 20L * i, 20L * i * 1008 / 1000);
            send(i, i + 100, n -> 20L * n * 1008 / 1000);
        }

        assertThat(stale()).size().as("played late").isZero();
    }

    /** It sends just what a sender does whose route has gained a second. */
    @Test
    @KnownIssue("its last packets")
    void anEncoderWhoseClockStoppedWithItsCaptureIsHeardAgain() {
        soIsOneWhoseClockIsThenPutRight(0);
    }

    @ParameterizedTest
    @ValueSource(longs = {1000, 160, 20})
    void soIsOneWhoseClockIsThenPutRight(long msPerReport) {
        for (int i = 0; i < 6000; i += 100) {
            long correctedMs = Math.clamp((i / 100 - 2) * msPerReport, 0, 1000);
            report(i, 20L * i + correctedMs, 20L * i + (i == 0 ? 0 : 1000));
            send(i, i + 100, n -> 20L * n + (n < 50 ? 0 : 1000));
        }

        assertThat(places.subList(places.size() - 100, places.size()))
                .as("its last packets")
                .allMatch(place -> place.packet().arrivalNs() - place.captureNs() <= RtpStream.BEHIND_NS);
    }

    @ParameterizedTest
    @CsvSource({"-5000, 500", "5000, 500", "-1400, 100", "5000, 100"})
    void aStepOfTheSendersClockCostsNoAudio(long stepMs, int at) {
        for (int i = 0; i < 1000; i += 100) {
            report(i, 20L * i + (i < at ? 0 : stepMs) + (i < 100 ? 0 : 1000), 20L * i + (i < 100 ? 0 : 1000));
            send(i, i + 100, n -> 20L * n + (n < 50 ? 0 : 1000));
        }

        assertThat(fresh().stream().map(RtpStreamTest::number).distinct()).hasSize(1000);
    }

    /** It is away for 5 s, and comes back with its numbers ahead and its timestamps hours behind. */
    @ParameterizedTest
    @ValueSource(longs = {2000, 3_600_000})
    void aRebootedEncoderWhoseClockIsBehindIsHeard(long behindMs) {
        reboot(behindMs, _ -> 0);

        assertThat(fresh().stream().map(RtpStream.Place::count).distinct().count())
                .isEqualTo(1500);
    }

    @ParameterizedTest
    @ValueSource(ints = {150, 750})
    void aRouteThatSlowsBeforeOrAfterARebootIsStillSeen(int from) {
        reboot(2000, i -> i < from ? 0 : 1000);

        assertThat(fresh())
                .filteredOn(place -> place.packet().header().sequence() >= 19_000 + 850)
                .isEmpty();
    }

    @Test
    void soIsOneThatBecomesQuickAgainDuringIt() {
        reboot(0, i -> i >= 150 && i < 500 ? 1000 : 0);

        assertThat(fresh().stream().filter(place -> place.packet().header().sequence() >= 19_000 + 1200))
                .hasSize(300);
    }

    @Test
    void aClockThatComesBackFarAheadHidesNoSlowRoute() {
        reboot(-2000, i -> i < 150 ? 0 : 1000);

        assertThat(fresh())
                .filteredOn(place -> place.packet().header().sequence() >= 19_000 + 850)
                .isEmpty();
    }

    /** It sends just what one does whose clock is right, and whose route has become 800 ms quicker. */
    @Test
    @KnownIssue("played late")
    void norDoesOneThatIsAheadByLessThanTheRoutesDelay() {
        reboot(-800, i -> i < 150 ? 0 : 1000);

        assertThat(fresh())
                .filteredOn(place -> place.packet().header().sequence() >= 19_000 + 850)
                .size()
                .as("played late")
                .isZero();
    }

    /** It sends just what one does whose clock is 3 s ahead, and whose route is still slow. */
    @Test
    @KnownIssue("packets in time")
    void aRouteThatHealsAsTheClockComesBackAheadIsHeardAgain() {
        reboot(-2000, i -> i >= 150 && i < 500 ? 1000 : 0);

        assertThat(fresh().stream().filter(place -> place.packet().header().sequence() >= 19_000 + 1200))
                .as("packets in time")
                .hasSize(300);
    }

    /** The step of its clock hides what the route has gained. */
    @Test
    @KnownIssue("packets in time")
    void evenIfItsClockComesBackBehind() {
        reboot(2000, i -> i >= 150 && i < 500 ? 1000 : 0);

        assertThat(fresh().stream().filter(place -> place.packet().header().sequence() >= 19_000 + 1200))
                .as("packets in time")
                .hasSize(300);
    }

    @Test
    void aRestartThatReusesNumbersOnASlowRouteIsNotPlayed() {
        reboot(0, -500, i -> i < 150 ? 0 : 1000);

        assertThat(fresh())
                .filteredOn(place -> place.packet().arrivalNs() > 25_000 * MS)
                .as("played late")
                .isEmpty();
    }

    private void reboot(long clockBehindMs, IntToLongFunction routeMs) {
        reboot(clockBehindMs, 19_000, routeMs);
    }

    private void reboot(long clockBehindMs, int numbersAhead, IntToLongFunction routeMs) {
        for (int i = 0; i < 1500; i++) {
            boolean isBack = i >= 500;
            int stamp = isBack ? i - 1_000_000 : i;
            long sentMs = 20L * i + (isBack ? 5000 : 0);
            long arrivalMs = sentMs + routeMs.applyAsLong(i);
            if (i % 100 == 30) {
                report(stamp, sentMs - (isBack ? clockBehindMs : 0), arrivalMs);
            }
            RtpHeader header = new RtpHeader(false, false, 111, isBack ? numbersAhead + i : i, stamp * 960, 7);
            stream.offer(new RtpPacket(header, OPUS, arrivalMs * MS), null, 0, places::add);
        }
    }

    @Test
    void aReportThatWasCaughtInAStallDoesNotSpoilTheNextPause() {
        report(0, 0, 0);
        send(0, 101, i -> i < 100 ? 20L * i : 2600);
        report(100, 2000, 2600);
        send(101, 400, i -> Math.max(2600, 20L * i + (i < 150 ? 0 : 500)));

        assertThat(fresh().stream()
                        .map(RtpStreamTest::number)
                        .filter(number -> number >= 150)
                        .distinct()
                        .count())
                .isEqualTo(250);
    }

    /** Until its next report, it sends just what one does whose route has gained 600 ms in a pause of 400. */
    @Test
    @KnownIssue("packets in time")
    void aReportThatAloneWasHeldUpInAPauseCostsNoAudio() {
        report(0, 0, 0);
        send(0, 100, i -> 20L * i);
        report(100, 2200, 2800);
        send(100, 200, i -> 20L * i + 1000);

        assertThat(fresh().stream().map(RtpStreamTest::number).distinct().count())
                .as("packets in time")
                .isEqualTo(200);
    }

    /** An encoder that reads the first seconds of a file at once sends just the same. */
    @Test
    @KnownIssue("played late")
    void audioThatBeginsInABacklogKeepsItsAge() {
        send(0, 200, i -> Math.max(20L * i, 2000));

        assertThat(stale()).as("played late").isEmpty();
    }

    /** Its sender makes no reports, so it sends just what one that has paused would. */
    @Test
    @KnownIssue("played late")
    void audioOnARouteThatGainsASecondKeepsItsAge() {
        send(0, 200, i -> 20L * i + (i < 50 ? 0 : 1000));

        assertThat(stale()).as("played late").isEmpty();
    }

    @Test
    void aBacklogThatComesInClumpsKeepsItsAge() {
        send(0, 1, _ -> 0);
        send(1, 400, i -> Math.max(20L * i, 5000 + 100L * ((i - 1) / 20)));

        assertThat(stale()).isEmpty();
    }

    @Test
    void aBacklogThatBeginsInRealTimeIsCaughtOnceItRushes() {
        send(0, 1, _ -> 0);
        send(1, 300, i -> Math.max(20L * i, 5000 + 20L * Math.min(i, 6)));

        assertThat(stale()).hasSizeLessThan(30);
    }

    @Test
    void anEncoderThatSendsInClumpsLosesNothingToAPause() {
        send(0, 100, i -> 100L * (i / 5) + (i < 50 ? 0 : 5000));

        assertThat(fresh().stream().map(RtpStreamTest::number).distinct()).hasSize(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 25, 100})
    void packetsThatAreLostLeaveAHoleAndThoseOfAnotherKindDoNot(int lacking) {
        send(0, 10, i -> 20L * i);
        send(10 + lacking, 200, i -> 20L * i);
        for (int i = 200; i < 200 + lacking; i++) {
            stream.onSkipped(packet(i, 20L * i));
        }
        send(200 + lacking, 400, i -> 20L * i);

        assertThat(places)
                .filteredOn(RtpStream.Place::followsBreak)
                .map(RtpStreamTest::number)
                .containsExactly(0, 200 + lacking);
    }

    /** Those that would be played, though they came over 500 ms after their timestamps say. */
    private List<RtpStream.Place> stale() {
        return fresh().stream()
                .filter(place -> place.packet().arrivalNs() - number(place) * 20L * MS > 500 * MS)
                .toList();
    }

    private List<RtpStream.Place> fresh() {
        return places.stream()
                .filter(place -> place.packet().arrivalNs() - place.captureNs() < MAX_AGE_NS)
                .toList();
    }

    private void send(int from, int to, IntToLongFunction arrivalMs) {
        for (int i = from; i < to; i++) {
            stream.offer(packet(i, arrivalMs.applyAsLong(i)), null, 0, places::add);
        }
    }

    private void report(int number, long sentMs, long arrivalMs) {
        stream.onReport(
                new Rtcp.Sent(Rtcp.ntpOf(1_800_000_000_000L + sentMs), number * 960, number, 0), arrivalMs * MS);
    }

    private static Aired aired(int number, long stillMs) {
        return new Aired(65_536 + number, number * 20_000L, stillMs * MS);
    }

    private static int number(RtpStream.Place place) {
        return place.packet().header().timestamp() / 960;
    }

    private static RtpPacket packet(int number, long arrivalMs) {
        RtpHeader header = new RtpHeader(false, false, 111, number & 0xffff, number * 960, 7);
        return new RtpPacket(header, OPUS, arrivalMs * MS);
    }
}
