package com.stagecast.relay.system.fencing;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.fencing.Stage.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.sim.SimNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What an application's backend sees of a whole cluster. */
class BackendTest {
    private final Stage stage = new Stage(2, 1);

    @Test
    void getsTheFirstAnswerAgainFromANewLeader() {
        Answer<RoomInfo> first = ask(stage.leader(), "to bob", new Write.GrantFloor(ROOM, "bob"));
        stage.grant("cat");
        stage.kill(stage.leader());
        stage.world.runFor(2 * SECOND);

        assertThat(ask(stage.leader(), "to bob", new Write.GrantFloor(ROOM, "bob")))
                .isEqualTo(first);
        assertThat(stage.cluster.ok(new Read.ListEvents(ROOM, 0, 100)).events())
                .filteredOn(event -> event.type() != Event.Type.SPEAKER_CONNECTED)
                .extracting(Event::participant)
                .containsExactly("", "ann", "bob", "cat");
    }

    @Test
    void readsNothingStaleFromALeaderThatIsCutOff() {
        String leader = stage.leader();
        stage.isolate(leader);

        assertThat(ask(leader, "", new Read.GetRoom(ROOM)))
                .isInstanceOfSatisfying(
                        Answer.Failed.class,
                        failed -> assertThat(failed.problem()).isEqualTo(Problem.UNAVAILABLE));
    }

    @Test
    void countsTheCellsThatAnswerAndNamesTheRest() {
        assertThat(stage.cluster.ok(new Read.GetCounts(ROOM)).listeners()).isEqualTo(3);

        stage.isolate("cell-2");
        Read.Counts counts = stage.cluster.ok(new Read.GetCounts(ROOM));

        assertThat(counts).isEqualTo(new Read.Counts(1, List.of(new Read.CellCount("cell-1", 1)), List.of("cell-2")));
    }

    @Test
    void showsSomebodyWhoRejoinsElsewhereAsPresentAndSomebodyRemovedAsGone() {
        String cursor = stage.cluster.ok(new Read.ListPresence(ROOM, "")).cursor();
        stage.listen("dan", "cell-2");
        stage.world.runFor(300 * MS);
        stage.deafen("dan");
        stage.listen("eve", "cell-1");
        stage.world.runFor(300 * MS);
        stage.listen("eve", "cell-2");
        stage.cluster.ok(new Write.RemoveParticipant(ROOM, "dan"));
        stage.world.runFor(2 * SECOND);

        Map<String, Read.Presence> roster = new HashMap<>();
        for (Read.Presence event :
                stage.cluster.ok(new Read.ListPresence(ROOM, cursor)).events()) {
            roster.merge(event.participant(), event, (old, next) -> next.generation() >= old.generation() ? next : old);
        }

        assertThat(roster.get("eve").present()).isTrue();
        assertThat(roster.get("eve").cell()).isEqualTo("cell-2");
        assertThat(roster.get("dan").present()).isFalse();
        assertThat(stage.cluster
                        .ok(new Read.Diagnose(ROOM, "dan"))
                        .findings()
                        .getLast()
                        .detail())
                .startsWith("Removed");
    }

    @Test
    void findsTheStepThatKeepsAListenerFromHearing() {
        assertThat(faultySteps()).isEmpty();

        stage.kill("broker-b1");
        assertThat(faultySteps()).containsExactly("lane B");

        stage.hush("ann");
        stage.world.runFor(4 * SECOND);
        assertThat(faultySteps()).containsExactly("lane A", "lane B");

        stage.cluster.ok(new Write.RevokeFloor(ROOM));
        assertThat(faultySteps()).containsExactly("floor");
    }

    private List<String> faultySteps() {
        return stage.cluster.ok(new Read.Diagnose(ROOM, "cell-1")).findings().stream()
                .filter(finding -> !finding.ok())
                .map(Read.Finding::step)
                .toList();
    }

    private <A> Answer<A> ask(String name, String requestId, Request<A> request) {
        SimNode member = stage.cluster.node(name);
        List<Answer<A>> answers = new ArrayList<>();
        member.process().post(() -> member.machine(Operations.class).call(requestId, request, answers::add));
        stage.world.runUntil(() -> !answers.isEmpty(), 5 * SECOND);
        return answers.getFirst();
    }
}
