package com.stagecast.relay.control.registry;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.cell.RoomServer;
import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.directory.Vitals;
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
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cell's directory is followed by another, of one member each. */
class DirectoryHistoryTest {
    private static final Node REGISTRY = node(1, Role.REGISTRY, "");
    private static final Node BROKER = node(2, Role.BROKER, "");
    private static final Node OLD = node(3, Role.DIRECTORY, "east");
    private static final Node NEW = node(4, Role.DIRECTORY, "east");

    private static final Node THIRD = node(6, Role.DIRECTORY, "east");

    private final World world = new World(1);
    private final SigningKey clusterKey = SigningKey.generate(world.random());
    private final NodeContext member = context(REGISTRY, List.of(REGISTRY, BROKER));
    private RegistryState state;
    private Registry registry;

    @BeforeEach
    void start() {
        registry = ((SimProcess) member.env()).run(new Registry(member, opened -> {
            state = (RegistryState) opened;
            return new SoloLog(member.env(), opened);
        }));
        NodeContext broker = context(BROKER, List.of(REGISTRY));
        ((SimProcess) broker.env()).run(new Mesh(broker, Role.BROKER));
        world.runFor(SECOND);
        ok(new Write.PutNode(OLD));
    }

    @Test
    void aCellThatWasRemovedIsFoundedAgainByItsNewcomers() {
        run(OLD, 0);
        ok(new Write.RemoveCell("east"));

        assertThat(addNewcomer().letFound).isTrue();
    }

    @Test
    void aCellThatHasHadADirectoryIsNotFoundedAgain() {
        ((SimProcess) run(OLD, 0).env).kill();
        world.runFor(SECOND);
        ok(new Write.RemoveNode(OLD.name()));

        assertThat(addNewcomer().letFound).isFalse();
    }

    @Test
    void aCellThatHadADirectoryBeforeARestoreIsNotFoundedAgain() {
        ((SimProcess) run(OLD, 0).env).kill();
        ok(new Write.RemoveNode(OLD.name()));
        state.onRecovered(member.env().wallMs());

        assertThat(addNewcomer().letFound).isFalse();
    }

    @Test
    void aCellThatIsAddedAfterARestoreIsFounded() {
        state.onRecovered(member.env().wallMs());

        assertThat(addNewcomer().letFound).isTrue();
    }

    @Test
    void aRemovedDirectoryThatStillRunsDoesNotAnswerForACellOfItsName() {
        run(OLD, 0);
        assertThat(health()).isEqualTo(ClusterInfo.Health.UP);

        ok(new Write.RemoveCell("east"));
        ok(new Write.PutNode(NEW));

        assertThat(health()).isNotEqualTo(ClusterInfo.Health.UP);
    }

    @Test
    void aReplacedDirectoryIsHeardByNobodyEvenOnceItsSuccessorIsDown() {
        ok(new Write.PutNode(NEW));
        Log restored = run(NEW, 1000);
        assertThat(leadersHeardWhenTheOldReturns()).containsExactly(NEW.name());

        ((SimProcess) restored.env).kill();
        world.runFor(20 * SECOND);
        assertThat(health()).isNotEqualTo(ClusterInfo.Health.UP);
    }

    @Test
    void norByAVoiceServerThatStartsWhileItsSuccessorIsDown() {
        ok(new Write.PutNode(NEW));
        ((SimProcess) run(NEW, 1000).env).kill();

        assertThat(leadersHeardWhenTheOldReturns())
                .as("a replaced directory's word")
                .isEmpty();
    }

    @Test
    void aRestoredDirectoryThatLosesItsDiskAndBeginsAgainIsHeard() {
        ((SimProcess) run(OLD, 1000).env).kill();

        run(OLD, 0);

        assertThat(health()).isEqualTo(ClusterInfo.Health.UP);
    }

    @Test
    void aMemberThatMakesUpAHistoryAndStopsDoesNotSilenceTheOthers() {
        ok(new Write.PutNode(THIRD));
        run(THIRD, 0);
        letAMemberMakeUpAHistoryAndStop();

        assertThat(health()).as("a cell whose directory works").isEqualTo(ClusterInfo.Health.UP);
    }

    @Test
    void aDirectoryOfTwoIsHeardAgainOnceTheMemberThatMadeUpAHistoryIsRemoved() {
        letAMemberMakeUpAHistoryAndStop();

        ok(new Write.RemoveNode(NEW.name()));
        world.runFor(3 * SECOND);

        assertThat(health()).isEqualTo(ClusterInfo.Health.UP);
    }

    @Test
    void aLaterHistoryOfTwoMembersInThreeSilencesTheThird() {
        for (Node node : List.of(NEW, THIRD)) {
            ok(new Write.PutNode(node));
        }
        for (Node node : List.of(NEW, THIRD)) {
            ((SimProcess) run(node, 1000).env).kill();
        }

        assertThat(leadersHeardWhenTheOldReturns()).isEmpty();
    }

