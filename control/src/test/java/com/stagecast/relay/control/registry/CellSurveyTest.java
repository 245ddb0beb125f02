package com.stagecast.relay.control.registry;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.seating.RaisedHands;
import com.stagecast.relay.control.uplink.CellRecords;
import com.stagecast.relay.control.uplink.PresenceLog;
import com.stagecast.relay.control.uplink.Question;
import com.stagecast.relay.control.uplink.Uplink;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import com.sun.management.ThreadMXBean;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A registry of one member, asking two room servers whose records the test sets. */
class CellSurveyTest {
    private static final List<Node> NODES = List.of(
            node(1, Role.REGISTRY, "", Lane.A),
            node(2, Role.DIRECTORY, "east", Lane.A),
            node(3, Role.DIRECTORY, "west", Lane.A),
            node(4, Role.BROKER, "", Lane.A),
            node(5, Role.BROKER, "", Lane.B),
            node(6, Role.BRIDGE, "east", Lane.A),
            node(7, Role.VOICE, "east", Lane.A));

    private final World world = new World(1);
    private final SigningKey clusterKey = SigningKey.generate(world.random());
    private ReplicatedState registryState;
    private final NodeContext member = context(NODES.getFirst());
    private final Registry registry = new Registry(member, state -> {
        registryState = state;
        return new SoloLog(member.env(), state);
    });
    private final RoomServer east = new RoomServer(NODES.get(1));
    private final RoomServer west = new RoomServer(NODES.get(2));
    private long room;

    @BeforeEach
    void start() {
        ((SimProcess) member.env()).run(registry);
        for (Node node : NODES.subList(3, 5)) {
            NodeContext broker = context(node);
            ((SimProcess) broker.env()).run(new Mesh(broker, Role.BROKER));
        }
        world.runFor(2 * SECOND);
        room = ok(new Write.CreateRoom("final")).id();
    }

    @Test
    void pagesThroughEveryCellsListenersOnceEachThroughLoss() {
        List<String> names =
                IntStream.range(1000, 1500).mapToObj(n -> n + "é".repeat(60)).toList();
        names.forEach(name -> (name.hashCode() % 3 == 0 ? east : west).seat(name, 1, "server"));
        east.seat(names.getFirst(), 2, "server");
        world.setNetwork((_, _, _, arrive) -> {
            if (world.random().nextInt(100) > 0) {
                arrive.accept(world.random().nextLong(100_000));
            }
        });

        List<Read.Listener> listed = new ArrayList<>();
        String after = "";
        do {
            Read.ListenerPage page = ok(new Read.ListListeners("final", after, 200));
            listed.addAll(page.listeners());
            after = page.next();
        } while (!after.isEmpty());

        assertThat(listed).extracting(Read.Listener::participant).isEqualTo(names);
        assertThat(listed.getFirst().cell()).isEqualTo("east");
    }

    @Test
    void keepsAParticipantsSeatsOnOnePageWithTheNewestLast() {
        east.seat("ann", 9000, "east-1");
        west.seat("ann", 5000, "west-1");
        west.seat("bob", 5000, "west-1");

        Read.ListenerPage page = ok(new Read.ListListeners("final", "", 1));

        assertThat(page.listeners()).extracting(Read.Listener::server).containsExactly("west-1", "east-1");
        assertThat(ok(new Read.ListListeners("final", page.next(), 1)).listeners())
                .extracting(Read.Listener::participant)
                .containsExactly("bob");
    }

