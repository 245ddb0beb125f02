package com.stagecast.relay.system.cells;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static com.stagecast.relay.system.cells.Show.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.fault.Fault.Kind;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.edge.socket.SimSockets;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.system.cells.Show.Fan;
import com.stagecast.relay.testing.KnownIssue;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One participant in two cells, which cannot see into each other. */
class SecondDeviceTest {
    private static final String ONE = "cell-1";
    private static final String TWO = "cell-2";

    private final Show show = new Show(Scale.of(2, 3, 100), 1);

    @Test
    void aLongTokenOnAWebSocketReplacesTheOlderDeviceThoughItHasExpiredSince() {
        Fan older = show.seat(1, ONE).getFirst();
        long nowMs = show.cluster.wallMs();
        Claims claims = new Claims(older.name, ROOM, Claims.Access.LISTENER, nowMs, nowMs - Claims.LEEWAY_MS + 3000);

        listenInTheOtherCell(show.cluster.token(claims, Map.of("groups", "g".repeat(2500))));
        show.runFor(15 * SECOND);

        assertThat(older.machine.cause()).isEqualTo(Cause.REPLACED);
        assertThat(count()).isOne();
    }

    @Test
    void bothHearWhileTheRegistryIsDownAndOneOnceItIsBackEvenAfterAFailover() {
        Fan older = show.seat(1, ONE).getFirst();
        Runnable restart = show.inject(Kind.CRASH, show.cluster.layout().nodes(Role.REGISTRY, ""))
                .undo();
        Fan newer = show.join(older.name, ListenerOptions.DEFAULT.preferring(TWO));
        show.runFor(3 * SECOND);
        show.inject(Kind.DESTROY, List.of(show.serverOf(newer)));
        show.runFor(3 * SECOND);
        assertThat(List.of(older, newer)).allMatch(Fan::hears);

        restart.run();
        show.cluster.world().runUntil(() -> older.machine.cause() == Cause.REPLACED, 125 * SECOND);
        show.runFor(SECOND);

        assertThat(older.machine.cause()).isEqualTo(Cause.REPLACED);
        assertThat(newer.hears()).isTrue();
        show.assertListsExactly(List.of(newer));
    }

    @Test
    void aSeatThatOutlivesItsDeviceEndsNobodyEvenWithTheHigherGeneration() {
        Fan gone = show.withFastClocks(true, TWO, () -> show.seat(1, TWO).getFirst());
        gone.phone.kill();
        Fan next = show.join(gone.name, ListenerOptions.DEFAULT.preferring(ONE));

        show.runFor(20 * SECOND);

        assertThat(next.seat().generation()).isLessThan(gone.seat().generation());
        assertThat(next.hears()).isTrue();
    }

    @Test
    void anOlderDeviceThatChangesCellByItselfDoesNotEndTheNewer() {
        Show three = new Show(Scale.of(3, 2, 100), 1);
        Fan older = three.seat(1, ONE).getFirst();
        Fan newer = three.join(older.name, ListenerOptions.DEFAULT.preferring(TWO));
        three.runFor(3 * SECOND);

        older.phone.post(() -> older.machine.moveTo("cell-3"));
        three.runFor(16 * SECOND);
        assertThat(older.seat().generation()).isGreaterThan(newer.seat().generation());
        assertThat(newer.hears()).isTrue();

        older.phone.stepWallClock(120_000); // It renews at once, and must not show its token then either.
        three.runFor(8 * SECOND);
        assertThat(newer.hears()).isTrue();
    }

    @Test
    @KnownIssue("the newer device hears")
    void norDoesOneThatMovesIntoTheNewersCell() {
        Fan older = show.seat(1, ONE).getFirst();
        Fan newer = show.join(older.name, ListenerOptions.DEFAULT.preferring(TWO));
        show.runFor(3 * SECOND);

        show.cluster.ok(new Write.Drain(Write.Target.CELL, ONE, 60_000, false));
        show.runFor(3 * SECOND);

        assertThat(newer.hears()).as("the newer device hears").isTrue();
    }

    @Test
    void theSameNameInAnotherRoomIsAnotherSeat() {
        show.cluster.ok(new Write.CreateRoom("lobby"));
        Fan fan = show.seat(1, ONE).getFirst();
        listenInTheOtherCell(show.cluster.token(fan.name, "lobby", Claims.Access.LISTENER));

        show.runFor(15 * SECOND);

        assertThat(fan.hears()).isTrue();
    }

    @Test
    @KnownIssue("one participant, one seat")
    void replacesTheOlderDeviceWithTheRegistryDown() {
        Fan older = show.seat(1, ONE).getFirst();
        show.inject(Kind.CRASH, show.cluster.layout().nodes(Role.REGISTRY, ""));
        show.join(older.name, ListenerOptions.DEFAULT.preferring(TWO));

        show.runFor(15 * SECOND);

        assertThat(older.machine.cause()).as("one participant, one seat").isEqualTo(Cause.REPLACED);
    }

    private void listenInTheOtherCell(String token) {
        new SimSockets(show.cluster)
                .listen(show.nodes(Role.VOICE, TWO).getFirst().name(), token, new SimSockets.Events() {
                    @Override
                    public void onText(SimSockets.Line from, JsonNode message) {}

                    @Override
                    public void onAudio(long sequence) {}
                });
    }

    private long count() {
        return show.cluster.ok(new Read.GetCounts(ROOM)).listeners();
    }
}
