package com.stagecast.relay.control.registry;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A registry of one member takes writes for longer than it promises to remember their keys. */
@Slow
class KeyBudgetTest {
    private static final List<Node> NODES =
            List.of(node(1, Role.REGISTRY, Lane.A), node(2, Role.BROKER, Lane.A), node(3, Role.BROKER, Lane.B));
    private static final Write<?> WRITE = new Write.RevokeFloor("small");

    private final World world = new World(1);
    private final SigningKey clusterKey = SigningKey.generate(world.random());
    private SimProcess member;
    private Registry registry;
    private long sent;
    private long taken;
    private long overloaded;

    @Test
    void takesTenThousandWritesASecondForGoodAndKnowsEachKeyFor15Minutes() {
        start(1L << 30);

        write(10_000, 450);
        member.stepWallClock(3_600_000);
        write(10_000, 450);
        for (int second = 0; second < 240; second++) {
            assertThat(call("key-" + second * 10_000L, WRITE)).asString().contains("ANSWER_FORGOTTEN");
            write(10_000, 1);
        }

        assertThat(taken).isEqualTo(sent);
        assertThat(member.counters().get("request_ids_young").value()).isBetween(9_000_000L, 9_300_000L);
        assertThat(call("key-1", WRITE)).as("a key of 19 minutes ago").isInstanceOf(Answer.Ok.class);
    }

    @Test
    void thinsAFloodThatItHasNoMemoryForAndForgetsNoKeyEarly() {
        start(420L << 20);

        for (int minute = 0; minute < 15; minute++) {
            long before = taken;
            write(4000, 60);
            assertThat(taken - before).as("minute %d", minute).isGreaterThan(60 * 1600);
        }

        assertThat(overloaded).isPositive();
        assertThat(member.counters().get("request_ids_young").value()).isLessThan(2_200_000);
        assertThat(call("key-0", WRITE)).asString().contains("ANSWER_FORGOTTEN");
        assertThat(call("operator", new Write.PutCell("east", 100))).isInstanceOf(Answer.Ok.class);
    }

    @ParameterizedTest
    @EnumSource
    void oneRoomsFloodGetsNoOtherRoomsWriteRefused(Tier tier) {
        start(420L << 20);
        call("", new Write.EndRoom("small"));
        call("", new Write.CreateRoom("small", tier));
        call("", new Write.CreateRoom("quiet"));
        write(8000, 70);

        for (int second = 0; second < 20; second++) {
            write(8000, 1);

            member.post(() -> {
                for (int n = 0; n < 400; n++) {
                    registry.call("key-" + sent++, WRITE, this::count);
                }
            });
            world.runFor(20 * MS);
            assertThat(call("", new Write.RevokeFloor("quiet"))).isInstanceOf(Answer.Ok.class);
        }
        assertThat(overloaded).isPositive();
    }

    @Test
    void messagesGetOnlyTheKeysThatOtherWritesLeave() {
        start(420L << 20);
        long[] refused = {0};

        for (int second = 0; second < 320; second++) {
            member.post(() -> {
                for (int n = 0; n < 950; n++) {
                    registry.call(
                            "",
                            new Write.SendMessage("room-" + n, "t", ""),
                            answer -> refused[0] += answer instanceof Answer.Failed<?> failed
                                            && failed.problem() == Problem.RATE_LIMITED
                                    ? 1
                                    : 0);
                }
            });
            write(1400, 1);
        }

        assertThat(taken).isEqualTo(sent);
        assertThat(refused[0]).isPositive();
    }

    private void start(long heapBytes) {
        NodeContext context = context(NODES.getFirst(), heapBytes);
        member = (SimProcess) context.env();
        registry = member.run(new Registry(context, state -> new SoloLog(member, state)));
        for (Node node : NODES.subList(1, 3)) {
            NodeContext broker = context(node, heapBytes);
            ((SimProcess) broker.env()).run(new Mesh(broker, Role.BROKER));
        }
        world.runFor(2 * SECOND);
        assertThat(call("", new Write.CreateRoom("small"))).isInstanceOf(Answer.Ok.class);
    }

    private void write(int perSecond, int seconds) {
        for (int step = 0; step < 20 * seconds; step++) {
            member.post(() -> {
                for (int n = 0; n < perSecond / 20; n++) {
                    registry.call("key-" + sent++, WRITE, this::count);
                }
            });
            world.runFor(50 * MS);
        }
    }

    private void count(Answer<?> answer) {
        taken += answer instanceof Answer.Ok ? 1 : 0;
        overloaded += answer instanceof Answer.Failed<?> failed && failed.problem() == Problem.OVERLOADED ? 1 : 0;
    }

    private Answer<?> call(String key, Write<?> write) {
        List<Answer<?>> answers = new ArrayList<>();
        member.post(() -> registry.call(key, write, answers::add));
        world.runUntil(() -> !answers.isEmpty(), 5 * SECOND);
        return answers.getFirst();
    }

    private NodeContext context(Node node, long heapBytes) {
        SimProcess process = world.spawn(node.addressOf(node.roles().getFirst()));
        return new NodeContext(
                process, node, new Keyring(Provision.of(clusterKey, node)), NODES, (_, _) -> null, heapBytes);
    }

    private static Node node(int number, Role role, Lane lane) {
        String name = "node-" + number;
        return new Node(name, List.of(role), "", lane, false, "", name, Address.ipv4(number, 7000), 0, 0);
    }
}
