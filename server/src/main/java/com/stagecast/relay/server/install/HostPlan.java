package com.stagecast.relay.server.install;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.Redundancy;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Deals a cluster's roles over a list of hosts: one process for each role, and no two that back each other together. */
public final class HostPlan {
    private static final int MIN_HOSTS_PER_CELL = 2;

    /** One at work and one spare in each lane. */
    private static final int BROKERS = 4;

    private HostPlan() {}

    /** The fewest hosts that keep the promises. Two cells need one that is in neither, so that the registry outlives each. */
    public static long leastHosts(int cells) {
        return (long) Redundancy.MIN_MACHINES * cells + (cells == 2 ? 1 : 0);
    }

    /**
     * The first five hosts, or else three, run only the registry and the brokers if that leaves the cells enough.
     * What they cannot hold shares the next hosts, which are in different cells as far as possible.
     */
    public static List<Node> deal(List<InetAddress> hosts, int cells, int seats, int firstPort) {
        return deal(hosts, cells, seats, firstPort, false);
    }

    /** If it {@code records}, the last two hosts get a recorder each. They are in two cells, if there are two. */
    public static List<Node> deal(List<InetAddress> hosts, int cells, int seats, int firstPort, boolean records) {
        if (cells < 1 || hosts.size() < (long) MIN_HOSTS_PER_CELL * cells) {
            throw new IllegalArgumentException("there must be at least one cell, and two hosts for each, so that its"
                    + " lanes share none; this is " + hosts.size() + " hosts for " + cells + " cells");
        }
        if (hosts.stream().distinct().count() < hosts.size()) {
            throw new IllegalArgumentException("two of the hosts have the same address");
        }
        int apart = hosts.size() >= 5 + 3 * cells ? 5 : hosts.size() >= 3 + 3 * cells ? 3 : 0;
        if (apart == 0 && cells == 2 && hosts.size() > MIN_HOSTS_PER_CELL * cells) {
            apart = 1; // Or one of the two cells would hold the registry's majority.
        }
        Layout layout = new Layout(firstPort, seats);
        List<InetAddress> cellHosts = hosts.subList(apart, hosts.size());
        Map<InetAddress, Lane> laneOfBridge = new HashMap<>();
        for (int cell = 0; cell < cells; cell++) {
            List<InetAddress> own = IntStream.iterate(cell, i -> i < cellHosts.size(), i -> i + cells)
                    .mapToObj(cellHosts::get)
                    .toList();
            addCell(layout, "cell-" + (cell + 1), own);
            laneOfBridge.put(own.get(0), Layout.lane(0));
            laneOfBridge.put(own.get(1), Layout.lane(1));
        }
        for (int i = 0; i < groupSize(hosts); i++) {
            layout.add("registry-" + (i + 1), hosts.get(i), "", Lane.A, false, List.of(Role.REGISTRY));
        }
        addBrokers(layout, hosts, Math.min(hosts.size(), BROKERS), laneOfBridge);
        for (int i = 1; records && i <= 2; i++) {
            int at = cellHosts.size() - i;
            layout.add(
                    "recorder-" + i,
                    cellHosts.get(at),
                    "cell-" + (at % cells + 1),
                    Lane.A,
                    false,
                    List.of(Role.RECORDER));
        }
        return layout.nodes();
    }

    /** A host with one lane's broker and the other's bridge would take both lanes from its cell. */
    private static void addBrokers(
            Layout layout, List<InetAddress> hosts, int count, Map<InetAddress, Lane> laneOfBridge) {
        List<InetAddress> free = new ArrayList<>(hosts);
        for (int i = 0; i < count; i++) {
            Lane lane = Layout.lane(i);
            InetAddress host = free.stream()
                    .filter(each -> laneOfBridge.getOrDefault(each, lane) == lane)
                    .findFirst()
                    .orElseThrow();
            free.remove(host);
            layout.add("broker-" + (i + 1), host, "", lane, i >= 2, List.of(Role.BROKER));
        }
    }

    /** Five where there are the hosts, since a group of three stops when one member restarts while another is away. */
    private static int groupSize(List<InetAddress> hosts) {
        return hosts.size() >= 5 ? 5 : Math.min(hosts.size(), 3);
    }

    private static void addCell(Layout layout, String cell, List<InetAddress> hosts) {
        int directories = groupSize(hosts);
        for (int i = 0; i < hosts.size(); i++) {
            InetAddress host = hosts.get(i);
            layout.add(cell + "-voice-" + (i + 1), host, cell, Lane.A, false, List.of(Role.VOICE));
            if (i < 2) {
                layout.add(cell + "-bridge-" + (i + 1), host, cell, Layout.lane(i), false, List.of(Role.BRIDGE));
            }
            if (hosts.size() - i <= directories) {
                layout.add(
                        cell + "-directory-" + (hosts.size() - i), host, cell, Lane.A, false, List.of(Role.DIRECTORY));
            }
        }
    }
}
