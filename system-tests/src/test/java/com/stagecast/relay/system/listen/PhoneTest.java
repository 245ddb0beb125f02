package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Playout;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.testing.Slow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What real phones and their networks do. Every {@link Phone} checks order, copies and age as it plays. */
class PhoneTest {
    @ParameterizedTest
    @CsvSource({"20, 0", "90, 0", "140, 0", "200, 0", "60, 0.9"})
    @Slow
    void plays99PercentThrough5PercentLossInBursts(int rttMs, double load) {
        Show show = new Show(1, 2, rttMs);
        show.cluster.nodes(Role.VOICE).forEach(server -> server.process().setLoad(load));
        List<Phone> crowd = show.seat(10, rttMs);
        crowd.forEach(phone -> {
            phone.loss = 0.05;
            phone.burstPackets = 2;
            phone.jitterNs = 10 * Timing.MS;
        });

        show.run(40_000);

        assertThat(crowd).allSatisfy(phone -> assertThat(phone.played).isGreaterThanOrEqualTo(2000 * 99 / 100));
    }

    /** The link was clean until then, and a full server is given time, so the standby is asked only after four bundles. */
    @Test
    void aStandbyMakesUpAllThatALinksFirstBurstTookFromAFullServer() {
        Show show = new Show(1, 2, 1);
        show.cluster.nodes(Role.VOICE).forEach(server -> server.process().setLoad(0.9));
        Phone phone = show.seat(1, 60).getFirst();
        Address server = show.serverOf(phone).process().address();
        int[] sent = {0};

        show.loses = (from, _, datagram) -> from.equals(server) && datagram[0] == Datagram.AUDIO && sent[0]++ < 4;
        show.run(1000);

        assertThat(phone.missed).isZero();
    }

    @Test
    void aFrameThatIsInHandDoesNotWaitBehindAHoleUntilThePromiseIsBroken() {
        Show show = new Show(1, 1, 1);
        Phone phone = show.seat(1, 20).getFirst();
        int[] sent = {0};

        show.loses = (from, to, datagram) -> from.equals(phone.process.address())
                || (to.equals(phone.process.address()) && datagram[0] == Datagram.AUDIO && sent[0]++ < 14);
        phone.downlinkNs += 170 * Timing.MS;
        show.run(1000);

        assertThat(phone.gapMs()).isBetween(470L, 500L);
    }

