package com.stagecast.relay.control.registry;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.stagecast.relay.control.counts.CountLog;
import com.stagecast.relay.control.counts.CountMessage;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.fencing.Barrier;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Denial;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import com.stagecast.relay.testing.Slow;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A registry of one member that is recovered or restored, while of its two cells only one runs. Lane B's broker runs too. */
class RecoveryTest {
    private static final Node REGISTRY = node(1, Role.REGISTRY, "", Lane.A);
    private static final Node EAST = node(2, Role.DIRECTORY, "east", Lane.A);
    private static final Node BROKER = node(3, Role.BROKER, "", Lane.A);
    private static final Node BRIDGE = node(4, Role.BRIDGE, "east", Lane.A);
    private static final Node OTHER_BROKER = node(5, Role.BROKER, "", Lane.B);
    private static final Node SPARE =
            new Node("spare", List.of(Role.BROKER), "", Lane.A, true, "", "spare", Address.ipv4(9, 7000), 0, 0);
    private static final List<Node> NODES =
            List.of(REGISTRY, EAST, BROKER, BRIDGE, OTHER_BROKER, node(6, Role.DIRECTORY, "west", Lane.A));
    private static final List<Node> NEWER =
            List.of(node(7, Role.BRIDGE, "north", Lane.A), node(8, Role.BRIDGE, "south", Lane.A));

    private final World world = new World(1);
    private final SigningKey clusterKey = SigningKey.generate(world.random());
    private final NodeContext member = context(REGISTRY);
    private final NodeContext directory = context(EAST);
    private final NodeContext otherBroker = context(OTHER_BROKER);
    private final Mesh east = run(directory);
    private RegistryState state;
    private Registry registry;
    private int queries;

    @BeforeEach
    void start() {
        registry = new Registry(member, opened -> {
            state = (RegistryState) opened;
            return new SoloLog(member.env(), opened);
        });
        ((SimProcess) member.env()).run(registry);
        east.on(Topic.FENCE, (_, _) -> {});
        run(otherBroker);
        world.runFor(2 * SECOND);
    }

    @Test
    void takesARemovalBackFromTheOneCellThatKnowsIt() throws IOException {
        write(new Write.CreateRoom("final"));
        ByteArrayOutputStream backup = new ByteArrayOutputStream();
        state.snapshot().writeTo(backup);
        write(new Write.RemoveParticipant("final", "troll"));
        ((SimProcess) otherBroker.env()).kill();

        state.restore(new ByteArrayInputStream(backup.toByteArray()));
        state.onRecovered(member.env().wallMs());
        assertThat(state.catalog().removedParticipants()).isEmpty();
        world.runFor(5 * SECOND);

        assertThat(state.catalog().removedParticipants())
                .extracting(RemovedParticipant::participant)
                .containsExactly("troll");
    }

    @Test
    void aCellWhoseRemovalWasHandedBackAfterARestoreCanBeAddedAgain() throws IOException {
        List<Node> cell = IntStream.range(20, 30)
                .mapToObj(number -> node(number, number == 20 ? Role.BRIDGE : Role.VOICE, "north", Lane.A))
                .toList();
        cell.forEach(node -> apply(new Write.PutNode(node)));
        run(context(BROKER));
        List<Node> file = Stream.concat(NODES.stream(), cell.stream()).toList();
        List<Mesh> meshes = cell.stream()
                .map(this::context)
                .map(own -> run(new NodeContext(own.env(), own.self(), own.keys(), file, (_, _) -> null)))
                .toList();
        world.runFor(3 * SECOND);

        restore(snapshot(), null, List.of());
        world.runFor(SECOND);
        cell.forEach(node -> otherBroker.keys().denyList().add(new Denial(Denial.Kind.NODE, node.name(), 1, true)));
        world.runFor(3 * SECOND);
        assertThat(state.catalog().denials()).hasSameSizeAs(cell);

        for (Node node : cell) {
            UUID id = new UUID(0, world.random().nextLong());
            state.apply(Command.toLogEntry(
                    List.of(new Command.ChangeNodes(new Command.Call(0, id, 0, new Write.PutNode(node)), false))));
        }
        world.runFor(10 * SECOND);

        assertThat(meshes)
                .extracting(mesh -> mesh.catalog().version())
                .containsOnly(state.catalog().version());
    }