    @Test
    void refusesReadersOfPresenceWhoTogetherHoldTooMuchButNoneWhoKeepsUp() {
        int rooms = 600;
        for (int n = 0; n < rooms; n++) {
            commit(new Write.CreateRoom("side-" + n));
            for (int i = 0; i < Question.MAX_ITEMS; i++) {
                east.presence.record(
                        new PresenceLog.Event(registry.catalog().version(), "%0128d".formatted(i), 1, true));
            }
        }
        west.mesh.on(
                Topic.CELL, (_, _) -> {}); // Each read holds east's page for the second in which it waits for west's.
        List<Answer<Read.PresencePage>> behind = new ArrayList<>();
        List<Answer<Read.PresencePage>> keepingUp = new ArrayList<>();

        for (int n = 0; n < rooms; n++) {
            Read.ListPresence fromTheStart = new Read.ListPresence("side-" + n, "east." + (1 + n * Question.MAX_ITEMS));
            member.env().post(() -> registry.call("", fromTheStart, behind::add));
            if (n % 10 == 0) {
                member.env().post(() -> registry.call("", new Read.ListPresence("final", ""), keepingUp::add));
            }
            world.runFor(SECOND / 1000);
        }
        world.runFor(2 * SECOND);

        assertThat(behind).hasSize(rooms).anyMatch(Answer.Ok.class::isInstance);
        assertThat(behind)
                .filteredOn(Answer.Failed.class::isInstance)
                .isNotEmpty()
                .allSatisfy(refusal -> assertThat(refusal).asString().contains("OVERLOADED", "fewer readers"));
        assertThat(keepingUp).hasSize(rooms / 10).allMatch(Answer.Ok.class::isInstance);
        assertThat(ok(new Read.ListPresence("side-0", "east.1")).events()).hasSize(Question.MAX_ITEMS);
    }

    @Test
    void prefersAClaimedAssignmentAndThenTheHigherGeneration() {
        east.seat("ann", 5, "east-1");
        west.seat("ann", 6, "west-1");
        east.seat("bob", 5, "east-1");
        west.seat("bob", 6, "");

        assertThat(ok(new Read.GetAssignment("final", "ann")).cell()).isEqualTo("west");
        assertThat(ok(new Read.GetAssignment("final", "bob")).cell()).isEqualTo("east");
        assertThat(ok(new Read.GetAssignment("final", "cat")).cell()).isEmpty();
    }

    @Test
    void followsPresenceInBothCellsFromOneCursor() {
        east.presence.record(new PresenceLog.Event(room, "early", 1, true));
        String cursor = ok(new Read.ListPresence("final", "")).cursor();
        east.presence.record(new PresenceLog.Event(room, "ann", 1, false));
        west.presence.record(new PresenceLog.Event(room, "ann", 2, true));

        Read.PresencePage page = ok(new Read.ListPresence("final", cursor));

        assertThat(page.events())
                .containsExactly(new Read.Presence("ann", 1, false, "east"), new Read.Presence("ann", 2, true, "west"));
        assertThat(ok(new Read.ListPresence("final", page.cursor())).events()).isEmpty();
    }

    @Test
    void tellsAReaderOfPresenceOnceThatACellIsGone() {
        ok(new Write.PutCell("dead", 1));
        Read.PresencePage silent = presence(presence("").cursor());
        ok(new Write.RemoveCell("dead"));
        Read.PresencePage gone = presence(silent.cursor());

        assertThat(silent.missed()).isFalse();
        assertThat(gone.missed()).isTrue();
        assertThat(presence(gone.cursor()).missed()).isFalse();
    }

    @Test
    void tellsAReaderOfPresenceOnceThatTheRoomIsANewOne() {
        String cursor = presence("").cursor();
        commit(new Write.EndRoom("final"));
        commit(new Write.CreateRoom("final"));
        Read.PresencePage page = presence(cursor);

        assertThat(page.missed()).isTrue();
        assertThat(presence(page.cursor()).missed()).isFalse();
    }

    @Test
    void tellsAReaderOfPresenceOnceThatACellNumbersItsEventsAfresh() {
        String cursor = presence("").cursor();
        east.era++;
        Read.PresencePage page = presence(cursor);

        assertThat(page.missed()).isTrue();
        assertThat(presence(page.cursor()).missed()).isFalse();
    }

