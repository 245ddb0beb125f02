package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Quotas;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A seed's capped room, for which twice as many wait as it has seats, under overlapping faults, moves and dropouts. No frame may be
 * played by more listeners than the cap, and once all has healed the room must be full.
 */
public final class RandomCaps {
    private static final String ROOM = "lounge";
    private static final int FAULTS = 10;

    /** Time for a cell to come back, a move to end, and vanished listeners' seats to be freed. */
    private static final double SETTLE_S = 35;

    private final long seed;
    private final Dice dice;
    private final SimCluster cluster;
    private final List<String> cells;
    private final int cap;
    private final List<Fan> fans = new ArrayList<>();
    private final Map<Long, Integer> listenersByFrame = new TreeMap<>();
    private final Set<Node> troubled = new HashSet<>();
    private final List<String> history = new ArrayList<>();
    private final List<String> violations = new ArrayList<>();
    private int fansSoFar;
    private double deliveries;

    private final class Fan implements ListenerEvents {
        final SimProcess phone = cluster.client();
        final ListenerMachine machine;
        long heardNs = -Timing.SECOND;
        boolean isAway;

        Fan() {
            String token = cluster.token("fan-" + fansSoFar++, ROOM, Claims.Access.LISTENER);
            machine = phone.run(new ListenerMachine(
                    phone, cluster.relay(), token, ListenerOptions.DEFAULT.preferring(anyCell()), this));
        }

        @Override
        public void onFrame(Frame frame) {
            deliveries++;
            heardNs = cluster.world().nowNs();
            if (listenersByFrame.merge(frame.sequence(), 1, Integer::sum) > cap && violations.isEmpty()) {
                violate("more than " + cap + " played frame " + frame.sequence());
            }
        }

        boolean hears() {
            return cluster.world().nowNs() - heardNs < 200 * Timing.MS;
        }
    }

    private RandomCaps(long seed) {
        this.seed = seed;
        dice = new Dice(seed);
        cells = IntStream.rangeClosed(1, dice.whole(2, 3))
                .mapToObj(n -> "cell-" + n)
                .toList();
        cap = dice.whole(2, 14);
        // Small servers make the room take several cells.
        int seats = dice.chance(0.5) ? 100 : Math.ceilDiv(cap, 3 * (cells.size() - 1)) + 1;
        cluster = SimCluster.start(Scale.of(cells.size(), 3, seats), seed);
    }

    public static SeedRun run(long seed) {
        return SeedRun.guarded(seed, () -> new RandomCaps(seed).play());
    }

    private SeedRun play() {
        cluster.ok(new Write.CreateRoom(ROOM).withLimits(0, cap));
        cluster.ok(new Write.GrantFloor(ROOM, "caster"));
        SimProcess desk = cluster.client();
        String token = cluster.token("caster", ROOM, Claims.Access.SPEAKER);
        talk(
                desk,
                desk.run(new SpeakerMachine(
                        desk, cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {})));
        IntStream.range(0, 3 * cap).forEach(_ -> fans.add(new Fan()));
        runFor(6);
        requireFull();
        double endS = 0;
        for (int i = 0; i < FAULTS; i++) {
            double forS = dice.anySize(0.5, 20);
            history.add("%s at %s s for %s s".formatted(harm(forS), Dice.text(nowS()), Dice.text(forS)));
            endS = Math.max(endS, nowS() + forS);
            stirFans();
            runFor(dice.anySize(0.1, 8));
        }
        runFor(Math.max(0, endS - nowS()));
        cluster.ok(new Write.AssignCells(ROOM, List.of()));
        cells.forEach(cell -> cluster.ok(new Write.CancelDrain(Write.Target.CELL, cell)));
        runFor(SETTLE_S);
        requireFull();
        return new SeedRun(seed, violations, Map.of(Key.DELIVERIES, deliveries), FAULTS, 0);
    }

    private void requireFull() {
        long hearing = fans.stream().filter(Fan::hears).count();
        if (hearing != cap) {
            violate(hearing + " hear in a room for " + cap);
        }
    }

    private void violate(String what) {
        violations.add("at %s s %s. Hearing: %s. %s. After: %s"
                .formatted(Dice.text(nowS()), what, hearing(Seating::server), quotas(), String.join("; ", history)));
    }

    private String quotas() {
        return cluster.nodes(Role.REGISTRY).stream()
                .filter(SimNode::isRunning)
                .map(member -> member.machine(Registry.class).catalog().room(ROOM))
                .flatMap(room -> Stream.ofNullable(room).map(Room::quotas))
                .max(Comparator.comparingLong(Quotas::version))
                .orElse(Quotas.NONE)
                .toString();
    }

