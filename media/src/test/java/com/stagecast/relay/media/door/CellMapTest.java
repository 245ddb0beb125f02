package com.stagecast.relay.media.door;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.door.Route;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CellMapTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final Catalog catalog = new Catalog(List.of());
    private final Set<String> dead = new HashSet<>();

    @BeforeEach
    void addSixCells() {
        for (int cell = 0; cell < 6; cell++) {
            catalog.append(new Cell("c" + cell, Cell.DEFAULT_WEIGHT, 0, "", ""));
            for (int server = 0; server < 40; server++) {
                catalog.append(server(cell, server, 0));
            }
        }
    }

    @Test
    void sharesABigRoomOutByWeight() {
        catalog.append(new Cell("c0", 300, 0, "", ""));
        catalog.append(new Cell("c1", 0, 0, "", ""));
        Map<String, Long> first = tally(orders(70_000, "c1").map(List::getFirst));

        assertThat(first).doesNotContainKey("c1");
        assertThat(first.remove("c0")).isCloseTo(30_000, withinPercentage(3));
        assertThat(first.values()).allSatisfy(count -> assertThat(count).isCloseTo(10_000, withinPercentage(3)));
    }

    @Test
    void spreadsThoseWhoPreferADeadCellOverAllTheOthers() {
        Map<String, Long> second = tally(orders(50_000, "c3").map(order -> order.get(order.indexOf("c3") + 1)));

        assertThat(second).hasSize(5);
        assertThat(second.values()).allSatisfy(count -> assertThat(count).isCloseTo(10_000, withinPercentage(3)));
    }

    @Test
    void givesEachSmallRoomOneHomeAndEachCellItsShareOfThem() {
        CellMap map = new CellMap(catalog, "");
        Map<String, Long> homes = tally(IntStream.range(0, 12_000).mapToObj(id -> {
            List<String> order = cells(map.refer(room(id), "", false, dead, random, Address.ipv4(1, 1)));
            assertThat(cells(map.refer(room(id), "", false, dead, random, Address.ipv4(1, 1))))
                    .isEqualTo(order);
            return order.getFirst();
        }));

        assertThat(homes.values()).allSatisfy(count -> assertThat(count).isCloseTo(2000, withinPercentage(8)));
    }

    @Test
    void namesNoCellThatTheRoomIsBarredFromAndNothingThatDrains() {
        catalog.append(new Cell("c1", Cell.DEFAULT_WEIGHT, 1, "", ""));
        IntStream.range(1, 40).forEach(server -> catalog.append(server(2, server, 1)));

        assertThat(new CellMap(catalog, "").refer(room(1, "c1", "c2"), "c0", true, dead, random, Address.ipv4(1, 1)))
                .containsExactly(new Route.Referral("c2", List.of(Address.ipv4(2, 0))));
    }

    @Test
    void namesItsOwnRegionFirstAndKeepsPlacesForOthers() {
        addFarCells(40);
        List<List<String>> orders = orders(6000, "").toList();
        assertThat(orders).allSatisfy(order -> {
            assertThat(order.subList(0, 3)).noneMatch(cell -> cell.startsWith("far"));
            assertThat(order.subList(3, 6)).allMatch(cell -> cell.startsWith("far"));
        });
        assertThat(tally(orders.stream().map(List::getFirst)).values())
                .hasSize(6)
                .allSatisfy(count -> assertThat(count).isCloseTo(1000, withinPercentage(10)));
    }

    @Test
    void namesAPreferredCellOfAnotherRegionFirst() {
        addFarCells(4);
        assertThat(orders(100, "far2")).allMatch(order -> order.getFirst().equals("far2"));
    }

    @Test
    void namesADeadCellLastEvenToThoseWhoPreferIt() {
        dead.add("c3");
        assertThat(orders(100, "c3")).allMatch(order -> order.getLast().equals("c3"));
    }

    private void addFarCells(int count) {
        for (int cell = 0; cell < count; cell++) {
            String name = "far" + cell;
            catalog.append(new Cell(name, Cell.DEFAULT_WEIGHT, 0, "", ""));
            catalog.append(new Node(
                    name + "-0",
                    List.of(Role.VOICE),
                    name,
                    Lane.A,
                    false,
                    "far",
                    "",
                    Address.ipv4(100 + cell, 1),
                    8000,
                    0));
        }
    }

    private Stream<List<String>> orders(int listeners, String preferredCell) {
        CellMap map = new CellMap(catalog, "");
        return IntStream.range(0, listeners)
                .mapToObj(_ -> cells(map.refer(room(1), preferredCell, true, dead, random, Address.ipv4(1, 1))));
    }

    private static List<String> cells(List<Route.Referral> referrals) {
        return referrals.stream().map(Route.Referral::cell).toList();
    }

    private static Map<String, Long> tally(Stream<String> cells) {
        return cells.collect(groupingBy(cell -> cell, counting()));
    }

    private static Room room(long id, String... cells) {
        return new Room(id, "room", List.of(cells), 0, 1, false, Floor.FREE);
    }

    private static Node server(int cell, int index, long drainByMs) {
        Address address = Address.ipv4(cell, index);
        return new Node(
                cell + "-" + index, List.of(Role.VOICE), "c" + cell, Lane.A, false, "", "", address, 8000, drainByMs);
    }
}