    @Test
    void tellsAReaderOfPresenceOnceThatTheRegistryWasRestored() {
        String cursor = presence("").cursor();
        member.env().post(() -> registryState.onRecovered(member.env().wallMs()));
        Read.PresencePage page = presence(cursor);

        assertThat(page.missed()).isTrue();
        assertThat(presence(page.cursor()).missed()).isFalse();
    }

    @Test
    void goesOnFromACursorThatNamesNoRoom() {
        east.presence.record(new PresenceLog.Event(room, "ann", 1, true));

        Read.PresencePage page = presence("east.1~west.1");

        assertThat(page.events()).containsExactly(new Read.Presence("ann", 1, true, "east"));
        assertThat(page.missed()).isFalse();
        assertThat(presence("dead.1~east.1~west.1").missed()).isTrue();
    }

    @Test
    void blamesNoRemovalForTheAbsenceOfSomebodyWhoJoinedAfterIt() {
        east.seat("ann", (member.env().wallMs() - 1000) * 1000, "");
        commit(new Write.RemoveParticipant("final", "ann"));
        assertThat(whyUnseated("ann")).startsWith("Removed at");

        east.seat("ann", (member.env().wallMs() + 1000) * 1000, "");
        assertThat(whyUnseated("ann")).startsWith("Was seated in east");

        east.seats.clear();
        assertThat(whyUnseated("ann")).contains("may have come and gone");
    }

    @Test
    void leavesOutOnlyACellThatBabbles() {
        east.seat("ann", 1, "server");
        west.mesh.on(Topic.CELL, (from, question) -> {
            long nonce = question.u64();
            for (int i = 0; i < 200; i++) {
                byte[] noise = new byte[world.random().nextInt(40)];
                world.random().nextBytes(noise);
                from.send(new Writer().choice(Topic.CELL).u64(nonce).raw(noise));
                from.send(new Writer().choice(Topic.FENCE).raw(noise));
                from.send(new Writer().choice(Topic.PROPOSAL).raw(noise));
            }
        });

        Read.ListenerPage page = ok(new Read.ListListeners("final", "", 10));

        assertThat(page.listeners()).extracting(Read.Listener::participant).containsExactly("ann");
        assertThat(page.silentCells()).containsExactly("west");
        assertThat(registry.catalog().version()).isEqualTo(room);
    }

    @Test
    void aNodeWhoseDirectoryIsNotHeardDoesNotPassForUp() {
        ok(new Write.PutNode(new Node(
                "both",
                List.of(Role.VOICE, Role.DIRECTORY),
                "east",
                Lane.A,
                false,
                "",
                "m8",
                Address.ipv4(8, 7000),
                10,
                0)));
        east.servers.add(new CellRecords.Server("both", 0, Vitals.UNKNOWN, true));

        assertThat(ok(new Read.GetCluster()).nodes())
                .filteredOn(node -> node.name().equals("both"))
                .extracting(ClusterInfo.NodeInfo::health)
                .containsExactly(ClusterInfo.Health.UNKNOWN);
    }

    @Test
    void takesNoCellsWordAboutAnothersNodes() {
        west.servers.add(new CellRecords.Server("node-7", 99, Vitals.UNKNOWN, true));
        west.report("node-6");

        List<ClusterInfo.NodeInfo> nodes = ok(new Read.GetCluster()).nodes().subList(5, 7);

        assertThat(nodes).allMatch(node -> node.health() == ClusterInfo.Health.DOWN && node.listeners() == 0);
    }

    @Test
    void movesACellsVoteFromASilentBridgeToOneThatReports() {
        ok(new Write.PutNode(node(8, Role.BRIDGE, "west", Lane.A)));
        ok(new Write.PutNode(node(9, Role.BRIDGE, "east", Lane.A)));

        report(SECOND, "node-6", "node-9");
        assertThat(registry.catalog().voters(Lane.A)).containsExactly("node-6", "node-8");
        report(9 * SECOND, "node-9");
        assertThat(registry.catalog().voters(Lane.A)).containsExactly("node-6", "node-8");
        report(2 * SECOND, "node-9");
        assertThat(registry.catalog().voters(Lane.A)).containsExactly("node-9", "node-8");
    }

