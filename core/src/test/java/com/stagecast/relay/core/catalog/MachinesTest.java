package com.stagecast.relay.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachinesTest {
    /** Each letter is a server of 100 seats on that machine. The last one stands by for 10 listeners of each other. */
    @ParameterizedTest
    @CsvSource({
        "abcdef, true, 120, 10",
        "abc, true, 150, 10",
        "aabc, true, 200, 20",
        "bcaa, true, 134, 10",
        "aabb, false, 200, 10",
        "aaa, false, 150, 10",
        "ab, false, 200, 0",
        "a, false, 100, 0"
    })
    void theReserveIsForTheLargestMachineIfThereAreThree(String layout, boolean reserve, int seats, int loss) {
        List<Node> servers = IntStream.range(0, layout.length())
                .mapToObj(i -> server(i, layout.substring(i, i + 1)))
                .toList();
        Machines machines = new Machines(servers);

        assertThat(machines.hasReserve()).isEqualTo(reserve);
        assertThat(machines.seatsWithReserve(servers.getLast())).isEqualTo(seats);
        assertThat(machines.worstLoss(servers.subList(0, servers.size() - 1).stream()
                        .collect(Collectors.toMap(Function.identity(), _ -> 10))))
                .isEqualTo(loss);
    }

    private static Node server(int index, String machine) {
        return new Node(
                "voice-" + index,
                List.of(Role.VOICE),
                "one",
                Lane.A,
                false,
                "",
                machine,
                Address.ipv4(1, index),
                100,
                0);
    }
}
