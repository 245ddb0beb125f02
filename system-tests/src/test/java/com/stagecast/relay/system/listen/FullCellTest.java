package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The stampede of {@code stampede-full-cell.toml} in small: five eighths of the seats are taken, and joins are so slow that a
 * plain rejoin takes 3.4 s, as it did at full size. New servers start as slowly as they did there.
 */
class FullCellTest {
    private static final int LISTENERS = 1000;
    private static final long WORK_NS = 12 * MS;
    private static final long PORTS_OPEN_NS = 2 * SECOND;
    private static final long COLD_NS = 1500 * MS;

    private Show show = new Show(Scale.of(1, 8, 200), 1);

    @Test
    @Slow
    void rejoinsWithinFiveSeconds() {
        assertThat(rejoinMs(0)).isLessThanOrEqualTo(5000);
    }

    @Test
    @KnownIssue("the last listener's wait")
    void alsoWhileHalfOfItsServersAreReplaced() {
        assertThat(rejoinMs(4)).as("the last listener's wait").isLessThanOrEqualTo(5000);
    }

    /** Rented machines differ by half in speed, and each now and then stands nearly still. Together they have 2.4 s of work. */
    @Test
    @Slow
    void serversOfUnevenSpeedFinishTogether() {
        show.seat(LISTENERS, 20).forEach(phone -> phone.process.kill());
        List<SimNode> servers = show.nodes(Role.VOICE, 0);
        for (int n = 0; n < servers.size(); n++) {
            SimProcess server = servers.get(n).process();
            long workNs = n < 2 ? 9 * MS : 5 * MS;
            server.setWorkNs(workNs);
            show.world.after(n * 200L * MS, () -> server.setWorkNs(5 * workNs));
            show.world.after((n + 1) * 200L * MS, () -> server.setWorkNs(workNs));
        }

        assertThat(msUntilAllHear(_ -> ListenerOptions.DEFAULT)).isLessThanOrEqualTo(3000);
    }

    @Test
    @Slow
    void aCrowdThatReturnsDoesNotWaitForTheSeatsThatItLeftBehind() {
        leaveSeatsBehind("fan");

        assertThat(msUntilAllHear(_ -> ListenerOptions.DEFAULT)).isLessThanOrEqualTo(3000);
    }

    /** The cell has the seats, but only once those of the sessions that were left behind no longer count. */
    @Test
    @Slow
    void norDoesItInACellThatItNearlyFills() {
        show = new Show(Scale.of(1, 8, 130), 1);
        leaveSeatsBehind("fan");

        assertThat(msUntilAllHear(_ -> ListenerOptions.DEFAULT)).isLessThanOrEqualTo(3500);
    }

    /** Until those seats expire, their listeners cannot be told from ones whose pings are lost. */
    @Test
    @Slow
    void anotherCrowdGetsTheFreeSeatsAtOnceAndThoseLeftBehindAsTheyExpire() {
        leaveSeatsBehind("early");
        show.world.after(
                3 * SECOND,
                () -> assertThat(show.phones.subList(LISTENERS, 2 * LISTENERS))
                        .filteredOn(phone -> phone.played > 0)
                        .hasSizeGreaterThanOrEqualTo(8 * 200 - LISTENERS));

        assertThat(msUntilAllHear(_ -> ListenerOptions.DEFAULT)).isLessThanOrEqualTo(6000);
    }

    @Test
    @Slow
    void appsThatResumeDoNotWaitForTheServersThatReplaceHalfOfTheCell() {
        List<Phone> before = show.seat(LISTENERS, 20);
        before.forEach(phone -> phone.process.kill());
        show.nodes(Role.VOICE, 0).subList(0, 4).forEach(this::replace);

        assertThat(msUntilAllHear(n ->
                        ListenerOptions.DEFAULT.restoring(before.get(n).machine.resumption())))
                .isLessThan(2000);
    }

    private void leaveSeatsBehind(String names) {
        IntStream.range(0, LISTENERS).forEach(n -> show.phone(show.token(names + n), ListenerOptions.DEFAULT, 20));
        show.run(4000);
        show.phones.forEach(phone -> phone.process.kill());
        show.nodes(Role.VOICE, 0).forEach(server -> server.process().setWorkNs(5 * MS));
    }

    private long rejoinMs(int replaced) {
        show.seat(LISTENERS, 20).forEach(phone -> phone.process.kill());
        List<SimNode> servers = show.nodes(Role.VOICE, 0);
        servers.forEach(server -> server.process().setWorkNs(WORK_NS * 6 / 10));
        servers.subList(0, replaced).forEach(this::replace);
        return msUntilAllHear(_ -> ListenerOptions.DEFAULT);
    }

    private long msUntilAllHear(IntFunction<ListenerOptions> options) {
        List<Phone> crowd = IntStream.range(0, LISTENERS)
                .mapToObj(n -> show.phone(show.token("fan" + n), options.apply(n), 20))
                .toList();
        long waitedMs = 0;
        for (; crowd.stream().anyMatch(phone -> phone.played == 0); waitedMs += 100) {
            assertThat(waitedMs).as("all hear in the end").isLessThan(15_000);
            show.run(100);
        }
        return waitedMs;
    }

    private void replace(SimNode server) {
        show.kill(server);
        show.world.after(PORTS_OPEN_NS, () -> {
            show.cluster.fleet().start(server.node());
            server.process().setWorkNs(3 * WORK_NS);
            show.world.after(COLD_NS, () -> server.process().setWorkNs(WORK_NS));
        });
    }
}
