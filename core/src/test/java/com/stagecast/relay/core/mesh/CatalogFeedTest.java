package com.stagecast.relay.core.mesh;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One cell whose bridges have four sources each, 50 ms from the registry and the brokers. */
class CatalogFeedTest {
    private static final Node REGISTRY = node(1, Role.REGISTRY, "");
    private static final List<Node> BROKERS =
            List.of(node(2, Role.BROKER, ""), node(3, Role.BROKER, ""), node(4, Role.BROKER, ""));
    private static final Node DIRECTORY = node(5, Role.DIRECTORY, "one");
    private static final List<Node> BRIDGES = List.of(node(6, Role.BRIDGE, "one"), node(7, Role.BRIDGE, "one"));
    private static final Node BRIDGE = BRIDGES.getFirst();
    private static final Node VOICE = node(8, Role.VOICE, "one");
    private static final List<Node> NODES = Stream.of(List.of(REGISTRY, DIRECTORY, VOICE), BROKERS, BRIDGES)
            .flatMap(List::stream)
            .toList();

    private final World world = new World(1);
    private final SigningKey clusterKey = SigningKey.generate(world.random());
    private final Map<Node, SimProcess> processes = new HashMap<>();
    private final Map<Node, Mesh> meshes = new HashMap<>();
    private final Map<Address, Node> byAddress = new HashMap<>();
    private final Map<List<Node>, Long> bytes = new HashMap<>();
    private final List<Long> rooms = new ArrayList<>();
    private int lossPercent;
    private Predicate<Node> isSlow = _ -> false;

    @BeforeEach
    void start() {
        world.setNetwork((from, to, datagram, arrive) -> {
            List<Node> ends = List.of(byAddress.get(from), byAddress.get(to));
            bytes.merge(ends, (long) datagram.length, Long::sum);
            long delayNs = ends.getFirst().cell().equals(ends.getLast().cell()) ? MS / 10 : 50 * MS;
            if (world.random().nextInt(100) >= lossPercent) {
                arrive.accept(delayNs + world.random().nextLong(MS) + (isSlow.test(ends.getFirst()) ? 100 * MS : 0));
            }
        });
        NODES.forEach(this::start);
        NODES.forEach(meshes.get(REGISTRY).feed()::publish);
        meshes.get(REGISTRY).feed().setLeads(true);
        while (rooms.size() < 300) {
            rooms.add(catalog(REGISTRY).version() + 1);
            meshes.get(REGISTRY)
                    .feed()
                    .publish(new Room(rooms.getLast(), "room-" + rooms.size(), List.of(), 0, 1, false, Floor.FREE));
        }
        world.runFor(2 * SECOND);
        changeFloors(1000, SECOND);
    }

    @Test
    void aBridgeGetsEachEntryOnceAndAVoiceServerOnlyTheRoomsId() {
        bytes.clear();
        changeFloors(10_000, SECOND);

        assertThat(bytesTo(BRIDGE)).isLessThan(bytesTo(DIRECTORY) * 11 / 10);
        assertThat(bytesTo(VOICE)).isLessThan(bytesTo(DIRECTORY) / 10);
        assertThat(catalog(VOICE).rooms())
                .hasSize(300)
                .allMatch(room -> room.floor().equals(Floor.FREE));
    }

    @Test
    void anotherSourceTakesOverFromADeadOneWithinARoundTrip() {
        processes.get(sourceOf(BRIDGE)).kill();
        changeFloors(15_000, 200 * MS);
        long version = catalog(REGISTRY).version();
        changeFloors(15_000, 60 * MS);

        assertThat(catalog(BRIDGE).version()).isGreaterThanOrEqualTo(version);
    }

    @Test
    void aQuickerSourceTakesOverFromOneThatHasBecomeSlow() {
        Node slow = sourceOf(BRIDGE);
        isSlow = node -> node.equals(slow) || node.equals(DIRECTORY);
        changeFloors(5000, SECOND);

        assertThat(sourceOf(BRIDGE)).matches(isSlow.negate());
        assertThat(bytesTo(BRIDGE)).isLessThan(bytesTo(DIRECTORY) * 12 / 10);
    }

    @Test
    void aFarFollowerWithOneSourceKeepsUpWithTheBusiestRegistryThroughLoss() {
        List<CatalogFeed.Change> wholeCopies = new ArrayList<>();
        meshes.get(DIRECTORY).feed().watch(change -> {
            if (change.entry() == null) {
                wholeCopies.add(change);
            }
        });
        lossPercent = 3;
        changeFloors(15_000, 5 * SECOND);

        assertThat(catalog(REGISTRY).version() - catalog(DIRECTORY).version()).isLessThan(7500);
        assertThat(wholeCopies).isEmpty();
    }

