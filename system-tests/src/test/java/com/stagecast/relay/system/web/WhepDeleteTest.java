package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.edge.session.SessionRequests.Answer;
import com.stagecast.relay.edge.session.SessionRequests.Outcome;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.testing.Slow;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A WHEP player leaves by the URL that it was given, whichever of its two servers has it by then. */
@Slow
class WhepDeleteTest {
    private final Show show;
    private final String name;

    WhepDeleteTest() throws Exception {
        show = new Show(1);
        name = show.resource.name();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void endsThePlayerAfterItsServersHaveRestartedInTurn(int restarts) throws Exception {
        for (int turn = 0; turn < restarts; turn++) {
            restart(turn % 2 == 0 ? show.owner : show.standby);
            show.run(4000);
        }

        assertDeletedAt(show.owner);
        assertThat(deleteAt(show.owner)).isEqualTo(Outcome.NO_SUCH_SESSION);
    }

    @Test
    void endsThePlayerAtTheStandbyWhileItsFirstServerIsDown() {
        show.edges.kill(show.owner);
        show.run(3000);

        assertSilencedAt(show.standby, Outcome.UNSURE); // a dead server looks like a paused one
    }

    @Test
    void endsThePlayerAtAServerThatWakesAfterTheAnswer() {
        show.edges.pause(show.owner, 4 * Timing.SECOND);

        assertThat(deleteAt(show.standby)).isEqualTo(Outcome.UNSURE);
        show.run(2500);

        assertSilent();
    }

    @Test
    void endsThePlayerThroughAThirdServerOfItsCell() {
        Node third = show.cluster.nodes(Role.VOICE).stream()
                .map(SimNode::node)
                .filter(node -> !node.equals(show.owner) && !node.equals(show.standby))
                .findFirst()
                .orElseThrow();
        List<Answer> found = new ArrayList<>();
        show.edges.on(third).sessionRequests().lookUp(name, found::add);
        show.edges.on(third).sessionRequests().delete(name + "0", found::add);
        show.run(100);

        assertThat(found).extracting(Answer::outcome).containsExactlyInAnyOrder(Outcome.DONE, Outcome.NO_SUCH_SESSION);
        assertDeletedAt(third);
    }

    @Test
    void endsThePlayerAfterItsFirstServerStoodStill() {
        show.edges.pause(show.owner, 3 * Timing.SECOND);
        show.run(7000);

        assertDeletedAt(show.owner);
    }

    @Test
    void endsThePlayerWhileItsFirstServerIsDrained() {
        show.cluster.ok(new Write.Drain(Write.Target.NODE, show.owner.name(), 60_000));
        show.run(5000);

        assertThat(show.counter(show.standby, "whep_players")).isOne();
        assertDeletedAt(show.owner);
    }

    @Test
    void endsThePlayerJustAfterItsFirstServerHasStartedAgain() throws Exception {
        restart(show.owner);

        // It has yet to find the standby, so the silence counts from its answer.
        assertThat(deleteAt(show.owner)).isEqualTo(Outcome.DONE);
        assertSilent();
        assertThat(show.edges.on(show.owner).resources().find(name)).isNull();
    }

    /** The request has waited out the pause, and is served before the standby's word is read. */
    @Test
    void endsThePlayerAsItsFirstServerWakes() {
        show.edges.pause(show.owner, 4 * Timing.SECOND);
        show.run(3990);

        assertDeletedAt(show.owner);
        show.run(2000);

        assertThat(show.counter(show.standby, "whep_players"))
                .as("the players at the standby")
                .isZero();
    }

    private void restart(Node node) throws Exception {
        show.edges.kill(node);
        show.run(3000);
        show.edges.start(node);
    }

    private void assertDeletedAt(Node asked) {
        assertSilencedAt(asked, Outcome.DONE);
        assertThat(show.edges.on(show.owner).resources().find(name)).isNull();
    }

    /** The audio must stop soon after the request, however long the answer takes. */
    private void assertSilencedAt(Node asked, Outcome expected) {
        assertThat(deleteAt(asked, this::assertSilent)).isEqualTo(expected);
    }

    private Outcome deleteAt(Node asked) {
        return deleteAt(asked, () -> {});
    }

    private Outcome deleteAt(Node asked, Runnable meanwhile) {
        List<Answer> answers = new ArrayList<>();
        show.edges.on(asked).sessionRequests().delete(name, answers::add);
        meanwhile.run();
        assertThat(show.cluster.world().runUntil(() -> !answers.isEmpty(), 3 * Timing.SECOND))
                .isTrue();
        return answers.getFirst().outcome();
    }

    private void assertSilent() {
        show.run(100);
        int packets = show.packets.size();
        show.run(1000);

        assertThat(show.packets).hasSize(packets);
        assertThat(show.edges.on(show.standby).resources().find(name)).isNull();
    }
}
