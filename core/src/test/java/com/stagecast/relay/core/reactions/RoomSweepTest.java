package com.stagecast.relay.core.reactions;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoomSweepTest {
    @ParameterizedTest
    @CsvSource({"1, 10", "7, 10", "95, 10", "2000, 10", "10000, 2"})
    void eachRoomHasItsTurnOnceASecondWithinTheBudget(int count, int turns) {
        NavigableSet<Long> rooms =
                LongStream.rangeClosed(1, count).boxed().collect(Collectors.toCollection(TreeSet::new));
        RoomSweep sweep = new RoomSweep(2000);
        Map<Long, Integer> visits = new TreeMap<>();

        for (long nowNs = 0; nowNs < 10 * Timing.SECOND; ) {
            nowNs = sweep.onTick(rooms, nowNs, room -> visits.merge(room, 1, Integer::sum));
        }

        assertThat(visits).hasSize(count);
        assertThat(visits.values()).containsOnly(turns);
    }
}