    @Test
    void takesARemovalBackThoughTheWrongBackupWasRestoredFirst() throws IOException {
        byte[] wrong = snapshot();
        write(new Write.CreateRoom("final"));
        byte[] right = snapshot();
        write(new Write.RemoveParticipant("final", "troll"));
        ((SimProcess) otherBroker.env()).kill();

        for (byte[] backup : List.of(wrong, right)) {
            state.restore(new ByteArrayInputStream(backup));
            state.onRecovered(member.env().wallMs());
            world.runFor(5 * SECOND);
            assertThat(east.catalog().version()).isEqualTo(state.catalog().version());
        }

        assertThat(state.catalog().removedParticipants())
                .extracting(RemovedParticipant::participant)
                .containsExactly("troll");
    }

    /** The broker never answers, so each barrier that is run asks a dozen times until the lease is waited out. */
    @Test
    @Slow
    void passesTheFencesOfManyRoomsWithoutAskingAboutEach() {
        int rooms = 40_000;
        state.apply(Command.toLogEntry(IntStream.range(0, rooms)
                .<Command>mapToObj(n -> new Command.Call(n, new UUID(0, n), 0, new Write.CreateRoom("room-" + n)))
                .toList()));
        run(context(BROKER)).on(Topic.FENCE, (_, in) -> FenceMessage.readAll(in, _ -> queries++));
        world.runFor(SECOND);

        state.onRecovered(member.env().wallMs());
        reportUntilNoFenceIsLeft();

        assertThat(state.fences().all()).isEmpty();
        assertThat(queries).isBetween(1000, 3 * rooms);
    }

    /** The wrong backup lacks one room, and has an earlier one of the other's name. No other node gets a word in. */
    @Test
    void carriesRemovalsOverARestoreOfTheWrongBackupIntoTheRightOne() throws IOException {
        write(new Write.CreateRoom("again"));
        byte[] wrong = snapshot();
        write(new Write.EndRoom("again"));
        write(new Write.CreateRoom("again"));
        write(new Write.CreateRoom("final"));
        byte[] right = snapshot();
        write(new Write.RemoveParticipant("final", "troll"));
        ((SimProcess) otherBroker.env()).kill();
        write(new Write.RemoveParticipant("again", "spammer"));

        for (byte[] backup : List.of(wrong, wrong, right)) {
            byte[] present = snapshot();
            state.restore(new ByteArrayInputStream(backup));
            state.salvage(
                            replaced -> assertThatNoException()
                                    .isThrownBy(() -> replaced.restore(new ByteArrayInputStream(present))),
                            List.of())
                    .forEach(state::apply);
        }

        assertThat(state.catalog().removedParticipants())
                .extracting(each -> state.catalog().room(each.room()).name() + " " + each.participant())
                .containsExactlyInAnyOrder("final troll", "again spammer");
    }

    /** The room is ended twice, and the second time its removal is one that a restore carried over. */
    @Test
    void carriesRemovalsIntoARoomThatARestoreOpensAgain() throws IOException {
        write(new Write.CreateRoom("final"));
        byte[] backup = snapshot();
        write(new Write.RemoveParticipant("final", "troll"));
        ((SimProcess) otherBroker.env()).kill();

        for (int round = 0; round < 2; round++) {
            apply(new Write.EndRoom("final"));
            restore(backup, snapshot(), NODES);

            assertThat(state.catalog().removedParticipants())
                    .extracting(RemovedParticipant::participant)
                    .containsExactly("troll");
        }
    }

    @Test
    void givesNoEventIdAgainThoughItWasFoundedOnAFastClock() throws IOException {
        write(new Write.CreateRoom("final"));
        byte[] backup = snapshot();
        write(new Write.CreateRoom("lost"));
        long place = state.events().after("", 0, 10).next();

        state.restore(new ByteArrayInputStream(backup));
        state.onRecovered(member.env().wallMs() - Duration.ofDays(3650).toMillis());
        apply(new Write.CreateRoom("new"));

        Read.EventPage page = state.events().after("", place, 10);
        assertThat(page.missed()).isTrue();
        assertThat(page.events()).extracting(Event::room).containsExactly("final", "new");
    }

