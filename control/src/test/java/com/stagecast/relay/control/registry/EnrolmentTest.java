package com.stagecast.relay.control.registry;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.control.registry.state.FirstCatalog;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Records;
import com.stagecast.relay.core.log.Fellows;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A registry whose group and catalog name different members, and a broker's mesh that dials them. */
class EnrolmentTest {
    private static final Node BROKER = node("broker", 9, Role.BROKER);

    private final World world = new World(1);
    private final SigningKey clusterKey = SigningKey.generate(world.random());
    private final Map<String, Member> group = new LinkedHashMap<>();
    private final Map<String, Registry> registries = new LinkedHashMap<>();
    private String leader = "core-1";

    @ParameterizedTest
    @ValueSource(strings = {"core-1", "core-4"})
    void aMemberThatIsNewerThanTheBackupAddsItselfWhoeverLeads(String leads) {
        leader = leads;
        start(file(1, 2, 4), file(1, 2, 3));
        Mesh broker = startBroker(file(1, 2, 4));
        world.runFor(5 * SECOND);

        assertThat(dialled(broker)).containsExactlyInAnyOrder("core-1", "core-2", "core-4");
    }

    @Test
    void aBrokerThatTookABackupOfWhollyOtherMembersStillHearsOfThePresentOnes() {
        leader = "";
        start(file(4, 5, 6), file(1, 2, 3));
        Mesh broker = startBroker(file(4, 5, 6));
        world.runFor(15 * SECOND);
        leader = "core-4";
        world.runFor(10 * SECOND);

        assertThat(dialled(broker)).containsExactlyInAnyOrder("core-4", "core-5", "core-6");
        assertThat(broker.catalog().nodes()).extracting(Node::name).contains("core-4", "core-5", "core-6");
    }

    @Test
    void aMemberThatIsOutOfTheGroupStaysOut() {
        start(file(1, 2, 3, 4), file(1, 2, 3));
        group.remove("core-4");
        world.runFor(10 * SECOND);

        assertThat(listed()).containsExactly("core-1", "core-2", "core-3");
    }

