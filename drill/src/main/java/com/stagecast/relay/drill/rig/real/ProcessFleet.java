package com.stagecast.relay.drill.rig.real;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.fault.Fleet;
import com.stagecast.relay.drill.fault.Status;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.Usage;
import com.stagecast.relay.drill.rig.UsageTotals;
import com.stagecast.relay.drill.scenario.RoomGroup;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.drill.scenario.StolenTime;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a drill that run on this machine, each a process of its own. A step for a node elsewhere does nothing.
 * It belongs to the director, with whose thread the processes die.
 */
public final class ProcessFleet implements Fleet, AutoCloseable {
    private static final long ANSWER_WITHIN_MS = 250;

    /** Up to here the JVM that starts soonest is fast enough. */
    private static final int LIGHT_LISTENERS = 2000;

    private static final int LIGHT_CONTROL_LISTENERS = 30_000;
    private static final int LIGHT_ROOMS = 100;

    private final Layout layout;
    private final List<Node> firstNodes;
    private final Premises premises;
    private final LocalCluster cluster;
    private final long listeners;
    private final long rooms;
    private final Disks disks;
    private final boolean rollsBack;
    private final Map<String, Tenant> tenants = new LinkedHashMap<>();
    private final List<String> troubles = new CopyOnWriteArrayList<>();
    private final List<String> deaths = new CopyOnWriteArrayList<>();
    private int described;
    private long orders;

    /** A node through all of its lives. */
    private static final class Tenant {
        final UsageTotals totals = new UsageTotals();
        Conditions conditions = Conditions.NONE;

        @Nullable
        NodeProcess life;

        @Nullable
        NodeProcess dying;

        Thief.@Nullable Plan theft;
    }

    public ProcessFleet(Scenario scenario, Layout layout, Premises premises) {
        this.layout = layout;
        firstNodes = layout.nodes();
        this.premises = premises;
        cluster = new LocalCluster(premises.dir());
        listeners = premises.isSpread() ? scenario.places() : listeners(scenario);
        rooms = scenario.rooms().stream().mapToLong(RoomGroup::count).sum();
        rollsBack = has(scenario, Fault.Kind.DISK_ROLLBACK);
        disks = disks(has(scenario, Fault.Kind.POWER_LOSS));
    }

    static long listeners(Scenario scenario) {
        return scenario.rooms().stream().mapToLong(RoomGroup::listeners).sum();
    }

    private Jvm jvm(Node node) {
        boolean light =
                rooms <= LIGHT_ROOMS && listeners <= (node.has(Role.VOICE) ? LIGHT_LISTENERS : LIGHT_CONTROL_LISTENERS);
        // Left alone, each JVM would start compiler, collector and worker threads for the whole machine.
        long neighbours =
                Math.max(1, premises.sharing(nodes(), each -> each.roles().equals(node.roles())));
        long cores = Math.max(2, Runtime.getRuntime().availableProcessors() / neighbours);
        return (light ? Jvm.LIGHT : Jvm.LOADED.with(heap(node)))
                .with("-XX:ActiveProcessorCount=" + cores)
                .running(DrillNode.class);
    }

    /**
     * A heap that grows in a stampede stops its threads, for 20 µs a page on some virtual machines. A server that is started
     * in the show cannot wait to touch its heap first, and lets it grow as {@code stagecast node} does.
     */
    private String[] heap(Node node) {
        if (!isSpread()) {
            return new String[0];
        }
        String size = heapMib(node) + "m";
        return firstNodes.contains(node)
                ? new String[] {"-Xms" + size, "-XX:SoftMaxHeapSize=" + size, "-Xmx2g"}
                : new String[] {"-Xms16m", "-XX:-AlwaysPreTouch", "-XX:SoftMaxHeapSize=" + size, "-Xmx2g"};
    }

    /** As docs/sizing.md gives it, for the default catalog. */
    private static long heapMib(Node node) {
        if (node.has(Role.VOICE)) {
            return node.seats() > 30_000 ? 1024 : 512;
        }
        return node.has(Role.DIRECTORY) ? 1024 : node.has(Role.REGISTRY) ? 1408 : 726;
    }

    private static boolean has(Scenario scenario, Fault.Kind kind) {
        return scenario.faults().stream().anyMatch(timed -> timed.fault().kind() == kind);
    }

    private Disks disks(boolean losesPower) {
        try {
            return losesPower ? Disks.images(premises.dir()) : Disks.folders(premises.dir());
        } catch (IOException lacking) {
            troubles.add(String.valueOf(lacking.getMessage()));
            return Disks.folders(premises.dir());
        }
    }

    @Override
    public List<Node> nodes() {
        return layout.nodes();
    }

    @Override
    public boolean isSpread() {
        return premises.isSpread();
    }

    NodeConfig configOf(Node node) {
        return premises.configOf(node);
    }

