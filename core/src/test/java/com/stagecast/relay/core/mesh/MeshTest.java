package com.stagecast.relay.core.mesh;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.DenyList;
import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Denial;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Records;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.Network;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MeshTest {
    private static final Node REGISTRY = node(1, Role.REGISTRY, "");
    private static final Node BROKER = node(2, Role.BROKER, "");
    private static final Node BRIDGE = node(3, Role.BRIDGE, "one");
    private static final Node DIRECTORY = node(4, Role.DIRECTORY, "one");
    private static final Node VOICE = node(5, Role.VOICE, "one");
    private static final List<Node> CELL = List.of(BRIDGE, DIRECTORY, VOICE);
    private static final List<Node> NODES = List.of(REGISTRY, BROKER, BRIDGE, DIRECTORY, VOICE);

    private final World world = new World(1);
    private final SigningKey clusterKey = SigningKey.generate(world.random());
    private final Map<Node, SimProcess> processes = new HashMap<>();
    private final Map<Node, Mesh> meshes = new HashMap<>();
    private final Map<Node, Keyring> keyrings = new HashMap<>();
    private final List<Sent> wire = new ArrayList<>();
    private BiPredicate<Address, Address> lost = (_, _) -> false;

    private record Sent(Address from, Address to, byte[] bytes) {}

    @BeforeEach
    void start() {
        world.setNetwork((from, to, bytes, arrive) -> {
            wire.add(new Sent(from, to, bytes));
            if (!lost.test(from, to)) {
                arrive.accept(MS);
            }
        });
        NODES.forEach(node -> start(node, Provision.of(clusterKey, node)));
        NODES.forEach(meshes.get(REGISTRY).feed()::publish);
        meshes.get(REGISTRY).feed().setLeads(true);
        world.runFor(2 * SECOND);
    }

    @Test
    void carriesANewEntryToEveryRoleWithinAFewHopsAndInSecret() {
        createRooms(1);
        world.runFor(5 * MS);

        NODES.forEach(this::assertCurrent);
        assertThat(wire).noneMatch(sent -> new String(sent.bytes, ISO_8859_1).contains("room-"));
    }

    @Test
    void aBrokerVouchesForTheRegistryOnlyOnceThatHasAllItsRetiredKeysThoughPingsAreLost() {
        processes.get(REGISTRY).kill();
        retireKeys(BROKER, 100);
        lost = (_, _) -> world.random().nextInt(100) < 20;
        start(REGISTRY, Provision.of(clusterKey, REGISTRY));

        for (int ms = 0; ms < 20_000 && !brokerVouches(); ms++) {
            world.runFor(MS);
        }

        assertThat(brokerVouches()).isTrue();
        assertThat(keyrings.get(REGISTRY).denyList().tokenKeyCount()).isEqualTo(100);
    }

    @Test
    void aRegistryThatHasTheRetiredKeysDoesNotWaitForThemAgain() {
        start(REGISTRY, Provision.of(clusterKey, REGISTRY));
        retireKeys(BROKER, 1000);
        retireKeys(REGISTRY, 1000);
        world.runFor(2 * SECOND);

        assertThat(brokerVouches()).isTrue();
    }

    @Test
    void noCellCanRetireAKeyAtTheRegistry() {
        CELL.forEach(node -> retireKeys(node, 1));
        world.runFor(2 * SECOND);

        assertThat(keyrings.get(REGISTRY).denyList().all()).isEmpty();
    }

    @Test
    void aBrokerHandsARemovedNodeBackToARegistryThatHasLostIt() {
        keyrings.get(BROKER).denyList().add(new Denial(Denial.Kind.NODE, DIRECTORY.name(), 1, true));
        world.runFor(2 * SECOND);

        assertThat(meshes.get(REGISTRY).links(Role.DIRECTORY)).noneMatch(Link::isUp);

        keyrings.get(BROKER).denyList().add(new Denial(Denial.Kind.NODE, DIRECTORY.name(), 2, false));
        world.runFor(10 * SECOND);

        assertThat(meshes.get(REGISTRY).links(Role.DIRECTORY)).anyMatch(Link::isUp);
    }

    @Test
    void noBrokerCanTakeFromTheRegistryAMemberThatItsClusterFileNames() {
        DenyList ofBroker = new DenyList();
        ofBroker.add(new Denial(Denial.Kind.NODE, REGISTRY.name(), 1, true));
        ofBroker.add(new Denial(Denial.Kind.NODE, VOICE.name(), 1, true));
        DenyList ofMember = new DenyList();

        Writer ping = new DenyListReport().write(Role.BROKER, Role.REGISTRY, ofBroker, new Writer());
        new DenyListReport().read(Role.BROKER, Role.REGISTRY, ofMember, NODES, new Reader(ping.toBytes()));

        assertThat(ofMember.all()).extracting(Denial::name).containsExactly(VOICE.name());
    }

    private void retireKeys(Node node, int count) {
        for (int i = 0; i < count; i++) {
            Denial key = new Denial(Denial.Kind.TOKEN_KEY, "%043d".formatted(i), 1_800_000_000_000L, true);
            keyrings.get(node).denyList().add(key);
        }
    }

    private boolean brokerVouches() {
        return meshes.get(REGISTRY).links(Role.BROKER).stream().anyMatch(link -> link.vouchesFor(Long.MAX_VALUE));
    }

    @Test
    void refillsRestartedNodesWithMoreThanIsKeptThroughLossAndWithoutTheRegistry() {
        createRooms(40_000);
        world.runFor(5 * SECOND);
        processes.get(REGISTRY).kill();
        lost = (_, _) -> world.random().nextInt(100) < 2;
        start(BRIDGE, Provision.of(clusterKey, BRIDGE));
        start(VOICE, Provision.of(clusterKey, VOICE));
        world.runFor(30 * SECOND);

        NODES.forEach(this::assertCurrent);
    }

    @Test
    void spreadsThousandsOfEntriesAndAWholeCopyQuicklyThoughDatagramsOvertakeEachOther() {
        world.setNetwork((_, _, _, arrive) -> arrive.accept(MS + world.random().nextLong(MS)));
        createRooms(10_000);
        world.runFor(SECOND);
        NODES.forEach(this::assertCurrent);

        createRooms(30_000);
        world.runFor(3 * SECOND);
        start(VOICE, Provision.of(clusterKey, VOICE));
        world.runFor(SECOND);
        assertCurrent(VOICE);
    }

    @Test
    @Slow
    void startsAFarCellOfABusyClusterInSecondsAndCallsItCaughtUpOnlyThen() {
        createRooms(100_000);
        world.runFor(10 * SECOND);
        restartTheCellFarAway();

        runUntilTheCellHasCaughtUp(3 * SECOND);
    }

    @Test
    void takesACopyRatherThanALongHistoryThatIsStillKept() {
        createRooms(15_000);
        world.runFor(2 * SECOND);
        restartTheCellFarAway();

        runUntilTheCellHasCaughtUp(3 * SECOND);
    }

    @Test
    void callsNoRoleCaughtUpWhoseSourcesHaveNot() {
        NODES.forEach(node -> start(node, Provision.of(clusterKey, node)));
        NODES.forEach(meshes.get(REGISTRY).feed()::publish); // as a member replays its disk, before any election
        world.runFor(3 * SECOND);
        NODES.forEach(this::assertCurrent);
        assertThat(NODES).noneMatch(this::hasCaughtUp);
        assertThat(meshes.get(VOICE).catalog().whyNoRoom()).isEqualTo(Reason.UNAVAILABLE);

        processes.get(REGISTRY).post(() -> meshes.get(REGISTRY).feed().setLeads(true));
        world.runFor(10 * MS);
        assertThat(NODES).allMatch(this::hasCaughtUp);
        assertThat(meshes.get(VOICE).catalog().whyNoRoom()).isEqualTo(Reason.NO_SUCH_ROOM);
    }

    @Test
    void aSessionThatTakesItsLinkBackRepeatsNoNonceOfItsBulkSession() {
        Link link = meshes.get(BROKER).link(BRIDGE.name(), Role.BRIDGE);
        Session first = link.session();
        List<Integer> arrived = new ArrayList<>();
        meshes.get(BRIDGE).on(Topic.STREAM, (_, message) -> arrived.add(message.u8()));

        link.sendBulk(
                0, processes.get(BROKER), new Writer().choice(Topic.STREAM).u8(1));
        link.start(first.derive(7), link.credential());
        link.start(first, link.credential());
        link.sendBulk(
                0, processes.get(BROKER), new Writer().choice(Topic.STREAM).u8(2));
        world.runFor(10 * MS);

        assertThat(arrived).containsExactly(1, 2);
    }

    @Test
    void staysCaughtUpWithoutTheRegistryAndPassesThatOn() {
        processes.get(REGISTRY).kill();
        List.of(BRIDGE, VOICE).forEach(node -> start(node, Provision.of(clusterKey, node)));
        world.runFor(10 * SECOND);

        assertThat(List.of(BROKER, BRIDGE, VOICE)).allMatch(this::hasCaughtUp);
    }

    @Test
    void ceasesToBeCaughtUpWhileItKnowsOfEntriesThatItCannotGet() {
        world.setNetwork((_, to, bytes, arrive) -> {
            if (!to.equals(address(VOICE)) || bytes.length < 500) {
                arrive.accept(MS);
            }
        });
        createRooms(100);
        world.runFor(2 * SECOND);
        assertThat(hasCaughtUp(VOICE)).isFalse();

        world.setNetwork(Network.withDelay(MS));
        world.runFor(SECOND);
        assertThat(hasCaughtUp(VOICE)).isTrue();
    }

    @Test
    void sendsACellNoMorePagesThanItsPaceHoweverOftenItAsks() {
        createRooms(2000);
        world.runFor(SECOND);
        Link link = meshes.get(BRIDGE).link(BROKER.name(), Role.BROKER);
        List<CatalogCopy.Label> labels = new ArrayList<>();
        meshes.get(BRIDGE).on(Topic.CATALOG, (_, in) -> {
            if (in.choice(CatalogFeed.Kind.values()) == CatalogFeed.Kind.PAGE) {
                labels.add(CatalogCopy.Label.read(in));
            }
        });
        link.send(new Writer()
                .choice(Topic.CATALOG)
                .choice(CatalogFeed.Kind.WANT_ENTRIES)
                .varint(0)
                .varint(Long.MAX_VALUE));
        world.runFor(10 * MS);
        Writer ask = new Writer().choice(Topic.CATALOG).choice(CatalogFeed.Kind.WANT_PAGES);
        labels.getFirst().write(ask).varint(0).varint(1_000_000);
        for (int i = 0; i < 1000; i++) {
            link.send(ask);
            world.runFor(MS);
        }

        assertThat(labels).hasSizeBetween(12_000, 14_200);
    }

    @Test
    void letsABrokerCatchUpFromABridgeThatHasJustTakenAWholeCopy() {
        createRooms(2000);
        world.runFor(SECOND);
        processes.get(BRIDGE).kill();
        lost = (from, to) -> from.equals(address(REGISTRY)) && to.equals(address(BROKER));
        createRooms(3);
        world.runFor(SECOND);
        BiPredicate<Address, Address> cut = lost;
        lost = cut.or((from, to) -> from.equals(address(BROKER)));
        start(BRIDGE, Provision.of(clusterKey, BRIDGE));
        world.runFor(SECOND);
        lost = cut;
        world.runFor(3 * SECOND);

        assertCurrent(BROKER);
    }

    @Test
    void letsABrokerThatIsCutFromTheRegistryCatchUpFromABridge() {
        lost = (from, to) -> from.equals(address(REGISTRY)) && to.equals(address(BROKER));
        createRooms(3);
        world.runFor(SECOND);

        assertCurrent(BROKER);
    }

    @Test
    void takesNoEntryThatACellMadeUp() {
        Provision real = Provision.of(clusterKey, BRIDGE);
        start(BRIDGE, new Provision(real.identity(), real.cellKey(), Keys.random(world.random(), 32)));
        world.runFor(2 * SECOND);
        meshes.get(BRIDGE)
                .feed()
                .publish(new Room(99, "forged", List.of(), 0, 1, false, new Floor(99, "thief", false)));
        world.runFor(SECOND);

        assertCurrent(BROKER);
        assertThat(dropped(BROKER, "forged_entry")).isPositive();
    }

    @Test
    void linksNoNodeOfAnotherClusterOrCellOrWithABorrowedCertificate() {
        Identity real = Provision.of(clusterKey, VOICE).identity();
        SigningKey other = SigningKey.generate(world.random());
        List<Certificate> certificates = List.of(
                Certificate.issue(other, VOICE.name(), VOICE.roles(), "one", other.publicKey()),
                Certificate.issue(clusterKey, VOICE.name(), VOICE.roles(), "two", other.publicKey()),
                real.certificate());
        for (Certificate certificate : certificates) {
            long before = dropped(BRIDGE, "bad_hello");
            start(VOICE, new Provision(new Identity(other, certificate, real.trust()), new byte[0], new byte[0]));
            world.runFor(SECOND);

            assertThat(meshes.get(VOICE).catalog().version()).isZero();
            assertThat(dropped(BRIDGE, "bad_hello")).isGreaterThan(before);
        }
    }

    @Test
    void isUnmovedByEveryDatagramReplayedAndByEveryOneDamaged() {
        List<String> heard = new ArrayList<>();
        meshes.get(BRIDGE).on(Topic.STREAM, (_, in) -> heard.add(in.text()));
        Link link = meshes.get(VOICE).link(BRIDGE.name(), Role.BRIDGE);
        link.send(new Writer().choice(Topic.STREAM).text("first"));
        world.runFor(10 * MS);
        for (Sent sent : List.copyOf(wire)) {
            byte[] flipped = sent.bytes.clone();
            flipped[world.random().nextInt(flipped.length)] ^=
                    (byte) (1 << world.random().nextInt(8));
            world.send(sent.from, sent.to, sent.bytes);
            world.send(sent.from, sent.to, flipped);
            world.send(
                    sent.from, sent.to, Arrays.copyOf(sent.bytes, world.random().nextInt(sent.bytes.length)));
        }
        world.runFor(SECOND);
        link.send(new Writer().choice(Topic.STREAM).text("second"));
        world.runFor(10 * MS);

        assertThat(heard).containsExactly("first", "second");
        assertThat(link.sessions()).isOne();
    }

    @Test
    void neverSendsAStrangerMoreThanItSent() {
        Address stranger = Address.ipv4(99, 9);
        for (Sent sent : List.copyOf(wire)) {
            if (sent.bytes[0] == Datagram.PROBE || sent.bytes[0] == Datagram.HELLO) {
                wire.clear();
                world.send(stranger, sent.to, sent.bytes);
                world.runFor(300 * MS);

                assertThat(wire.stream()
                                .filter(s -> s.to.equals(stranger))
                                .mapToInt(s -> s.bytes.length)
                                .sum())
                        .isLessThanOrEqualTo(sent.bytes[0] == Datagram.PROBE ? sent.bytes.length : 0);
            }
        }
    }

    @Test
    void keepsEverySessionWhileTheClusterKeyIsReplacedNodeByNodeThroughLoss() {
        SigningKey next = SigningKey.generate(world.random());
        lost = (_, _) -> world.random().nextInt(100) < 5;
        rekey(NODES, 1, List.of(clusterKey, next), List.of());
        rekey(NODES, 2, List.of(next, clusterKey), List.of());
        rekey(NODES.reversed(), 3, List.of(next), List.of());
        createRooms(1);
        world.runFor(SECOND);

        NODES.forEach(this::assertCurrent);
        for (Role role : Role.values()) {
            meshes.values().forEach(mesh -> assertThat(mesh.links(role)).allMatch(link -> link.sessions() == 1));
        }
    }

    @Test
    void cutsOffANodeThatHasOnlyTheRetiredClusterKey() {
        SigningKey next = SigningKey.generate(world.random());
        List<Node> others = List.of(REGISTRY, BROKER, BRIDGE, DIRECTORY);
        rekey(others, 1, List.of(clusterKey, next), List.of());
        rekey(others, 2, List.of(next, clusterKey), List.of());
        rekey(others, 3, List.of(next), List.of());

        assertVoiceIsCutOff();
    }

    @Test
    void cutsOffARevokedNodeUntilItHasItsNewIdentity() {
        List<byte[]> revoked =
                List.of(Provision.nodeKey(clusterKey, VOICE.name(), 0).publicKey());
        rekey(List.of(REGISTRY, BROKER, BRIDGE, DIRECTORY), 1, List.of(clusterKey), revoked);
        assertVoiceIsCutOff();

        keyrings.get(VOICE).replace(new KeySet(1, List.of(Provision.of(clusterKey, VOICE, 1)), List.of(), revoked));
        world.runFor(4 * SECOND);
        assertCurrent(VOICE);
    }

    /** At a round trip of 150 ms from the broker and the registry, with 2% loss. */
    private void restartTheCellFarAway() {
        world.setNetwork((from, to, _, arrive) -> {
            if (isInCell(from) == isInCell(to)) {
                arrive.accept(MS);
            } else if (world.random().nextInt(100) >= 2) {
                arrive.accept(75 * MS);
            }
        });
        CELL.forEach(node -> start(node, Provision.of(clusterKey, node)));
    }

    /** The registry meanwhile makes 1,000 entries a second. */
    private void runUntilTheCellHasCaughtUp(long withinNs) {
        long before = meshes.get(REGISTRY).catalog().version();
        long endNs = world.nowNs() + withinNs;
        while (!CELL.stream().allMatch(this::hasCaughtUp)) {
            assertThat(world.nowNs()).isLessThan(endNs);
            createRooms(10);
            world.runFor(10 * MS);
            assertThat(CELL.stream().filter(this::hasCaughtUp))
                    .allMatch(node -> meshes.get(node).catalog().version() >= before);
        }
        world.runFor(2 * SECOND);
        NODES.forEach(this::assertCurrent);
    }

    @Test
    void staysBehindWhenAMessageNamesAnOlderVersion() {
        Mesh broker = meshes.get(BROKER);
        Link registry = broker.links(Role.REGISTRY).getFirst();
        broker.feed().onClaim(registry, broker.catalog().version() + 1);
        broker.feed().onClaim(registry, 0);

        List<Boolean> current = new ArrayList<>();
        broker.feed().whenCurrent(current::add);

        assertThat(current).isEmpty();
        assertThat(broker.catalog().isBehind()).isTrue();
    }

    @Test
    void followsTheClusterFilesBridgeWhenARestoredCatalogNamesOnlyOneThatIsGone() {
        CatalogFeed registry = meshes.get(REGISTRY).feed();
        registry.restore(
                1 << 20, Records.of(Stream.of(REGISTRY, BROKER, node(6, Role.BRIDGE, "one"), DIRECTORY, VOICE)));
        world.runFor(5 * SECOND);
        assertCurrent(VOICE);

        registry.publish(BRIDGE);
        world.runFor(5 * SECOND);

        assertCurrent(VOICE);
    }

    private boolean hasCaughtUp(Node node) {
        return processes.get(node).counters().get(CatalogFeed.CAUGHT_UP_GAUGE).value() > 0;
    }

    private static boolean isInCell(Address address) {
        return !address.equals(address(REGISTRY)) && !address.equals(address(BROKER));
    }

    private void assertVoiceIsCutOff() {
        createRooms(1);
        world.runFor(10 * SECOND);
        assertCurrent(BRIDGE);
        assertThat(meshes.get(VOICE).catalog().rooms()).isEmpty();
        assertThat(meshes.get(BRIDGE).links(Role.VOICE)).isEmpty();
    }

    private void rekey(List<Node> nodes, int serial, List<SigningKey> clusterKeys, List<byte[]> revoked) {
        for (Node node : nodes) {
            keyrings.get(node)
                    .replace(new KeySet(
                            serial,
                            clusterKeys.stream()
                                    .map(key -> Provision.of(key, node))
                                    .toList(),
                            List.of(),
                            revoked));
            world.runFor(SECOND);
        }
    }

    private void createRooms(int count) {
        Mesh registry = meshes.get(REGISTRY);
        processes.get(REGISTRY).post(() -> {
            for (int i = 0; i < count; i++) {
                long id = registry.catalog().version() + 1;
                String name = "room-" + Long.toHexString(world.random().nextLong());
                Floor floor = new Floor(id, "user-" + world.random().nextInt(100_000_000), false);
                registry.feed().publish(new Room(id, name, List.of(), 0, 1, false, floor));
            }
        });
    }

    private void assertCurrent(Node node) {
        assertThat(meshes.get(node).catalog().version())
                .as(node.name())
                .isEqualTo(meshes.get(REGISTRY).catalog().version());
        assertThat(List.copyOf(meshes.get(node).catalog().entries()))
                .isEqualTo(meshes.get(REGISTRY).catalog().entries().stream()
                        .map(entry -> node.equals(VOICE) && entry instanceof Room room ? room.with(Floor.FREE) : entry)
                        .toList());
    }

    private long dropped(Node node, String reason) {
        return processes.get(node).counters().dropped(reason).value();
    }

    private void start(Node node, Provision keys) {
        SimProcess process = world.spawn(address(node));
        Tokens none = (_, _) -> {
            throw new Tokens.BadTokenException("this test has no clients");
        };
        NodeContext context =
                new NodeContext(process, node, keyrings.compute(node, (_, _) -> new Keyring(keys)), NODES, none);
        processes.put(node, process);
        meshes.put(node, process.run(new Mesh(context, node.roles().getFirst())));
    }

    private static Address address(Node node) {
        return node.addressOf(node.roles().getFirst());
    }

    private static Node node(int number, Role role, String cell) {
        String name = role + "-" + number;
        return new Node(name, List.of(role), cell, Lane.A, false, "here", name, Address.ipv4(number, 7000), 0, 0);
    }
}
