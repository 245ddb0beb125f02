package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.session.Resources;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.RealTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A WHEP player leaves by the URL that it was given, whichever of its two servers has it by then. */
@RealTime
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
        assertThat(show.edges.on(show.owner).resources().holderOf(name)).isEqualTo(show.owner.name());
    }

    @Test
    void endsThePlayerAtTheStandbyWhileItsFirstServerIsDown() {
        show.edges.kill(show.owner);
        show.run(3000);

        assertDeletedAt(show.standby);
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
    @KnownIssue("the session that is deleted")
    void endsThePlayerJustAfterItsFirstServerHasStartedAgain() throws Exception {
        restart(show.owner);

        assertDeletedAt(show.owner);
    }

    /** The request has waited out the pause, and is served before the standby's word is read. */
    @Test
    @KnownIssue("the players at the standby")
    void endsThePlayerAsItsFirstServerWakes() {
        show.edges.pause(show.owner, 4 * Timing.SECOND);
        show.run(3990);

        show.session.close();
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
        Resources resources = show.edges.on(asked).resources();
        if (resources.find(name) == null) { // a redirect
            resources = show.edges
                    .on(show.cluster.node(resources.holderOf(name)).node())
                    .resources();
        }
        assertThat(resources.find(name)).as("the session that is deleted").isNotNull();

        resources.find(name).session().close();
        show.run(100);
        int packets = show.packets.size();
        show.run(1000);

        assertThat(show.packets).hasSize(packets);
        assertThat(resources.find(name)).isNull();
    }
}
