package com.stagecast.relay.system.listen;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Newcomers to a cell whose servers read their audio 70 ms late, as on one machine that is short of cores. */
class LateServerTest {
    private final Show show = new Show(1, 2, 1);
    private long waited;

    @Test
    void hearWithinASecondIfTheySoonCatchUp() {
        assertThat(newcomersAfterASecond(120, 100)).allMatch(phone -> phone.played > 0);
    }

    @Test
    void hearWithinASecondThoughTheServersStayLate() {
        assertThat(newcomersAfterASecond(120, 1000))
                .as("newcomers after a second")
                .allMatch(phone -> phone.played > 0);
    }

    @Test
    void alsoOnceLargerBundlesHaveNotHelpedAndJoinsAreRationed() {
        assertThat(newcomersAfterASecond(1500, 1000)).allMatch(phone -> phone.played > 0);
        assertThat(waited).as("hellos that had to wait").isPositive();
    }

    private List<Phone> newcomersAfterASecond(long lateSinceMs, long lateForMs) {
        show.seat(20, 10);
        List<Address> servers = show.nodes(Role.VOICE, 0).stream()
                .map(server -> server.process().address())
                .toList();
        long untilNs = show.world.nowNs() + (lateSinceMs + lateForMs) * MS;
        show.delayNs = (_, to) -> servers.contains(to) && show.world.nowNs() < untilNs ? 70 * MS : MS / 10;
        show.run(lateSinceMs);

        List<Phone> newcomers = IntStream.range(0, 20)
                .mapToObj(n -> show.phone(show.token("newcomer" + n), ListenerOptions.DEFAULT, 10))
                .toList();
        long largestBundles = 0;
        for (int ms = 0; ms < 1000; ms += 10) {
            show.run(10);
            waited += show.count("joins_waiting");
            largestBundles = Math.max(largestBundles, show.count("frames_per_datagram"));
        }
        assertThat(largestBundles).as("the two servers found themselves late").isGreaterThan(2);
        return newcomers;
    }
}