    @Test
    void findsTheSmallestOfThousandsOfRoomsWithListeners() {
        for (int n = 0; n < 5000; n++) {
            commit(new Write.CreateRoom("side-" + n));
            east.crowds.put(registry.catalog().room("side-" + n).id(), n == 4999 ? 1L : 2L);
        }

        Read.Overview overview = ok(new Read.GetOverview("", 4999, 1));

        assertThat(overview.silentCells()).isEmpty();
        assertThat(overview.rooms().getFirst().room().name()).isEqualTo("side-4999");
    }

    @Test
    void appliesNoWriteAgainWhoseAnswerIsForgotten() throws IOException {
        Write<RoomInfo> write = new Write.AssignCells("final", List.of("east"));
        assertThat(call("once", write)).isInstanceOf(Answer.Ok.class);
        ok(new Write.AssignCells("final", List.of("west")));
        forgetAllAnswers();

        for (int retry = 0; retry < 2; retry++) {
            assertThat(call("once", write)).asString().contains("ANSWER_FORGOTTEN", "may have been applied");
        }
        assertThat(ok(new Read.GetRoom("final")).cells()).containsExactly("west");
    }

    /** A fresh refusal would tell the caller that its drain never happened. */
    @Test
    void judgesNoDrainAgainWhoseAnswerIsForgotten() throws IOException {
        Write<?> drain = new Write.Drain(Write.Target.CELL, "east", 60_000);
        ok(new Write.Drain(Write.Target.CELL, "west", 60_000, true));
        assertThat(call("once", drain)).asString().contains("CONFLICT");
        forgetAllAnswers();

        assertThat(call("once", drain)).asString().contains("ANSWER_FORGOTTEN");
    }

    private void forgetAllAnswers() throws IOException {
        for (int n = 0; n < 300_000; n++) {
            Command other = new Command.Call(n, new UUID(1, n), 0, new Write.RevokeFloor("final"));
            registryState.apply(Command.toLogEntry(List.of(other)));
        }
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        registryState.snapshot().writeTo(snapshot);
        registryState.restore(new ByteArrayInputStream(snapshot.toByteArray()));
    }

    @Slow
    @Test
    void takesALargeRoomsWritesThoughSmallRoomsKeysFillItsMemory() {
        ok(new Write.CreateRoom("small"));
        registryState.apply(Command.toLogEntry(List.of(new Command.Promote(room, 1))));
        for (int entry = 0; entry < 10_700; entry++) {
            registryState.apply(Command.toLogEntry(IntStream.range(0, 1000)
                    .<Command>mapToObj(_ -> new Command.Call(
                            1, new UUID(0, world.random().nextLong()), 0, new Write.RevokeFloor("small")))
                    .toList()));
        }

        assertThat(call("a", new Write.RevokeFloor("small"))).asString().contains("OVERLOADED");
        assertThat(call("b", new Write.GrantFloor("final", "ann"))).isInstanceOf(Answer.Ok.class);
        ((SimProcess) west.env).kill();
        world.runFor(10 * SECOND);
        assertThat(call("a", new Write.RevokeFloor("small"))).asString().contains("OVERLOADED");
        assertThat(call("c", new Write.GrantFloor("final", "ann"))).isInstanceOf(Answer.Ok.class);

        world.runFor(920 * SECOND);
        assertThat(call("a", new Write.RevokeFloor("small"))).isInstanceOf(Answer.Ok.class);
    }

    /** Going through all nodes for each shows in what is allocated, which unlike the time taken is the same in every run. */
    @Test
    void describesAClusterWithWorkInProportionToItsNodes() {
        long small = bytesToDescribeAfterAdding(100, 600);
        long large = bytesToDescribeAfterAdding(600, 2100);

        assertThat(large).isLessThan(6 * small);
    }