    @Test
    void aMemberThatIsStillInTheGroupIsNotRemovedFromTheCatalog() {
        start(file(1, 2, 3, 4), file(1, 2, 3, 4));
        startBroker(file(1, 2, 3, 4));
        world.runFor(5 * SECOND);

        assertThat(call("core-1", new Write.RemoveNode("core-3")).toString()).contains("CONFLICT", "set-members");
        assertThat(listed()).contains("core-3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"core-1", "core-7"})
    void aRunningBrokerFindsARegistryThatWasRestoredOnAnotherHost(String name) {
        List<Node> file = file(1);
        start(file, file(1));
        Mesh broker = startBroker(file);
        world.runFor(5 * SECOND);
        ((SimProcess) group.remove("core-1").env).kill();

        leader = name;
        file.set(1, node(name, 7, Role.REGISTRY));
        start(file, file(1));
        world.runFor(10 * SECOND);

        assertThat(dialled(broker)).containsExactly(name);
    }

    @Test
    void aRegistryThatHasLostEverythingBeginsNoSecondCatalogBesideARunningBroker() {
        start(file(1), file(1));
        startBroker(file(1));
        world.runFor(5 * SECOND);
        ((SimProcess) group.remove("core-1").env).kill();

        leader = "";
        start(file(1), List.of());
        world.runFor(5 * SECOND);
        leader = "core-1";
        world.runFor(5 * SECOND);

        assertThat(registries.get("core-1").catalog().version()).isZero();
    }

    @Test
    void aRegistryThatHasLostEverythingBeginsNoCatalogWhileNoRunningNodeReachesIt() {
        start(file(1), file(1));
        startBroker(file(1));
        world.runFor(5 * SECOND);
        ((SimProcess) group.remove("core-1").env).kill();

        world.setNetwork((_, _, _, _) -> {});
        start(file(1), List.of());
        world.runFor(30 * SECOND);
        assertThat(registries.get("core-1").catalog().version()).isZero();
        assertThat(group.get("core-1").trouble).contains("cluster found");

        world.setNetwork((_, _, _, arrive) -> arrive.accept(100_000));
        world.runFor(5 * SECOND);
        assertThat(registries.get("core-1").catalog().version()).isZero();
        assertThat(group.get("core-1").trouble).contains("lacks records", "records restore");
        assertThat(call("core-1", new Write.FoundCluster()).toString()).contains("CONFLICT", "records restore");
        assertThat(registries.get("core-1").catalog().version()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"core-1", "core-2"})
    void aNewRegistryAcknowledgesNothingUntilAnyMemberIsToldToFoundTheCluster(String asked) {
        start(file(1, 2, 3), List.of());
        Mesh broker = startBroker(file(1, 2, 3));
        world.runFor(30 * SECOND);
        assertThat(call(asked, new Write.PutCell("next", 100)).toString()).contains("UNAVAILABLE", "cluster found");
        assertThat(registries.get("core-1").catalog().version()).isZero();

        assertThat(call(asked, new Write.FoundCluster())).isInstanceOf(Answer.Ok.class);
        assertThat(call(asked, new Write.PutCell("next", 100))).isInstanceOf(Answer.Ok.class);
        assertThat(call(asked, new Write.FoundCluster())).isInstanceOf(Answer.Ok.class);

        assertThat(broker.catalog().cell("next")).isNotNull();
        assertThat(group.get("core-1").trouble).isEmpty();
    }

    @Test
    void aClusterOfOneCellIsNotFoundedWhileThatCellIsSilent() {
        List<Node> file = file(1);
        Node directory = new Node(
                "east", List.of(Role.DIRECTORY), "east", Lane.A, false, "", "east", Address.ipv4(20, 7000), 0, 0);
        file.add(directory);
        start(file, List.of());
        startBroker(file);
        world.runFor(5 * SECOND);

        assertThat(call("core-1", new Write.FoundCluster()).toString()).contains("UNAVAILABLE", "east");
        assertThat(registries.get("core-1").catalog().version()).isZero();

        NodeContext cell = context(directory, file);
        ((SimProcess) cell.env()).run(new Mesh(cell, Role.DIRECTORY));
        assertThat(call("core-1", new Write.FoundCluster())).isInstanceOf(Answer.Ok.class);
    }

    @Test
    void aMemberWhoseStateIsInDoubtServesNeitherCallersNorNodes() {
        start(file(1, 2, 3), file(1, 2, 3));
        Mesh broker = startBroker(file(1, 2, 3));
        world.runFor(5 * SECOND);

        group.get("core-2").inDoubt = true;
        world.runFor(5 * SECOND);

        assertThat(call("core-2", new Write.PutCell("next", 100)).toString()).contains("UNAVAILABLE", "records status");
        assertThat(dialled(broker)).containsExactlyInAnyOrder("core-1", "core-3");
    }

    @Test
    void aMemberThatHasYetToReplayItsLogLeavesARepeatedFoundingOpen() {
        start(file(1), file(1));
        startBroker(file(1));
        world.runFor(5 * SECOND);
        ((SimProcess) group.remove("core-1").env).kill();
        leader = "";
        start(file(1), List.of());
        world.runFor(5 * SECOND);

        assertThat(call("core-1", new Write.FoundCluster()).toString()).contains("UNAVAILABLE");
    }

    @Test
    void beginsNoCatalogBesideAMinorityThatKeptRunningAndIsCutOff() {
        List<Node> file = file(1);
        List<Node> restarted = List.of(node("second", 10, Role.BROKER), node("third", 11, Role.BROKER));
        file.addAll(restarted);
        start(file, file);
        startBroker(file);
        world.runFor(5 * SECOND);
        ((SimProcess) group.remove("core-1").env).kill();

        Address cutOff = BROKER.addressOf(Role.BROKER);
        world.setNetwork((from, _, _, arrive) -> {
            if (!from.equals(cutOff)) {
                arrive.accept(100_000);
            }
        });
        start(file, List.of());
        restarted.forEach(broker -> startBroker(broker, file));
        world.runFor(5 * SECOND);

        assertThat(registries.get("core-1").catalog().version())
                .as("a second catalog")
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRegistryThatWasReplacedOnOtherHostsTakesNoWriteOnceItIsDialled(boolean byABroker) {
        assertThat(writeAtTheOldRegistry(byABroker ? BROKER : node("core-7", 7, Role.REGISTRY), file(1)))
                .isInstanceOf(Answer.Failed.class);
        assertThat(group.get("core-1").trouble).contains("stop it");
    }

    @Test
    void aRegistryThatWasReplacedAndRemovedTakesNoWrite() {
        assertThat(writeAtTheOldRegistry(BROKER, file(7)))
                .as("a write that no running node will get")
                .isInstanceOf(Answer.Failed.class);
    }

    /** Its broker was declared fenced, and has come back all the same. */
    @Test
    void aRegistryThatStartsTakesNoWriteUntilHalfOfItsCellsFollowIt() {
        List<Node> file = file(1);
        for (int cell = 1; cell <= 3; cell++) {
            String name = "cell-" + cell;
            file.add(new Node(
                    name, List.of(Role.DIRECTORY), name, Lane.A, false, "", name, Address.ipv4(20 + cell, 7000), 0, 0));
        }
        start(file, file);
        startBroker(file);
        NodeContext directory = context(file.getLast(), file);
        ((SimProcess) directory.env()).run(new Mesh(directory, Role.DIRECTORY));
        world.runFor(5 * SECOND);
        Write<?> write = new Write.PutWebhook("audit", "https://example.com/");
        assertThat(call("core-1", write).toString()).contains("UNAVAILABLE", "cell-1, cell-2");

        assertThat(call("core-1", new Write.RemoveCell("cell-1"))).isInstanceOf(Answer.Ok.class);

        assertThat(call("core-1", write)).isInstanceOf(Answer.Ok.class);
    }

    @Test
    void aReplacedRegistryTakesNoWriteOnTheWordOfCellsAlone() {
        List<Node> file = file(1);
        file.add(new Node(
                "east", List.of(Role.DIRECTORY), "east", Lane.A, false, "", "east", Address.ipv4(20, 7000), 0, 0));
        start(file, file);
        NodeContext directory = context(file.getLast(), file);
        ((SimProcess) directory.env()).run(new Mesh(directory, Role.DIRECTORY));
        world.runFor(5 * SECOND);

        assertThat(call("core-1", new Write.PutCell("next", 100)).toString())
                .contains("UNAVAILABLE", "no broker follows");
    }

    @Test
    void aReplacedRegistryTakesNoWriteOnTheWordOfABrokerThatNoRestoreCouldKnowOf() {
        startBroker(node("old-broker", 10, Role.BROKER), file(1));

        assertThat(writeAtTheOldRegistry(BROKER, file(7)))
                .as("a write that no running node will get")
                .isInstanceOf(Answer.Failed.class);
    }

    /** The witness has these nodes in a catalog whose version has leapt, as a restore has it do. */
    private Answer<?> writeAtTheOldRegistry(Node witness, List<Node> restored) {
        NodeContext context = context(witness, restored);
        Mesh mesh = ((SimProcess) context.env())
                .run(new Mesh(context, witness.roles().getFirst()));
        mesh.feed().restore(1L << 50, Records.of(FirstCatalog.of(restored).stream()));
        start(file(1), file(1));
        world.runFor(5 * SECOND);
        return call("core-1", new Write.PutCell("next", 100));
    }

    private Answer<?> call(String member, Write<?> write) {
        List<Answer<?>> answers = new ArrayList<>();
        group.get(member).env.post(() -> registries.get(member).call("", write, answers::add));
        world.runFor(5 * SECOND);
        return answers.getFirst();
    }

    /** Its members serve their old catalog until the order is carried out, so even a node that was stopped may have that. */
    @Test
    void aRegistryThatAnOperatorHasEmptiedBeginsItsCatalogBesideABrokerWithTheOldOne() {
        start(file(1), file(1));
        Mesh broker = startBroker(file(1));
        world.runFor(5 * SECOND);
        ((SimProcess) group.remove("core-1").env).kill();

        leader = "";
        start(file(1), List.of());
        Member emptied = group.get("core-1");
        emptied.state.onRecovered(emptied.env.wallMs());
        emptied.state.salvage(_ -> {}, List.of()).forEach(emptied.state::apply);
        world.runFor(5 * SECOND);
        leader = "core-1";
        world.runFor(5 * SECOND);

        assertThat(registries.get("core-1").catalog().version())
                .isPositive()
                .isEqualTo(broker.catalog().version());
    }

    @Test
    void aRegistryOfOneRemovesTheMemberThatItHasReplacedAndNoOther() {
        start(file(1), file(1, 2));
        startBroker(file(1));
        world.runFor(5 * SECOND);

        for (String name : List.of("core-1", "core-2")) {
            group.get("core-1").env.post(() -> registries.get("core-1").call("", new Write.RemoveNode(name), _ -> {}));
            world.runFor(10 * SECOND);
            assertThat(listed()).contains("core-1");
        }

        assertThat(listed()).containsExactly("core-1");
    }

    private void start(List<Node> file, List<Node> backup) {
        byte[] seed = Command.toLogEntry(List.of(new Command.Seed(FirstCatalog.of(backup))));
        for (Node node : file.stream().filter(each -> each.has(Role.REGISTRY)).toList()) {
            NodeContext context = context(node, file);
            Registry registry = new Registry(context, state -> {
                Member member = new Member(node.name(), context.env(), state);
                group.put(node.name(), member);
                if (!backup.isEmpty()) {
                    member.env.post(() -> state.apply(seed));
                }
                return member;
            });
            registries.put(node.name(), ((SimProcess) context.env()).run(registry));
        }
    }

    private Mesh startBroker(List<Node> file) {
        return startBroker(BROKER, file);
    }

    private Mesh startBroker(Node broker, List<Node> file) {
        NodeContext context = context(broker, file);
        return ((SimProcess) context.env()).run(new Mesh(context, Role.BROKER));
    }

    private void commit(byte[] entry) {
        group.values().forEach(member -> member.env.post(() -> member.state.apply(entry)));
    }

    private List<String> listed() {
        return Objects.requireNonNull(registries.get("core-1")).catalog().nodes(Role.REGISTRY).stream()
                .map(Node::name)
                .toList();
    }

    private static List<String> dialled(Mesh broker) {
        return broker.links(Role.REGISTRY).stream()
                .filter(Link::isUp)
                .map(Link::node)
                .toList();
    }

    private NodeContext context(Node node, List<Node> file) {
        Env env = world.spawn(node.addressOf(node.roles().getFirst()));
        return new NodeContext(env, node, new Keyring(Provision.of(clusterKey, node)), file, (_, _) -> null);
    }

    private static List<Node> file(int... members) {
        List<Node> nodes = new ArrayList<>(List.of(BROKER));
        IntStream.of(members).forEach(number -> nodes.add(node("core-" + number, number, Role.REGISTRY)));
        return nodes;
    }

    private static Node node(String name, int host, Role role) {
        return new Node(name, List.of(role), "", Lane.A, false, "", name, Address.ipv4(host, 7000), 0, 0);
    }

    private final class Member implements ReplicatedLog {
        final String name;
        final Env env;
        final ReplicatedState state;
        String trouble = "";
        boolean inDoubt;

        Member(String name, Env env, ReplicatedState state) {
            this.name = name;
            this.env = env;
            this.state = state;
        }

        @Override
        public void submit(byte[] command, Consumer<Outcome> done) {
            commit(command);
            env.post(() -> done.accept(new Outcome.Applied(new byte[0])));
        }

        @Override
        public boolean isLeader() {
            return name.equals(leader);
        }

        @Override
        public boolean isInDoubt() {
            return inDoubt;
        }

        @Override
        public void report(String newTrouble) {
            trouble = newTrouble;
        }

        @Override
        public Fellows fellows() {
            return new Fellows() {
                @Override
                public boolean lacks(String node) {
                    return !group.containsKey(node);
                }

                @Override
                public boolean lists(String node) {
                    return group.containsKey(node);
                }

                @Override
                public void answerWith(Supplier<byte[]> report) {}

                @Override
                public void poll(BiConsumer<String, byte[]> onReport) {}

                @Override
                public void handOver(List<String> heirs) {}
            };
        }

        @Override
        public String leader() {
            return leader;
        }
    }
}
