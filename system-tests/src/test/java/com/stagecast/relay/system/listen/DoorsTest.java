package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six cells in three regions, and listeners who prefer no cell. */
class DoorsTest {
    private final Show show =
            new Show(new Scale(6, 2, 500, List.of("east", "west", "north"), 0, 0, 0, Servers.DEFAULT), 1);
    private final List<SimNode> westernDoors = show.nodes(Role.VOICE, 1);

    @Test
    void keepListenersInTheirRegionAndShareThemAmongItsCells() {
        List<Phone> crowd = arrive(300);
        show.run(1000);

        assertThat(crowd)
                .extracting(phone -> show.serverOf(phone).node().region())
                .containsOnly("west");
        assertThat(crowd).extracting(phone -> phone.machine.seating().cell()).contains(show.cell(1), show.cell(4));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sendNobodyToADeadCellUntilItIsBackThoughTheRegistryIsDown(boolean bridgesDieToo) {
        show.cluster.nodes(Role.REGISTRY).forEach(show::kill);
        List<SimNode> dead = new ArrayList<>(show.nodes(Role.VOICE, 4));
        dead.addAll(bridgesDieToo ? show.nodes(Role.BRIDGE, 4) : List.of());
        dead.forEach(show::kill);
        show.run(2500);

        assertThat(questionsToCellWhileACrowdArrives(4)).isZero();

        dead.forEach(node -> show.cluster.fleet().start(node.node()));
        show.run(3000);
        assertThat(questionsToCellWhileACrowdArrives(4)).isPositive();
    }

    @Test
    void doNotTakeACellThatHasLostOneLaneForDead() {
        show.kill(show.nodes(Role.BRIDGE, 4).getFirst());
        show.run(2500);

        assertThat(questionsToCellWhileACrowdArrives(4)).isPositive();
    }

    @Test
    void nameOtherRegionsToWhichListenersGoWhenTheirOwnIsLostWithEveryDoorOfTheirUrl() {
        List<Phone> crowd = arrive(200);
        show.run(2000);

        for (int cell : List.of(1, 4)) {
            show.nodes(Role.VOICE, cell).forEach(show::kill);
            show.nodes(Role.BRIDGE, cell).forEach(show::kill);
        }
        show.run(4000);

        assertThat(crowd).allMatch(phone -> show.serverOf(phone).isAlive());
        assertThat(show.worstGapMs()).isLessThan(1500);
    }

    private int questionsToCellWhileACrowdArrives(int cell) {
        List<Address> doors = show.nodes(Role.VOICE, cell).stream()
                .map(door -> door.node().addressOf(Role.VOICE))
                .toList();
        List<Address> asked = new ArrayList<>();
        show.loses = (_, to, datagram) -> {
            if (datagram[0] == Datagram.LOCATE && doors.contains(to)) {
                asked.add(to);
            }
            return false;
        };
        List<Phone> crowd = arrive(300);
        show.run(1000);
        assertThat(crowd).allMatch(phone -> phone.played > 0);
        return asked.size();
    }

    private List<Phone> arrive(int count) {
        return IntStream.range(0, count)
                .mapToObj(_ ->
                        show.phoneAt(westernDoors, show.token("fan" + show.phones.size()), ListenerOptions.DEFAULT, 20))
                .toList();
    }
}