    private long bytesToDescribeAfterAdding(int first, int end) {
        for (int n = first; n < end; n++) {
            ok(new Write.PutNode(node(n, n % 2 == 0 ? Role.VOICE : Role.BRIDGE, "east", Lane.A)));
        }
        ((SimProcess) east.env).kill();
        ((SimProcess) west.env).kill();
        world.runFor(2 * SECOND);
        ThreadMXBean thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = thread.getCurrentThreadAllocatedBytes();
        ok(new Read.GetCluster());
        return thread.getCurrentThreadAllocatedBytes() - before;
    }

    private Read.PresencePage presence(String cursor) {
        return ok(new Read.ListPresence("final", cursor));
    }

    private String whyUnseated(String participant) {
        return ok(new Read.Diagnose("final", participant)).findings().getLast().detail();
    }

    private void report(long forNs, String... eastBridges) {
        for (long left = forNs; left > 0; left -= SECOND / 5) {
            west.report("node-8");
            List.of(eastBridges).forEach(east::report);
            world.runFor(SECOND / 5);
        }
    }

    /** For a write that is never answered with success here, since no broker runs. */
    private void commit(Write<?> write) {
        long version = registry.catalog().version();
        member.env().post(() -> registry.call("", write, _ -> {}));
        world.runUntil(() -> registry.catalog().version() > version, SECOND);
    }

    @Test
    void oneRoomsReadsOfQualityLeaveSomeForOtherRoomsAndTheOperator() {
        commit(new Write.CreateRoom("noisy"));
        List<Answer<?>> noisy = new ArrayList<>();
        List<Answer<?>> others = new ArrayList<>();
        for (int step = 0; step < 1000; step++) {
            member.env().post(() -> registry.callFor("noisy", "", new Read.GetQuality("noisy"), noisy::add));
            if (step % 100 == 99) {
                member.env().post(() -> registry.call("", new Read.GetQuality("final"), others::add));
                member.env().post(() -> registry.callFor("final", "", new Read.GetQuality("final"), others::add));
            }
            world.runFor(SECOND / 200);
        }
        world.runFor(3 * SECOND);

        assertThat(others).hasSize(20).allMatch(Answer.Ok.class::isInstance);
        assertThat(noisy).filteredOn(Answer.Ok.class::isInstance).hasSizeBetween(30, 70);
    }

    @Test
    void aCellThatSaysItIsBehindForGoodCostsReadersOnlyItsOwnPart() {
        east.seat("ann", 1, "server");
        List<Answer<Read.ListenerPage>> pages = new ArrayList<>();
        for (int step = 0; step < 100; step++) {
            west.mesh.links(Role.REGISTRY).getFirst().send(new Writer().choice(Topic.CELL));
            world.runFor(SECOND / 20);
            member.env().post(() -> registry.call("", new Read.ListListeners("final", "", 10), pages::add));
        }

        assertThat(pages)
                .hasSizeGreaterThan(90)
                .allSatisfy(page -> assertThat(page).asString().contains("ann", "silentCells=[west]"));
    }

    @Test
    void soDoesOneThatLosesMostDatagrams() {
        east.seat("ann", 1, "server");
        Address lossy = NODES.get(2).addressOf(Role.DIRECTORY);
        world.setNetwork((from, to, _, arrive) -> {
            if (!(from.equals(lossy) || to.equals(lossy)) || world.random().nextInt(5) == 0) {
                arrive.accept(100_000);
            }
        });
        List<Answer<Read.ListenerPage>> pages = new ArrayList<>();
        for (int step = 0; step < 4000; step++) {
            member.env().post(() -> registry.call("", new Read.ListListeners("final", "", 10), pages::add));
            world.runFor(SECOND / 400);
        }
        world.runFor(3 * SECOND);

        assertThat(pages).hasSize(4000).allMatch(page -> page.toString().contains("participant=ann"));
    }

