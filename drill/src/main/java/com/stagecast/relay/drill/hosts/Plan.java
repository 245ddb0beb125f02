package com.stagecast.relay.drill.hosts;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.hosts.HostList.Host;
import com.stagecast.relay.drill.play.Player;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.scenario.Event;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.drill.scenario.TimedFault;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** A scenario and a host list. Everything that any host does follows from these two texts and the seed. */
public final class Plan {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String FILE = "plan.json";

    /** Longer than any host takes over its last reads, during which it needs the others' nodes. */
    public static final long LINGER_NS = 17 * Timing.SECOND;

    private final Text text;
    private final Scenario scenario;
    private final HostList hosts;
    private final Allotment allotment;

    private record Text(String scenario, long seed, String hosts) {}

    /** Throws {@link IllegalArgumentException}, with the cause, if the hosts cannot play the scenario. */
    public Plan(Scenario scenario, String hostList) {
        this.scenario = scenario;
        text = new Text(scenario.source(), scenario.seed(), hostList);
        hosts = HostList.parse(hostList);
        long added = scenario.events().stream()
                .filter(event -> event.action() instanceof Event.AddCell)
                .count();
        allotment = new Allotment(hosts, scenario.scale(), scenario.scale().cells() + (int) added);
        hosts.outside().forEach(this::checkOutside);
    }

    public static Plan read(Path folder) throws IOException {
        Text text = JSON.readValue(Files.readString(folder.resolve(FILE)), Text.class);
        return new Plan(Scenario.parse(text.scenario).withSeed(text.seed), text.hosts);
    }

    /** Writes the plan, and each host's secrets, into a folder that is new or empty. */
    public void write(Path folder) throws IOException {
        Files.createDirectories(folder);
        try (var present = Files.list(folder)) {
            if (present.findAny().isPresent()) {
                throw new IllegalArgumentException(folder + " is not empty");
            }
        }
        HostSecrets.issue(this, folder);
        Files.writeString(
                folder.resolve(FILE), JSON.writerWithDefaultPrettyPrinter().writeValueAsString(text));
    }

    public Scenario scenario() {
        return scenario;
    }

    public HostList hosts() {
        return hosts;
    }

    /** The host with the speakers and the reference clock. */
    public Host director() {
        return allotment.director();
    }

    Allotment allotment() {
        return allotment;
    }

    /** For every voice server, or 0 to let each choose. The host list overrules the scenario. */
    int framesPerDatagram() {
        return hosts.framesPerDatagram() > 0
                ? hosts.framesPerDatagram()
                : scenario.scale().servers().framesPerDatagram();
    }

    /** Tells one run of this plan from any other run of any plan. */
    public long runId(long startMs) {
        return ((long) List.of(text.scenario, text.seed, text.hosts).hashCode() << Integer.SIZE) ^ startMs;
    }

    /** When every host stops its nodes, on the drill's clock. */
    public long endNs() {
        return Player.leadNs(scenario) + scenario.runNs() + LINGER_NS;
    }

    /** The cluster as it starts. A node's machine is its host's name. */
    Layout layout(Function<Host, Address> ip) {
        Map<String, Integer> placed = new HashMap<>();
        return new Layout(scenario.scale(), (role, cell, rank, region) -> {
            Host host = allotment.hostOf(role, cell, rank);
            int port = hosts.firstPort() + NodeConfig.PORTS * placed.merge(host.name(), 1, Integer::sum);
            return new Layout.Site(
                    host.name(),
                    host.region().isEmpty() ? region : host.region(),
                    ip.apply(host).withPort(port));
        });
    }

    /** Those nodes, and all that the scenario's events will add. */
    List<Node> allNodes(Function<Host, Address> ip) {
        Layout layout = layout(ip);
        for (Event event : scenario.events()) {
            if (event.action() instanceof Event.AddCell) {
                layout.addCell();
            } else if (event.action() instanceof Event.Rejoin rejoin) {
                long count =
                        Math.round(rejoin.replaceServers() * scenario.scale().voiceServersPerCell());
                LongStream.range(0, count).forEach(_ -> layout.addVoiceServer(Layout.cellName(rejoin.cell())));
            }
        }
        return layout.nodes();
    }

    /** How many listeners each host has at the rooms' peaks, by its name. */
    Map<String, Long> listeners() {
        return LongStream.range(0, scenario.places())
                .mapToObj(listener -> allotment.hostOf(listener).name())
                .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
    }

    /** What each host will do, and what the operator must. */
    public List<String> describe() {
        List<String> lines = new ArrayList<>();
        List<Node> nodes = allNodes(_ -> Address.ipv4(0, 0));
        Map<String, Long> listeners = listeners();
        for (Host host : hosts.hosts()) {
            List<String> duties = nodes.stream()
                    .filter(node -> node.machine().equals(host.name()))
                    .map(Node::name)
                    .collect(Collectors.toCollection(ArrayList::new));
            if (listeners.containsKey(host.name())) {
                duties.add(listeners.get(host.name()) + " listeners");
            }
            if (host.equals(allotment.director())) {
                duties.add("the speakers and the reference clock");
            }
            lines.add(host.name() + ": " + (duties.isEmpty() ? "nothing" : String.join(", ", duties)));
        }
        hosts.outside().forEach((number, host) -> {
            TimedFault timed = scenario.faults().get(number - 1);
            long fromNs = Player.leadNs(scenario) + timed.atNs();
            lines.add("Yours to do: fault %d (%s) on %s, between %.1f s and %.1f s after the start."
                    .formatted(number, timed.fault().describe(), host, fromNs / 1e9, (fromNs + timed.lastsNs()) / 1e9));
        });
        lines.add("Every host ends %.0f s after the start.".formatted(endNs() / 1e9));
        return lines;
    }

    private void checkOutside(int number, String name) {
        if (number > scenario.faults().size()
                || scenario.faults().get(number - 1).fault().target() == Fault.Target.SPEAKER) {
            throw new IllegalArgumentException("the scenario's fault " + number + " is not a fault of a server");
        }
        if (hosts.host(name).takes(HostList.Duty.LISTENERS) || hosts.host(name).equals(allotment.director())) {
            throw new IllegalArgumentException(
                    name + " is to fail from outside, so it cannot take listeners or speakers");
        }
    }
}