    @Test
    void aVoiceServerEndsUpWithTheFloorsThatItFollowsAndNeverSeesOneGoBack() {
        FollowedFloors floors = meshes.get(VOICE).feed().floors();
        Map<Long, Long> grants = new HashMap<>();
        meshes.get(VOICE)
                .feed()
                .watch(_ -> grants.replaceAll((room, last) -> {
                    long grant = catalog(VOICE).room(room).floor().grant();
                    assertThat(grant).isGreaterThanOrEqualTo(last);
                    return grant;
                }));
        for (int round = 0; round < 40; round++) {
            // Once it is cut off for so long that it needs a whole copy.
            lossPercent = round == 20 ? 100 : 20;
            processes
                    .get(VOICE)
                    .post(() -> world.random()
                            .ints(30, 0, rooms.size())
                            .mapToObj(rooms::get)
                            .forEach(room -> {
                                if (grants.putIfAbsent(room, 0L) == null) {
                                    floors.follow(room);
                                } else {
                                    grants.remove(room);
                                    floors.drop(room);
                                }
                            }));
            if (round % 10 == 5) {
                start(BRIDGES.get(round / 10 % 2));
            }
            changeFloors(round == 20 ? 400_000 : 1000, 200 * MS);
        }
        lossPercent = 0;
        world.runFor(3 * SECOND);

        assertThat(grants).hasSizeGreaterThan(100);
        assertThat(rooms)
                .allSatisfy(room -> assertThat(catalog(VOICE).room(room).floor())
                        .isEqualTo(
                                grants.containsKey(room)
                                        ? catalog(REGISTRY).room(room).floor()
                                        : Floor.FREE));
    }

    @Test
    void aVoiceServerLearnsAFloorWithOnlyOneBridgeLeftOfTheCluster() {
        Node source = sourceOf(VOICE);
        world.runFor(SECOND);
        NODES.stream()
                .filter(node -> node.equals(source) || !(node.equals(VOICE) || BRIDGES.contains(node)))
                .forEach(node -> processes.get(node).kill());
        long room = rooms.getFirst();
        processes.get(VOICE).post(() -> meshes.get(VOICE).feed().floors().follow(room));
        world.runFor(25 * MS);

        assertThat(catalog(VOICE).room(room)).isEqualTo(catalog(REGISTRY).room(room));
        assertThat(catalog(VOICE).room(room).floor().grant()).isPositive();
    }

    private void changeFloors(int perSecond, long forNs) {
        for (long ms = 0; ms < forNs / MS; ms++) {
            processes.get(REGISTRY).post(() -> {
                for (int i = 0; i < perSecond / 1000; i++) {
                    Room room = catalog(REGISTRY).room(rooms.get(world.random().nextInt(rooms.size())));
                    meshes.get(REGISTRY)
                            .feed()
                            .publish(room.with(new Floor(
                                    catalog(REGISTRY).version() + 1,
                                    "user-" + world.random().nextInt(),
                                    false)));
                }
            });
            world.runFor(MS);
        }
    }

    private Node sourceOf(Node follower) {
        bytes.clear();
        changeFloors(5000, SECOND / 2);
        return NODES.stream()
                .max(Comparator.comparingLong(node -> bytes.getOrDefault(List.of(node, follower), 0L)))
                .orElseThrow();
    }

    private long bytesTo(Node receiver) {
        return NODES.stream()
                .mapToLong(node -> bytes.getOrDefault(List.of(node, receiver), 0L))
                .sum();
    }

    private Catalog catalog(Node node) {
        return meshes.get(node).catalog();
    }

    private void start(Node node) {
        Role role = node.roles().getFirst();
        SimProcess process = world.spawn(node.addressOf(role));
        byAddress.put(process.address(), node);
        processes.put(node, process);
        Keyring keys = new Keyring(Provision.of(clusterKey, node));
        meshes.put(node, process.run(new Mesh(new NodeContext(process, node, keys, NODES, (_, _) -> null), role)));
    }

    private static Node node(int number, Role role, String cell) {
        String name = role + "-" + number;
        return new Node(name, List.of(role), cell, Lane.A, false, "here", name, Address.ipv4(number, 7000), 0, 0);
    }
}
