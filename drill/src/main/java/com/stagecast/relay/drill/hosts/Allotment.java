package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.drill.hosts.HostList.Duty;
import com.stagecast.relay.drill.hosts.HostList.Host;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.config.Spelling;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which host gets which node and which listener. It is a function of the host list and the scenario's scale, so every
 * host works it out alike. Cells are dealt round the regions, and each takes a block of its region's hosts.
 */
final class Allotment {
    private final HostList list;
    private final Scale scale;
    private final int cells;
    private final int firstCells;
    private final List<String> regions;
    private final List<List<Host>> listenerSlotsByCell;

    /** {@code cells} counts those that the scenario adds later too. */
    Allotment(HostList list, Scale scale, int cells) {
        this.list = list;
        this.scale = scale;
        firstCells = scale.cells();
        this.cells = cells;
        for (Duty duty : List.of(Duty.CORE, Duty.VOICE, Duty.LISTENERS)) {
            if (list.taking(duty).isEmpty()) {
                throw new IllegalArgumentException("no host takes \"" + Spelling.of(duty) + "\"");
            }
        }
        regions = list.taking(Duty.VOICE).stream().map(Host::region).distinct().toList();
        listenerSlotsByCell =
                IntStream.range(0, firstCells).mapToObj(this::listenerSlots).toList();
    }

    Host director() {
        List<Host> speakers = list.taking(Duty.SPEAKERS);
        return (speakers.isEmpty() ? list.taking(Duty.LISTENERS) : speakers).getFirst();
    }

    /** Ranks alternate between the lanes, and neighbouring ranks get different hosts, so the lanes share none. */
    Host hostOf(Role role, String cell, int rank) {
        if (role == Role.VOICE && !scale.servers().perMachine().isEmpty()) {
            return machineOf(cell, rank);
        }
        List<Host> pool = switch (role) {
            case REGISTRY -> list.taking(list.taking(Duty.REGISTRY).isEmpty() ? Duty.CORE : Duty.REGISTRY);
            case BROKER -> list.taking(Duty.CORE);
            case DIRECTORY, BRIDGE, RECORDER ->
                block(list.taking(Duty.CONTROL).isEmpty() ? Duty.VOICE : Duty.CONTROL, number(cell));
            case VOICE -> byCores(block(Duty.VOICE, number(cell)));
        };
        int usable = role == Role.BROKER ? Math.max(1, pool.size() / 2 * 2) : pool.size();
        return pool.get(rank % usable);
    }

    /** As the scenario's {@code machines} has it. Replacements go round the same hosts again. */
    private Host machineOf(String cell, int rank) {
        List<Host> hosts = block(Duty.VOICE, number(cell));
        int needed = scale.machineOf(Role.VOICE, scale.voiceServersPerCell() - 1) + 1;
        if (needed > hosts.size()) {
            throw new IllegalArgumentException(
                    "the scenario's machines need %d hosts that take \"voice\" for %s, which has %d"
                            .formatted(needed, cell, hosts.size()));
        }
        return hosts.get(scale.machineOf(Role.VOICE, rank % scale.voiceServersPerCell()));
    }

    /** A listener prefers the cell that its number gives, modulo the cells. */
    Host hostOf(long listener) {
        List<Host> slots = listenerSlotsByCell.get((int) (listener % firstCells));
        return slots.get((int) (listener / firstCells % slots.size()));
    }

    /**
     * Hosts that only listen serve every cell of their region, or of their group. One that has voice servers plays the listeners of its
     * own cell if they are to be local, and otherwise those of the region's other cells. Then all cross the network,
     * and the key exchanges of a cell that rejoins are spread as widely as can be.
     */
    private List<Host> listenerSlots(int cell) {
        List<Integer> neighbours =
                neighbours(cell).stream().filter(each -> each < firstCells).toList();
        List<Integer> others = neighbours.stream().filter(each -> each != cell).toList();
        List<Integer> lenders = list.localShare() > 0 || others.isEmpty() ? List.of(cell) : others;
        List<Host> shares = new ArrayList<>();
        for (int lender : lenders) {
            shares.addAll(crowdHosts(cell, neighbours));
            block(Duty.VOICE, lender).stream()
                    .filter(host -> host.takes(Duty.LISTENERS))
                    .forEach(host -> shares.addAll(Collections.nCopies(neighbours.size(), host)));
        }
        return byCores(shares.isEmpty() ? list.taking(Duty.LISTENERS) : shares);
    }

    /** Cells that follow each other form a group, which has hosts in proportion. With too few hosts for that, all are shared. */
    private List<Host> crowdHosts(int cell, List<Integer> neighbours) {
        List<Host> pool = inRegion(list.taking(Duty.LISTENERS), cell).stream()
                .filter(host -> !host.takes(Duty.VOICE))
                .toList();
        int all = neighbours.size();
        int size = list.cellsPerHost() == 0 || pool.size() < all ? all : list.cellsPerHost();
        int first = neighbours.indexOf(cell) / size * size;
        return pool.subList(first * pool.size() / all, Math.min(first + size, all) * pool.size() / all);
    }

    private List<Host> block(Duty duty, int cell) {
        List<Host> pool = inRegion(list.taking(duty), cell);
        List<Integer> neighbours = neighbours(cell);
        int place = neighbours.indexOf(cell);
        // A cell needs two hosts to lose one. With fewer than that for each, the cells share them all.
        return pool.size() < 2 * neighbours.size()
                ? pool
                : pool.subList(place * pool.size() / neighbours.size(), (place + 1) * pool.size() / neighbours.size());
    }

    private List<Integer> neighbours(int cell) {
        return IntStream.range(0, cells)
                .filter(other -> (other - cell) % regions.size() == 0)
                .boxed()
                .toList();
    }

    private List<Host> inRegion(List<Host> hosts, int cell) {
        String region = regions.get(cell % regions.size());
        List<Host> there =
                hosts.stream().filter(host -> host.region().equals(region)).toList();
        return there.isEmpty() ? hosts : there;
    }

    /** Each host once for each of its cores, mixed so that any stretch of the list is in proportion. */
    private static List<Host> byCores(List<Host> hosts) {
        record Slot(Host host, double place) {}
        return hosts.stream()
                .flatMap(host ->
                        IntStream.range(0, host.cores()).mapToObj(core -> new Slot(host, (core + 0.5) / host.cores())))
                .sorted(Comparator.comparingDouble(Slot::place))
                .map(Slot::host)
                .toList();
    }

    private int number(String cell) {
        return IntStream.range(0, cells)
                .filter(number -> Layout.cellName(number).equals(cell))
                .findFirst()
                .orElseThrow();
    }
}
