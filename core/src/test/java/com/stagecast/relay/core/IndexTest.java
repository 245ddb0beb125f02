package com.stagecast.relay.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IndexTest {
    /** All have one hash code, and so do any two strings made of as many of them. */
    private static final List<String> TWINS = List.of("Aa", "BB");

    private record Guest(String name, int visit) {}

    @Test
    void behavesAsAMapWhileItGrowsAndShrinks() {
        Random random = new Random(1);
        Index<String, Guest> index = new Index<>(Guest.class, Guest::name);
        Map<String, Guest> map = new HashMap<>();
        for (int step = 0; step < 40_000; step++) {
            String name = TWINS.get(random.nextInt(2)) + TWINS.get(random.nextInt(2)) + random.nextInt(100);
            Guest guest = new Guest(name, random.nextInt(2));
            if (step / 5000 % 2 == 0 && random.nextBoolean()) {
                index.put(guest);
                map.put(name, guest);
            } else {
                index.remove(guest);
                map.remove(name, guest);
            }
            assertThat(index.get(name)).isEqualTo(map.get(name));
            if (step % 1000 == 0) {
                assertThat(index.stream()).containsExactlyInAnyOrderElementsOf(map.values());
            }
        }
    }
}
