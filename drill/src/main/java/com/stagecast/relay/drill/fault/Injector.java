package com.stagecast.relay.drill.fault;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Fault.Kind;
import com.stagecast.relay.drill.fault.Fleet.DiskAction;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Turns each fault into steps on a {@link Fleet}, and undoes them. It belongs to the director. */
public final class Injector {
    private static final long CRASH_LOOP_DOWN_NS = 200 * Timing.MS;

    private final Fleet fleet;
    private final Timer timer;
    private final Consumer<Write<?>> operator;
    private final SplittableRandom seeds;
    private final List<Active> active = new ArrayList<>();
    private final Set<String> destroyed = new HashSet<>();
    private final Map<String, Long> silentSinceNs = new HashMap<>();
    private long staleSendNs;

    /** A fault that has not been undone. */
    private static final class Active {
        final Fault fault;
        final List<Node> victims;
        final Conditions conditions;

        Active(Fault fault, List<Node> victims, Conditions conditions) {
            this.fault = fault;
            this.victims = victims;
            this.conditions = conditions;
        }
    }

    /**
     * Starts with no fault.
     *
     * @param operator makes a change to the cluster, as an operator would
     */
    public Injector(Fleet fleet, Timer timer, Consumer<Write<?>> operator, long seed) {
        this.operator = operator;
        this.fleet = fleet;
        this.timer = timer;
        seeds = new SplittableRandom(seed);
    }

    public Injection inject(Fault fault, Audience audience) {
        return inject(fault, new Picker(fault, fleet, audience, ailing(), seeds.split()).pick());
    }

    /** Starts a fault on victims of the caller's choice. */
    public Injection inject(Fault fault, List<Node> chosen) {
        Cut cut = cut(fault.kind(), chosen);
        List<Node> victims = cut.inside();
        Active started = new Active(fault, victims, Conditions.of(fault, cut.outside()));
        Injection injection = enter(started, () -> undo(started));
        victims.forEach(this::imposeConditions);
        begin(started);
        return injection;
    }

    private Cut cut(Kind kind, List<Node> victims) {
        List<Node> nodes = fleet.nodes();
        return switch (kind) {
            case PARTITION -> Cut.atRandom(victims, nodes, seeds.split());
            case CUT_FROM_OTHER_CELLS -> Cut.around(victims, nodes);
            case CUT_FROM_CELLS -> Cut.fromCells(victims, nodes);
            case CUT_FROM_BROKERS -> Cut.from(Role.BROKER, victims, nodes);
            case CUT_FROM_VOICE_SERVERS -> Cut.from(Role.VOICE, victims, nodes);
            case CUT_FROM_REGISTRY -> Cut.from(Role.REGISTRY, victims, nodes);
            default -> new Cut(victims, Set.of());
        };
    }

    /** Takes note of a fault that somebody else makes and undoes, so that later picks allow for it. */
    public Injection witness(Fault fault, List<Node> victims) {
        Active started = new Active(fault, victims, Conditions.NONE);
        return enter(started, () -> active.remove(started));
    }

    private Injection enter(Active started, Runnable undo) {
        Fault fault = started.fault;
        List<Node> victims = started.victims;
        List<String> failedCells = failedCells(fault, victims);
        List<Node> others = victims.stream()
                .filter(node -> !failedCells.contains(node.cell()))
                .toList();
        boolean tookMajority = silences(fault.kind()) && !Quorums.survive(fleet.nodes(), ailing(), others);
        active.add(started);
        return new Injection(victims, failedCells, tookMajority, undo);
    }

    /** Keeps what a rollback returns to. A node's copy is renewed whenever it is restarted after a crash. */
    public void copyDisks() {
        fleet.nodes().forEach(node -> fleet.disk(node, DiskAction.COPY));
    }

    public void destroy(Node node) {
        destroyed.add(node.name());
        silence(node, fleet::kill);
    }

    public boolean isDestroyed(Node node) {
        return destroyed.contains(node.name());
    }

    /** The longest that audio went on being sent to a node that was dead. */
    public long staleSendNs() {
        measureStaleSends(List.copyOf(silentSinceNs.keySet()));
        return staleSendNs;
    }