    @Test
    void framesThatWaitBehindAHoleDuringAStallAreNotPlayedLate() {
        Show show = new Show(1, 2, 9);
        Phone phone = show.seat(1, 100).getFirst();
        phone.loss = 0.2;

        for (int stall = 0; stall < 20; stall++) {
            show.run(1000);
            phone.process.pause();
            show.run(450);
            phone.process.resume();
        }

        assertThat(phone.played).isGreaterThan(500);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 360, 450, 3000})
    @Slow
    void framesThatWaitBehindASlowCallbackAreNotPlayedLate(int callbackMs) {
        Show show = new Show(1, 2, 14);
        // A loaded server packs three frames in a datagram, so two wait while the application has the first.
        show.cluster.nodes(Role.VOICE).forEach(server -> server.process().setLoad(0.9));
        Phone phone = show.seat(1, 20).getFirst();

        for (int stall = 0; stall < 10; stall++) {
            phone.onPlay = _ -> {
                phone.onPlay = _ -> {};
                phone.process.pause();
                show.run(callbackMs);
                show.world.after(0, phone.process::resume);
            };
            show.run(callbackMs + 2000);
        }

        assertThat(phone.played).isGreaterThan(1000);
        assertThat(phone.gapMs()).isBetween((long) callbackMs, callbackMs + 20L);
        assertThat(phone.machine.stats().late() > 0).isEqualTo(callbackMs > 200);
    }

    @Test
    void aHoleFromUpstreamIsNotAskedFor() {
        Show show = new Show(1, 2, 1);
        List<Phone> crowd = show.seat(20, 20);

        show.loses = (from, _, datagram) -> from.equals(show.casterProcess.address())
                && show.world.nowNs() / Timing.MS % 2000 < 500
                && datagram.length > show.frameBytes;
        show.run(8000);

        assertThat(show.mostMissed()).isGreaterThan(10);
        assertThat(show.count("resends_total") + show.count("covers_total")).isZero();
        assertThat(crowd).allMatch(phone -> phone.moves == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {16, 32, 52})
    void sequencesThatPassAPowerOfTwoUnderLossLeaveNoGap(int bits) {
        Show show = new Show(1, 2, 2);
        Phone phone = show.seat(1, 40).getFirst();
        List<Long> sequences = new ArrayList<>();
        phone.onPlay = frame -> sequences.add(frame.sequence());
        show.run(100);
        long wrap = ((sequences.getLast() + 100) | ((1L << bits) - 1)) + 1;

        show.skip(wrap - sequences.getLast() - 50);
        phone.loss = 0.1;
        show.run(3000);

        assertThat(sequences).containsSequence(wrap - 2, wrap - 1, wrap, wrap + 1);
        assertThat(phone.missed).isZero();
    }

    @Test
    void aSequenceOverTheLimitIsRefusedByName() {
        Show show = new Show(1, 2, 2);
        show.seat(1, 40);

        show.skip(1L << 56);

        assertThatThrownBy(() -> show.run(100)).hasMessageContaining("over 2^53");
    }

    @Test
    void manyHandOffsMakeOneTimelineAndAddNoDelay() {
        Show show = new Show(1, 2, 3);
        Phone phone = show.seat(1, 20).getFirst();
        Playout playout = new Playout();
        List<Long> dueTimes = new ArrayList<>();
        phone.onPlay = frame -> {
            dueTimes.add(playout.schedule(frame, phone.process.nowNs()));
            assertThat(dueTimes.getLast() - frame.captureNs()).isLessThan(85 * Timing.MS);
        };

        for (int turn = 0; turn < 12; turn++) {
            String name = "caster" + turn % 2;
            show.connectCaster(name, turn % 3 == 0 ? SpeakerOptions.startingNearWrap() : SpeakerOptions.DEFAULT);
            show.cluster.ok(new Write.GrantFloor(Show.ROOM, name));
            show.run(1000);
        }

        assertThat(dueTimes).isSorted().hasSizeGreaterThan(12 * 45);
        assertThat(playout.concealedNs()).isZero();
        assertThat(phone.machine.stats().lost()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Slow
    void minutesOfSilenceBehindAForgetfulNatCostNothing(boolean sendsDtx) {
        Show show = new Show(1, 2, 4);
        Phone phone = show.seat(1, 20).getFirst();
        Map<Address, Long> lastOutNs = new HashMap<>();
        show.loses = (from, to, _) -> {
            if (from.equals(phone.process.address())) {
                lastOutNs.put(to, show.world.nowNs());
            }
            long idleNs = show.world.nowNs() - lastOutNs.getOrDefault(from, show.world.nowNs());
            return to.equals(phone.process.address()) && idleNs > 30 * Timing.SECOND;
        };

        show.talking = sendsDtx;
        show.everyNs = 400 * Timing.MS;
        show.run(130_000);
        assertThat(phone.sent).as("datagrams sent in 130 s").isLessThan(110);
        show.talking = true;
        show.everyNs = 0;
        show.run(1000);

        assertThat(phone.states).isEmpty();
        assertThat(phone.moves + phone.missed + phone.machine.stats().lost()).isZero();
        assertThat(phone.gapMs()).isLessThanOrEqualTo(21);
        assertThat(phone.machine.standby()).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({"20, 120", "90, 300"})
    void aNewAddressIsProvedAndCarriedOnFrom(int rttMs, int gapMs) {
        Show show = new Show(1, 2, 5);
        Phone phone = show.seat(1, rttMs).getFirst();

        for (int change = 0; change < 10; change++) {
            phone.rebind();
            show.run(1013);
        }

        assertThat(phone.gapMs()).isLessThanOrEqualTo(gapMs);
        assertThat(phone.moves + phone.missed).isZero();
    }

    @ParameterizedTest
    @CsvSource({"2, 1", "90, 3", "140, 1", "200, 1", "200, 3"})
    void aNewAddressCostsTwoRoundTripsAnd200MsAndTheStandbyNothing(int rttMs, int frames) {
        Show show = new Show(1, 2, 5);
        show.fixBundle(frames);
        Phone phone = show.seat(1, rttMs).getFirst();

        for (int change = 0; change < 5; change++) {
            phone.rebind();
            show.run(2013);
        }

        assertThat(phone.gapMs()).isLessThanOrEqualTo(2L * rttMs + 200);
        assertThat(show.count("standby_deliveries_total") + phone.moves).isZero();
    }

    @Test
    void aPhoneThatIsToldOfItsNewAddressWaitsOnlyTwoRoundTripsAndAFrame() {
        Show show = new Show(1, 2, 5);
        Phone phone = show.seat(1, 40).getFirst();

        for (int change = 0; change < 5; change++) {
            phone.rebind();
            phone.process.post(phone.machine::networkChanged);
            show.run(2013);
        }

        assertThat(phone.gapMs()).isLessThanOrEqualTo(2 * 40 + 25);
    }

    @Test
    void aNewAddressIsAsQuickWithNoStandby() {
        Show show = new Show(1, 1, 5);
        show.fixBundle(3);
        Phone phone = show.seat(1, 200).getFirst();

        phone.rebind();
        show.run(2000);

        assertThat(phone.gapMs()).isLessThanOrEqualTo(2 * 200 + 200);
    }

    @Test
    void anApplicationThatWakesAsItsSeatLapsesIsNotCutOffAgain() {
        Show show = new Show(1, 2, 5);
        List<Phone> crowd = show.seat(60, 200);
        crowd.forEach(phone -> phone.process.pause());
        show.run(4600); // the leases end within the next 2.4 s, or have just ended

        crowd.forEach(phone -> phone.process.resume());
        long wokeNs = show.world.nowNs();
        for (Phone phone : crowd) {
            phone.onPlay = frame -> {
                if (ByteBuffer.wrap(frame.payload()).getLong(Long.BYTES) > wokeNs - 100 * Timing.MS) {
                    phone.onPlay = _ -> {};
                    phone.startCounting();
                }
            };
        }
        show.run(3000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(100);
    }

    @Test
    void anAddressThatDoesNotAnswerGetsNoAudio() {
        Show show = new Show(1, 2, 6);
        Phone phone = show.seat(1, 20).getFirst();
        Address other = show.cluster.freshAddress();
        List<Byte> typesSentThere = new ArrayList<>();
        show.loses = (from, to, datagram) -> {
            if (from.equals(phone.process.address())) {
                show.world.send(other, to, datagram); // a copy that overtakes the original
            } else if (to.equals(other)) {
                typesSentThere.add(datagram[0]);
            }
            return false;
        };

        show.run(3500);

        assertThat(typesSentThere).containsOnly((byte) Datagram.SEALED);
        assertThat(phone.gapMs()).isLessThanOrEqualTo(21);
    }

    @ParameterizedTest
    @ValueSource(longs = {-3_600_000, -5000, 30, 5000, 3_600_000})
    void wallClocksMayStepOnAnyMachine(long byMs) {
        Show show = new Show(1, 2, 7);
        Phone phone = show.seat(1, 20).getFirst();

        phone.process.stepWallClock(byMs);
        show.run(2000);
        show.impose(show.serverOf(phone), new Conditions(0, 0, 0, false, false, false, Set.of(), byMs, 0));
        show.run(10_000);

        assertThat(phone.missed + phone.moves).isZero();
        assertThat(phone.gapMs()).isLessThanOrEqualTo(100);
    }

    @ParameterizedTest
    @CsvSource({"300, true", "450, true", "3000, true", "20000, true", "450, false", "3000, false", "20000, false"})
    void aDeviceThatSleptOrStalledSkipsToLiveAudioAndSlowsNobody(int forMs, boolean clockStops) {
        Show show = new Show(1, 2, 8);
        List<Phone> crowd = show.seat(2, 20);
        Phone phone = crowd.getFirst();

        if (clockStops) {
            phone.process.sleep(forMs * Timing.MS);
        } else {
            phone.process.pause();
            show.world.after(forMs * Timing.MS, phone.process::resume);
        }
        show.run(forMs + 2000);

        assertThat(phone.gapMs()).isLessThan(forMs + (forMs < 5000 ? 100 : 1000));
        assertThat(phone.machine.state()).isEqualTo(ListenerState.LISTENING);
        assertThat(crowd.getLast().gapMs()).isLessThanOrEqualTo(21);
    }

    @ParameterizedTest
    @CsvSource({"5, 195", "195, 5", "5, 370", "5, 390", "5, 420"})
    @Slow
    void lopsidedDelayPlaysWhatIsInTimeAndNothingElse(int upMs, int downMs) {
        Show show = new Show(1, 2, 9);
        Phone phone = show.seat(1, 20).getFirst();

        phone.uplinkNs = upMs * Timing.MS;
        phone.downlinkNs = downMs * Timing.MS;
        show.run(12_000);
        phone.startCounting();
        show.run(4000);

        boolean inTime = downMs < 380; // the SDK keeps 20 of the 400 ms for handing a frame over
        assertThat(phone.played).isEqualTo(inTime ? 200 : 0);
        assertThat(phone.machine.state() == ListenerState.LISTENING).isEqualTo(inTime);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.9})
    void packetsOfEveryLengthAndSizeArriveUntouched(double load) {
        Show show = new Show(1, 2, 10);
        show.cluster.nodes(Role.VOICE).forEach(server -> server.process().setLoad(load));
        Phone phone = show.seat(1, 20).getFirst();
        List<String> shapes = new ArrayList<>();
        phone.onPlay = frame -> shapes.add(frame.durationUs() + "/" + frame.payload().length);

        for (int frameUs : new int[] {2500, 120_000, 5000, 60_000, 10_000, 40_000, 20_000}) {
            for (int bytes : new int[] {16, Frame.MAX_PAYLOAD_BYTES, 400}) {
                show.frameUs = frameUs;
                show.frameBytes = bytes;
                show.run(600);
                assertThat(shapes).contains(frameUs + "/" + bytes);
            }
        }

        assertThat(phone.missed + phone.moves + show.count("covers_total")).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {5000, 20_000})
    void aCasterWhoComesBackCountingFromZeroIsHeardAtOnce(int awayMs) {
        Show show = new Show(1, 2, 11);
        Phone phone = show.seat(1, 20).getFirst();

        show.casterProcess.kill();
        show.run(awayMs);
        phone.startCounting();
        show.connectCaster("caster", SpeakerOptions.DEFAULT);
        show.run(200);

        assertThat(phone.played).isGreaterThan(5);
        assertThat(phone.moves + phone.missed).isZero();
    }

    @Test
    void bundlingFollowsTheLoadUpAndDownWithoutAlarmingAnybody() {
        Show show = new Show(1, 2, 12);
        Phone phone = show.seat(1, 20).getFirst();
        List<Long> datagramsPerSecond = new ArrayList<>();

        for (double load : new double[] {0.3, 0.9, 0.5, 0.33, 0.1}) {
            show.serverOf(phone).process().setLoad(load);
            show.run(7000);
            long before = phone.receivedAudio;
            show.run(3000);
            datagramsPerSecond.add(Math.round((phone.receivedAudio - before) / 3.0));
        }

        assertThat(datagramsPerSecond).containsExactly(50L, 17L, 17L, 25L, 50L);
        assertThat(phone.worstAgeNs).isLessThan(52 * Timing.MS);
        assertThat(phone.missed + show.count("covers_total")).isZero();
    }

    @Test
    void damagedAndReplayedDatagramsAreCountedAndChangeNothing() {
        Show show = new Show(1, 2, 13);
        Phone phone = show.seat(1, 20).getFirst();
        Address relay = show.cluster.freshAddress();
        show.loses = (from, to, datagram) -> {
            if (from.equals(phone.process.address()) || (to.equals(phone.process.address()) && !from.equals(relay))) {
                byte[] damaged = Arrays.copyOf(datagram, 1 + show.world.random().nextInt(datagram.length));
                damaged[show.world.random().nextInt(damaged.length)] ^= 0x10;
                show.world.send(relay, to, damaged);
                show.world.after(300 * Timing.MS, () -> show.world.send(relay, to, datagram));
            }
            return false;
        };

        show.run(8000);
        show.kill(show.serverOf(phone));
        show.run(2000);

        assertThat(phone.missed).isZero();
        assertThat(phone.gapMs()).isLessThanOrEqualTo(100);
        assertThat(phone.process.counters().dropped("forged_audio").value()).isGreaterThan(200);
    }
}
