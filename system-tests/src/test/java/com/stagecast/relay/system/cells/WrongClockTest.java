package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.system.cells.Show.Fan;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Removals, drains and look-ups do what they say, whatever one host's wall clock does. */
class WrongClockTest {
    private static final long HOUR_MS = 3_600_000;

    private final Show show = new Show(Scale.of(2, 2, 20), 1);
    private final SimNode member = show.cluster.nodes(Role.REGISTRY).getFirst();

    @ParameterizedTest
    @ValueSource(longs = {-HOUR_MS, HOUR_MS})
    void aRemovalBarsOldTokensAndNoNewOnes(long errorMs) {
        step(List.of(member), errorMs);
        String old = show.cluster.token("troll", Show.ROOM, Claims.Access.LISTENER);

        write(new Write.RemoveParticipant(Show.ROOM, "troll"));

        assertThat(listen(old).cause()).isEqualTo(Cause.REMOVED);
        assertThat(listen(tokenIssuedIn(60_000)).state()).isEqualTo(ListenerState.LISTENING);
    }

    @Test
    void everyRemovalEndsTheRunningSessionsThoughAllTheRegistryHearsIsSlow() {
        step(show.cluster.nodes(Role.REGISTRY), -HOUR_MS);
        step(show.cluster.nodes(Role.DIRECTORY), -HOUR_MS);
        for (int removals = 0; removals < 2; removals++) {
            ListenerMachine listener = listen(tokenIssuedIn(0));
            long speakers = show.total(Role.BROKER, "speakers");
            SimProcess desk = show.cluster.client();
            String token = show.cluster.token("troll", Show.ROOM, Claims.Access.SPEAKER);
            desk.run(new SpeakerMachine(
                    desk, show.cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {}));
            show.runFor(2 * SECOND);
            assertThat(listener.state()).isEqualTo(ListenerState.LISTENING);
            assertThat(show.total(Role.BROKER, "speakers")).isEqualTo(speakers + 2);

            write(new Write.RemoveParticipant(Show.ROOM, "troll"));
            show.runFor(SECOND);

            assertThat(listener.cause()).isEqualTo(Cause.REMOVED);
            assertThat(show.total(Role.BROKER, "speakers")).isEqualTo(speakers);
            step(show.cluster.nodes(Role.REGISTRY), -HOUR_MS);
            step(show.cluster.nodes(Role.DIRECTORY), -HOUR_MS);
        }
    }

    /** The listeners have nowhere to move to, so they stay until they are cut off. */
    @ParameterizedTest
    @CsvSource({"REGISTRY, -45000", "REGISTRY, 45000", "VOICE, -45000", "VOICE, 45000"})
    void aDrainGivesItsTimeAndNoMore(Role wrong, long errorMs) {
        show.cluster.ok(new Write.AssignCells(Show.ROOM, List.of("cell-1")));
        List<Fan> fans = show.seat(4, "cell-1");
        step(wrong == Role.REGISTRY ? List.of(member) : show.cluster.nodes(wrong), errorMs);

        write(new Write.Drain(Write.Target.CELL, "cell-1", 5000, true));

        show.runFor(3 * SECOND);
        assertThat(fans).allMatch(Fan::hears);
        show.runFor(3 * SECOND);
        assertThat(fans).noneMatch(Fan::hears);
    }

    @ParameterizedTest
    @CsvSource({"cell-1, 30000", "cell-2, -30000"})
    void aLookUpShowsTheLaterJoinThoughOneCellsClocksAreWrong(String wrong, long errorMs) {
        step(
                show.nodes(wrong).stream()
                        .map(node -> show.cluster.node(node.name()))
                        .toList(),
                errorMs);
        Fan earlier = show.seat(1, "cell-1").getFirst();
        earlier.phone.kill();
        show.join(earlier.name, ListenerOptions.DEFAULT.preferring("cell-2"));
        show.runFor(SECOND);

        assertThat(show.cluster
                        .ok(new Read.GetAssignment(Show.ROOM, earlier.name))
                        .cell())
                .isEqualTo("cell-2");
    }

    private void step(List<SimNode> nodes, long byMs) {
        nodes.forEach(node -> node.process().stepWallClock(byMs));
        show.runFor(SECOND);
    }

    private <A> void write(Write<A> write) {
        List<Answer<A>> answers = show.send(member, "", write);
        show.runFor(SECOND);
        assertThat(answers).singleElement().isInstanceOf(Answer.Ok.class);
    }

    private String tokenIssuedIn(long ms) {
        long nowMs = show.cluster.wallMs();
        return show.cluster.token(new Claims("troll", Show.ROOM, Claims.Access.LISTENER, nowMs + ms, nowMs + HOUR_MS));
    }

    private ListenerMachine listen(String token) {
        SimProcess phone = show.cluster.client();
        ListenerEvents deaf = _ -> {};
        ListenerMachine machine =
                phone.run(new ListenerMachine(phone, show.cluster.relay(), token, ListenerOptions.DEFAULT, deaf));
        show.runFor(2 * SECOND);
        return machine;
    }
}
