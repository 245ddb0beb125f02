package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.fault.Fault.Kind;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.World;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a backend's look-ups of participants cost the cells, and what they say when a cell is missing. */
class LookUpsTest {
    private static final String ONE = Layout.cellName(0);
    private static final String TWO = Layout.cellName(1);

    private final Show show = new Show(Scale.of(2, 2, 1000), 1);
    private final World world = show.cluster.world();
    private final List<Answer<Read.Assignment>> answers = new ArrayList<>();

    @Test
    void goOnlyToTheLeaders() {
        Map<Address, Integer> received = new HashMap<>();
        show.runFor(SECOND);
        world.setNetwork((_, to, _, arriveAfterNs) -> {
            received.merge(to, 1, Integer::sum);
            arriveAfterNs.accept(MS / 10);
        });

        lookUp(1000, 1);
        show.runFor(SECOND + 100 * MS);

        assertThat(answers).hasSize(1000).allMatch(answer -> answer instanceof Answer.Ok);
        assertThat(show.nodes(Role.DIRECTORY, ONE))
                .filteredOn(member -> received.get(member.addressOf(Role.DIRECTORY)) > 500)
                .isEqualTo(show.leaders(ONE));
    }

    @Test
    void sayThatTheyAreIncompleteOnlyIfACellThatMattersIsSilent() {
        show.cluster.ok(new Write.CreateRoom("moved", List.of(TWO), RoomInfo.Handoff.BARRIER, ""));
        show.cluster.ok(new Write.AssignCells("moved", List.of(ONE)));
        show.runFor(SECOND);
        assertThat(inJson(Show.ROOM)).containsEntry("complete", true);

        show.inject(Kind.CRASH, show.nodes(Role.DIRECTORY, TWO));
        show.runFor(SECOND);

        assertThat(inJson(Show.ROOM)).containsEntry("complete", false).containsEntry("silent_cells", List.of(TWO));
        assertThat(inJson("moved")).containsEntry("complete", false);
        show.cluster.ok(new Write.CreateRoom("new", List.of(ONE), RoomInfo.Handoff.BARRIER, ""));
        assertThat(inJson("new")).containsEntry("complete", true);
    }

    @Test
    void andIfTheRoomIsGivenACellThatTheyDidNotAsk() {
        show.cluster.ok(new Write.CreateRoom("moving", List.of(ONE), RoomInfo.Handoff.BARRIER, ""));
        show.runFor(SECOND);
        List<Address> slow = show.nodes(Role.DIRECTORY, ONE).stream()
                .map(member -> member.addressOf(Role.DIRECTORY))
                .toList();
        world.setNetwork((from, _, _, arriveAfterNs) -> arriveAfterNs.accept(slow.contains(from) ? 300 * MS : MS / 10));

        show.cluster.call("", new Read.GetAssignment("moving", "ann"), answers::add);
        show.runFor(50 * MS);
        show.cluster.call("", new Write.AssignCells("moving", List.of(TWO)), _ -> {});
        show.runFor(2 * SECOND);

        assertThat(answers)
                .singleElement()
                .matches(answer -> answer instanceof Answer.Ok<Read.Assignment> ok
                        && ok.value().silentCells().equals(List.of(TWO)));
    }

    @Test
    @Slow
    void aFloodOfThemIsRefusedAndHoldsUpNoJoin() {
        show.cluster.nodes(Role.DIRECTORY).forEach(member -> member.process().setDatagramCostNs(500_000));
        long aloneNs = timeToSeat(300);

        lookUp(5000, 8);
        show.runFor(3 * SECOND);
        long besideNs = timeToSeat(300);
        show.runFor(8 * SECOND);

        System.out.printf(
                "alone_ms=%d beside_ms=%d answered_per_s=%d%n",
                aloneNs / MS,
                besideNs / MS,
                answers.stream()
                                .filter(answer -> answer instanceof Answer.Ok<Read.Assignment> ok
                                        && ok.value().silentCells().isEmpty())
                                .count()
                        / 8);
        assertThat(besideNs).isLessThan(2 * aloneNs);
        assertThat(answers)
                .hasSize(40_000)
                .filteredOn(
                        answer -> answer instanceof Answer.Failed<?> failed && failed.problem() != Problem.OVERLOADED)
                .isEmpty();
        assertThat(answers)
                .filteredOn(answer -> answer instanceof Answer.Ok<Read.Assignment> ok
                        && ok.value().silentCells().isEmpty())
                .hasSizeGreaterThan(8 * 300);
    }

    @Test
    @Slow
    void thoseThatStopWaitingForASlowCellDoNotSwampAnother() {
        show.cluster
                .nodes(Role.DIRECTORY)
                .forEach(member ->
                        member.process().setDatagramCostNs(member.node().cell().equals(ONE) ? MS / 2 : 3 * MS));
        long aloneNs = timeToSeat(300);

        lookUp(5000, 3);
        show.runFor(3 * SECOND / 2);

        assertThat(timeToSeat(300)).isLessThan(3 * aloneNs);
    }

    private long timeToSeat(int count) {
        long beganNs = world.nowNs();
        List<Show.Fan> fans = show.join(count, ONE);
        for (int step = 0; step < 1000 && !fans.stream().allMatch(Show.Fan::hears); step++) {
            show.runFor(10 * MS);
        }
        return world.nowNs() - beganNs;
    }

    private void lookUp(int perSecond, int seconds) {
        for (int call = 0; call < perSecond * seconds; call++) {
            Read.GetAssignment read = new Read.GetAssignment(Show.ROOM, "somebody-" + call);
            world.after(call * SECOND / perSecond, () -> show.cluster.call("", read, answers::add));
        }
    }

    private Map<Object, Object> inJson(String room) {
        Map<?, ?> fields = Json.MAPPER.convertValue(show.cluster.ok(new Read.GetAssignment(room, "ann")), Map.class);
        return new HashMap<>(fields);
    }
}
