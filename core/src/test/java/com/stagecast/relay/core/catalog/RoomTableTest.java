package com.stagecast.relay.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RoomTableTest {
    /** Their order in UTF-8 is not their order in UTF-16. */
    private static final List<String> LETTERS = List.of("a", "b", "?", "é", "語", "\uff21", "😀");

    private final Random random = new Random(1);
    private final NavigableMap<String, Room> model = new TreeMap<>();
    private final RoomTable table = new RoomTable.Builder().build();
    private long version;

    @Test
    void behavesAsASortedMapWhileItGrowsAndEmpties() {
        for (int endingPercent : new int[] {10, 50, 99, 10}) {
            change(20_000, endingPercent);

            assertThat(List.copyOf(table)).isEqualTo(List.copyOf(model.values()));
            assertThat(table.assigned())
                    .isEqualTo(model.values().stream()
                            .filter(room -> !room.cells().isEmpty())
                            .toList());
            assertThat(table).hasSize(model.size());
            assertThat(model.values()).allMatch(room -> room.equals(table.get(room.id())));
            assertThat(table.weight())
                    .isEqualTo(model.values().stream().mapToLong(Weight::of).sum());
        }
    }

    @Test
    void aCopyStaysAsItWasTaken() {
        change(5000, 10);
        List<Room> then = List.copyOf(model.values());
        RoomTable copy = table.copy();
        change(5000, 50);

        assertThat(List.copyOf(copy)).isEqualTo(then);
        assertThat(then).allMatch(room -> room.equals(copy.get(room.id())));
    }

    @Test
    void keepsTheFloorsOfMoreRoomsThanItLeavesUnpacked() {
        List<Room> rooms = LongStream.rangeClosed(1, 50_000)
                .mapToObj(id -> new Room(id, "room-%05d".formatted(id), List.of(), 1, 2, false, Floor.FREE))
                .toList();
        List<Room> granted = rooms.stream()
                .map(room -> room.with(new Floor(room.id(), "ann", false)))
                .toList();

        rooms.forEach(table::put);
        granted.forEach(table::put);

        assertThat(List.copyOf(table.copy())).isEqualTo(granted);
        assertThat(granted).allMatch(room -> room.equals(table.get(room.name())) && room.equals(table.get(room.id())));
    }

    @Test
    void isBuiltFromRoomsInAnyOrder() {
        change(5000, 10);
        List<Room> shuffled = new ArrayList<>(model.values());
        Collections.shuffle(shuffled, random);
        RoomTable built = Records.of(shuffled.stream()).rooms;

        assertThat(List.copyOf(built)).isEqualTo(List.copyOf(model.values()));
        assertThat(shuffled).allMatch(room -> room.equals(built.get(room.id())) && room.equals(built.get(room.name())));
        assertThat(built.assigned()).isEqualTo(table.assigned().toList());
        assertThat(built.weight()).isEqualTo(table.weight());
    }

    @Test
    void halfASurrogatePairNamesNoRoom() {
        table.put(new Room(1, "?", List.of(), 1, 2, false, Floor.FREE));

        assertThat(table.get("\ud83d")).isNull();
    }

    private void change(int steps, int endingPercent) {
        for (int step = 0; step < steps; step++) {
            String name = random.ints(1 + random.nextInt(4), 0, LETTERS.size())
                    .mapToObj(LETTERS::get)
                    .collect(Collectors.joining());
            Room old = model.get(name);
            assertThat(table.get(name)).isEqualTo(old);
            Iterator<Room> after = table.after(name);
            assertThat(after.hasNext() ? after.next().name() : null).isEqualTo(model.higherKey(name));
            if (random.nextInt(100) < endingPercent) {
                assertThat(table.end(name)).isEqualTo(model.remove(name));
                assertThat(table.get(old == null ? 0 : old.id())).isNull();
            } else {
                Floor floor = new Floor(++version, "speaker-" + step, random.nextBoolean());
                Room room = old == null
                        ? new Room(version, name, List.of("east"), 1, 2, false, floor)
                        : old.with(floor).with(new Notice(version, step));
                room = room.withCells(random.nextBoolean() ? List.of("east") : List.of());
                table.put(room);
                model.put(name, room);
            }
        }
    }
}
