package com.stagecast.relay.server.install;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.LaneOverlap;
import com.stagecast.relay.server.config.Redundancy;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HostPlanTest {
    @Test
    void givesEachLaneASpareOnFourHostsOrMore() {
        for (int cells = 1; cells <= 6; cells++) {
            for (int hosts = Math.max(4, 2 * cells); hosts < 40; hosts++) {
                assertThat(plan(hosts, cells).seeds())
                        .as("%d cells on %d hosts", cells, hosts)
                        .filteredOn(Node::spare)
                        .extracting(Node::lane)
                        .containsExactly(Lane.A, Lane.B);
            }
        }
    }

    @Test
    void noHostHoldsTwoNodesThatBackEachOtherUp() {
        for (int cells = 1; cells <= 6; cells++) {
            for (int hosts = 2 * cells; hosts < 40; hosts++) {
                List<Node> nodes =
                        ClusterFile.parse(plan(hosts, cells).toToml()).seeds();
                for (Role role : Role.values()) {
                    assertThat(nodes.stream().filter(node -> node.has(role)).map(Node::machine))
                            .doesNotHaveDuplicates();
                }
                assertThat(members(nodes, Role.REGISTRY)).hasSize(hosts >= 5 ? 5 : Math.min(hosts, 3));
            }
        }
    }

    @Test
    void noHostIsOnBothLanes() {
        for (int cells = 1; cells <= 6; cells++) {
            for (int hosts = 2 * cells; hosts < 40; hosts++) {
                List<Node> nodes = plan(hosts, cells).seeds();
                assertThat(nodes.stream()
                                .filter(node -> node.has(Role.BROKER) || node.has(Role.BRIDGE))
                                .collect(groupingBy(Node::machine, mapping(Node::lane, toSet()))))
                        .as("%d cells on %d hosts", cells, hosts)
                        .allSatisfy((_, lanes) -> assertThat(lanes).hasSize(1));
                assertThat(LaneOverlap.firstAmong(nodes)).isEmpty();
            }
        }
    }

    @Test
    void everyGroupAcknowledgesFromTwoHostsOrMore() {
        for (int cells = 1; cells <= 6; cells++) {
            for (int hosts = 2 * cells; hosts < 40; hosts++) {
                List<Node> nodes = plan(hosts, cells).seeds();
                assertThat(members(nodes, Role.REGISTRY)).hasSizeGreaterThan(1);
                assertThat(members(nodes, Role.DIRECTORY).stream().collect(groupingBy(Node::cell, counting())))
                        .hasSize(cells)
                        .allSatisfy((_, members) -> assertThat(members).isGreaterThan(1));
            }
        }
    }

    /** Two cells on four hosts are left out: no host is free, and one cell must hold half or more. */
    @Test
    void theRegistryKeepsItsMajorityWithoutAnyOneCellsHosts() {
        for (int cells = 2; cells <= 6; cells++) {
            for (int hosts = Math.max(5, 2 * cells); hosts < 40; hosts++) {
                List<Node> nodes = plan(hosts, cells).seeds();
                Map<String, String> cellOfHost =
                        members(nodes, Role.VOICE).stream().collect(toMap(Node::machine, Node::cell));
                assertThat(members(nodes, Role.REGISTRY).stream()
                                .filter(member -> cellOfHost.containsKey(member.machine()))
                                .collect(groupingBy(member -> cellOfHost.get(member.machine()), counting())))
                        .as("%d cells on %d hosts", cells, hosts)
                        .allSatisfy((_, members) -> assertThat(members).isLessThan(3));
            }
        }
    }

    @Test
    void threeHostsForEachCellOrSevenForTwoMakeALayoutThatKeepsThePromises() {
        for (int cells = 1; cells <= 6; cells++) {
            for (int hosts = 2 * cells; hosts < 40; hosts++) {
                assertThat(Redundancy.shortfall(plan(hosts, cells).seeds()).isEmpty())
                        .as("%d cells on %d hosts", cells, hosts)
                        .isEqualTo(hosts >= (cells == 2 ? 7 : 3 * cells));
            }
        }
    }

    @Test
    void aCellOfFiveHostsOrMoreGetsADirectoryOfFive() {
        assertThat(plan(5 + 4, 1).nodes(Role.DIRECTORY)).hasSize(3);
        assertThat(plan(5 + 5, 1).nodes(Role.DIRECTORY)).hasSize(5);
        assertThat(plan(5 + 40, 1).nodes(Role.DIRECTORY)).hasSize(5);
    }

    private static List<Node> members(List<Node> nodes, Role role) {
        return nodes.stream().filter(node -> node.has(role)).toList();
    }

    static ClusterFile plan(int hosts, int cells) {
        List<InetAddress> ips = IntStream.rangeClosed(1, hosts)
                .mapToObj(i -> InetAddress.ofLiteral("192.0.2." + i))
                .toList();
        return ClusterFile.of(HostPlan.deal(ips, cells, 100, 7400));
    }
}