    /** It looks just like a device that has moved, and whose old server has yet to miss it. */
    @Test
    @KnownIssue("east-1")
    void aCellThatInventsADevicesMoveHidesNoTrueSeat() {
        east.seat("ann", 5001, "east-1");
        west.seat("ann", 5002, "invented");

        assertThat(ok(new Read.ListListeners("final", "", 10)).listeners())
                .extracting(Read.Listener::server)
                .contains("east-1");
    }

    private <A> A ok(Request<A> request) {
        return ((Answer.Ok<A>) call("", request)).value();
    }

    private <A> Answer<A> call(String key, Request<A> request) {
        List<Answer<A>> answers = new ArrayList<>();
        member.env().post(() -> registry.call(key, request, answers::add));
        world.runUntil(() -> !answers.isEmpty(), 5 * SECOND);
        return answers.getFirst();
    }

    private NodeContext context(Node node) {
        Provision keys = Provision.of(clusterKey, node);
        Env env = world.spawn(node.addressOf(node.roles().getFirst()));
        return new NodeContext(env, node, new Keyring(keys), NODES, (_, _) -> null);
    }

    private static Node node(int number, Role role, String cell, Lane lane) {
        return new Node(
                "node-" + number,
                List.of(role),
                cell,
                lane,
                false,
                "",
                "m" + number,
                Address.ipv4(number, 7000),
                10,
                0);
    }

    private final class RoomServer implements CellRecords {
        @Override
        public RaisedHands hands() {
            return new RaisedHands();
        }

        final NavigableMap<String, Entry> seats = new TreeMap<>();
        final List<Server> servers = new ArrayList<>();
        final NavigableMap<Long, Long> crowds = new TreeMap<>();
        final Env env;
        final Mesh mesh;
        final PresenceLog presence = new PresenceLog();
        long era = 1;

        RoomServer(Node node) {
            NodeContext context = context(node);
            env = context.env();
            mesh = new Mesh(context, Role.DIRECTORY);
            Uplink uplink = Uplink.serve(context, mesh, this);
            ((SimProcess) env).run(new Machine() {
                @Override
                public void onDatagram(Address from, Reader datagram) {
                    mesh.onDatagram(from, datagram);
                }

                @Override
                public long onTick() {
                    return Math.min(uplink.onTick(env.nowNs()), mesh.onTick());
                }
            });
        }

        void report(String bridge) {
            mesh.links(Role.REGISTRY)
                    .getFirst()
                    .send(new FenceMessage.Progress(bridge, mesh.catalog().version(), env.nowNs() / 1000, true)
                            .write(new Writer()));
        }

        void seat(String participant, long generation, String server) {
            seats.put(participant, new Entry(participant, generation, server, !server.isEmpty(), true));
        }

        @Override
        public boolean isLeader() {
            return true;
        }

        @Override
        public boolean isCurrent() {
            return true;
        }

        @Override
        public List<String> partners(String server) {
            return List.of();
        }

        @Override
        public List<String> members() {
            return List.of();
        }

        @Override
        public List<String> unaccounted() {
            return List.of();
        }

        @Override
        public long count(long roomId) {
            return crowds.getOrDefault(roomId, (long) seats.size());
        }

        @Override
        public List<Long> rooms() {
            return List.copyOf(crowds.keySet());
        }

        @Override
        public List<Server> servers() {
            return servers;
        }

        @Override
        public List<Entry> listeners(long roomId, String after, int limit) {
            return seats.tailMap(after, false).values().stream().limit(limit).toList();
        }

        @Override
        public List<Entry> find(long roomId, String participant) {
            return listed(roomId, List.of(participant));
        }

        @Override
        public List<Entry> listed(long roomId, List<String> participants) {
            return participants.stream()
                    .filter(seats::containsKey)
                    .map(seats::get)
                    .toList();
        }

        @Override
        public void catchUp(Runnable done) {
            done.run();
        }

        @Override
        public long era() {
            return era;
        }

        @Override
        public PresenceLog presence() {
            return presence;
        }
    }
}
