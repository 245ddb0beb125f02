package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.speak.Cue;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One room in a simulated cluster, with a network that a test can cut anywhere and a record of every frame played.
 * Speakers talk whenever they believe that they have the floor. Ann has it at the start, and Bob and Cat wait for it.
 * Each cell has a listener named after it, and "far" hears everything 250 ms late, so that old frames linger.
 */
final class Stage {
    static final String ROOM = "final";
    static final String FAR = "far";

    private static final long FRAME_NS = 20 * MS;

    /** Pings and leases are shorter than this, and a catalog entry is longer. */
    private static final int SHORT_BYTES = 60;

    final SimCluster cluster;
    final World world;
    final List<Cued> cues = new ArrayList<>();
    final List<Told> told = new ArrayList<>();
    final List<Played> played = new ArrayList<>();

    final Map<String, SpeakerMachine> speakers = new HashMap<>();

    private final Map<Address, String> clientNames = new HashMap<>();
    private final Map<String, Long> delaysTo = new HashMap<>();
    private final Set<String> deaf = new HashSet<>();
    private final Set<String> hushed = new HashSet<>();
    private final Map<Address, String> nodeNames = new HashMap<>();
    private Set<String> island = Set.of();
    private String starved = "nobody";
    private Harm harm = Harm.NONE;
    private int calls;

    /** What befalls each datagram, besides the cuts and delays that have names below. */
    interface Harm {
        long LOST = -1;
        Harm NONE = (_, _, _) -> 0;

        long delayNs(String from, String to, int bytes);

        /** Cuts those whose names start one way from those whose names start the other. */
        static Harm between(String these, String those) {
            return (from, to, _) ->
                    (from.startsWith(these) && to.startsWith(those)) || (from.startsWith(those) && to.startsWith(these))
                            ? LOST
                            : 0;
        }
    }

    record Cued(String speaker, Cue cue, long forNs) {}

    record Told(long atNs, String speaker, long grant) {}

    record Played(long atNs, String listener, String speaker, Frame frame) {}

    Stage(int cells, long seed) {
        this(cells, seed, RoomInfo.Handoff.BARRIER);
    }

    Stage(int cells, long seed, RoomInfo.Handoff handoff) {
        this(Scale.of(cells, 2, 100), seed, handoff);
    }

    Stage(Scale scale, long seed, RoomInfo.Handoff handoff) {
        int cells = scale.cells();
        cluster = SimCluster.start(scale, seed);
        world = cluster.world();
        nodes().forEach(node -> nodeNames.put(node.addressOf(node.roles().getFirst()), node.name()));
        world.setNetwork((from, to, datagram, arriveAfterNs) -> {
            String receiver = nameOf(to);
            boolean tooLong = receiver.equals(starved) && nodeNames.containsKey(from) && datagram.length > SHORT_BYTES;
            if (island.contains(nameOf(from)) == island.contains(receiver) && !deaf.contains(receiver) && !tooLong) {
                long extraNs = harm.delayNs(nameOf(from), receiver, datagram.length);
                if (extraNs != Harm.LOST) {
                    arriveAfterNs.accept(MS / 10 + extraNs + delaysTo.getOrDefault(receiver, 0L));
                }
            }
        });
        cluster.ok(new Write.CreateRoom(ROOM, List.of(), handoff, ""));
        cluster.ok(new Write.GrantFloor(ROOM, "ann"));
        List.of("ann", "bob", "cat").forEach(this::speak);
        for (int cell = 0; cell < cells; cell++) {
            listen(Layout.cellName(cell), Layout.cellName(cell));
        }
        delay(FAR, 250 * MS);
        listen(FAR, Layout.cellName(cells - 1));
        world.runFor(3 * SECOND + world.random().nextLong(SECOND));
    }

    void speak(String name) {
        speak(name, cluster.token(name, ROOM, Claims.Access.SPEAKER));
    }

