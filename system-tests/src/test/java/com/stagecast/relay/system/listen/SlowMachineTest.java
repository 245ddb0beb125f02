package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.fuzz.SeedRun;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.Stall;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Offers, standbys and seats follow each voice server's lateness over the last minute, against its cell's. */
@Slow
class SlowMachineTest {
    private static final int LISTENERS = 120;

    private Show show;
    private List<SimNode> servers;
    private SimNode slow;

    @Test
    void aSlowServerLosesItsListenersAndItsPartAsAStandbyWithNoFrameMissed() {
        seat(100);
        assertThat(seatedOn(slow)).isGreaterThan(LISTENERS / 8);
        stall(slow, 30);
        show.run(20_000);

        assertThat(seatedOn(slow)).isZero();
        assertThat(show.phones).noneMatch(phone -> slow.node().name().equals(phone.machine.standby()));
        assertThat(show.phones).allMatch(phone -> phone.moves <= 1);
        assertThat(show.mostMissed()).isZero();
        assertThat(show.worstGapMs()).isLessThan(160);

        show.seat(40, 20);
        assertThat(slow.counter("listeners")).isZero();
    }

    @Test
    void listenersLeaveAtABoundedPace() {
        seat(48);
        stall(slow, 30);
        long most = 0;
        for (int second = 0; second < 20; second++) {
            long before = slow.counter("sent_away_total");
            show.run(1000);
            most = Math.max(most, slow.counter("sent_away_total") - before);
        }
        assertThat(most).isBetween(1L, 8L);
    }

    @Test
    void nobodyMovesWhenAllAreSlow() {
        seat(100);
        servers.forEach(server -> stall(server, 30));
        show.run(20_000);

        assertThat(servers).allMatch(server -> server.counter("lateness_ms") > 80);
        assertThat(show.count("sent_away_total")).isZero();
        assertThat(show.moves()).isZero();
    }

    @Test
    void aFewLongPausesCostAServerNoWeight() {
        seat(100);
        slow.process()
                .setStalls(LongStream.of(1, 4, 7)
                        .map(second -> show.world.nowNs() + second * SECOND)
                        .mapToObj(fromNs -> new Stall(fromNs, fromNs + 200 * MS))
                        .toList()
                        .stream());
        show.run(12_000);
        assertThat(slow.counter("weight_percent")).isEqualTo(100);
        assertThat(show.moves()).isZero();
    }

    @Test
    void aSlowSeatIsBetterThanNone() {
        seat(44);
        stall(slow, 60);
        show.run(20_000);
        assertThat(slow.counter("weight_percent")).isZero();

        show.seat(40, 20);
        assertThat(seatedOn(slow)).isGreaterThan(20);
    }

    @Test
    void aServerThatHasRecoveredGetsItsWeightBackSlowlyAndThenNewcomers() {
        show = new Show(Scale.of(1, 4, 100), 1);
        show.seat(8, 20);
        slow = show.nodes(Role.VOICE, 0).getFirst();
        stall(slow, 10);
        show.run(55_000);
        assertThat(slow.counter("weight_percent")).isZero();
        show.run(25_000);
        assertThat(slow.counter("weight_percent")).isBetween(20L, 80L);
        show.run(25_000);
        assertThat(slow.counter("weight_percent")).isEqualTo(100);

        show.seat(300, 20);
        assertThat(seatedOn(slow)).isGreaterThan(40);
    }

    /** About half of all seeds miss a limit, and a change to the servers' traffic shifts which. These four have. */
    @Test
    @KnownIssue("limits on slow machines")
    void aCellOfTheFinalKeepsItsLimitsOnMachinesWhoseTimeIsStolen() throws IOException {
        Scenario scenario = Scenario.read(Path.of("../scenarios/slow-machines.toml"));
        for (long seed : List.of(1, 104, 103, 13)) {
            SeedRun run = SeedRun.run(scenario.withSeed(seed));
            assertThat(run.violations())
                    .allMatch(line -> line.matches("(settled_gap_ms|concealed_ms_on_clean_links|standby_share) is .*"));
            assertThat(run.violations()).as("limits on slow machines").isEmpty();
        }
    }

    /** A hub that stalls between reading and ticking has not lost its feed, and must not tell its listeners so. */
    @Test
    void aStallInTheMiddleOfATurnMakesNobodyAskForCover() {
        show = new Show(Scale.of(1, 2, 100).with(new Servers(List.of(), 3, 0, 2)), 1);
        show.seat(20, 20);
        slow = show.serverOf(show.phones.getFirst());
        slow.process().setDatagramCostNs(1000);
        for (int i = 0; i < 5; i++) {
            slow.process().post(() -> slow.process().spend(41 * MS));
            show.run(307);
        }

        assertThat(show.count("covers_total")).isZero();
    }

