package com.stagecast.relay.drill.rig;

import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Audience;
import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.fault.Fleet;
import com.stagecast.relay.drill.fault.Injection;
import com.stagecast.relay.drill.fault.Injector;
import com.stagecast.relay.drill.fault.Timer;
import com.stagecast.relay.drill.scenario.StolenTime;
import com.stagecast.relay.drill.scenario.Theft;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** What every rig does alike: faults, changes to the cluster, and calls to the registry. */
public abstract class ClusterRig implements Rig {
    private static final long STRIKE_OFF_WITHIN_NS = 30 * Timing.SECOND;

    /** More than a server has threads, so that no two on a machine have the same stalls. */
    private static final int CORES_A_SERVER = 100;

    /** How the trouble starts that says a fault hit nothing. */
    public static final String MISSED = "no node fitted the fault ";

    private final Layout layout;
    private final Fleet fleet;
    private final Timer timer;
    private final Backend backend;
    private final Injector injector;
    private final RandomGenerator random;
    private final List<String> troubles = new CopyOnWriteArrayList<>();
    private int changes;

    protected ClusterRig(Layout layout, Fleet fleet, Operations operations, Timer timer, long seed) {
        this.layout = layout;
        this.fleet = fleet;
        this.timer = timer;
        backend = new Backend(operations, timer);
        injector = new Injector(fleet, timer, this::change, seed);
        random = new SplittableRandom(~seed);
    }

    @Override
    public final long nowNs() {
        return timer.nowNs();
    }

    @Override
    public final void at(long timeNs, Runnable task) {
        timer.at(timeNs, task);
    }

    @Override
    public final Admin admin() {
        return backend;
    }

    @Override
    public final List<Node> nodes() {
        return layout.nodes();
    }

    /** For faults on victims of the caller's own choice. */
    public final Injector injector() {
        return injector;
    }

    @Override
    public Injection inject(Fault fault, Audience audience) {
        Injection injection = injector.inject(fault, audience);
        if (injection.victims().isEmpty() && !fleet.isSpread()) {
            trouble(MISSED + fault.describe());
        }
        return injection;
    }

    @Override
    public final void steal(Theft theft) {
        Map<String, List<Node>> machines = layout.nodes().stream()
                .filter(node -> node.has(Role.VOICE))
                .collect(Collectors.groupingBy(Node::machine, LinkedHashMap::new, Collectors.toList()));
        int number = 0;
        for (List<Node> servers : machines.values()) {
            StolenTime time = theft.ofMachine(number++);
            for (int i = 0; i < servers.size(); i++) {
                fleet.steal(servers.get(i), time, i * CORES_A_SERVER);
            }
        }
    }

    @Override
    public final String addCell() {
        List<Node> added = layout.addCell();
        added.forEach(this::enrol);
        return added.getFirst().cell();
    }

    @Override
    public final List<Node> replaceServers(String cell, double share) {
        List<Node> servers = new ArrayList<>(layout.nodes(Role.VOICE, cell));
        servers.removeIf(injector::isDestroyed);
        orderForReplacing(servers);
        List<Node> replaced = List.copyOf(servers.subList(0, (int) Math.round(share * servers.size())));
        replaced.forEach(injector::destroy);
        // All are laid out first, or every node would read a new cluster file for each.
        List<Node> fresh =
                replaced.stream().map(_ -> layout.addVoiceServer(cell)).toList();
        for (int i = 0; i < replaced.size(); i++) {
            enrol(fresh.get(i));
            strikeOff(replaced.get(i), timer.nowNs() + STRIKE_OFF_WITHIN_NS);
        }
        return replaced;
    }

    @Override
    public void throttle(double bytesPerSecond, long queueMs, long forNs) {
        trouble("the event throttle needs --sim");
    }

    @Override
    public final long staleSendNs() {
        return injector.staleSendNs();
    }

    @Override
    public List<String> troubles() {
        return List.copyOf(troubles);
    }

    /** Any thread. */
    protected final void trouble(String what) {
        troubles.add(what);
    }

    /** Puts the servers that are to go first. */
    protected void orderForReplacing(List<Node> servers) {
        Collections.shuffle(servers, random);
    }

    private void enrol(Node node) {
        change(new Write.PutNode(node));
        fleet.start(node);
    }

    /** The registry keeps the last server that works, and takes a few seconds to see that this one no longer does. */
    private void strikeOff(Node destroyed, long giveUpNs) {
        change(new Write.RemoveNode(destroyed.name()), refusal -> {
            if (timer.nowNs() < giveUpNs) {
                timer.at(timer.nowNs() + Timing.SECOND, () -> strikeOff(destroyed, giveUpNs));
            } else {
                trouble(refusal);
            }
        });
    }

    private void change(Write<?> write) {
        change(write, this::trouble);
    }

    private void change(Write<?> write, Consumer<String> refused) {
        if (share().directs()) {
            backend.insist("rig-" + changes++, write, refused);
        }
    }
}