    void speak(String name, String token) {
        SimProcess process = client(name);
        SpeakerMachine speaker = process.run(new SpeakerMachine(
                process, cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {
                    @Override
                    public void onFloor(long grant) {
                        told.add(new Told(world.nowNs(), name, grant));
                    }

                    @Override
                    public void onCue(Cue cue, long atNs) {
                        cues.add(new Cued(name, cue, world.nowNs() + atNs - process.nowNs()));
                    }
                }));
        speakers.put(name, speaker);
        talk(name, process, speaker);
    }

    void listen(String name, String cell) {
        listen(
                name,
                cell,
                frame -> played.add(
                        new Played(world.nowNs(), name, new String(frame.payload(), StandardCharsets.UTF_8), frame)));
    }

    void listen(String name, String cell, ListenerEvents events) {
        SimProcess process = client(name);
        process.run(new ListenerMachine(
                process,
                cluster.relay(),
                cluster.token(name, ROOM, Claims.Access.LISTENER),
                ListenerOptions.DEFAULT.preferring(cell),
                events));
    }

    void harm(Harm newHarm) {
        harm = newHarm;
    }

    /** Adds a one-way cut to the present harm. */
    void lose(String sender, String receiver, long forNs) {
        Harm before = harm;
        long untilNs = world.nowNs() + forNs;
        harm = (from, to, bytes) -> world.nowNs() < untilNs && from.startsWith(sender) && to.equals(receiver)
                ? Harm.LOST
                : before.delayNs(from, to, bytes);
    }

    void hush(String speaker) {
        hushed.add(speaker);
    }

    void unhush(String speaker) {
        hushed.remove(speaker);
    }

    /** Nothing reaches it any more, while what it sends still arrives. */
    void deafen(String name) {
        deaf.add(name);
    }

    /** It keeps its links and gets its leases, but no more of the catalog. */
    void starve(String node) {
        starved = node;
    }

    /** How many frames a broker admits in the next second. */
    long admittedInASecond(String broker) {
        long before = cluster.node(broker).counter("frames_admitted_total");
        world.runFor(SECOND);
        return cluster.node(broker).counter("frames_admitted_total") - before;
    }

    void delay(String receiver, long delayNs) {
        delaysTo.put(receiver, delayNs);
    }

    /** Cuts these off from all others, in place of any earlier cut. A cell's name takes its nodes and its listener. */
    void isolate(String... names) {
        Set<String> named = new HashSet<>(Arrays.asList(names));
        nodes().stream().filter(node -> named.contains(node.cell())).toList().forEach(node -> named.add(node.name()));
        island = named;
        Set<String> mainland = nodes().stream()
                .map(Node::name)
                .filter(name -> !named.contains(name))
                .collect(Collectors.toSet());
        // The simulated Raft sends no datagrams, so it is told of the cut.
        Conditions cut = new Conditions(0, 0, 0, false, false, false, mainland, 0, 0);
        nodes().forEach(node -> cluster.fleet().impose(node, named.contains(node.name()) ? cut : Conditions.NONE));
    }

    /** Cuts the registry's members from each other, and from nobody else. */
    void stopElections() {
        List<Node> members =
                cluster.nodes(Role.REGISTRY).stream().map(SimNode::node).toList();
        Set<String> names = members.stream().map(Node::name).collect(Collectors.toSet());
        members.forEach(
                member -> cluster.fleet().impose(member, new Conditions(0, 0, 0, false, false, false, names, 0, 0)));
    }

    void heal() {
        isolate();
    }

    void kill(String node) {
        cluster.fleet().kill(cluster.node(node).node());
    }

    void start(String node) {
        cluster.fleet().start(cluster.node(node).node());
    }

    void restart(String node) {
        kill(node);
        start(node);
    }

    void pause(String node) {
        cluster.fleet().pause(cluster.node(node).node());
    }

    void resume(String node) {
        cluster.fleet().resume(cluster.node(node).node());
    }

    void killRegistry() {
        cluster.nodes(Role.REGISTRY).forEach(member -> kill(member.node().name()));
    }

