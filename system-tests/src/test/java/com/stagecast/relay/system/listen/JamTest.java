package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.Bottleneck;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shared network whose queue holds twice a frame's life, so that a crowd which keeps it full hears nothing at all. */
class JamTest {
    private static final int LISTENERS = 400;
    private static final int QUEUE_MS = 800;

    /** What one listener needs each second at three frames a datagram, pings included. */
    private static final int DATAGRAMS = 18;

    private static final int BYTES = 5170;

    private final Show show = new Show(Scale.of(1, 2, 500), 5);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Slow
    void aCrowdThatRejoinsThroughItIsSoonHearingAgain(boolean limitsBytes) {
        fill();
        limit(1.4, limitsBytes);

        show.phones.forEach(phone -> phone.process.kill());
        show.phones.clear();
        arrive();
        show.run(5000);

        assertThat(sharePlayedOver(2)).isGreaterThan(0.97);
        assertThat(show.count("joins_total")).isLessThan(2 * LISTENERS * 21 / 20);
    }

    @Test
    void aLimitOnDatagramsIsMetByLargerBundlesWhichShrinkWhenItIsLifted() {
        fill();
        limit(0.9, false);
        show.run(8000);

        assertThat(sharePlayedOver(3)).isGreaterThan(0.97);
        assertThat(show.moves()).isZero();

        show.bottleneck = null;
        show.cluster.nodes(Role.VOICE).forEach(server -> server.process().setLoad(0.75 * 3 / 4)); // at four frames
        show.run(30_000);
        assertThat(show.count("frames_per_datagram")).isEqualTo(2 * 3);
    }

    @ParameterizedTest
    @ValueSource(ints = {20, 90, 200})
    @Slow
    void theLargestBundlesLeaveTimeToFailOver(int rttMs) {
        show.fixBundle(6);
        fill();
        List<Phone> far = show.seat(40, rttMs);
        far.forEach(phone -> phone.loss = 0.01);
        show.run(12_000);
        assertThat(show.count("frames_per_datagram")).isEqualTo(2 * 6);

        show.phones.forEach(Phone::startCounting);
        show.kill(show.serverOf(far.getFirst()));
        show.run(3000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(500);
    }

    /** Such a server refuses to cover for anybody who asks. */
    @ParameterizedTest
    @ValueSource(ints = {20, 90, 200})
    @Slow
    void soDoThoseOfServersWhoseNetworkHasJustBeenFull(int rttMs) {
        fill();
        List<Phone> far = show.seat(40, rttMs);
        far.forEach(phone -> phone.loss = 0.01);
        limit(0.7, false);
        show.run(3000);
        show.bottleneck = null;
        show.run(500);
        assertThat(show.count("frames_per_datagram")).isEqualTo(2 * 6);

        show.phones.forEach(Phone::startCounting);
        show.kill(show.serverOf(far.getFirst()));
        show.run(3000);

        assertThat(show.worstGapMs()).isLessThanOrEqualTo(500);
    }

    @Test
    void aLimitOnBytesCostsSomeFramesRatherThanAllOfThem() {
        fill();
        limit(0.8, true);
        show.run(8000);

        assertThat(sharePlayedOver(8)).isGreaterThan(0.65);
        assertThat(show.count("dropped_total:network_full")).isPositive();
    }

    @Test
    void aFewListenersWithFullQueuesOfTheirOwnChangeNothingForTheRest() {
        fill();

        for (int n = 0; n < LISTENERS; n += 4) {
            show.phones.get(n).downlinkNs *= 20;
        }
        show.run(6000);

        assertThat(show.count("network_overruns_total")).isZero();
    }

    @Test
    void listenersWithNoStandbyLeaveAServerThatIsJammedByItself() {
        List<Phone> crowd = show.seat(20, 20);
        SimNode slow = show.serverOf(crowd.getFirst());
        SimNode other = show.cluster.nodes(Role.VOICE).stream()
                .filter(node -> node != slow)
                .findFirst()
                .orElseThrow();
        show.kill(other);
        show.run(4000);

        show.impose(slow, Show.delayed(500));
        show.cluster.fleet().start(other.node());
        show.loses = (from, to, _) -> from.equals(slow.process().address())
                && to.equals(other.process().address());
        show.run(12_000);

        assertThat(sharePlayedOver(2)).isGreaterThan(0.97);
    }

    @Test
    void aListenerThatHearsNothingFromItsBusyServerDoesNotEndItsOwnSeat() {
        fill();
        limit(0.8, true);
        show.run(2000);
        Phone unlucky = show.phones.getFirst();

        show.loses = (_, to, datagram) -> to.equals(unlucky.process.address())
                && (datagram[0] == Datagram.AUDIO || datagram[0] == Datagram.SEALED);

        for (int tenth = 0; tenth < 30; tenth++) {
            show.run(100);
            assertThat(show.count("listeners")).isEqualTo(LISTENERS);
        }
    }

    @Test
    void aListenerThatDialsItsOwnServerTakesTheSeatBackAtOnce() {
        Show small = new Show(1, 1, 5);
        Phone phone = small.seat(1, 20).getFirst();
        small.loses = (_, to, datagram) -> to.equals(phone.process.address())
                && (datagram[0] == Datagram.AUDIO || datagram[0] == Datagram.SEALED)
                && phone.moves + small.count("standbys") == 0;

        small.world.runUntil(() -> small.count("standbys") == 1, 3 * Timing.SECOND);
        assertThat(small.count("listeners")).isZero();
        small.run(60);

        assertThat(small.count("listeners")).isOne();
    }

    @Test
    void aSlowHandshakeIsNotTakenForAJam() {
        Phone phone = show.phone(show.token("ann"), ListenerOptions.DEFAULT, 20);
        int[] hellos = {0};
        int[] pings = {0};
        show.loses = (from, _, datagram) -> from.equals(phone.process.address())
                && ((datagram[0] == Datagram.HELLO && ++hellos[0] != 4) // nor does it get a standby
                        || (datagram[0] == Datagram.SEALED && pings[0]++ < 3));

        show.run(1600);

        assertThat(phone.played).isPositive();
    }

    private void fill() {
        arrive();
        show.cluster.nodes(Role.VOICE).forEach(server -> server.process().setLoad(0.75));
        show.run(4000);
    }

    private void arrive() {
        for (int n = 0; n < LISTENERS; n++) {
            show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, 20);
        }
    }

    private void limit(double shareOfNeed, boolean limitsBytes) {
        show.bottleneck = limitsBytes
                ? Bottleneck.ofBytes(show.world, shareOfNeed * LISTENERS * BYTES, QUEUE_MS)
                : Bottleneck.ofDatagrams(show.world, shareOfNeed * LISTENERS * DATAGRAMS, QUEUE_MS);
    }

    private double sharePlayedOver(int seconds) {
        show.phones.forEach(Phone::startCounting);
        show.run(seconds * 1000L);
        return show.phones.stream().mapToLong(phone -> phone.played).average().orElseThrow() / (50 * seconds);
    }
}
