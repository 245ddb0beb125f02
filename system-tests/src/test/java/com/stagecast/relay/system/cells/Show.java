package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.cell.RoomServer;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.fault.Injection;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.drill.rig.sim.SimRig;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A simulated cluster with one room, a caster who talks all the time, and listeners that a test can look at. */
final class Show {
    static final String ROOM = "final";

    final SimRig rig;
    final SimCluster cluster;
    private int fansSoFar;

    /** Of the build that the cluster starts with, and that joined servers have. */
    final Levels levels;

    Show(Scale scale, long seed) {
        this(scale, seed, Levels.OWN);
    }

    Show(Scale scale, long seed, Levels levels) {
        this.levels = levels;
        rig = new SimRig(SimCluster.start(scale, seed, levels), seed);
        cluster = rig.cluster();
        cluster.ok(new Write.CreateRoom(ROOM));
        startCasterIn(ROOM);
        runFor(SECOND);
    }

    void startCasterIn(String room) {
        cluster.ok(new Write.GrantFloor(room, "caster"));
        SimProcess desk = cluster.client();
        String token = cluster.token("caster", room, Claims.Access.SPEAKER);
        talk(
                desk,
                desk.run(new SpeakerMachine(
                        desk, cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {})));
    }

    /** Makes a capped room that may use any cell, and begins in this one. */
    void createCappedIn(String home, String room, int maxListeners) {
        List<String> others = rig.nodes().stream()
                .map(Node::cell)
                .distinct()
                .filter(cell -> !cell.isEmpty() && !cell.equals(home))
                .toList();
        others.forEach(cell -> cluster.ok(new Write.PutCell(cell, 0)));
        cluster.ok(new Write.CreateRoom(room).withLimits(0, maxListeners));
        others.forEach(cell -> cluster.ok(new Write.PutCell(cell, Cell.DEFAULT_WEIGHT)));
    }

    /** One listener's device. */
    final class Fan implements ListenerEvents {
        final String name;
        final SimProcess phone = cluster.client();
        final ListenerMachine machine;
        int refusals;
        final String token;
        private long heardNs = -SECOND;

        Fan(String name, String room, ListenerOptions options) {
            this(name, options, cluster.token(name, room, Claims.Access.LISTENER));
        }

        private Fan(String name, ListenerOptions options, String token) {
            this.name = name;
            this.token = token;
            machine = phone.run(new ListenerMachine(phone, cluster.relay(), token, options, this));
        }

        @Override
        public void onFrame(Frame frame) {
            heardNs = cluster.world().nowNs();
        }

        @Override
        public void onState(ListenerState state, Cause cause) {
            refusals += cause == Cause.OVERLOADED ? 1 : 0;
        }

        boolean hears() {
            return cluster.world().nowNs() - heardNs < 100 * MS;
        }

        Seating seat() {
            return machine.seating();
        }

        @Override
        public String toString() {
            return name + " " + machine.state() + " " + machine.cause();
        }

        /** Kills the app, and starts it again with its token and a receipt that it had saved. */
        Fan restart(byte[] receipt) {
            phone.kill();
            return startAnotherApp(receipt, seat().cell());
        }

        /** Its receipt, in a form that no restart marks as restored. A browser that reconnects shows it so, as the SDK of 0.3.0 does. */
        byte[] receiptOfTheSameDevice() {
            return new Writer().raw(machine.receipt()).bool(false).toBytes();
        }

        Fan startAnotherApp(byte[] receipt, String preferredCell) {
            return new Fan(
                    name, ListenerOptions.DEFAULT.preferring(preferredCell).resuming(receipt), token);
        }

        Fan startAnotherApp(ListenerOptions options) {
            return new Fan(name, options, token);
        }

        void leave() {
            phone.post(machine::leave);
        }
    }

    Fan join(String name, ListenerOptions options) {
        return new Fan(name, ROOM, options);
    }

    List<Fan> join(int count, String preferredCell) {
        return join(count, ROOM, preferredCell);
    }

    List<Fan> join(int count, String room, String preferredCell) {
        return IntStream.range(0, count)
                .mapToObj(_ -> new Fan("fan-" + fansSoFar++, room, ListenerOptions.DEFAULT.preferring(preferredCell)))
                .toList();
    }