    /** Adds a bridge to a cell, and starts it. */
    void addBridge(String cell, Lane lane) {
        Node bridge = cluster.layout().addBridge(cell, lane);
        nodeNames.put(bridge.addressOf(Role.BRIDGE), bridge.name());
        cluster.ok(new Write.PutNode(bridge));
        start(bridge.name());
    }

    String leader() {
        return leaders().findFirst().orElseThrow();
    }

    Stream<String> leaders() {
        return cluster.nodes(Role.REGISTRY).stream()
                .filter(SimNode::isRunning)
                .filter(member -> member.machine(Registry.class).isLeader())
                .map(member -> member.node().name());
    }

    /** The first slot of a lane, as the leader has it. */
    Slot slot(Lane lane) {
        return catalog().slot(lane.ordinal() + 1);
    }

    Catalog catalog() {
        return cluster.node(leader()).machine(Registry.class).catalog();
    }

    /** Starts a write without waiting for it. Its answer is added to the list. */
    List<Answer<RoomInfo>> begin(Write<RoomInfo> write) {
        List<Answer<RoomInfo>> answers = new ArrayList<>();
        cluster.call("begun-" + calls++, write, answers::add);
        return answers;
    }

    /** Hands the floor over, and returns how long the answer took. */
    long grant(String speaker) {
        long askedNs = world.nowNs();
        cluster.ok(new Write.GrantFloor(ROOM, speaker));
        return world.nowNs() - askedNs;
    }

    /** Runs until a frame that matches is played, and returns how long that took, or {@code Long.MAX_VALUE}. */
    long await(Predicate<Played> wanted) {
        long startNs = world.nowNs();
        int before = played.size();
        boolean heard = world.runUntil(() -> played.size() > before && wanted.test(played.getLast()), 15 * SECOND);
        return heard ? world.nowNs() - startNs : Long.MAX_VALUE;
    }

    /** Who a listener has heard, turn by turn. */
    List<String> turns(String listener) {
        List<String> turns = new ArrayList<>();
        for (Played each : heardBy(listener)) {
            if (turns.isEmpty() || !turns.getLast().equals(each.speaker())) {
                turns.add(each.speaker());
            }
        }
        return turns;
    }

    List<Played> heardBy(String listener) {
        return played.stream().filter(each -> each.listener().equals(listener)).toList();
    }

    long longestGapNs(String listener) {
        return longestGapNs(listener, 0);
    }

    /** Of those that ended after the given time, or have yet to. */
    long longestGapNs(String listener, long sinceNs) {
        List<Played> heard = heardBy(listener);
        long longest = world.nowNs() - heard.getLast().atNs();
        for (int i = 1; i < heard.size(); i++) {
            if (heard.get(i).atNs() > sinceNs) {
                longest =
                        Math.max(longest, heard.get(i).atNs() - heard.get(i - 1).atNs());
            }
        }
        return longest;
    }

    /** The frames that were played anywhere after a frame of a later grant, or of their lane's later broker. */
    List<Played> fencedFrames() {
        List<Played> fenced = new ArrayList<>();
        long grant = 0;
        long[] epochs = new long[Lane.values().length];
        for (Played each : played) {
            int lane = each.frame().lane().ordinal();
            grant = Math.max(grant, each.frame().grant());
            epochs[lane] = Math.max(epochs[lane], each.frame().brokerEpoch());
            if (each.frame().grant() < grant || each.frame().brokerEpoch() < epochs[lane]) {
                fenced.add(each);
            }
        }
        return fenced;
    }

    private void talk(String name, SimProcess process, SpeakerMachine speaker) {
        if (!hushed.contains(name)) {
            process.post(() ->
                    speaker.send(name.getBytes(StandardCharsets.UTF_8), (int) (FRAME_NS / 1000), process.nowNs()));
        }
        world.after(FRAME_NS, () -> talk(name, process, speaker));
    }

    private SimProcess client(String name) {
        SimProcess process = cluster.client();
        clientNames.put(process.address(), name);
        return process;
    }

    private String nameOf(Address address) {
        return clientNames.getOrDefault(address, nodeNames.getOrDefault(address, ""));
    }

    private List<Node> nodes() {
        return cluster.layout().nodes();
    }
}
