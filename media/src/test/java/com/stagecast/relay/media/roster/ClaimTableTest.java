package com.stagecast.relay.media.roster;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.directory.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ClaimTableTest {
    @Test
    void keepsEachSeatsClaimsInOrderWhicheverIsReleased() {
        Random random = new Random(1);
        ClaimTable table = new ClaimTable();
        List<Claim> held = new ArrayList<>();
        for (int step = 0; step < 5000; step++) {
            Seat seat = new Seat(random.nextInt(2), "fan" + random.nextInt(3));
            if (random.nextInt(24) >= held.size()) {
                held.add(new Claim(seat, 1 + random.nextInt(100), Claim.Kind.SEATED, Claim.State.HELD, null));
                table.add(held.getLast());
            } else {
                table.remove(held.remove(random.nextInt(held.size())));
            }

            List<Claim> expected =
                    held.stream().filter(claim -> claim.seat().equals(seat)).toList();
            assertThat(table.on(seat)).isEqualTo(expected);
            assertThat(table.highestGeneration(seat))
                    .isEqualTo(expected.stream()
                            .mapToLong(claim -> claim.generation)
                            .max()
                            .orElse(0));
            assertThat(table.seats())
                    .containsExactlyInAnyOrderElementsOf(
                            held.stream().map(Claim::seat).distinct().toList());
        }
    }
}
