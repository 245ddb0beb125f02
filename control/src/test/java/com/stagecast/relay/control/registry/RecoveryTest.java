package com.stagecast.relay.control.registry;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.FormerVoters;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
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
import com.stagecast.relay.testing.KnownIssue;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A registry of one member that is recovered or restored, while of its two cells only one runs. */
class RecoveryTest {
    private static final Node REGISTRY = node(1, Role.REGISTRY, "", Lane.A);
    private static final Node EAST = node(2, Role.DIRECTORY, "east", Lane.A);
    private static final Node BROKER = node(3, Role.BROKER, "", Lane.A);
    private static final Node BRIDGE = node(4, Role.BRIDGE, "east", Lane.A);
    private static final List<Node> NODES = List.of(
            REGISTRY, EAST, BROKER, BRIDGE, node(5, Role.BROKER, "", Lane.B), node(6, Role.DIRECTORY, "west", Lane.A));
    private static final List<Node> NEWER =
            List.of(node(7, Role.BRIDGE, "north", Lane.A), node(8, Role.BRIDGE, "south", Lane.A));

    private final World world = new World(1);
    private final SigningKey clusterKey = SigningKey.generate(world.random());
    private final NodeContext member = context(REGISTRY);
    private final NodeContext directory = context(EAST);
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
        world.runFor(2 * SECOND);
    }

    @Test
    void takesARemovalBackFromTheOneCellThatKnowsIt() throws IOException {
        write(new Write.CreateRoom("final"));
        ByteArrayOutputStream backup = new ByteArrayOutputStream();
        state.snapshot().writeTo(backup);
        write(new Write.RemoveParticipant("final", "troll"));

        state.restore(new ByteArrayInputStream(backup.toByteArray()));
        state.onRecovered(member.env().wallMs());
        assertThat(state.catalog().removedParticipants()).isEmpty();
        world.runFor(5 * SECOND);

        assertThat(state.catalog().removedParticipants())
                .extracting(RemovedParticipant::participant)
                .containsExactly("troll");
    }

    @Test
    void takesARemovalBackThoughTheWrongBackupWasRestoredFirst() throws IOException {
        byte[] wrong = snapshot();
        write(new Write.CreateRoom("final"));
        byte[] right = snapshot();
        write(new Write.RemoveParticipant("final", "troll"));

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
    void passesTheFencesOfManyRoomsWithoutAskingAboutEach() {
        int rooms = 40_000;
        state.apply(Command.toLogEntry(IntStream.range(0, rooms)
                .<Command>mapToObj(n -> new Command.Call(n, new UUID(0, n), 0, new Write.CreateRoom("room-" + n)))
                .toList()));
        run(context(BROKER)).on(Topic.FENCE, (_, _) -> queries++);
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
        write(new Write.RemoveParticipant("again", "spammer"));

        for (byte[] backup : List.of(wrong, wrong, right)) {
            byte[] present = snapshot();
            state.restore(new ByteArrayInputStream(backup));
            state.salvage(replaced -> assertThatNoException()
                            .isThrownBy(() -> replaced.restore(new ByteArrayInputStream(present))))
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

    /** The two are a majority, and may be carrying on with a broker beyond a cut. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void passesNoFenceOfARestoreWithoutCellsThatAreNewerThanTheBackup(boolean diskIsLost) throws IOException {
        write(new Write.CreateRoom("final"));
        byte[] backup = snapshot();
        NEWER.forEach(this::enlist);

        restore(backup, diskIsLost ? null : snapshot(), NEWER);
        reportUntilNoFenceIsLeft();

        assertThat(state.catalog().room("final").floor().pending()).isTrue();
    }

    @Test
    void norWithoutABridgeThatHasTakenOverAVoteSince() throws IOException {
        restoreAfterTheVoteHasMoved(false);

        assertThat(state.formerVoters()).extracting(FormerVoters::voters).contains(List.of("node-7"));
    }

    @Test
    @KnownIssue("the voter that no record names")
    void norIfTheRecordsOfThatAreLost() throws IOException {
        restoreAfterTheVoteHasMoved(true);

        assertThat(state.formerVoters())
                .as("the voter that no record names")
                .extracting(FormerVoters::voters)
                .contains(List.of("node-7"));
    }

    /** Each case is run twice, since the records must go on knowing. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForNoRemovedCellThatTheFileStillLists(boolean backupKnows) throws IOException {
        write(new Write.CreateRoom("final"));
        byte[] early = snapshot();
        for (Node bridge : NEWER) {
            enlist(bridge);
            apply(new Write.RemoveCell(bridge.cell()));
            retireFormerVoters();
        }
        byte[] backup = backupKnows ? snapshot() : early;

        for (int round = 0; round < 2; round++) {
            restore(backup, backupKnows ? null : snapshot(), NEWER);
            reportUntilNoFenceIsLeft();

            assertThat(state.fences().all()).isEmpty();
        }
    }

    @Test
    @KnownIssue("cells that the replaced records saw removed")
    void waitsForNoCellThatWasRemovedSinceTheBackup() throws IOException {
        write(new Write.CreateRoom("final"));
        NEWER.forEach(this::enlist);
        byte[] backup = snapshot();
        for (Node bridge : NEWER) {
            apply(new Write.RemoveCell(bridge.cell()));
            retireFormerVoters();
            assertThat(state.catalog().cell(bridge.cell())).isNull();
        }

        restore(backup, snapshot(), NEWER);
        reportUntilNoFenceIsLeft();

        assertThat(state.fences().all())
                .as("cells that the replaced records saw removed")
                .isEmpty();
    }

    @Test
    void waitsForACellThatWasRemovedAndAddedAgain() throws IOException {
        Node bridge = NEWER.getFirst();
        apply(new Write.PutNode(bridge));
        apply(new Write.RemoveCell(bridge.cell()));
        byte[] backup = snapshot();
        enlist(bridge);

        restore(backup, snapshot(), List.of(bridge));

        assertThat(state.formerVoters()).extracting(FormerVoters::voters).contains(List.of("node-4", "node-7"));
    }

    @Test
    @KnownIssue("cells that never ran")
    void waitsForNoCellThatIsOnlyPlanned() throws IOException {
        write(new Write.CreateRoom("final"));

        restore(snapshot(), null, NEWER);
        reportUntilNoFenceIsLeft();

        assertThat(state.fences().all()).as("cells that never ran").isEmpty();
    }

    @Test
    void takesNoWordOfABrokerThatHasLostItsSlotSinceTheBackup() throws IOException {
        restoreAfterTheSlotHasMoved(false);
        assertThat(slotOfLaneA().deposed()).isNotEmpty();

        reportUntilNoFenceIsLeft();
        assertThat(state.fences().all()).isEmpty();
    }

    @Test
    @KnownIssue("the holder that no record names")
    void takesNoneThoughTheRecordsOfThatAreLost() throws IOException {
        restoreAfterTheSlotHasMoved(true);

        assertThat(slotOfLaneA().deposed())
                .as("the holder that no record names")
                .isNotEmpty();
    }

    @Test
    @KnownIssue("a slot whose possible holders both confirm")
    void takesTheWordOfBothHoldersThoughTheLoneVoterIsDead() throws IOException {
        confirmAllAt(restoreAfterTheSlotHasMoved(false));

        assertThat(slotOfLaneA().deposed())
                .as("a slot whose possible holders both confirm")
                .isEmpty();
    }

    @Test
    void admitsNoSpeakerAfterARestoreWhileALaneIsNotHeard() throws IOException {
        write(new Write.CreateRoom("final"));

        assertThat(admitsASuccessorAfterRestoring(snapshot(), true)).isFalse();
    }

    @Test
    void norInARoomThatIsMadeAgain() throws IOException {
        byte[] backup = snapshot();
        write(new Write.CreateRoom("final"));

        assertThat(admitsASuccessorAfterRestoring(backup, true)).isFalse();
    }

    @Test
    void norInOneThatWasEndedBehindAFenceWhichHasYetToPass() throws IOException {
        byte[] backup = snapshot();
        write(new Write.CreateRoom("final"));
        write(new Write.GrantFloor("final", "old"));
        write(new Write.EndRoom("final"));

        restore(backup, snapshot(), List.of());
        restore(backup, snapshot(), List.of());

        assertThat(admitsASuccessor()).isFalse();
    }

    /** The replaced records may be those of a cluster that was founded afresh, and counted its rooms from the start. */
    @Test
    void raisesNoFenceThatWouldPassForAnotherRoomOfThatId() {
        write(new Write.CreateRoom("final"));
        long id = Objects.requireNonNull(state.catalog().room("final")).id();

        state.apply(Command.toLogEntry(List.of(new Command.FenceIfLost(id, "other", List.of(1, 2)))));

        assertThat(state.fences().oldestOf("other")).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    @KnownIssue("a successor to a holder who may be heard")
    void norInOneWhoseRecordsAreLost() throws IOException {
        byte[] backup = snapshot();
        write(new Write.CreateRoom("final"));

        assertThat(admitsASuccessorAfterRestoring(backup, false))
                .as("a successor to a holder who may be heard")
                .isFalse();
    }

    @Test
    void fencesASlotThatWasVacantInTheBackup() throws IOException {
        vacate();
        byte[] backup = snapshot();
        fill(BROKER);

        restore(backup, snapshot(), List.of());
        assertThat(slotOfLaneA().deposed()).isNotEmpty();

        reportUntilNoFenceIsLeft();
        assertThat(slotOfLaneA().deposed()).isEmpty();
    }

    @Test
    void passesTheFencesOfARestoreThatChangesNoVoters() throws IOException {
        write(new Write.CreateRoom("final"));

        restore(snapshot(), snapshot(), List.of());
        assertThat(state.formerVoters()).isEmpty();
        reportUntilNoFenceIsLeft();

        assertThat(state.fences().all()).isEmpty();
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

    private byte[] snapshot() throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        state.snapshot().writeTo(out);
        return out.toByteArray();
    }

    private void restoreAfterTheVoteHasMoved(boolean diskIsLost) throws IOException {
        Node other = node(7, Role.BRIDGE, "east", Lane.A);
        apply(new Write.PutNode(other));
        byte[] backup = snapshot();
        enlist(other);
        restore(backup, diskIsLost ? null : snapshot(), List.of(other));
    }

    /** The backup's holder confirms whatever it is asked. The lone voter and the later holder, which is returned, are not heard. */
    private Node restoreAfterTheSlotHasMoved(boolean diskIsLost) throws IOException {
        Node spare =
                new Node("spare", List.of(Role.BROKER), "", Lane.A, true, "", "spare", Address.ipv4(9, 7000), 0, 0);
        apply(new Write.PutNode(spare));
        vacate();
        fill(BROKER);
        byte[] backup = snapshot();
        vacate();
        fill(spare);
        restore(backup, diskIsLost ? null : snapshot(), List.of(spare));
        confirmAllAt(BROKER);
        return spare;
    }

    private void confirmAllAt(Node broker) {
        run(context(broker)).on(Topic.FENCE, (link, in) -> {
            if (FenceMessage.read(in) instanceof FenceMessage.Query query) {
                link.send(new FenceMessage.Ack(query.room(), query.version(), SECOND, 0).write(new Writer()));
            }
        });
        world.runFor(5 * SECOND);
    }

    /** No broker or bridge is heard. */
    private boolean admitsASuccessorAfterRestoring(byte[] backup, boolean disksKept) throws IOException {
        write(new Write.GrantFloor("final", "old"));
        restore(backup, disksKept ? snapshot() : null, List.of());
        return admitsASuccessor();
    }

    private boolean admitsASuccessor() {
        write(new Write.CreateRoom("final"));
        write(new Write.GrantFloor("final", "new"));
        assertThat(slotOfLaneA().deposed()).isNotEmpty();
        return state.catalog().rooms().values().stream()
                .map(room -> room.floor())
                .anyMatch(floor -> floor.speaker().equals("new") && !floor.pending());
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
    private void restore(byte[] backup, byte @Nullable [] present, List<Node> added) throws IOException {
        List<Node> file =
                Stream.concat(NODES.stream(), added.stream()).distinct().toList();
        NodeContext drafter = new NodeContext(member.env(), REGISTRY, member.keys(), file, (_, _) -> null);
        List<byte[]> commands = new RegistryState(
                        drafter, new Mesh(drafter, Role.REGISTRY), RegistryState.Observer.NONE)
                .salvage(replaced -> {
                    if (present != null) {
                        assertThatNoException().isThrownBy(() -> replaced.restore(new ByteArrayInputStream(present)));
                    }
                });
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
                                    directory.env().nowNs() / 1000)
                            .write(new Writer()));
            world.runFor(100 * MS);
        }
    }

    private void write(Write<?> write) {
        member.env().post(() -> registry.call("", write, _ -> {}));
        world.runFor(5 * SECOND);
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