    /** What may have happened between the backup and the restore. */
    enum Change {
        NOTHING,
        ROOM_MADE,
        ROOM_MADE_AND_ENDED,
        CELLS_ADDED,
        CELLS_ONLY_PLANNED,
        CELLS_REMOVED_BEFORE_THE_BACKUP,
        CELLS_REMOVED,
        CELLS_ADDED_AND_REMOVED,
        CELLS_ADDED_AGAIN,
        VOTE_MOVED,
        SLOT_MOVED,
        SLOT_FILLED,
        SLOT_ADDED
    }

    static Stream<Arguments> changes() {
        return Stream.of(Change.values())
                .flatMap(change -> Stream.of(arguments(change, true), arguments(change, false)));
    }

    /** The broker that is cut off may be carrying the old holder, on leases from voters that no record names. No bridge is needed. */
    @ParameterizedTest
    @MethodSource("changes")
    void grantsAFloorOnceEveryBrokerHasTheRestoredRecordsAndNoSooner(Change change, boolean diskIsLost)
            throws IOException {
        Node cutOff = switch (change) {
            case SLOT_MOVED -> SPARE;
            case SLOT_ADDED -> node(10, Role.BROKER, "", Lane.A);
            default -> BROKER;
        };
        if (!cutOff.equals(BROKER)) {
            confirmAllAt(BROKER);
        }
        byte[] backup = backUpAround(change, cutOff);
        List<Node> file = Stream.concat(NEWER.stream(), Stream.of(cutOff)).toList();
        for (int round = 0; round < 2; round++) {
            restore(backup, diskIsLost ? null : snapshot(), file);
        }

        write(new Write.CreateRoom("final"));
        Answer<?> early = write(new Write.GrantFloor("final", "new"));
        reportUntilNoFenceIsLeft();
        assertThat(early.toString()).contains("BARRIER_PENDING", cutOff.name(), "cluster fence");
        assertThat(state.catalog().room("final").floor().pending()).isTrue();
        assertThat(state.catalog().slots()).allMatch(slot -> slot.broker().isEmpty());

        confirmAllAt(cutOff);
        assertThat(state.fences().all()).isEmpty();
        assertThat(state.catalog().room("final").floor().isHeldBy("new")).isTrue();
        assertThat(slotOfLaneA().broker()).isNotEmpty();
    }

    @Test
    void answersNoRevocationInARoomThatIsMadeAgainWhileABrokerIsAwaited() throws IOException {
        restore(snapshot(), null, List.of());
        write(new Write.CreateRoom("final"));

        assertThat(write(new Write.RevokeFloor("final")).toString()).contains("BARRIER_PENDING");
        assertThat(write(new Write.EndRoom("final")).toString()).contains("BARRIER_PENDING");
    }

    @Test
    void awaitsBrokersThatOnlyTheBackupOrTheReplacedRecordsName() throws IOException {
        apply(new Write.PutNode(SPARE));
        byte[] backup = snapshot();
        apply(new Write.RemoveNode(SPARE.name()));
        apply(new Write.PutNode(node(10, Role.BROKER, "", Lane.A)));

        for (int round = 0; round < 2; round++) {
            restore(backup, snapshot(), List.of(), BROKER.name());
            world.runFor(2 * SECOND);

            assertThat(state.restoreBarrier().awaited()).containsExactly("node-10", "spare");
        }
    }

    @Test
    void spreadsTheSlotsOfALaneOverItsBrokersAfterARestore() throws IOException {
        Node second = node(10, Role.BROKER, "", Lane.A);
        apply(new Write.PutNode(second));
        confirmAllAt(BROKER);
        confirmAllAt(second);

        restore(snapshot(), null, List.of());
        world.runFor(3 * SECOND);

        assertThat(state.catalog().slots())
                .filteredOn(slot -> slot.lane() == Lane.A)
                .extracting(Slot::broker)
                .containsExactlyInAnyOrder(BROKER.name(), second.name());
    }

    @Test
    void awaitsABrokerUntilItsDiskHasTheVersion() throws IOException {
        AtomicLong disk = new AtomicLong();
        Mesh broker = run(context(BROKER).withDisk(disk::get));
        restore(snapshot(), null, List.of());
        world.runFor(5 * SECOND);
        assertThat(state.restoreBarrier().awaited()).containsExactly(BROKER.name());

        disk.set(broker.catalog().version());
        world.runFor(SECOND);

        assertThat(state.restoreBarrier().isUp()).isFalse();
    }