    private void begin(Active started) {
        List<Node> victims = started.victims;
        switch (started.fault.kind()) {
            case CRASH -> victims.forEach(node -> silence(node, fleet::kill));
            // A stopped process keeps its ports, so nobody gets a reset. It is killed when the fault ends.
            case VANISH, PAUSE -> victims.forEach(node -> silence(node, fleet::pause));
            case DESTROY -> victims.forEach(this::destroy);
            case POWER_LOSS -> cutPower(victims);
            case DISK_LOSS -> damage(victims, DiskAction.WIPE);
            case DISK_ROLLBACK -> damage(victims, DiskAction.ROLL_BACK);
            case CRASH_LOOP -> crashLoop(started);
            case ROLLING_RESTART -> rollingRestart(started);
            case DRAIN -> drain(started);
            case SLOW_DISK,
                    SLOW,
                    LOSSY,
                    DELAY,
                    CAP,
                    DEAF_TO_SERVERS,
                    MUTE_TO_LISTENERS,
                    CUT_FROM_OTHER_CELLS,
                    CUT_FROM_CELLS,
                    CUT_FROM_BROKERS,
                    CUT_FROM_VOICE_SERVERS,
                    CUT_FROM_REGISTRY,
                    PARTITION,
                    CLOCK_STEP,
                    FLOOD -> {}
        }
    }

    private void undo(Active ended) {
        if (!active.remove(ended)) {
            return;
        }
        List<Node> victims =
                ended.victims.stream().filter(node -> !isDestroyed(node)).toList();
        victims.forEach(this::imposeConditions);
        switch (ended.fault.kind()) {
            case PAUSE -> revive(victims, fleet::resume);
            case VANISH -> revive(victims, this::restart);
            case CRASH -> {
                victims.forEach(node -> fleet.disk(node, DiskAction.COPY));
                revive(victims, fleet::start);
            }
            case POWER_LOSS, DISK_LOSS, DISK_ROLLBACK, CRASH_LOOP -> revive(victims, fleet::start);
            case DRAIN -> {
                revive(victims, fleet::start);
                drains(ended).forEach(drain -> operator.accept(new Write.CancelDrain(drain.target(), drain.name())));
            }
            default -> {} // Its victims never stopped, or are down in another fault that goes on.
        }
    }

    private void revive(List<Node> victims, Consumer<Node> how) {
        List<String> names = victims.stream().map(Node::name).toList();
        measureStaleSends(names);
        names.forEach(silentSinceNs::remove);
        victims.forEach(how);
    }

    private void damage(List<Node> victims, DiskAction action) {
        victims.forEach(node -> silence(node, fleet::kill));
        victims.forEach(node -> fleet.disk(node, action));
    }

    /** All stop at one moment, before the slower work on each. */
    private void cutPower(List<Node> victims) {
        victims.forEach(node -> silence(node, fleet::pause));
        victims.forEach(node -> fleet.disk(node, DiskAction.LOSE_UNSYNCED));
        victims.forEach(fleet::kill);
    }

    private void crashLoop(Active loop) {
        loop.victims.forEach(fleet::kill);
        later(loop, CRASH_LOOP_DOWN_NS, () -> {
            loop.victims.forEach(fleet::start);
            later(loop, loop.fault.byNs(), () -> crashLoop(loop));
        });
    }

    /** One machine at a time, as an operator would: drain its voice server, restart it, and let it settle. */
    private void rollingRestart(Active roll) {
        List<List<Node>> machines = roll.victims.stream()
                .map(Node::machine)
                .distinct()
                .sorted()
                .map(machine -> roll.victims.stream()
                        .filter(node -> node.machine().equals(machine))
                        .toList())
                .toList();
        for (int i = 0; i < machines.size(); i++) {
            List<Node> nodes = machines.get(i);
            List<Node> servers =
                    nodes.stream().filter(node -> node.has(Role.VOICE)).toList();
            long turnNs = roll.fault.forNs() / machines.size();
            later(roll, i * turnNs, () -> {
                servers.forEach(node ->
                        operator.accept(new Write.Drain(Write.Target.NODE, node.name(), turnNs / 3 / Timing.MS)));
                timer.at(timer.nowNs() + turnNs / 2, () -> {
                    nodes.stream().filter(node -> !isDestroyed(node)).forEach(this::restart);
                    servers.forEach(node -> operator.accept(new Write.CancelDrain(Write.Target.NODE, node.name())));
                });
            });
        }
    }

