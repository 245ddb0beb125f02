package com.stagecast.relay.control.directory;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.cell.RoomServer;
import com.stagecast.relay.control.uplink.CellRecords;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.DirectoryMessage.Verdict;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.core.log.Fellows;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.log.ReplicatedState;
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
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A directory of one member, and a voice server that sends it batches: a few, or 80,000 listeners with the heaviest names. */
class DirectoryMemoryTest {
    private static final int BATCHES = 10_000;
    private static final int SEATS_EACH = 8;
    private static final List<Node> NODES = List.of(node(1, Role.DIRECTORY), node(2, Role.VOICE));

    private final World world = new World(1);
    private final SigningKey clusterKey = SigningKey.generate(world.random());
    private final List<Verdict> verdicts = new ArrayList<>();
    private final List<Supplier<byte[]>> reports = new ArrayList<>();
    private long catalogBudgetBytes = NodeContext.NO_BUDGET;
    private RoomServer leader;
    private ReplicatedState records;
    private Env serverEnv;
    private long lease;
    private long answered;

    @ParameterizedTest
    @CsvSource({"128, 512, true", "512, 512, false", "512, 128, true"})
    void refusesNewcomersWhomItsHeapCannotHold(long heapMib, long followersMib, boolean fills) {
        Consumer<DirectoryMessage> send = open(heapMib, followersMib);
        bring(send, BATCHES);

        assertThat(verdicts).hasSize(BATCHES * SEATS_EACH);
        assertThat(verdicts.subList(0, 70_000)).doesNotContain(Verdict.FULL);
        assertThat(verdicts.getLast().equals(Verdict.FULL)).isEqualTo(fills);
        send.accept(batch(BATCHES + 1, 1));
        world.runFor(100 * MS);
        assertThat(verdicts.getLast()).as("for one who has an assignment").isEqualTo(Verdict.UNOPPOSED);
    }

