package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A rejoin as rented machines have shown it. Every server's speed changes from moment to moment, and one takes in so few of its
 * clients' datagrams that they queue for a second, while it looks idle to the others.
 */
@Slow
class SlowWayInTest {
    private static final int LISTENERS = 800;

    private final Show show = new Show(Scale.of(1, 8, 200), 1);
    private final Random random = new Random(1);
    private long wayInFreeNs;

    @ParameterizedTest
    @CsvSource({"false, 2700", "true, 2000"})
    void allHearSoonAndGoOnHearing(boolean resumes, int withinMs) {
        List<Phone> before = show.seat(LISTENERS, 20);
        List<SimNode> servers = show.nodes(Role.VOICE, 0);
        servers.forEach(server -> waver(server.process()));
        slowDownWayInto(servers.getFirst().process().address());
        List<Phone> crowd = new ArrayList<>();
        for (Phone phone : before) {
            phone.process.kill();
            ListenerOptions options = ListenerOptions.DEFAULT.restoring(resumes ? phone.machine.resumption() : "");
            crowd.add(show.phone(show.token("fan" + crowd.size()), options, 20));
        }
        crowd.forEach(phone -> phone.onPlay = _ -> {
            if (phone.played == 1) {
                phone.onPlay = _ -> {};
                show.world.after(0, phone::startCounting);
            }
        });

        show.run(withinMs);
        assertThat(crowd.stream().filter(phone -> phone.played == 0).count()).isZero();
        show.run(2000);
        assertThat(crowd.stream().mapToLong(Phone::gapMs).max().orElseThrow()).isLessThan(500);
    }

    /** The server still takes its turns at the usual pace, but it loses its feed, so that none of them can end in a seat. */
    @Test
    void aServerWhoseOwnCellReachesItLateDoesNotHoldUpItsShareOfTheCrowd() {
        show.seat(LISTENERS, 20).forEach(phone -> phone.process.kill());
        List<SimNode> servers = show.nodes(Role.VOICE, 0);
        servers.forEach(server -> waver(server.process()));
        Address late = servers.getFirst().process().address();
        long lagsFromNs = show.world.nowNs() + 600 * MS;
        show.delayNs =
                (_, to) -> MS / 10 + (to.equals(late) ? Math.clamp(show.world.nowNs() - lagsFromNs, 0, 700 * MS) : 0);
        List<Phone> crowd = IntStream.range(0, LISTENERS)
                .mapToObj(n -> show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, 20))
                .toList();

        show.run(3000);

        assertThat(crowd.stream().filter(phone -> phone.played == 0).count()).isZero();
    }

    private void waver(SimProcess server) {
        server.setLoad(0.3);
        server.setWorkNs(random.nextLong(2 * MS, 12 * MS));
        show.world.after(150 * MS, () -> waver(server));
    }

    private void slowDownWayInto(Address server) {
        long lagsFromNs = show.world.nowNs() + 900 * MS;
        show.accessNs = (from, to) -> {
            if (!to.equals(server)) {
                return from.equals(server) && show.world.nowNs() >= lagsFromNs ? 50 * MS : 0;
            }
            wayInFreeNs = Math.max(wayInFreeNs, show.world.nowNs()) + 3 * MS;
            return wayInFreeNs - show.world.nowNs();
        };
    }
}