    private void drain(Active drain) {
        drains(drain).forEach(operator);
        later(drain, drain.fault.forNs() / 2, () -> drain.victims.forEach(node -> silence(node, fleet::kill)));
    }

    private static List<Write.Drain> drains(Active drain) {
        boolean cells = drain.fault.target() == Fault.Target.CELL || drain.fault.target() == Fault.Target.REGION;
        long withinMs = drain.fault.forNs() / 2 / Timing.MS;
        return drain.victims.stream()
                .map(node -> cells && !node.cell().isEmpty()
                        ? new Write.Drain(Write.Target.CELL, node.cell(), withinMs, true)
                        : new Write.Drain(Write.Target.NODE, node.name(), withinMs, true))
                .distinct()
                .toList();
    }

    private void restart(Node node) {
        fleet.kill(node);
        fleet.start(node);
    }

    private void later(Active fault, long afterNs, Runnable step) {
        timer.at(timer.nowNs() + afterNs, () -> {
            if (active.contains(fault)) {
                step.run();
            }
        });
    }

    private void silence(Node node, Consumer<Node> how) {
        silentSinceNs.putIfAbsent(node.name(), timer.nowNs());
        how.accept(node);
    }

    private void imposeConditions(Node node) {
        fleet.impose(
                node,
                active.stream()
                        .filter(each -> each.victims.contains(node))
                        .map(each -> each.conditions)
                        .reduce(Conditions::and)
                        .orElse(Conditions.NONE));
    }

    private void measureStaleSends(List<String> names) {
        List<String> silent = names.stream().filter(silentSinceNs::containsKey).toList();
        if (silent.isEmpty()) {
            return;
        }
        List<Node> senders = fleet.nodes().stream()
                .filter(node -> node.has(Role.BRIDGE) || node.has(Role.BROKER))
                .toList();
        for (Status status : fleet.status(senders, "").values()) {
            status.audioSentAgoNs().forEach((peer, agoNs) -> {
                Long sinceNs = silentSinceNs.get(peer);
                if (sinceNs != null && silent.contains(peer)) {
                    staleSendNs = Math.max(staleSendNs, timer.nowNs() - agoNs - sinceNs);
                }
            });
        }
    }

    private Set<String> ailing() {
        Set<String> names = new HashSet<>(destroyed);
        active.stream()
                .filter(each -> each.fault.kind() != Kind.CLOCK_STEP)
                .forEach(each -> each.victims.forEach(node -> names.add(node.name())));
        return names;
    }

    /** A cell is out of service if it is the target, or if it has lost all of its voice servers or bridges. */
    private List<String> failedCells(Fault fault, List<Node> victims) {
        if (List.of(Kind.ROLLING_RESTART, Kind.DRAIN, Kind.CLOCK_STEP, Kind.SLOW_DISK)
                .contains(fault.kind())) {
            return List.of();
        }
        return victims.stream()
                .map(Node::cell)
                .distinct()
                .sorted()
                .filter(cell -> !cell.isEmpty()
                        && (takesAll(victims, Role.VOICE, cell) || takesAll(victims, Role.BRIDGE, cell)))
                .toList();
    }

    private boolean takesAll(List<Node> victims, Role role, String cell) {
        return fleet.nodes().stream()
                .filter(node -> node.has(role) && node.cell().equals(cell) && !isDestroyed(node))
                .allMatch(victims::contains);
    }

    private static boolean silences(Kind kind) {
        return switch (kind) {
            case SLOW_DISK, SLOW, LOSSY, DELAY, CAP, MUTE_TO_LISTENERS, CLOCK_STEP, FLOOD, ROLLING_RESTART, DRAIN ->
                false;
            default -> true;
        };
    }
}
