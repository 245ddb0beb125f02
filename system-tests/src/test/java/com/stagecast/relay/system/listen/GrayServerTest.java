package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.Bottleneck;
import com.stagecast.relay.testing.Slow;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A voice server that answers every roll call, and yet is slow to reach its listeners, as on a host whose time is stolen. */
@Slow
class GrayServerTest {
    private static final int LISTENERS = 400;
    private static final byte[] ANY = {};

    private Show show = new Show(1, 4, 1);
    private SimNode server;
    private Address gray;
    private long seatedOnGray;

    @BeforeEach
    void seat() {
        show.fixBundle(3);
        show.seat(LISTENERS, 20);
        show.run(3000);
        server = show.serverOf(show.phones.getFirst());
        gray = server.process().address();
        seatedOnGray = seatedOnGray();
    }

    @ParameterizedTest
    @CsvSource({"0.7, 8000", "0.4, 8000", "0.1, 8000", "0.4, 500", "0.2, 300"})
    void listenersMissNothingWhenOneServersLinkCarriesOnlyPartOfItsAudio(double share, int forMs) {
        slowLink(share);
        show.run(forMs);
        show.accessNs = (_, _) -> 0;
        show.run(4000);

        assertThat(show.mostMissed()).isZero();
        assertThat(show.worstGapMs()).isLessThan(300);
        assertThat(show.phones).allMatch(phone -> phone.moves <= 1);
    }

    @Test
    void listenersMissNothingWhenOneServerHasAQuarterOfTheCpuThatItNeeds() {
        new Core(show, server, 4 * 60 * MS / seatedOnGray);
        show.run(8000);

        assertThat(show.mostMissed()).isZero();
        assertThat(seatedOnGray()).isLessThan(seatedOnGray / 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 150, 250, 330, 450})
    void repeatedStallsOfOneServersLinkCostNoFrame(int forMs) {
        for (int i = 0; i < 5; i++) {
            stall(forMs, (from, to) -> from.equals(gray) || to.equals(gray));
            show.run(1100);
        }
        show.run(3000);

        assertThat(show.mostMissed()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 150, 250})
    void aShortStallOfEveryServersLinkThinsNothing(int forMs) {
        stall(forMs, (_, _) -> true);
        show.run(5000);

        assertThat(thinned()).isZero();
        assertThat(show.moves()).isZero();
    }

    @Test
    void slowRequestsAfterAShortStallThinNothing() {
        assertSlowRequestsCostNoFrameAfterStallsOf(80);
        for (int seed = 2; seed <= 12; seed++) { // Only some seeds show it.
            show = new Show(1, 4, seed);
            seat();
            assertSlowRequestsCostNoFrameAfterStallsOf(80);
        }
    }

    @Test
    void slowRequestsThinNothingWhileTheAudioIsHardlyHeldUp() {
        assertSlowRequestsCostNoFrameAfterStallsOf(55);
    }

    private void assertSlowRequestsCostNoFrameAfterStallsOf(int stallMs) {
        for (int i = 0; i < 3; i++) {
            long endNs = show.world.nowNs() + stallMs * MS;
            show.accessNs = (from, _) ->
                    show.byAddress.containsKey(from) ? 200 * MS : Math.max(25 * MS, endNs - show.world.nowNs());
            show.run(150);
        }
        show.accessNs = (from, _) -> show.byAddress.containsKey(from) ? 0 : 25 * MS;
        show.run(5000);

        assertThat(show.mostMissed()).as("frames missed").isZero();
    }

    @Test
    void aCellWhoseServersAllLackBandwidthThinsAndMovesNobody() {
        long before = show.count("standby_deliveries_total");
        show.bottleneck = Bottleneck.ofBytes(show.world, 0.6 * LISTENERS * 50 * 108, 500);
        show.run(15_000);

        long played = show.phones.stream().mapToLong(phone -> phone.played).sum();
        assertThat(thinned()).isPositive();
        assertThat(show.moves()).isZero();
        assertThat(show.count("standby_deliveries_total") - before).isLessThan(played / 20);
    }

    @Test
    void aGrayServerStillCoversForOneThatDies() {
        slowLink(0.4);
        show.run(500);
        long before = server.process().counters().get("absences_total").value();

        show.kill(show.nodes(Role.VOICE, 0).stream()
                .filter(node -> !node.equals(server))
                .findFirst()
                .orElseThrow());
        show.run(100);

        assertThat(server.process().counters().get("absences_total").value()).isEqualTo(before + 1);
    }

    private void slowLink(double share) {
        Bottleneck link = Bottleneck.ofDatagrams(show.world, share * seatedOnGray * 50 / 3, 1000);
        show.accessNs = (from, _) -> from.equals(gray) ? link.admit(ANY) : 0;
    }

    /** Audio is held for so long. What listeners send is held for twice that, since they ask for help meanwhile. */
    private void stall(int forMs, BiPredicate<Address, Address> path) {
        long startNs = show.world.nowNs();
        show.accessNs = (from, to) -> {
            long heldNs = (show.byAddress.containsKey(from) ? 2L : 1L) * forMs * MS;
            long sinceNs = show.world.nowNs() - startNs;
            return path.test(from, to) ? Math.max(0, heldNs - sinceNs * 9 / 10) : 0;
        };
    }

    private long seatedOnGray() {
        return show.phones.stream()
                .filter(phone -> show.serverOf(phone).equals(server))
                .count();
    }

    private long thinned() {
        return show.nodes(Role.VOICE, 0).stream()
                .filter(SimNode::isAlive)
                .mapToLong(node ->
                        node.process().counters().dropped("network_full").value())
                .sum();
    }
}
