package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.cells.Show.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A read is answered within 3 s, however its waits add up, and however many others read. */
class SlowReadTest {
    @Test
    void aMemberThatIsLateToCatchUpWaitsLessForTheCells() {
        Show show = new Show(Scale.of(3, 2, 100), 1);
        String cursor = show.cluster.ok(new Read.ListPresence(ROOM, "")).cursor();
        show.seat(3, "cell-2");
        List<SimNode> members = show.cluster.nodes(Role.REGISTRY);
        SimNode member = members.stream()
                .filter(each -> !each.machine(Registry.class).isLeader())
                .findFirst()
                .orElseThrow();
        List<Node> fellows = members.stream()
                .filter(each -> each != member)
                .map(SimNode::node)
                .toList();
        show.cut(member.node(), fellows);
        List<Answer<Read.PresencePage>> answers = show.send(member, "", new Read.ListPresence(ROOM, cursor));
        show.runFor(1500 * MS);

        show.cut(member.node(), List.of());
        hang(show, "cell-1");
        show.runFor(700 * MS);
        hang(show, "cell-3");
        show.runFor(800 * MS);

        assertThat(answers).singleElement().isInstanceOf(Answer.Ok.class);
    }

    @Test
    void manyReadersOfLongPagesDoNotMakeAHealthyCellSilent() {
        Show show = new Show(Scale.of(1, 2, 200), 1);
        for (int i = 0; i < 200; i++) {
            show.join("a-long-name-".repeat(8) + i, ListenerOptions.DEFAULT);
        }
        show.runFor(2 * SECOND);
        SimNode member = show.cluster.nodes(Role.REGISTRY).getFirst();
        List<List<Answer<Read.ListenerPage>>> answers = new ArrayList<>();
        for (int i = 0; i < 600; i++) {
            answers.add(show.send(member, "", new Read.ListListeners(ROOM, "", 200)));
            show.runFor(2 * MS);
        }
        show.runFor(2 * SECOND);

        assertThat(answers.stream()
                        .map(each -> ((Answer.Ok<Read.ListenerPage>) each.getFirst())
                                .value()
                                .silentCells()))
                .allMatch(List::isEmpty);
    }

    @Test
    void readersWhoAreBehindWithOneRoomsPresenceGetNoOtherReadRefused() {
        Show show = new Show(Scale.of(3, 2, 200), 1);
        show.cluster.ok(new Write.CreateRoom("small"));
        String cursor = show.cluster.ok(new Read.ListPresence(ROOM, "")).cursor();
        for (int i = 0; i < 200; i++) {
            show.join("a-long-name-".repeat(10) + i, ListenerOptions.DEFAULT);
        }
        show.runFor(2 * SECOND);
        SimNode member = show.cluster.nodes(Role.REGISTRY).getFirst();
        show.cluster.fleet().impose(member.node(), new Conditions(0, 0, 200 * MS, false, false, false, Set.of(), 0, 0));
        List<List<? extends Answer<?>>> answers = new ArrayList<>();

        for (int i = 0; i < 100; i++) {
            show.send(member, "", new Read.ListPresence(ROOM, cursor));
            answers.add(show.send(member, "", new Read.GetCounts("small")));
            answers.add(show.send(member, "", new Read.ListPresence("small", "")));
            show.runFor(10 * MS);
        }
        show.runFor(3 * SECOND);

        assertThat(answers.stream().map(List::getFirst).filter(Answer.Failed.class::isInstance))
                .isEmpty();
    }

    /** Its links stay up, so it is waited for. */
    private static void hang(Show show, String cell) {
        Conditions hung = new Conditions(0, 0, 0, false, false, false, Set.of(), 0, 30 * SECOND);
        show.nodes(Role.DIRECTORY, cell).forEach(member -> show.cluster.fleet().impose(member, hung));
    }
}