    @Override
    public void start(Node node) {
        try {
            if (described < nodes().size()) {
                described = nodes().size();
                premises.describe(nodes());
                tenants.values().forEach(this::brief);
            }
            Tenant tenant = premises.isHere(node) ? tenants.computeIfAbsent(node.name(), _ -> new Tenant()) : null;
            if (tenant != null && tenant.life == null) {
                awaitDeath(tenant);
                tenant.life = new NodeProcess(
                        cluster.start(node.name(), disks.attach(node, premises.place(node, jvm(node)))),
                        how -> deaths.add(node.name() + " died unasked (" + how + "); see " + log(node)));
                rob(tenant);
                brief(tenant);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start " + node.name() + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void kill(Node node) {
        Tenant tenant = tenants.get(node.name());
        if (tenant != null && tenant.life != null) {
            tenant.totals.add(tenant.life.usage());
            tenant.life.kill();
            tenant.dying = tenant.life;
            tenant.life = null;
        }
    }

    @Override
    public void pause(Node node) {
        NodeProcess life = life(node);
        if (life != null) {
            life.setPaused(true);
        }
    }

    @Override
    public void resume(Node node) {
        Tenant tenant = tenants.get(node.name());
        if (tenant != null && tenant.life != null) {
            tenant.life.setPaused(false);
            brief(tenant);
        }
    }

    @Override
    public void impose(Node node, Conditions conditions) {
        Tenant tenant = tenants.get(node.name());
        if (tenant != null) {
            tenant.conditions = conditions;
            brief(tenant);
        }
    }

    @Override
    public void steal(Node node, StolenTime time, int firstCore) {
        if (premises.isHere(node)) {
            Tenant tenant = tenants.computeIfAbsent(node.name(), _ -> new Tenant());
            tenant.theft = new Thief.Plan(time, firstCore, System.nanoTime());
            rob(tenant);
        }
    }

    private void rob(Tenant tenant) {
        if (tenant.life != null && tenant.theft != null) {
            tenant.life.rob(tenant.theft, troubles::add);
        }
    }

    @Override
    public void disk(Node node, DiskAction action) {
        Tenant tenant = tenants.get(node.name());
        if (tenant == null || !Disks.stores(node) || (action == DiskAction.COPY && !rollsBack)) {
            return;
        }
        awaitDeath(tenant);
        try {
            switch (action) {
                case COPY -> keepCopy(node, isRunning(node));
                case ROLL_BACK -> disks.rollBack(node);
                case WIPE -> disks.wipe(node);
                case LOSE_UNSYNCED -> {
                    awaitStandstill(node);
                    disks.cutPower(node);
                }
            }
        } catch (IOException e) {
            troubles.add("the disk fault on " + node.name() + " missed: " + e.getMessage());
        }
    }

    private void awaitStandstill(Node node) {
        NodeProcess life = life(node);
        if (life != null) {
            life.awaitStandstill();
        }
    }

    private void keepCopy(Node node, boolean running) throws IOException {
        if (running) {
            pause(node);
        }
        try {
            awaitStandstill(node);
            disks.keepCopy(node);
        } finally {
            if (running) {
                resume(node);
            }
        }
    }

    @Override
    public Map<String, Status> status(List<Node> nodes, String room) {
        Map<String, CompletableFuture<Status>> asked = new HashMap<>();
        for (Node node : nodes) {
            Tenant tenant = tenants.get(node.name());
            if (tenant != null && tenant.life != null && tenant.life.answers()) {
                asked.put(
                        node.name(),
                        tenant.life
                                .ask(order(tenant, room))
                                .completeOnTimeout(Status.UNKNOWN, ANSWER_WITHIN_MS, TimeUnit.MILLISECONDS));
            }
        }
        Map<String, Status> statuses = new TreeMap<>();
        asked.forEach((name, answer) -> statuses.put(name, answer.join()));
        return statuses;
    }

    public boolean isRunning(Node node) {
        NodeProcess life = life(node);
        return life != null && life.answers();
    }

    /** The nodes here that have yet to bind their ports. */
    public List<String> starting() {
        return tenants.entrySet().stream()
                .filter(each ->
                        each.getValue().life != null && !each.getValue().life.isStarted())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** A counter's sum over the nodes here, as they last reported it unasked. It does not wait for them. */
    public long total(String counter) {
        return tenants.values().stream()
                .map(tenant -> tenant.totals.with(tenant.life == null ? new Usage(Map.of(), 0) : tenant.life.usage()))
                .mapToLong(usage -> usage.counters().getOrDefault(counter, 0L))
                .sum();
    }

    public Path log(Node node) {
        return cluster.log(node.name());
    }

    Map<String, Usage> usage() {
        status(nodes(), "");
        Map<String, Usage> usage = new TreeMap<>();
        tenants.forEach((name, tenant) -> usage.put(
                name, tenant.totals.with(tenant.life == null ? new Usage(Map.of(), 0) : tenant.life.usage())));
        return usage;
    }

    List<String> troubles() {
        return List.copyOf(troubles);
    }

    List<String> crashes() {
        List<String> crashes = new ArrayList<>(deaths);
        usage().forEach((node, usage) -> usage.counters().forEach((counter, count) -> {
            if (counter.endsWith("loop_errors_total") && count > 0) {
                crashes.add("%s hit a bug (%s is %d); see %s".formatted(node, counter, count, cluster.log(node)));
            }
        }));
        return crashes;
    }

    /** The nodes that ended without a fault, each with the cause. */
    List<String> deaths() {
        return List.copyOf(deaths);
    }

    @Override
    public void close() {
        nodes().forEach(this::kill);
        tenants.values().forEach(ProcessFleet::awaitDeath);
    }

    private @Nullable NodeProcess life(Node node) {
        Tenant tenant = tenants.get(node.name());
        return tenant == null ? null : tenant.life;
    }

    private static void awaitDeath(Tenant tenant) {
        if (tenant.dying != null) {
            tenant.dying.awaitExit();
            tenant.dying = null;
        }
    }

    private void brief(Tenant tenant) {
        if (tenant.life != null) {
            tenant.life.tell(order(tenant, null));
        }
    }

    private Order order(Tenant tenant, @Nullable String room) {
        return new Order(++orders, layout.scale(), described, tenant.conditions, room);
    }
}
