package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.cell.RoomServer;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** In a rush, the seats of silent listeners are offered in case those are rejoining. They are of no use to anybody else. */
class DesertedSeatsTest {
    private static final int CROWD = 90;

    private Show show = new Show(Scale.of(2, 3, 30), 1);

    @Test
    void theListenersOfALostCellDoNotGoOnTryingThem() {
        for (int n = 0; n < CROWD; n++) {
            show.phone(show.token("displaced" + n), ListenerOptions.DEFAULT.preferring(show.cell(1)), 20);
        }
        silenceHalfOfACell();

        show.nodes(Role.VOICE, 1).forEach(show::kill);
        show.run(4000);

        // Those who are queued for a free seat that goes to another still ask the directory.
        assertThat(show.count("commits_failed_total:seat_lost")).isLessThan(2 * CROWD);
    }

    @Test
    void norDoesANewcomerWhoHasBeenRefusedOne() {
        silenceHalfOfACell();
        show.nodes(Role.VOICE, 1).forEach(show::kill);

        for (int n = 0; n < CROWD; n++) {
            show.phone(show.token("newcomer" + n), ListenerOptions.DEFAULT, 20);
        }
        show.run(4000);

        // One try and one guess for each.
        assertThat(show.count("commits_failed_total:seat_lost")).isBetween(1L, 2L * CROWD);
    }

    @Test
    void theirOwnListenersAreNotRefusedThemByANewLeaderOfTheDirectory() {
        show = new Show(Scale.of(1, 3, 30), 1);
        List<Phone> before = show.seat(CROWD, 20);
        show.nodes(Role.VOICE, 0).forEach(server -> server.process().setWorkNs(5 * Timing.MS));
        before.forEach(phone -> phone.process.kill());
        // One server's reports reach the new leader after the others' joins.
        Address late = show.nodes(Role.VOICE, 0).getFirst().node().addressOf(Role.VOICE);
        List<SimNode> members = show.nodes(Role.DIRECTORY, 0);
        show.delayNs = (from, to) -> from.equals(late) && isOneOf(members, to) ? 150 * Timing.MS : Timing.MS / 10;
        members.stream()
                .filter(member -> member.machine(RoomServer.class).isLeader())
                .forEach(show::kill);

        List<Phone> again = IntStream.range(0, CROWD)
                .mapToObj(n -> show.phone(show.token("fan" + n), ListenerOptions.DEFAULT, 20))
                .toList();
        show.run(3000);

        assertThat(show.count("commits_failed_total:seat_lost")).isZero();
        assertThat(again).allMatch(phone -> phone.played > 0);
    }

    private static boolean isOneOf(List<SimNode> members, Address address) {
        return members.stream()
                .anyMatch(member -> member.node().addressOf(Role.DIRECTORY).equals(address));
    }

    private void silenceHalfOfACell() {
        show.seat(60, 20).stream().limit(45).forEach(phone -> phone.offline = true);
        show.nodes(Role.VOICE, 0).forEach(server -> server.process().setWorkNs(5 * Timing.MS));
        show.run(1500);
    }
}