    /** Joins, and waits until each hears and has a standby. */
    List<Fan> seat(int count, String preferredCell) {
        List<Fan> fans = join(count, preferredCell);
        runFor(3 * SECOND);
        assertThat(fans).allMatch(Fan::hears);
        return fans;
    }

    /** Calls one member of the registry. The list gets its answer. */
    <A> List<Answer<A>> send(SimNode member, String key, Request<A> request) {
        List<Answer<A>> answers = new ArrayList<>();
        member.process().post(() -> member.machine(Operations.class).call(key, request, answers::add));
        return answers;
    }

    void runFor(long durationNs) {
        cluster.world().runFor(durationNs);
    }

    List<Node> nodes(Role role, String cell) {
        return cluster.layout().nodes(role, cell);
    }

    List<Node> nodes(String cell) {
        return rig.nodes().stream().filter(node -> node.cell().equals(cell)).toList();
    }

    /** The running members of a cell's directory that believe they lead. */
    List<Node> leaders(String cell) {
        return nodes(Role.DIRECTORY, cell).stream()
                .map(node -> cluster.node(node.name()))
                .filter(member ->
                        member.isRunning() && member.machine(RoomServer.class).isLeader())
                .map(SimNode::node)
                .toList();
    }

    Injection inject(Fault.Kind kind, List<Node> victims) {
        Fault fault = new Fault(kind, Fault.Target.MACHINE, Fault.Pick.ALL, "", 0.3, 700 * MS, 0.2, SECOND);
        return rig.injector().inject(fault, victims);
    }

    /** Acts while clocks are 30 s fast: every node's, which are then set right, or those of a cell's servers, which are not. */
    <T> T withFastClocks(boolean everyClock, String cell, Supplier<T> act) {
        if (!everyClock) {
            stepServersClocks(cell, 30_000);
            return act.get();
        }
        stepAllClocks(30_000);
        T result = act.get();
        stepAllClocks(-30_000);
        return result;
    }

    void stepServersClocks(String cell, long byMs) {
        nodes(Role.VOICE, cell)
                .forEach(node -> cluster.node(node.name()).process().stepWallClock(byMs));
    }

    /** Steps every node's wall clock, and waits until the cluster's has followed. */
    private void stepAllClocks(long byMs) {
        rig.nodes().forEach(node -> cluster.node(node.name()).process().stepWallClock(byMs));
        runFor(2 * SECOND);
    }

    /** Cuts a node from these others, in place of any earlier cut. */
    void cut(Node node, List<Node> from) {
        Set<String> names = from.stream().map(Node::name).collect(Collectors.toSet());
        cluster.fleet().impose(node, new Conditions(0, 0, 0, false, false, false, names, 0, 0));
    }

    Node serverOf(Fan fan) {
        return cluster.node(fan.seat().server()).node();
    }

    long total(Role role, String counter) {
        return cluster.nodes(role).stream()
                .mapToLong(node -> node.counter(counter))
                .sum();
    }

    /** Reads every page of the room's list, and its count, through the registry. */
    void assertListsExactly(List<Fan> fans) {
        List<Read.Listener> listed = new ArrayList<>();
        String after = "";
        do {
            Read.ListenerPage page = cluster.ok(new Read.ListListeners(ROOM, after, 64));
            listed.addAll(page.listeners());
            after = page.next();
        } while (!after.isEmpty());
        assertThat(listed)
                .containsExactlyInAnyOrderElementsOf(fans.stream()
                        .map(fan -> new Read.Listener(
                                fan.name,
                                fan.seat().cell(),
                                fan.seat().generation(),
                                fan.seat().server()))
                        .toList());
        assertThat(cluster.ok(new Read.GetCounts(ROOM)).listeners()).isEqualTo(fans.size());
    }

    static Map<String, Long> tally(List<Fan> fans, Function<Seating, String> by) {
        return fans.stream().map(Fan::seat).collect(groupingBy(by, counting()));
    }

    private void talk(SimProcess desk, SpeakerMachine caster) {
        desk.post(() -> caster.send(new byte[80], 20_000, desk.nowNs()));
        cluster.world().after(20 * MS, () -> talk(desk, caster));
    }
}