    @Test
    void waitsOutTheLastFramesOfABrokerThatIsFenced() throws IOException {
        restore(snapshot(), null, List.of());
        assertThat(write(new Write.FenceBroker("typo")).toString()).contains("NOT_FOUND");

        apply(new Write.FenceBroker(BROKER.name()));
        world.runFor(669 * MS); // a frame's life, the longest leeway and the margin
        assertThat(state.restoreBarrier().isUp()).isTrue();
        world.runFor(200 * MS);
        assertThat(state.restoreBarrier().isUp()).isFalse();
    }

    @Test
    void passesMoreOvertakenNoticesThanItRunsAtOnce() {
        applyInEachRoom(Write.CreateRoom::new);
        applyInEachRoom(room -> new Write.GrantFloor(room, "ann"));
        applyInEachRoom(room -> new Write.GrantFloor(room, "bob"));
        applyInEachRoom(Write.RevokeFloor::new);
        assertThat(state.fences().all()).hasSizeGreaterThan(2 * Barrier.MAX_RUNS);

        reportUntilNoFenceIsLeft();

        assertThat(state.fences().all().size()).isZero();
    }

    /** The recovered records are an older snapshot and the entries after it, so the room is missing for a moment. */
    @Test
    void stillCountsARoomsListenersAfterARecoveryHasReplayedItsCreation() throws IOException {
        apply(new Write.RemoveCell("west"));
        byte[] older = snapshot();
        Write<?> creation = new Write.CreateRoom("final").withLimits(8, 0);
        apply(creation);
        long room = state.catalog().room("final").id();
        CountLog counts = new CountLog(1);
        counts.set(room, 10);
        east.on(
                Topic.COUNTS,
                (link, in) -> counts.answer(
                        link,
                        (CountMessage.Ask) CountMessage.read(in),
                        List.of(),
                        directory.env().nowNs()));
        world.runFor(3 * SECOND);

        state.restore(new ByteArrayInputStream(older));
        apply(creation);
        counts.set(room, 9);
        world.runFor(3 * SECOND);
        write(new Write.EndRoom("final"));

        assertThat(state.events().after("final", 0, 10).events().getLast().totals())
                .matches(totals -> totals.peakListeners() == 10 && totals.listenerSeconds() > 40);
    }