    /** Some of those who hear drop out, leave or vanish. Others come in place of those who will not be back. */
    private void stirFans() {
        for (Fan fan : List.copyOf(fans)) {
            if (fan.isAway || !fan.hears() || !dice.chance(0.25)) {
                continue;
            }
            if (dice.chance(0.6)) {
                fan.isAway = true;
                fan.phone.pause();
                after(dice.between(1, 16), () -> {
                    fan.isAway = false;
                    fan.phone.resume();
                });
            } else {
                fan.phone.post(dice.chance(0.5) ? fan.machine::leave : fan.phone::kill);
                fans.remove(fan);
                fans.add(new Fan());
            }
        }
    }

    private String harm(double forS) {
        String cell = dice.chance(0.7) ? busiestCell() : anyCell();
        return switch (dice.oneOf("assign", "drain", "kill", "kill", "pause", "cut", "cut", "cut", "cut")) {
            case "assign" -> {
                List<String> others =
                        cells.stream().filter(each -> !each.equals(cell)).toList();
                cluster.call("", new Write.AssignCells(ROOM, others), _ -> {});
                after(forS, () -> cluster.call("", new Write.AssignCells(ROOM, List.of()), _ -> {}));
                yield "assign away from " + cell;
            }
            case "drain" -> {
                cluster.call("", new Write.Drain(Write.Target.CELL, cell, dice.whole(100, 20_000), true), _ -> {});
                after(forS, () -> cluster.call("", new Write.CancelDrain(Write.Target.CELL, cell), _ -> {}));
                yield "drain " + cell;
            }
            case "kill" -> "kill " + trouble(cell, forS, cluster.fleet()::kill, cluster.fleet()::start);
            case "pause" -> "pause " + trouble(cell, forS, cluster.fleet()::pause, cluster.fleet()::resume);
            default -> {
                Set<Role> roles = Set.of(Role.REGISTRY, Role.BROKER, Role.BRIDGE, Role.DIRECTORY, Role.VOICE);
                List<Role> from =
                        roles.stream().sorted().filter(_ -> dice.chance(0.5)).toList();
                Set<String> names = nodes(node -> from.stream().anyMatch(node::has)).stream()
                        .map(Node::name)
                        .collect(Collectors.toSet());
                yield "cut from " + from + " "
                        + trouble(cell, forS, node -> cut(node, names), node -> cut(node, Set.of()));
            }
        };
    }

    /** A node has one fault at a time. Returns the victims' names. */
    private List<String> trouble(String cell, double forS, Consumer<Node> begin, Consumer<Node> end) {
        Role role =
                Role.valueOf(dice.oneOf("VOICE", "VOICE", "DIRECTORY", "DIRECTORY", "BRIDGE", "REGISTRY", "BROKER"));
        boolean isWholeCell = dice.chance(0.25);
        List<Node> group = nodes(node -> isWholeCell
                ? node.cell().equals(cell)
                : node.has(role) && (node.cell().isEmpty() || node.cell().equals(cell)));
        List<Node> victims = new ArrayList<>(
                isWholeCell || dice.chance(0.4) ? group : List.of(group.get(dice.whole(0, group.size() - 1))));
        victims.removeIf(node -> !troubled.add(node));
        victims.forEach(begin);
        after(forS, () -> victims.forEach(end.andThen(troubled::remove)));
        return isWholeCell ? List.of(cell) : victims.stream().map(Node::name).toList();
    }

    private void cut(Node node, Set<String> from) {
        cluster.fleet().impose(node, new Conditions(0, 0, 0, false, false, false, from, 0, 0));
    }

    private List<Node> nodes(Predicate<Node> test) {
        return cluster.fleet().nodes().stream().filter(test).toList();
    }

    private String busiestCell() {
        return hearing(Seating::cell).entrySet().stream()
                .max(Map.Entry.comparingByValue())
                .map(Map.Entry::getKey)
                .orElseGet(this::anyCell);
    }

    private Map<String, Integer> hearing(Function<Seating, String> by) {
        Map<String, Integer> hearing = new TreeMap<>();
        for (Fan fan : fans) {
            Seating seat = fan.machine.seating();
            if (seat != null && fan.hears()) {
                hearing.merge(by.apply(seat), 1, Integer::sum);
            }
        }
        return hearing;
    }

    private String anyCell() {
        return cells.get(dice.whole(0, cells.size() - 1));
    }

    private void talk(SimProcess desk, SpeakerMachine caster) {
        desk.post(() -> caster.send(new byte[80], 20_000, desk.nowNs()));
        after(0.02, () -> talk(desk, caster));
    }

    private double nowS() {
        return (double) cluster.world().nowNs() / Timing.SECOND;
    }

    private void after(double seconds, Runnable action) {
        cluster.world().after((long) (seconds * Timing.SECOND), action);
    }

    private void runFor(double seconds) {
        cluster.world().runFor((long) (seconds * Timing.SECOND));
    }
}