    /** The roll call cannot see this. One overtaken datagram has made the link look lossy, so cover would be asked for only after 390 ms. */
    @Test
    void datagramsThatAServersHostHoldsUpCostUnder250Ms() {
        seat(100);
        Address from = slow.process().address();
        long[] heldUntilNs = {show.world.nowNs() + 100 * MS};
        show.accessNs =
                (sender, _) -> sender.equals(from) && heldUntilNs[0] - show.world.nowNs() > 80 * MS ? 50 * MS : 0;
        show.run(2000);

        heldUntilNs[0] = show.world.nowNs() + 300 * MS;
        show.accessNs = (sender, _) -> sender.equals(from) ? Math.max(0, heldUntilNs[0] - show.world.nowNs()) : 0;
        show.run(2000);

        assertThat(show.worstGapMs()).isLessThan(250);
        assertThat(show.mostMissed()).isZero();
    }

    /** Nearly all of its listeners report a queue, and ask for repairs. But it drains by itself, so its link is not full. */
    @Test
    void aServersHostThatAllButStopsNowAndThenThinsNobodyAndIsCoveredBriefly() {
        show = new Show(Scale.of(1, 4, 100), 1);
        show.fixBundle(3);
        show.seat(200, 20);
        show.run(8000);
        slow = show.serverOf(show.phones.getFirst());
        long owedEachSecond = 50 * seatedOn(slow);
        long coveredBefore = show.count("standby_deliveries_total");
        SlowHost host = new SlowHost(
                show.world,
                360_000,
                LongStream.range(0, 40)
                        .mapToObj(n -> new Stall(0, 30 * MS).laterBy(n / 8 * 5 * SECOND + n % 8 * 34 * MS)));
        show.accessNs = (from, _) -> from.equals(slow.process().address()) ? host.admit() : 0;
        show.run(25_000);

        assertThat(show.count("dropped_total:network_full")).isZero();
        assertThat(show.mostMissed()).isZero();
        assertThat(show.count("standby_deliveries_total") - coveredBefore).isLessThan(8 * owedEachSecond);
        assertThat(show.count("network_overruns_total")).isZero();
    }

    @Test
    void fewListenersReportTheStallsOfASlowMachine() {
        show = new Show(Scale.of(1, 1, 400), 1);
        show.fixBundle(3);
        show.seat(300, 20);
        slow = show.serverOf(show.phones.getFirst());
        stall(slow, 12);
        show.run(30_000);

        show.phones.forEach(Phone::startCounting);
        long heldUntilNs = show.world.nowNs() + 90 * MS;
        show.accessNs = (_, to) -> show.byAddress.containsKey(to) ? Math.max(0, heldUntilNs - show.world.nowNs()) : 0;
        show.run(600);

        assertThat(show.phones.stream().mapToLong(phone -> phone.sent).sum()).isLessThan(400);
    }

    @Test
    void aServerThatWasSlowTakesItsShareOfARush() {
        assertThat(joinsOfARush(12)).isGreaterThan(80);
    }

    @Test
    void oneThatIsStillSlowTakesNextToNone() {
        assertThat(joinsOfARush(30)).isLessThan(15);
    }

    /** At a server that turned slow 20 s before 500 came. */
    private long joinsOfARush(int slowSeconds) {
        seat(500);
        stall(slow, slowSeconds);
        show.run(20_000);
        assertThat(slow.counter("weight_percent")).isZero();
        servers.forEach(server -> server.process().setWorkNs(6 * MS));

        long before = slow.counter("joins_total");
        for (int n = 0; n < 500; n++) {
            show.phone(show.token("late" + n), ListenerOptions.DEFAULT, 20);
            show.run(3);
        }
        show.run(3000);
        assertThat(show.phones).allMatch(phone -> phone.played > 0);
        return slow.counter("joins_total") - before;
    }

    private void seat(int seatsPerServer) {
        show = new Show(Scale.of(1, 4, seatsPerServer), 1);
        show.seat(LISTENERS, 20);
        show.run(3000);
        servers = show.nodes(Role.VOICE, 0);
        slow = show.serverOf(show.phones.getFirst());
    }

    /** For 130 ms of each second, and at another moment on each server. That is too short for a listener to leave by itself. */
    private void stall(SimNode server, int seconds) {
        long startNs = show.world.nowNs() + show.nodes(Role.VOICE, 0).indexOf(server) * (250 * MS);
        server.process()
                .setStalls(LongStream.range(0, seconds)
                        .mapToObj(second -> new Stall(0, 130 * MS).laterBy(startNs + second * SECOND)));
    }

    private long seatedOn(SimNode server) {
        return show.phones.stream()
                .filter(phone -> show.serverOf(phone).equals(server))
                .count();
    }
}
