package com.stagecast.relay.media.roster;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One full cell, whose doors see its loads as they were at the last report. */
class PlacementTest {
    private static final int SERVERS = 40;
    private static final int SEATS = 8000;

    /** 70,000 joins a second, and a report every 200 ms. */
    private static final int JOINS_PER_REPORT = 14_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final int[] seated = new int[SERVERS];
    private int worstBurst;

    @Test
    void spreadsAStampedeEvenlyAndAtAnEvenRate() {
        arrive(1, 200_000);

        assertThat(loads().getMin()).isGreaterThan(4750);
        assertThat(loads().getMax()).isLessThan(5250);
        assertThat(worstBurst).isLessThan(JOINS_PER_REPORT / SERVERS * 5 / 4);
    }

    @Test
    void favoursOneEmptyServerWithoutSwampingIt() {
        Arrays.fill(seated, 1, SERVERS, 5000);
        arrive(1, 70_000);

        assertThat(seated[0]).isGreaterThan(2 * (seated[1] - 5000));
        assertThat(worstBurst).isLessThan(3 * JOINS_PER_REPORT / SERVERS);
    }

    @Test
    void keepsASmallRoomOnOneServerAndWidensItAsItGrows() {
        Placement placement = report();
        assertThat(List.of(0, 63, 64, 640, 100_000))
                .map(listeners -> IntStream.range(0, 2000)
                        .mapToObj(_ -> placement.pick(1, listeners, 1, random))
                        .distinct()
                        .count())
                .containsExactly(1L, 1L, 2L, 11L, 40L);
    }

    @Test
    void dealsSmallRoomsRoundTheServersAndMovesOnlyThoseOfAFullOne() {
        Placement before = report();
        seated[7] = SEATS;
        Placement after = report();
        int[] rooms = new int[SERVERS];
        for (long room = 1; room <= 10_000; room++) {
            List<Node> order = before.pick(room, 0, 2, random);
            rooms[index(order.getFirst())]++;
            assertThat(after.pick(room, 0, 1, random)).containsExactly(order.get(index(order.getFirst()) == 7 ? 1 : 0));
        }
        assertThat(Arrays.stream(rooms)).allMatch(count -> count > 190 && count < 310);
    }

    @Test
    void offersNothingWhenEverySeatIsTaken() {
        Arrays.fill(seated, SEATS);
        assertThat(report().pick(1, 0, 3, random)).isEmpty();
    }

    private void arrive(long room, int listeners) {
        for (int done = 0; done < listeners; done += JOINS_PER_REPORT) {
            Placement placement = report();
            int[] before = seated.clone();
            for (int i = done; i < Math.min(listeners, done + JOINS_PER_REPORT); i++) {
                seated[index(placement.pick(room, listeners, 1, random).getFirst())]++;
            }
            IntStream.range(0, SERVERS).forEach(i -> worstBurst = Math.max(worstBurst, seated[i] - before[i]));
        }
    }

    private IntSummaryStatistics loads() {
        return Arrays.stream(seated).summaryStatistics();
    }

    private Placement report() {
        return new Placement(IntStream.range(0, SERVERS)
                .mapToObj(i -> new Placement.Server(server(i), SEATS - seated[i]))
                .toList());
    }

    private static Node server(int index) {
        return new Node(
                "voice-" + index, List.of(Role.VOICE), "one", Lane.A, false, "", "", Address.ipv4(1, index), SEATS, 0);
    }

    private static int index(Node server) {
        return server.address().port();
    }
}
