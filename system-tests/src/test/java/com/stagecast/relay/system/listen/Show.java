package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.media.voice.VoiceOptions;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.message.Interests;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.Bottleneck;
import com.stagecast.relay.sim.Network;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;

/** A simulated cluster with one room, a caster and phones. Each payload holds its number and its true capture time. */
final class Show {
    static final String ROOM = "final";
    static final Conditions DEAF = new Conditions(0, 0, 0, true, false, false, Set.of(), 0, 0);
    static final Conditions MUTE = new Conditions(0, 0, 0, false, true, false, Set.of(), 0, 0);

    private static final long LAN_NS = Timing.MS / 10;

    final SimCluster cluster;
    final World world;
    final List<Phone> phones = new ArrayList<>();
    final Map<Address, Phone> byAddress = new HashMap<>();

    final Map<Address, Core> cores = new HashMap<>();
    private final Map<SimNode, Machine> fixed = new HashMap<>();

    /** Sees every datagram first, and loses those for which it is true. */
    Filter loses = (_, _, _) -> false;

    /** What lies between all the servers and all the phones, if anything. */
    Bottleneck bottleneck;

    /** How long a datagram between a server and a phone waits on the server's side, or {@link Bottleneck#DROPPED}. */
    ToLongBiFunction<Address, Address> accessNs = (_, _) -> 0;

    /** How long a datagram takes unless it is a phone's. */
    ToLongBiFunction<Address, Address> delayNs = (_, _) -> LAN_NS;

    /** What the next phones ask for besides audio. */
    int interests = Interests.NONE;

    boolean talking = true;
    int frameUs = 20_000;
    int frameBytes = 80;

    /** From one frame to the next, if that is not a frame's length. */
    long everyNs;

    long spoken;
    SimProcess casterProcess;
    private SpeakerMachine caster;
    private long skipped;
    private Frame last;

    interface Filter {
        boolean test(Address from, Address to, byte[] datagram);
    }

    Show(int cells, int serversPerCell, long seed) {
        this(Scale.of(cells, serversPerCell, 500), seed);
    }

    Show(Scale scale, long seed) {
        cluster = SimCluster.start(scale, seed);
        world = cluster.world();
        Network network = this::carry;
        world.setNetwork(network);
        cluster.ok(new Write.CreateRoom(ROOM));
        cluster.ok(new Write.GrantFloor(ROOM, "caster"));
        connectCaster("caster", SpeakerOptions.DEFAULT);
        speak();
        run(1000);
    }

    static Conditions lossy(double loss) {
        return new Conditions(loss, 0, 0, false, false, false, Set.of(), 0, 0);
    }

    static Conditions delayed(long ms) {
        return new Conditions(0, 0, ms * Timing.MS, false, false, false, Set.of(), 0, 0);
    }

    /** Replaces the caster's app without a goodbye. */
    void connectCaster(String name, SpeakerOptions options) {
        if (casterProcess != null) {
            casterProcess.kill();
        }
        casterProcess = cluster.client();
        String token = cluster.token(name, ROOM, Claims.Access.SPEAKER);
        caster = casterProcess.run(
                new SpeakerMachine(casterProcess, cluster.relay(), token, options, new SpeakerEvents() {}));
    }

    /** Has the caster's count jump forward at its next frame. */
    void skip(long counts) {
        skipped = counts;
    }

    void run(long ms) {
        world.runFor(ms * Timing.MS);
    }

    String token(String name) {
        return cluster.token(name, ROOM, Claims.Access.LISTENER);
    }

    Phone phone(String token, ListenerOptions options, long rttMs) {
        Phone phone = new Phone(this, token, options, rttMs);
        phones.add(phone);
        return phone;
    }

    /** A phone whose URL names only these doors. */
    Phone phoneAt(List<SimNode> doors, String token, ListenerOptions options, long rttMs) {
        Relay relay = new Relay(
                doors.stream().map(door -> door.node().addressOf(Role.VOICE)).toList(),
                cluster.relay().trust());
        Phone phone = new Phone(this, relay, token, options, rttMs);
        phones.add(phone);
        return phone;
    }

    /** Seats a crowd in the first cell, with its standbys, and starts its figures afresh. */
    List<Phone> seat(int count, long rttMs) {
        ListenerOptions options = ListenerOptions.DEFAULT.preferring(cell(0));
        List<Phone> crowd = IntStream.range(0, count)
                .mapToObj(_ -> phone(token("fan" + phones.size()), options, rttMs))
                .toList();
        run(2000 + 6 * rttMs + world.random().nextInt(20));
        assertThat(crowd).allMatch(phone -> phone.machine.state() == ListenerState.LISTENING);
        crowd.forEach(Phone::startCounting);
        return crowd;
    }

