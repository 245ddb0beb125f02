package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.cells.Show.tally;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.system.cells.Show.Fan;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Where listeners land as rooms grow, and what their number costs the roles that must not feel it. */
class GrowthTest {
    private static final String QUIET = "quiet";

    @Test
    void keepsEachSmallRoomOnOneServerAndOneStandby() {
        Show show = new Show(Scale.of(3, 4, 1000), 1);
        List<List<Fan>> rooms = IntStream.range(0, 20)
                .mapToObj(room -> {
                    show.cluster.ok(new Write.CreateRoom("room-" + room));
                    show.runFor(50 * MS);
                    return show.join(8, "room-" + room, "");
                })
                .toList();
        show.runFor(3 * SECOND);

        for (List<Fan> room : rooms) {
            assertThat(tally(room, Seating::server)).hasSize(1);
            assertThat(room.stream().map(fan -> fan.machine.standby()).distinct())
                    .doesNotContainNull()
                    .hasSize(1);
        }
        assertThat(tally(rooms.stream().map(List::getFirst).toList(), Seating::server))
                .hasSizeGreaterThan(7);
    }

    @Test
    void spreadsARoomThatSuddenlyGrowsOverEveryCellAndServer() {
        Show show = new Show(Scale.of(3, 3, 1000), 1);
        show.cluster.ok(new Write.CreateRoom(QUIET));
        List<Fan> fans = new ArrayList<>();
        for (int step = 0; step < 30; step++) {
            fans.addAll(show.join(100, QUIET, ""));
            show.runFor(50 * MS);
        }
        show.runFor(500 * MS);

        assertThat(tally(fans, Seating::server).values()).hasSize(9).allMatch(count -> count > 150 && count < 600);
    }

    @Test
    void refusesWithADelayWhenFullAndFillsSeatsAsTheyComeFree() {
        Show show = new Show(Scale.of(2, 2, 10), 1);
        List<Fan> seated = show.seat(40, "");
        List<Fan> waiting = show.join(400, "");
        show.runFor(5 * SECOND);
        assertThat(waiting).allMatch(fan -> fan.seat() == null && fan.refusals > 0 && fan.refusals < 20);
        assertThat(seated).allMatch(fan -> fan.hears() && fan.machine.stats().lost() == 0);

        seated.forEach(Fan::leave);
        show.runFor(2 * SECOND);
        assertThat(waiting).filteredOn(Fan::hears).hasSize(40);
    }

    @Test
    @Slow
    void asksNoMoreOfTheRegistryBrokersAndRoomServersOfFiftyCellsForTenTimesTheListeners() {
        Show show = new Show(Scale.of(50, 2, 1000), 1);
        Map<Address, Role> roles = new HashMap<>();
        show.rig.nodes().forEach(node -> node.roles().forEach(role -> roles.put(node.addressOf(role), role)));
        Map<Role, Long> bytes = new EnumMap<>(Role.class);
        show.cluster.world().setNetwork((from, to, datagram, arrive) -> {
            boolean isOfClient = !roles.containsKey(from) || !roles.containsKey(to);
            for (Address end : List.of(from, to)) {
                Role role = roles.get(end);
                if (role != null && (role != Role.VOICE || isOfClient)) {
                    bytes.merge(role, (long) datagram.length, Long::sum);
                }
            }
            arrive.accept(MS / 10);
        });
        List<Map<Role, Long>> work = new ArrayList<>();
        List<Map<Role, Long>> workOfJoins = new ArrayList<>();
        for (int perCell : List.of(2, 18)) {
            bytes.clear();
            List<Fan> fans = IntStream.rangeClosed(1, 50)
                    .mapToObj(cell -> show.join(perCell, "cell-" + cell))
                    .flatMap(List::stream)
                    .toList();
            show.runFor(2 * SECOND);
            assertThat(fans).allMatch(Fan::hears);
            workOfJoins.add(Map.copyOf(bytes));
            bytes.clear();
            show.runFor(2 * SECOND);
            work.add(Map.copyOf(bytes));
        }

        assertThat(work.getLast().get(Role.VOICE))
                .as("the bytes between voice servers and their clients")
                .isGreaterThan(9 * work.getFirst().get(Role.VOICE));
        for (Role role : List.of(Role.REGISTRY, Role.BROKER, Role.DIRECTORY)) {
            assertThat(work.getLast().get(role))
                    .as("%s", role)
                    .isLessThan(work.getFirst().get(role) * 21 / 20);
        }
        // Only a cell's own directory hears of a join.
        for (Role role : List.of(Role.REGISTRY, Role.BROKER)) {
            assertThat(workOfJoins.getLast().get(role))
                    .as("%s in joins", role)
                    .isLessThan(work.getFirst().get(role) * 21 / 20);
        }
    }
}
