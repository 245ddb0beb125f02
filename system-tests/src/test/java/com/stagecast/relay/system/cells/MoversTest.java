package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.cells.Show.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.system.cells.Show.Fan;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Lists, counts, look-ups and overviews have those who are moving between cells, though the cells answer at different times. */
class MoversTest {
    private static final String OLD = "cell-1";
    private static final String NEW = "cell-2";

    private final Show show = new Show(Scale.of(2, 2, 100), 1);
    private final SimNode member = show.cluster.nodes(Role.REGISTRY).getFirst();
    private final List<Node> oldDirectory = show.nodes(Role.DIRECTORY, OLD);
    private final List<List<Answer<Read.Counts>>> counts = new ArrayList<>();
    private final List<List<Answer<Read.ListenerPage>>> pages = new ArrayList<>();
    private final List<List<Answer<Read.Assignment>>> lookUps = new ArrayList<>();
    private final List<List<Answer<Read.Overview>>> overviews = new ArrayList<>();

    @Test
    void nobodyIsMissedWhenTheOldCellHasToBeAskedAgain() {
        List<Fan> fans = startMoving();
        show.cut(member.node(), oldDirectory);
        show.cluster.world().after(600 * MS, () -> show.cut(member.node(), List.of()));

        assertAllAreFoundWhileTheyMove(fans);
    }

    @Test
    void norWhenItHasToBeAskedAgainEveryTime() {
        delayQuestionsToTheOldCell(800 * MS);
        List<Fan> fans = startMoving();

        assertAllAreFoundWhileTheyMove(fans);
    }

    @Test
    void norWhenItIsLateByTooLittleForThat() {
        delayQuestionsToTheOldCell(220 * MS);
        List<Fan> fans = startMoving();

        assertAllAreFoundWhileTheyMove(fans);
    }

    private void delayQuestionsToTheOldCell(long byNs) {
        Address asker = member.node().addressOf(Role.REGISTRY);
        List<Address> asked = oldDirectory.stream()
                .map(node -> node.addressOf(Role.DIRECTORY))
                .toList();
        show.cluster
                .world()
                .setNetwork((from, to, _, arriveAfterNs) ->
                        arriveAfterNs.accept(from.equals(asker) && asked.contains(to) ? byNs : MS));
    }

    private List<Fan> startMoving() {
        List<Fan> fans = show.seat(40, OLD);
        for (int i = 0; i < 300; i++) {
            String name = fans.get(i % fans.size()).name;
            show.cluster.world().after(i * MS * 10, () -> {
                counts.add(show.send(member, "", new Read.GetCounts(ROOM)));
                pages.add(show.send(member, "", new Read.ListListeners(ROOM, "", 100)));
                lookUps.add(show.send(member, "", new Read.GetAssignment(ROOM, name)));
                overviews.add(show.send(member, "", new Read.GetOverview(ROOM, 0, 1)));
            });
        }
        show.runFor(500 * MS);
        show.cluster.ok(new Write.AssignCells(ROOM, List.of(NEW)));
        return fans;
    }

    private void assertAllAreFoundWhileTheyMove(List<Fan> fans) {
        show.runFor(6 * SECOND);

        assertThat(fans).allMatch(fan -> fan.hears() && fan.seat().cell().equals(NEW));
        assertThat(values(pages))
                .allMatch(page -> page.silentCells().isEmpty())
                .extracting(page -> page.listeners().size())
                .as("how many are listed")
                .containsOnly(fans.size());
        assertThat(values(counts)).allMatch(count -> count.silentCells().isEmpty() && count.listeners() >= fans.size());
        assertThat(values(lookUps)).noneMatch(found -> found.server().isEmpty());
        assertThat(values(overviews))
                .allMatch(overview -> overview.silentCells().isEmpty())
                .extracting(overview -> overview.rooms().getFirst().listeners())
                .as("the overview's count")
                .allMatch(listeners -> listeners >= fans.size());
    }

    private static <A> List<A> values(List<List<Answer<A>>> calls) {
        return calls.stream()
                .map(answers -> ((Answer.Ok<A>) answers.getFirst()).value())
                .toList();
    }
}
