package com.stagecast.relay.control.directory;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.directory.Seat;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeatRowsTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void holdsWhatAMapWouldThroughGrowthAndShrinkage(long seed) {
        Random random = new Random(seed);
        SeatRows rows = new SeatRows(2);
        Map<Seat, Long> model = new HashMap<>();
        for (int step = 1; step <= 80_000; step++) {
            int number = random.nextInt(1500);
            Seat seat = new Seat(1 + random.nextInt(3), "é".repeat(number % 60) + number);
            int row = rows.find(seat);
            assertThat(row == SeatRows.NONE ? null : rows.get(row, 1)).isEqualTo(model.get(seat));
            if (random.nextInt(100) < (step / 20_000 % 2 == 0 ? 80 : 1)) {
                row = rows.findOrAdd(seat);
                assertThat(rows.get(row, 1)).isEqualTo(model.getOrDefault(seat, 0L));
                rows.set(row, 1, step);
                model.put(seat, (long) step);
            } else if (model.remove(seat) != null) {
                rows.remove(row);
            }
            if (step % 7000 == 0) {
                assertThat(Arrays.stream(rows.rows()).mapToObj(rows::seat).collect(Collectors.toSet()))
                        .isEqualTo(model.keySet());
                rows.rowsOf(seat.room()).forEach(rows::remove);
                model.keySet().removeIf(each -> each.room() == seat.room());
                assertThat(rows.size()).isEqualTo(model.size());
                assertThat(rows.rooms())
                        .isEqualTo(model.keySet().stream().map(Seat::room).collect(Collectors.toSet()));
            }
        }
    }

    @Test
    void aCopyForASnapshotIsUntouchedByLaterChanges() {
        Assignments assignments = new Assignments();
        Seat ana = new Seat(1, "ana");
        assignments.raise(ana.at(5));
        List<Seat.At> copy = assignments.all();

        assignments.raise(ana.at(6));

        assertThat(copy).containsExactly(ana.at(5));
    }
}
