package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.testing.KnownIssue;
import com.stagecast.relay.testing.Slow;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A stock WHEP player hears on for as long as either of its two servers is within its drain's deadline. */
@Slow
class WhepDrainTest {
    private static final int FAR_MS = 120_000;

    @ParameterizedTest
    @ValueSource(longs = {200, 1900, 3000})
    void whenItsStandbyIsDrainedAfterItsServer(long afterMs) throws Exception {
        Show show = new Show(1);
        drain(show, show.owner, FAR_MS);
        show.run(afterMs);
        drain(show, show.standby, FAR_MS);
        show.run(4000);
        undrain(show, show.owner);
        undrain(show, show.standby);
        show.run(4000);

        assertSeatedAndHearing(show);
    }

    @Test
    void whenItsServerDiesWhileItsStandbyIsDrained() throws Exception {
        Show show = new Show(1);
        drain(show, show.standby, FAR_MS);
        show.run(1000);
        show.edges.kill(show.owner);
        show.run(5000);

        assertThat(show.gapMs()).isLessThan(500);
        assertThat(show.counter(show.standby, "listeners")).isOne();
        show.assertSafe();
    }

    @ParameterizedTest
    @ValueSource(longs = {200, 4000})
    void whenTheStandbyThatTookOverHasTheEarlierDeadline(long afterMs) throws Exception {
        Show show = new Show(1);
        drain(show, show.owner, FAR_MS);
        show.run(afterMs);
        drain(show, show.standby, 5000);
        show.run(12_000);

        assertSeatedAndHearing(show);
    }

    @Test
    void whenItsServerIsDrainedLastButHasTheEarlierDeadline() throws Exception {
        Show show = new Show(1);
        drain(show, show.standby, FAR_MS);
        drain(show, show.owner, 3000);
        show.run(10_000);

        assertSeatedAndHearing(show);
    }

    @Test
    void whenADrainIsCancelledJustAfterItsDeadline() throws Exception {
        Show show = new Show(1);
        drain(show, show.owner, 100);
        show.run(1200);
        assertThat(show.counter(show.owner, "listeners")).isZero();
        undrain(show, show.owner);
        show.run(8000);

        assertSeatedAndHearing(show);
    }

    @Test
    void butNoLonger() throws Exception {
        Show show = new Show(1);
        drain(show, show.owner, 4000);
        show.run(200);
        drain(show, show.standby, 4000);
        show.run(10_000);
        int heard = show.packets.size();
        show.run(1000);

        assertThat(show.packets).hasSize(heard);
        assertThat(onBoth(show, "whep_players")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"true, 0", "true, 5000", "false, 0", "false, 5000"})
    void soTheDrainOfItsLastServerIsRefusedUntilTheOtherIsBack(boolean ownerFirst, long afterMs) throws Exception {
        Show show = new Show(1);
        Node first = ownerFirst ? show.owner : show.standby;
        Write.Drain second =
                new Write.Drain(Write.Target.NODE, (ownerFirst ? show.standby : show.owner).name(), FAR_MS);
        show.run(1000);
        show.cluster.ok(new Write.Drain(Write.Target.NODE, first.name(), FAR_MS));
        show.run(afterMs);

        assertThat(show.cluster.call(second)).asString().contains("CONFLICT", "stock WHEP players", first.name());

        undrain(show, first);
        show.cluster.ok(second);
        show.run(6000);
        assertSeatedAndHearing(show);
    }

    @Test
    void alsoBeforeItsStandbyHasTakenItFromADeadServer() throws Exception {
        Show show = new Show(1);
        show.run(1000);
        show.edges.kill(show.owner);
        show.run(1500);

        assertThat(show.cluster.call(new Write.Drain(Write.Target.NODE, show.standby.name(), FAR_MS)))
                .asString()
                .contains("CONFLICT", "stock WHEP players");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void alsoWhileItsCellHasNoDirectory(boolean otherDies) throws Exception {
        Show show = new Show(1, Scale.of(2, 3, 100), "");
        show.run(1000);
        show.cluster.layout().nodes(Role.DIRECTORY, show.owner.cell()).forEach(show.cluster.fleet()::kill);
        if (otherDies) {
            show.edges.kill(show.standby);
        } else {
            show.cluster.ok(new Write.Drain(Write.Target.NODE, show.standby.name(), FAR_MS));
        }
        show.run(5000);

        assertThat(show.cluster.call(new Write.Drain(Write.Target.NODE, show.owner.name(), FAR_MS)))
                .asString()
                .contains("CONFLICT", "stock WHEP players", show.standby.name());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @KnownIssue("the answer to the drain")
    void evenIfTheOtherHasJustDiedOrHasBeenRemoved(boolean isRemoved) throws Exception {
        Show show = new Show(1, Scale.of(2, 3, 100), "");
        show.run(1000);
        show.cluster.layout().nodes(Role.DIRECTORY, show.owner.cell()).forEach(show.cluster.fleet()::kill);
        show.run(5000);
        show.edges.kill(show.standby);
        show.run(1000);
        if (isRemoved) {
            show.run(4000);
            show.cluster.ok(new Write.RemoveNode(show.standby.name()));
            show.run(5000);
        }
        assertThat(show.gapMs()).isLessThan(500);

        assertThat(show.cluster.call(new Write.Drain(Write.Target.NODE, show.owner.name(), FAR_MS)))
                .asString()
                .as("the answer to the drain")
                .contains("CONFLICT", "stock WHEP players");
    }

    @Test
    void butNotForAPlayerThatHasLeft() throws Exception {
        Show show = new Show(1);
        drain(show, show.standby, FAR_MS);
        show.run(1000);
        show.session.close();
        show.run(1000);

        show.cluster.ok(new Write.Drain(Write.Target.NODE, show.owner.name(), FAR_MS));
        assertThat(onBoth(show, "whep_players")).isZero();
    }

    private static void drain(Show show, Node node, int withinMs) {
        show.cluster.ok(new Write.Drain(Write.Target.NODE, node.name(), withinMs, true));
    }

    private static void undrain(Show show, Node node) {
        show.cluster.ok(new Write.CancelDrain(Write.Target.NODE, node.name()));
    }

    private static long onBoth(Show show, String gauge) {
        return show.counter(show.owner, gauge) + show.counter(show.standby, gauge);
    }

    private static void assertSeatedAndHearing(Show show) {
        assertThat(show.gapMs()).isLessThan(100);
        assertThat(onBoth(show, "listeners")).isOne();
        show.assertSafe();
    }
}
