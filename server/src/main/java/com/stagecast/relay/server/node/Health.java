package com.stagecast.relay.server.node;

import com.stagecast.relay.core.Build;
import com.stagecast.relay.core.NodeGauges;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.mesh.LevelCheck;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.host.http.Response;
import com.stagecast.relay.host.http.Routes;
import com.stagecast.relay.host.linux.SendDrops;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.server.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** What a node tells its monitoring: whether to restart it, whether it can serve, and its numbers. */
final class Health {
    private final Counters process = new Counters();
    private final Map<String, Counters> counters = new ConcurrentSkipListMap<>(Map.of("process", process));
    private final Map<String, BooleanSupplier> liveness = new ConcurrentSkipListMap<>();
    private final Map<String, BooleanSupplier> readiness = new ConcurrentSkipListMap<>();
    private final Map<String, Supplier<String>> troubles = new ConcurrentSkipListMap<>();

    private final List<Counters> roles = new CopyOnWriteArrayList<>();
    private final Levels levels;

    Health(Levels levels) {
        this.levels = levels;
    }

    /** Counters for a thread that is not a role's. */
    Counters counters(String name) {
        return counters.computeIfAbsent(name, _ -> new Counters());
    }

    Counters keyCounters() {
        return counters("keys");
    }

    Map<String, Counters> counters() {
        return Map.copyOf(counters);
    }

    void watch(String role, MachineLoop loop) {
        counters.put(role, loop.counters());
        liveness.put(role + " is stuck", loop::isAlive);
        readyWhen(role + " is stuck", loop::isAlive);
    }

    /** The check must be safe on any thread. */
    void readyWhen(String otherwise, BooleanSupplier check) {
        readiness.put(otherwise, check);
    }

    /** For a part that says itself what is wrong with it, and otherwise gives the empty text. */
    void readyUnless(String part, Supplier<String> trouble) {
        troubles.put(part, trouble);
    }

    /** For a role that has links to other nodes. */
    void watchLevel(Counters role) {
        roles.add(role);
    }

    /** Why the node's build cannot work in its cluster, or the empty text. */
    String levelTrouble() {
        return roles.stream()
                .map(role -> LevelCheck.troubleShownIn(role, levels))
                .filter(text -> !text.isEmpty())
                .findFirst()
                .map(text -> "this node " + text)
                .orElse("");
    }

    /** A node that is too old or too new says only that, since all else follows from it. */
    List<String> whyNotReady() {
        String ofLevel = levelTrouble();
        if (!ofLevel.isEmpty()) {
            return List.of(ofLevel);
        }

        List<String> problems = new ArrayList<>(failing(readiness));
        troubles.forEach((part, trouble) -> {
            String text = trouble.get();
            if (!text.isEmpty()) {
                problems.add(part + " " + text);
            }
        });
        return problems;
    }

    /** Nobody here can tell a node that is stopped from one to which the network does not lead. */
    private List<String> withCauses(List<String> problems) {
        List<String> lines = new ArrayList<>(problems);
        if (!problems.isEmpty() && levelTrouble().isEmpty()) {
            VersionWatch.refusedIn(roles)
                    .filter(kind -> kind.endsWith("node"))
                    .map(VersionWatch::sentence)
                    .forEach(lines::add);
            counters.forEach((role, its) -> {
                addUnreachable(lines, role, "UDP", NodeGauges.shownIn(its, NodeGauges.UNREACHABLE_BY_UDP));
                addUnreachable(lines, role, "TCP", NodeGauges.shownIn(its, NodeGauges.UNREACHABLE_BY_TCP));
            });
        }
        return lines;
    }

    private static void addUnreachable(List<String> lines, String role, String protocol, List<String> nodes) {
        if (!nodes.isEmpty()) {
            lines.add(
                    "%s finds %s unreachable by %s. For each that is running, check its address, and any firewall or NAT on the way"
                            .formatted(role, String.join(", ", nodes), protocol));
        }
    }

    Routes routes(NodeConfig config) {
        return new Routes()
                .add("GET", "/livez", request -> verdict(failing(liveness)).now())
                .add(
                        "GET",
                        "/readyz",
                        request -> verdict(withCauses(whyNotReady())).now())
                .add("GET", "/metrics", request -> metrics(config).now());
    }

    /**
     * They have no login, and a caller's address proves nothing behind a proxy or a NAT. So a port that listeners may reach
     * has them only if the operator has chosen it.
     */
    private Response metrics(NodeConfig config) {
        if (config.metrics() == null && !config.bind().isLoopbackAddress()) {
            return refusal();
        }
        measureProcess();
        measureHost();
        return Metrics.render(config.name(), config.node().cell(), counters);
    }

    /** It still tells the key serial, which is no secret, and which the key commands read from anywhere. */
    private Response refusal() {
        return Response.text(
                403,
                "# Metrics have no login. Set metrics_address to an address that only your monitoring reaches.\n"
                        + "stagecast_key_serial{} "
                        + keyCounters().get("key_serial").value() + ".0\n");
    }

    private void measureProcess() {
        Runtime runtime = Runtime.getRuntime();
        Duration cpu = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        process.get("build_info:" + Build.VERSION).set(1);
        process.get("build_lowest_level").set(levels.lowest());
        process.get("build_highest_level").set(levels.highest());
        process.get("ready").set(whyNotReady().isEmpty() ? 1 : 0);
        process.get("cpu_ms_total").set(cpu.toMillis());
        process.get("uptime_ms").set(ManagementFactory.getRuntimeMXBean().getUptime());
        process.get("threads").set(ManagementFactory.getThreadMXBean().getThreadCount());
        process.get("heap_used_bytes").set(runtime.totalMemory() - runtime.freeMemory());
        process.get("heap_max_bytes").set(runtime.maxMemory());
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            process.get("gc_total:" + collector.getName()).set(collector.getCollectionCount());
            process.get("gc_ms_total:" + collector.getName()).set(collector.getCollectionTime());
        }
    }

    private void measureHost() {
        try {
            process.dropped("kernel_send_queue").set(SendDrops.count());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> failing(Map<String, BooleanSupplier> checks) {
        return checks.entrySet().stream()
                .filter(check -> !check.getValue().getAsBoolean())
                .map(Map.Entry::getKey)
                .toList();
    }

    private static Response verdict(List<String> problems) {
        return problems.isEmpty() ? Response.text(200, "ok\n") : Response.text(503, String.join("\n", problems) + "\n");
    }
}