    private byte[] snapshot() throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        state.snapshot().writeTo(out);
        return out.toByteArray();
    }

    /** Returns the backup. Afterwards the room "final" has had a holder. */
    private byte[] backUpAround(Change change, Node broker) throws IOException {
        if (change != Change.ROOM_MADE && change != Change.ROOM_MADE_AND_ENDED) {
            apply(new Write.CreateRoom("final"));
        }
        switch (change) {
            case CELLS_REMOVED -> NEWER.forEach(this::enlist);
            case CELLS_REMOVED_BEFORE_THE_BACKUP, CELLS_ADDED_AGAIN -> enlistAndRemoveCells();
            case SLOT_FILLED -> vacate();
            default -> {}
        }
        byte[] backup = snapshot();
        apply(new Write.CreateRoom("final"));
        apply(new Write.GrantFloor("final", "old"));
        switch (change) {
            case ROOM_MADE_AND_ENDED -> apply(new Write.EndRoom("final"));
            case CELLS_ADDED, CELLS_ADDED_AGAIN -> NEWER.forEach(this::enlist);
            case CELLS_REMOVED, CELLS_ADDED_AND_REMOVED -> enlistAndRemoveCells();
            case VOTE_MOVED -> enlist(node(11, Role.BRIDGE, "east", Lane.A));
            case SLOT_MOVED, SLOT_FILLED, SLOT_ADDED -> {
                apply(new Write.PutNode(broker));
                vacate();
                fill(broker);
            }
            default -> {}
        }
        return backup;
    }

    private void enlistAndRemoveCells() {
        for (Node bridge : NEWER) {
            enlist(bridge);
            apply(new Write.RemoveCell(bridge.cell()));
            retireFormerVoters();
            assertThat(state.catalog().cell(bridge.cell())).isNull();
        }
    }

    private void confirmAllAt(Node broker) {
        run(context(broker))
                .on(
                        Topic.FENCE,
                        (link, in) -> FenceMessage.readAll(in, message -> {
                            if (message instanceof FenceMessage.Query query) {
                                link.send(new FenceMessage.Ack(query.room(), query.version(), SECOND, 0)
                                        .write(new Writer()));
                            }
                        }));
        world.runFor(5 * SECOND);
    }

    private Slot slotOfLaneA() {
        return state.catalog().slots().stream()
                .filter(slot -> slot.lane() == Lane.A)
                .findFirst()
                .orElseThrow();
    }

    private void vacate() {
        state.apply(Command.toLogEntry(
                List.of(new Command.Depose(slotOfLaneA().id(), slotOfLaneA().epoch()))));
        state.apply(Command.toLogEntry(List.of(new Command.Pass(slotOfLaneA().epoch()))));
    }

    private void fill(Node broker) {
        state.apply(Command.toLogEntry(
                List.of(new Command.Fill(slotOfLaneA().id(), slotOfLaneA().epoch(), broker.name()))));
    }

    private void retireFormerVoters() {
        state.apply(Command.toLogEntry(state.formerVoters().stream()
                .<Command>map(former -> new Command.Retire(former.lane(), former.until()))
                .toList()));
    }

    /** In the order of a real restore, with a cluster file that lists these nodes too. */
    private void restore(byte[] backup, byte @Nullable [] present, List<Node> added, String... fenced)
            throws IOException {
        List<Node> file =
                Stream.concat(NODES.stream(), added.stream()).distinct().toList();
        NodeContext drafter = new NodeContext(member.env(), REGISTRY, member.keys(), file, (_, _) -> null);
        List<byte[]> commands = new RegistryState(
                        drafter, new Mesh(drafter, Role.REGISTRY), RegistryState.Observer.NONE)
                .salvage(
                        replaced -> {
                            if (present != null) {
                                assertThatNoException()
                                        .isThrownBy(() -> replaced.restore(new ByteArrayInputStream(present)));
                            }
                        },
                        List.of(fenced));
        state.restore(new ByteArrayInputStream(backup));
        state.onRecovered(member.env().wallMs());
        commands.forEach(state::apply);
    }

    private void enlist(Node bridge) {
        apply(new Write.PutNode(bridge));
        state.apply(Command.toLogEntry(List.of(
                new Command.Enlist(bridge.name()),
                new Command.Retire(bridge.lane(), state.catalog().version() + 1))));
    }

    private void apply(Write<?> write) {
        UUID id = new UUID(0, world.random().nextLong());
        state.apply(Command.toLogEntry(List.of(new Command.Call(0, id, 0, write))));
    }

    private void applyInEachRoom(Function<String, Write<?>> write) {
        state.apply(Command.toLogEntry(IntStream.rangeClosed(0, Barrier.MAX_RUNS)
                .mapToObj(n -> Command.forLog(
                        new Command.Call(n, new UUID(n, world.random().nextLong()), 0, write.apply("room-" + n))))
                .toList()));
    }

    private void reportUntilNoFenceIsLeft() {
        for (int turn = 0; turn < 100 && !state.fences().all().isEmpty(); turn++) {
            east.links(Role.REGISTRY)
                    .getFirst()
                    .send(new FenceMessage.Progress(
                                    BRIDGE.name(),
                                    east.catalog().version(),
                                    directory.env().nowNs() / 1000,
                                    true)
                            .write(new Writer()));
            world.runFor(100 * MS);
        }
    }

    private Answer<?> write(Write<?> write) {
        List<Answer<?>> answers = new ArrayList<>();
        member.env().post(() -> registry.call("", write, answers::add));
        world.runFor(5 * SECOND);
        return answers.getFirst();
    }

    private static Mesh run(NodeContext context) {
        return ((SimProcess) context.env())
                .run(new Mesh(context, context.self().roles().getFirst()));
    }

    private NodeContext context(Node node) {
        Env env = world.spawn(node.addressOf(node.roles().getFirst()));
        return new NodeContext(env, node, new Keyring(Provision.of(clusterKey, node)), NODES, (_, _) -> null);
    }

    private static Node node(int number, Role role, String cell, Lane lane) {
        String name = "node-" + number;
        return new Node(name, List.of(role), cell, lane, false, "", name, Address.ipv4(number, 7000), 0, 0);
    }
}