    @ParameterizedTest
    @CsvSource({"8, false", "27, true"})
    void assignmentsTakeNoneOfTheCatalogsBudget(long budgetMib, boolean fills) {
        catalogBudgetBytes = budgetMib << 20;

        bring(open(200, 200), BATCHES);

        assertThat(verdicts.getLast().equals(Verdict.FULL)).isEqualTo(fills);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void vouchesForItsListOnlyWhileNoServerPlaysToSomebodyForWhomItHadNoRoom(boolean hasUnlisted) {
        Consumer<DirectoryMessage> send = open(128, 128);

        send.accept(new DirectoryMessage.Heartbeat(
                Vitals.UNKNOWN, 1, lease, true, hasUnlisted, serverEnv.nowNs() / 1000, List.of()));
        world.runFor(10 * MS);

        assertThat(leader.isCurrent()).isEqualTo(!hasUnlisted);
    }

    @Test
    @Slow
    void holdsAMillionAssignmentsAtMostHoweverLargeItsHeap() {
        Consumer<DirectoryMessage> send = open(64 << 10, 64 << 10);
        List<Seat.At> allButOne = IntStream.range(1, 1_000_000)
                .mapToObj(n -> new Seat(1, Integer.toString(n)).at(1))
                .toList();
        records.apply(new Command.Assign(allButOne).write(Command.newEntry()).toBytes());

        deliver(send, report(1, "last", 1));
        deliver(send, report(2, "one-too-many", 1));
        deliver(send, report(3, "7", 1000));

        assertThat(verdicts).containsExactly(Verdict.UNOPPOSED, Verdict.FULL, Verdict.UNOPPOSED);
        assertThat(listed()).containsExactly("7", "last");
        assertThat(leader.find(1, "one-too-many")).isEmpty();
    }

    @Test
    void takesEachBatchOnceAndInOrder() {
        Consumer<DirectoryMessage> send = open(128, 128);
        DirectoryMessage arrival = report(1, "ann", 1);
        DirectoryMessage departure = report(2, "ann", 0);

        deliver(send, report(3, "bob", 1), departure);
        assertThat(listed()).as("before the first batch").isEmpty();
        assertThat(answered).isZero();

        deliver(send, arrival);
        assertThat(listed()).containsExactly("bob");

        deliver(send, arrival);
        assertThat(listed()).as("after a repeat of the arrival").containsExactly("bob");

        deliver(send, report(4, "ann", 2), departure);
        assertThat(listed()).as("after a repeat of the departure").containsExactly("ann", "bob");
        assertThat(answered).as("answers, those to repeats included").isEqualTo(6);
    }

    @Test
    void unlistsTheListenersOfARestartedServerAndIgnoresItsLateBatches() {
        Consumer<DirectoryMessage> send = open(128, 128);
        DirectoryMessage first = report(1, "ann", 1);
        DirectoryMessage second = report(2, "bob", 1);
        deliver(send, first);

        deliver(send, new DirectoryMessage.Open(2, 0), first, second);
        assertThat(listed()).isEmpty();

        deliver(send, report(1, "cat", 1));
        assertThat(listed()).containsExactly("cat");
    }

    private DirectoryMessage report(int number, String participant, long seated) {
        return new DirectoryMessage.Batch(
                lease, number, List.of(new Seat.Report(new Seat(1, participant), seated, 0, 0)));
    }

    private void deliver(Consumer<DirectoryMessage> send, DirectoryMessage... messages) {
        for (DirectoryMessage message : messages) {
            send.accept(message);
            world.runFor(100 * MS);
        }
    }

    private List<String> listed() {
        return leader.listeners(1, "", 10).stream()
                .map(CellRecords.Entry::participant)
                .toList();
    }

    private Consumer<DirectoryMessage> open(long heapMib, long followersMib) {
        NodeContext follower = context(node(3, Role.DIRECTORY), followersMib << 20);
        var _ = new RoomServer(follower, state -> new SoloLog(follower.env(), state, reports));
        NodeContext member = context(NODES.getFirst(), heapMib << 20);
        leader = ((SimProcess) member.env()).run(new RoomServer(member, state -> {
            records = state;
            return new SoloLog(member.env(), state, reports);
        }));
        NodeContext server = context(NODES.getLast(), Long.MAX_VALUE);
        serverEnv = server.env();
        Mesh mesh = ((SimProcess) server.env()).run(new Mesh(server, Role.VOICE));
        mesh.on(Topic.DIRECTORY, (_, in) -> onMessage(DirectoryMessage.read(in)));
        Consumer<DirectoryMessage> send =
                message -> mesh.links(Role.DIRECTORY).getFirst().send(message.write(new Writer()));
        world.runFor(SECOND);
        send.accept(new DirectoryMessage.Open(1, 0));
        world.runFor(100 * MS);

        return send;
    }

    private void bring(Consumer<DirectoryMessage> send, int batches) {
        for (int number = 1; number <= batches; number++) {
            send.accept(batch(number, number));
            if (number % DirectoryMessage.WINDOW == 0 || number == batches) {
                long last = number;
                world.runUntil(() -> answered == last, SECOND);
            }
        }
    }

    private DirectoryMessage batch(int number, int listeners) {
        return new DirectoryMessage.Batch(
                lease,
                number,
                IntStream.range(0, SEATS_EACH)
                        .mapToObj(n -> new Seat(1, "ж%0126d".formatted(listeners * SEATS_EACH + n)))
                        .map(seat -> new Seat.Report(seat, 1, 0, 0))
                        .toList());
    }

    private void onMessage(DirectoryMessage message) {
        if (message instanceof DirectoryMessage.Opened opened) {
            lease = opened.lease();
        } else if (message instanceof DirectoryMessage.Recorded recorded) {
            answered++;
            verdicts.addAll(recorded.verdicts());
        }
    }

    private NodeContext context(Node node, long heapBytes) {
        Env env = world.spawn(node.addressOf(node.roles().getFirst()));
        return new NodeContext(env, node, new Keyring(Provision.of(clusterKey, node)), NODES, (_, _) -> null, heapBytes)
                .withCatalogBudget(catalogBudgetBytes);
    }

    private static Node node(int number, Role role) {
        String name = "node-" + number;
        return new Node(
                name,
                List.of(role),
                "east",
                Lane.A,
                false,
                "",
                name,
                Address.ipv4(number, 7000),
                BATCHES * SEATS_EACH,
                0);
    }

    /** The first of the reports is that of a follower, which is never sent anything. */
    private record SoloLog(Env env, ReplicatedState state, List<Supplier<byte[]>> reports)
            implements ReplicatedLog, Fellows {
        @Override
        public Fellows fellows() {
            return this;
        }

        @Override
        public void answerWith(Supplier<byte[]> report) {
            reports.add(report);
        }

        @Override
        public void poll(BiConsumer<String, byte[]> onReport) {
            env.post(() -> onReport.accept("node-3", reports.getFirst().get()));
        }

        @Override
        public void handOver(List<String> heirs) {}

        @Override
        public void submit(byte[] command, Consumer<Outcome> done) {
            env.post(() -> done.accept(new Outcome.Applied(state.apply(command))));
        }

        @Override
        public boolean isLeader() {
            return true;
        }

        @Override
        public String leader() {
            return "node-1";
        }
    }
}
