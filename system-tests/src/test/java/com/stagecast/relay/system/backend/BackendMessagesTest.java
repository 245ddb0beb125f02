package com.stagecast.relay.system.backend;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.ops.Write.SendMessage;
import com.stagecast.relay.control.ops.Write.Sent;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.control.registry.calls.MessageLimits;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.speak.MessageRate;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.system.Backups;
import com.stagecast.relay.testing.Slow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A backend's messages, from its call to the listeners. */
@Slow
class BackendMessagesTest {
    private static final String ROOM = "final";
    private static final Scale SCALE = Scale.of(2, 2, 100);

    private SimCluster cluster = SimCluster.start(SCALE, 1);
    private int fans;
    private int keys;

    private final class Fan implements ListenerEvents {
        final SimProcess phone = cluster.client();
        final List<RoomMessage> got = new ArrayList<>();
        long missed;

        Fan(String room) {
            String token = cluster.token("fan-" + fans++, room, Claims.Access.LISTENER);
            phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, this));
            run(2 * SECOND);
        }

        @Override
        public void onFrame(Frame frame) {}

        @Override
        public boolean wantsMessages() {
            return true;
        }

        @Override
        public void onMessage(RoomMessage message) {
            got.add(message);
        }

        @Override
        public void onMessagesMissed(MessageSender sender, long count) {
            missed += count;
        }

        List<String> texts() {
            return got.stream().map(RoomMessage::text).toList();
        }
    }

    enum Fault {
        LEADER_DIES,
        LEADER_PAUSES,
        FOLLOWER_DIES,
        BROKER_DIES,
        LEADER_LOSES_THE_BROKERS,
        MEMBERS_AND_BROKERS_LOSE_DATAGRAMS
    }

    @ParameterizedTest
    @EnumSource
    void eachComesOnceAndInOrderThoughEveryMemberIsAskedToSendIt(Fault fault) {
        cluster.ok(new Write.CreateRoom(ROOM));
        Fan fan = new Fan(ROOM);
        Map<Long, String> byNumber = new TreeMap<>();

        for (int i = 0; i < 40; i++) {
            if (i == 10) {
                inject(fault);
            }
            String text = "caption " + i;
            for (SimNode member : members()) {
                insist(member, text, new SendMessage(ROOM, "caption", text), sent -> byNumber.put(sent.number(), text));
            }
            run(200 * MS);
        }
        run(6 * SECOND);

        assertThat(fan.texts()).hasSize(40).doesNotHaveDuplicates().containsExactlyElementsOf(byNumber.values());
        assertThat(fan.missed).isZero();
    }

    @Test
    void oneThatIsAcknowledgedWhileNoMemberReachesABrokerOutlivesTheLeader() {
        cluster.ok(new Write.CreateRoom(ROOM));
        Fan fan = new Fan(ROOM);
        cut(members(), cluster.nodes(Role.BROKER));
        assertThat(ask(leader(), new SendMessage(ROOM, "t", "goal"))).isInstanceOf(Answer.Ok.class);

        cluster.fleet().kill(leader().node());
        run(100 * MS);
        assertThat(fan.got).isEmpty();
        heal();
        run(3 * SECOND);

        assertThat(fan.texts()).containsExactly("goal");
    }

    @Test
    void theLastBeforeTheRoomEndsArrives() {
        cluster.ok(new Write.CreateRoom(ROOM));
        Fan fan = new Fan(ROOM);

        cluster.ok(new SendMessage(ROOM, "score", "2-1"));
        cluster.ok(new Write.EndRoom(ROOM));
        run(SECOND);

        assertThat(fan.texts()).containsExactly("2-1");
    }

    @Test
    void theLongestMessageToTheLongestNameGetsThroughAnyMember() {
        String room = "r".repeat(128);
        cluster.ok(new Write.CreateRoom(room));
        Fan fan = new Fan(room);
        SendMessage longest = new SendMessage(room, "t".repeat(64), "x".repeat(1024)).capturedAt(cluster.wallMs());

        members().forEach(member -> assertThat(ask(member, longest.retained())).isInstanceOf(Answer.Ok.class));
        run(SECOND);

        assertThat(fan.got).map(RoomMessage::number).containsExactly(1L, 2L, 3L, 4L, 5L);
        assertThat(fan.texts()).containsOnly(longest.text());
    }

    @Test
    void aCaptureTimeKeepsItsMomentThoughABrokersWallClockIsWrong() {
        cluster.ok(new Write.CreateRoom(ROOM));
        Fan fan = new Fan(ROOM);
        cluster.fleet().impose(brokerOf(Lane.A), new Conditions(0, 0, 0, false, false, false, Set.of(), 3_600_000, 0));
        cut(members(), List.of(cluster.node(brokerOf(Lane.B).name())));
        run(SECOND);
        long nowNs = fan.phone.nowNs();

        ask(leader(), new SendMessage(ROOM, "t", "soon").capturedAt(cluster.wallMs() + 2000));
        run(SECOND);

        assertThat(fan.got)
                .singleElement()
                .satisfies(it -> assertThat(it.captureNs()).isCloseTo(nowNs + 2 * SECOND, within(40 * MS)));
    }

    @Test
    void retainedValuesOutliveBothBrokers() {
        retainScore();

        for (Lane lane : Lane.values()) {
            cluster.fleet().kill(brokerOf(lane));
            run(4 * SECOND);
        }

        assertThat(new Fan(ROOM).texts()).containsExactly("2-1");
    }

    @Test
    void retainedValuesOutliveTheRestartOfEveryNode() {
        retainScore();

        cluster.layout().nodes().forEach(cluster.fleet()::kill);
        cluster.layout().nodes().forEach(cluster.fleet()::start);
        run(10 * SECOND);

        assertThat(new Fan(ROOM).texts()).containsExactly("2-1");
    }

    @Test
    void retainedValuesMoveWithTheirRoom() {
        cluster.ok(new Write.CreateRoom(ROOM, Tier.MAIN));
        List<Integer> before = room().slots();
        cluster.ok(new SendMessage(ROOM, "score", "2-1").retained());
        run(6 * SECOND);

        cluster.ok(new Write.CreateRoom("small")); // a main room leaves the brokers that it would share
        run(15 * SECOND);

        assertThat(room().slots()).doesNotContainAnyElementsOf(before);
        assertThat(new Fan(ROOM).texts()).containsExactly("2-1");
    }

    @Test
    void aBrokerThatMissedAClearingForgetsTheValue() {
        retainScore();
        cut(members(), cluster.nodes(Role.BROKER));
        assertThat(ask(leader(), new SendMessage(ROOM, "score", "").retained())).isInstanceOf(Answer.Ok.class);
        run(7 * SECOND);
        heal();
        run(4 * SECOND);

        assertThat(new Fan(ROOM).texts()).isEmpty();
    }

    @Test
    void aRoomThatIsMadeAgainHasNoneOfTheLastOnes() {
        retainScore();
        cluster.ok(new Write.EndRoom(ROOM));
        cluster.ok(new Write.CreateRoom(ROOM));

        assertThat(new Fan(ROOM).texts()).isEmpty();
        assertThat(cluster.ok(new Read.ListRetained(ROOM)).messages()).isEmpty();
        assertThat(cluster.ok(new SendMessage(ROOM, "t", "x")).number()).isEqualTo(1);
        assertThat(leader().counter("retained_bytes")).isZero();
    }

    @Test
    void aRestoreBringsBackTheBackupsValuesAndNoLaterMessagePassesForACopy() throws IOException {
        retainScore();
        byte[] backup = Backups.take(cluster);
        Fan fan = new Fan(ROOM);
        cluster.ok(new SendMessage(ROOM, "score", "3-1").retained());
        run(SECOND);

        Backups.restore(cluster, backup);
        assertThat(new Fan(ROOM).texts()).containsExactly("2-1");
        cluster.ok(new SendMessage(ROOM, "caption", "we are back"));
        run(SECOND);

        assertThat(fan.texts()).containsExactly("2-1", "3-1", "2-1", "we are back");
    }

    @Test
    void aRoomRetainsOnlySoMuchAndARefusalTakesNoNumber() {
        cluster.ok(new Write.CreateRoom(ROOM));
        for (int i = 0; i < RoomMessage.MAX_RETAINED; i++) {
            cluster.ok(new SendMessage(ROOM, "t" + i, "x".repeat(i < 3 ? 1024 : 1)).retained());
        }

        assertThat(problemOf(cluster.call(new SendMessage(ROOM, "more", "x").retained())))
                .isEqualTo(Problem.LIMIT_REACHED);
        assertThat(problemOf(cluster.call(new SendMessage(ROOM, "t5", "x".repeat(1024)).retained())))
                .isEqualTo(Problem.LIMIT_REACHED);
        assertThat(cluster.ok(new SendMessage(ROOM, "t5", "y").retained()).number())
                .isEqualTo(17);
    }

    @Test
    void aRoomsRateHoldsAcrossMembersAndARefusedKeyStaysUnused() {
        cluster.ok(new Write.CreateRoom(ROOM));
        Fan fan = new Fan(ROOM);
        List<String> taken = new ArrayList<>();
        List<String> refused = new ArrayList<>();

        for (int i = 0; i < 1000; i++) {
            String text = "%0135d".formatted(i);
            long askedNs = cluster.world().nowNs();
            call(members().get(i % members().size()), text.substring(100), new SendMessage(ROOM, "t", text), answer -> {
                assertThat(cluster.world().nowNs() - askedNs).isLessThan(50 * MS);
                (answer instanceof Answer.Ok ? taken : refused).add(text);
                assertThat(answer instanceof Answer.Ok || problemOf(answer) == Problem.RATE_LIMITED)
                        .isTrue();
            });
            run(10 * MS);
        }
        run(SECOND);

        long allowed = (10 * SECOND + MessageRate.BURST_NS) / MessageRate.costNs(136);
        assertThat((long) taken.size()).isBetween(allowed - 3, allowed);
        assertThat(fan.texts()).containsExactlyInAnyOrderElementsOf(taken);
        String again = refused.getFirst();
        insist(leader(), again.substring(100), new SendMessage(ROOM, "t", again), _ -> {});
        run(SECOND);
        assertThat(fan.texts()).last().isEqualTo(again);
    }

    @Test
    void aFarMemberNeverSaysThatNothingWasSentOfOneThatArrives() {
        cluster.ok(new Write.CreateRoom(ROOM));
        Fan fan = new Fan(ROOM);
        SimNode far = follower();
        cluster.fleet().impose(far.node(), new Conditions(0, 0, 250 * MS, false, false, false, Set.of(), 0, 0));
        List<String> unsent = new ArrayList<>();

        for (int i = 0; i < 200; i++) {
            String text = "%0500d".formatted(i);
            call(i % 3 == 0 ? leader() : far, "", new SendMessage(ROOM, "t", text), answer -> {
                if (answer instanceof Answer.Failed<Sent> failed && failed.problem() == Problem.RATE_LIMITED) {
                    unsent.add(text);
                }
            });
            run(70 * MS);
        }
        run(2 * SECOND);

        assertThat(fan.texts()).isNotEmpty().doesNotContainAnyElementsOf(unsent);
    }

    @Test
    void aFloodFromManyRoomsIsRefusedAndSlowsNoHandOffAndNoMainRoom() {
        cluster.ok(new Write.CreateRoom(ROOM, Tier.MAIN));
        for (int i = 0; i < 500; i++) {
            cluster.call("room-" + i, new Write.CreateRoom("room-" + i), _ -> {});
        }
        run(10 * SECOND);
        long calmNs = timeOf(new Write.GrantFloor("room-0", "ann"));
        long[] taken = {0};
        long floodNs = 5 * SECOND;
        for (int i = 0; i < 20_000; i++) {
            SendMessage message = new SendMessage("room-" + i % 500, "t", "x");
            SimNode member = members().get(i % members().size());
            cluster.world()
                    .after(
                            i * floodNs / 20_000,
                            () -> call(member, "", message, answer -> taken[0] += answer instanceof Answer.Ok ? 1 : 0));
        }
        run(3 * SECOND);

        assertThat(timeOf(new Write.GrantFloor("room-1", "ann"))).isLessThan(calmNs + 20 * MS);
        for (int i = 0; i < 20; i++) {
            assertThat(cluster.call(new SendMessage(ROOM, "t", "x"))).isInstanceOf(Answer.Ok.class);
        }
        run(3 * SECOND);
        assertThat(taken[0]).isBetween(5L * MessageLimits.PER_SECOND, 7L * MessageLimits.PER_SECOND);
    }

    @Test
    void theyAreRefusedUntilTheLevelIsRaised() {
        cluster = new SimCluster(SCALE, 1);
        List<Node> nodes = cluster.layout().nodes();
        nodes.forEach(node -> cluster.node(node.name()).setLevels(new Levels(1, 1)));
        nodes.forEach(cluster.fleet()::start);
        cluster.ok(new Write.FoundCluster());
        nodes.forEach(cluster.fleet()::kill);
        nodes.forEach(node -> cluster.node(node.name()).setLevels(Levels.OWN));
        nodes.forEach(cluster.fleet()::start);
        run(10 * SECOND);
        cluster.ok(new Write.CreateRoom(ROOM));
        Fan fan = new Fan(ROOM);

        assertThat(cluster.call(new SendMessage(ROOM, "t", "early"))).asString().contains("CONFLICT", "raise-level");
        assertThat(cluster.call(new Read.ListRetained(ROOM))).asString().contains("CONFLICT", "raise-level");
        cluster.ok(new Write.RaiseLevel("", Levels.MESSAGES));
        cluster.ok(new SendMessage(ROOM, "t", "raised").retained());
        run(3 * SECOND);

        assertThat(fan.texts()).containsExactly("raised");
    }

    private void retainScore() {
        cluster.ok(new Write.CreateRoom(ROOM));
        cluster.ok(new SendMessage(ROOM, "score", "1-1").retained());
        cluster.ok(new SendMessage(ROOM, "score", "2-1").retained());
        cluster.ok(new SendMessage(ROOM, "caption", "Goal!"));
        run(6 * SECOND);
    }

    private void inject(Fault fault) {
        switch (fault) {
            case LEADER_DIES -> cluster.fleet().kill(leader().node());
            case LEADER_PAUSES -> {
                Node leader = leader().node();
                cluster.fleet().pause(leader);
                cluster.world().after(3 * SECOND, () -> cluster.fleet().resume(leader));
            }
            case FOLLOWER_DIES -> cluster.fleet().kill(follower().node());
            case BROKER_DIES -> cluster.fleet().kill(brokerOf(Lane.A));
            case LEADER_LOSES_THE_BROKERS -> cut(List.of(leader()), cluster.nodes(Role.BROKER));
            case MEMBERS_AND_BROKERS_LOSE_DATAGRAMS ->
                members()
                        .forEach(member -> cluster.fleet()
                                .impose(
                                        member.node(),
                                        new Conditions(0.3, 0.2, 0, false, false, false, Set.of(), 0, 0)));
        }
    }

    private void cut(List<SimNode> some, List<SimNode> others) {
        Set<String> names = others.stream().map(each -> each.node().name()).collect(Collectors.toSet());
        some.forEach(
                each -> cluster.fleet().impose(each.node(), new Conditions(0, 0, 0, false, false, false, names, 0, 0)));
    }

    private void heal() {
        members().forEach(member -> cluster.fleet().impose(member.node(), Conditions.NONE));
    }

    /** Asks one member until it succeeds, as long as that lives. */
    private void insist(SimNode member, String key, SendMessage message, Consumer<Sent> done) {
        call(member, key, message, answer -> {
            if (answer instanceof Answer.Ok<Sent>(Sent sent)) {
                done.accept(sent);
            } else {
                cluster.world().after(SECOND, () -> insist(member, key, message, done));
            }
        });
    }

    private Answer<Sent> ask(SimNode member, SendMessage message) {
        List<Answer<Sent>> answers = new ArrayList<>();
        call(member, "key-" + keys++, message, answers::add);
        cluster.world().runUntil(() -> !answers.isEmpty(), 5 * SECOND);
        return answers.getFirst();
    }

    private void call(SimNode member, String key, SendMessage message, Consumer<Answer<Sent>> done) {
        if (member.isAlive()) {
            member.process().post(() -> member.machine(Registry.class).call(key, message, done));
        }
    }

    private long timeOf(Write<?> write) {
        long askedNs = cluster.world().nowNs();
        assertThat(cluster.call(write)).isInstanceOf(Answer.Ok.class);
        return cluster.world().nowNs() - askedNs;
    }

    private static Problem problemOf(Answer<?> answer) {
        return ((Answer.Failed<?>) answer).problem();
    }

    private List<SimNode> members() {
        return cluster.nodes(Role.REGISTRY);
    }

    private SimNode leader() {
        return members().stream()
                .filter(member -> member.isRunning() && member.log().isLeader())
                .findFirst()
                .orElseThrow();
    }

    private SimNode follower() {
        return members().get((members().indexOf(leader()) + 1) % members().size());
    }

    private Room room() {
        return leader().machine(Registry.class).catalog().room(ROOM);
    }

    private Node brokerOf(Lane lane) {
        return leader().machine(Registry.class).catalog().broker(room(), lane);
    }

    private void run(long ns) {
        cluster.world().runFor(ns);
    }
}