    /** Its records lack a listener whose join was acknowledged, and who is still seated. */
    @Test
    void aDirectoryThatWasPutBackFromAnImageGivesNoBackupUntilItHasEverySeatAgain() {
        Node self = node(5, Role.VOICE, "east");
        ok(new Write.PutNode(self));
        Directory image = (Directory) run(OLD, 0).state;
        Seat seat = new Seat(state.catalog().version() + 100, "ann");
        assertThat(image.testForLoss().get()).as("with no server heard").isEqualTo(ReplicatedState.Testimony.NONE);

        NodeContext context = context(self, List.of(OLD, self));
        Mesh server = ((SimProcess) context.env()).run(new Mesh(context, Role.VOICE));
        List<Long> leases = new ArrayList<>(List.of(7L));
        server.on(Topic.DIRECTORY, (_, in) -> {
            if (DirectoryMessage.read(in) instanceof DirectoryMessage.Opened opened) {
                leases.add(opened.lease());
            }
        });
        world.runFor(SECOND);
        Consumer<DirectoryMessage> tell = message -> {
            server.links(Role.DIRECTORY).getFirst().send(message.write(new Writer()));
            world.runFor(SECOND / 10);
        };
        Consumer<Boolean> beat = isCaughtUp -> tell.accept(new DirectoryMessage.Heartbeat(
                Vitals.of(context.env(), true, 0), 1, leases.getLast(), isCaughtUp, false, 0, List.of()));

        beat.accept(true);
        assertThat(image.testForLoss().get()).as("under the lost lease").isEqualTo(ReplicatedState.Testimony.NONE);
        tell.accept(new DirectoryMessage.Open(1, leases.getLast()));
        beat.accept(false);
        assertThat(image.testForLoss().get()).as("before its report").isEqualTo(ReplicatedState.Testimony.NONE);

        tell.accept(new DirectoryMessage.Batch(leases.getLast(), 1, List.of(new Seat.Report(seat, 5000, 0, 0))));
        beat.accept(true);
        assertThat(image.testForLoss().get()).isEqualTo(ReplicatedState.Testimony.WHOLE);
        assertThat(image.seats()).containsExactly(seat);
    }

    private void letAMemberMakeUpAHistoryAndStop() {
        ok(new Write.PutNode(NEW));
        run(OLD, 0);
        ((SimProcess) run(NEW, 0).env).kill();
        world.runFor(20 * SECOND);
        assertThat(health()).as("before the claim").isEqualTo(ClusterInfo.Health.UP);

        ((SimProcess) run(NEW, 1000).env).kill();
        world.runFor(20 * SECOND);
    }

    private Set<String> leadersHeardWhenTheOldReturns() {
        Node self = node(5, Role.VOICE, "east");
        NodeContext context = context(self, List.of(OLD, NEW, self));
        Mesh server = ((SimProcess) context.env()).run(new Mesh(context, Role.VOICE));
        server.feed().restore(state.catalog().version(), state.catalog().entries());
        Set<String> leaders = new HashSet<>();
        server.on(Topic.DIRECTORY, (from, _) -> leaders.add(from.node()));
        world.runFor(SECOND);
        run(OLD, 0);

        Writer heartbeat = new DirectoryMessage.Heartbeat(
                        Vitals.of(context.env(), true, 0), 0, 0, false, false, 0, List.of())
                .write(new Writer());
        server.links(Role.DIRECTORY).forEach(link -> link.send(heartbeat));
        world.runFor(SECOND);
        return leaders;
    }

    private Log addNewcomer() {
        ok(new Write.PutNode(NEW));
        return run(NEW, ReplicatedLog.NO_HISTORY);
    }

    private ClusterInfo.Health health() {
        return ok(new Read.GetCluster()).cells().getFirst().health();
    }

    private <A> A ok(Request<A> request) {
        List<Answer<A>> answers = new ArrayList<>();
        member.env().post(() -> registry.call("", request, answers::add));
        world.runUntil(() -> !answers.isEmpty(), 10 * SECOND);
        assertThat(answers.getFirst()).isInstanceOf(Answer.Ok.class);
        return ((Answer.Ok<A>) answers.getFirst()).value();
    }

    private Log run(Node node, long historyStart) {
        NodeContext context = context(node, List.of(REGISTRY, node));
        Log log = new Log(context.env(), historyStart);
        ((SimProcess) context.env()).run(new RoomServer(context, log::open));
        world.runFor(3 * SECOND);
        return log;
    }

    private NodeContext context(Node node, List<Node> file) {
        Env env = world.spawn(node.addressOf(node.roles().getFirst()));
        return new NodeContext(env, node, new Keyring(Provision.of(clusterKey, node)), file, (_, _) -> null);
    }

    private static Node node(int number, Role role, String cell) {
        String name = "node-" + number;
        return new Node(
                name,
                List.of(role),
                cell,
                Lane.A,
                false,
                "",
                name,
                Address.ipv4(number, 7000),
                role == Role.VOICE ? 10 : 0,
                0);
    }

    /** It leads, or with no history is an empty newcomer's. */
    private static final class Log implements ReplicatedLog {
        final Env env;
        final long start;
        ReplicatedState state;
        boolean letFound;

        Log(Env env, long start) {
            this.env = env;
            this.start = start;
        }

        ReplicatedLog open(ReplicatedState opened) {
            state = opened;
            return this;
        }

        @Override
        public void submit(byte[] command, Consumer<Outcome> done) {
            env.post(() -> done.accept(new Outcome.Applied(state.apply(command))));
        }

        @Override
        public boolean isLeader() {
            return !lacksFounder();
        }

        @Override
        public String leader() {
            return null;
        }

        @Override
        public long historyStart() {
            return start;
        }

        @Override
        public boolean lacksFounder() {
            return start == NO_HISTORY;
        }

        @Override
        public void letFound(long historyMs) {
            letFound = historyMs > 0;
        }
    }
}