    /** Starts every voice server afresh, told to put this many frames in a datagram. */
    void fixBundle(int frames) {
        for (SimNode node : cluster.nodes(Role.VOICE)) {
            fixed.put(node, node.process().run(new VoiceServer(node.context(), new VoiceOptions(frames))));
        }
        run(3000);
    }

    Machine machineOf(SimNode server) {
        return fixed.getOrDefault(server, server.machine(Machine.class));
    }

    /** Lets the crowd join servers that report a full load, puts those on slow cores, and starts the figures afresh. */
    List<Core> slowCoresAfter(long joinMs, long audioCostNs) {
        cluster.nodes(Role.VOICE).forEach(server -> server.process().setLoad(1));
        run(joinMs);
        List<Core> slow = cluster.nodes(Role.VOICE).stream()
                .map(server -> new Core(this, server, audioCostNs))
                .toList();
        run(1000);
        phones.forEach(Phone::startCounting);
        return slow;
    }

    String cell(int index) {
        return cluster.nodes(Role.VOICE).stream()
                .map(node -> node.node().cell())
                .distinct()
                .toList()
                .get(index);
    }

    List<SimNode> nodes(Role role, int cell) {
        return nodes(role, node -> node.node().cell().equals(cell(cell)));
    }

    List<SimNode> nodes(Role role, Lane lane) {
        return nodes(role, node -> node.node().lane() == lane);
    }

    SimNode serverOf(Phone phone) {
        return cluster.node(phone.machine.seating().server());
    }

    void kill(SimNode node) {
        cluster.fleet().kill(node.node());
    }

    void impose(SimNode node, Conditions conditions) {
        cluster.fleet().impose(node.node(), conditions);
    }

    /** A counter, summed over the voice servers that are alive. */
    long count(String name) {
        return nodes(Role.VOICE, SimNode::isAlive).stream()
                .mapToLong(node -> node.process().counters().get(name).value())
                .sum();
    }

    long listed() {
        return cluster.ok(new Read.GetCounts(ROOM)).listeners();
    }

    long worstGapMs() {
        return phones.stream().mapToLong(Phone::gapMs).max().orElseThrow();
    }

    long mostMissed() {
        return phones.stream().mapToLong(phone -> phone.missed).max().orElseThrow();
    }

    long moves() {
        return phones.stream().mapToLong(phone -> phone.moves).sum();
    }

    private List<SimNode> nodes(Role role, Predicate<SimNode> wanted) {
        return cluster.nodes(role).stream().filter(wanted).toList();
    }

    private void speak() {
        if (talking && casterProcess.isAlive()) {
            ByteBuffer payload = ByteBuffer.allocate(frameBytes).putLong(spoken).putLong(world.nowNs());
            Frame sent = skipped == 0
                    ? caster.send(payload.array(), frameUs, casterProcess.nowNs())
                    : caster.send(
                            caster.aired().count() + skipped,
                            last.mediaUs() + frameUs,
                            payload.array(),
                            frameUs,
                            casterProcess.nowNs());
            skipped = 0;
            last = sent;
            casterProcess.post(() -> {});
            if (sent != null) {
                long number = spoken++;
                long nowNs = world.nowNs();
                phones.forEach(phone -> phone.onSpoken(number, nowNs));
            }
        }
        world.after(everyNs > 0 ? everyNs : frameUs * 1000L, this::speak);
    }

    private void carry(Address from, Address to, byte[] datagram, LongConsumer arriveAfterNs) {
        Phone phone = byAddress.getOrDefault(from, byAddress.get(to));
        if (loses.test(from, to, datagram)) {
            return;
        }
        if (phone != null && cores.containsKey(from)) {
            cores.get(from).onSent(datagram);
        }
        Core receiver = cores.get(to);
        LongConsumer arrive = receiver == null
                ? arriveAfterNs
                : afterNs -> world.after(afterNs, () -> receiver.onArrival(from, datagram, phone != null));
        if (phone == null) {
            arrive.accept(delayNs.applyAsLong(from, to));
            return;
        }
        long queuedNs = bottleneck == null ? accessNs.applyAsLong(from, to) : bottleneck.admit(datagram);
        if (queuedNs != Bottleneck.DROPPED) {
            phone.carry(byAddress.containsKey(from), datagram, linkNs -> arrive.accept(queuedNs + linkNs));
        }
    }
}
