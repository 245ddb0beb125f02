package com.stagecast.relay.system.cells;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A write that names the revision which its caller read never undoes a later one. */
class LateWritesTest {
    private static final String ROOM = "panel";
    private static final List<StageVoice> OPEN = List.of(new StageVoice("ann", 0, false));
    private static final List<StageVoice> MUTED = List.of(new StageVoice("ann", 0, true));

    private final SimCluster cluster = SimCluster.start(Scale.of(1, 2, 10), 1);
    private final RoomInfo created = cluster.ok(new Write.CreateRoom(ROOM));

    @Test
    void aLateWriteUnmutesNobodyEvenIfTheMuteChangedNothing() {
        for (List<StageVoice> first : List.of(OPEN, MUTED)) {
            long read = cluster.ok(new Write.SetStage(ROOM, first)).stageRevision();
            RoomInfo muted = cluster.ok(new Write.SetStage(ROOM, MUTED, Write.ANY_GRANT, read));

            assertRefused(new Write.SetStage(ROOM, OPEN, Write.ANY_GRANT, read));
            assertThat(cluster.ok(new Read.GetRoom(ROOM))).isEqualTo(muted);
            assertThat(muted.recordingRevision()).isEqualTo(created.recordingRevision());
        }
    }

    @Test
    void aLateStageDoesNotFollowARevocation() {
        long read = cluster.ok(new Write.SetStage(ROOM, OPEN)).stageRevision();
        cluster.ok(new Write.RevokeFloor(ROOM));

        assertRefused(new Write.SetStage(ROOM, OPEN, Write.ANY_GRANT, read));
    }

    @Test
    void nobodyGoesOnAirAfterARevocationThatFoundTheFloorFree() {
        long read = created.stageRevision();

        RoomInfo revoked = cluster.ok(new Write.RevokeFloor(ROOM));

        assertThat(revoked.floor()).isEqualTo(created.floor());
        assertRefused(new Write.SetStage(ROOM, OPEN, Write.ANY_GRANT, read));
        assertRefused(new Write.GrantFloor(ROOM, "ann", Write.ANY_GRANT, 0, read));
        assertRefused(new Write.GrantFloor(ROOM, "ann", Write.ANY_GRANT, 2000, read));
        cluster.ok(new Write.GrantFloor(ROOM, "ann", Write.ANY_GRANT, 0, revoked.stageRevision()));
    }

    @Test
    void nothingLateUndoesAGrantToTheHolder() {
        long read = cluster.ok(new Write.GrantFloor(ROOM, "bo")).stageRevision();

        RoomInfo granted = cluster.ok(new Write.GrantFloor(ROOM, "bo"));

        assertRefused(new Write.SetStage(ROOM, OPEN, Write.ANY_GRANT, read));
        assertRefused(new Write.RevokeFloor(ROOM, Write.ANY_GRANT, read));
        assertThat(cluster.ok(new Read.GetRoom(ROOM))).isEqualTo(granted);
    }

    @Test
    void aLateStartDoesNotFollowAStopThatFoundNothingToStop() {
        cluster.ok(new Write.StopRecording(ROOM, created.recordingRevision()));

        assertRefused(new Write.StartRecording(ROOM, created.recordingRevision()));
    }

    @Test
    void aLateDrainDoesNotFollowAnUndrain() {
        String cell = cluster.ok(new Read.GetCluster()).cells().getFirst().name();
        long read = cluster.ok(new Read.GetCluster()).drainRevision();

        cluster.ok(new Write.CancelDrain(Write.Target.CELL, cell, read));

        assertRefused(new Write.Drain(Write.Target.CELL, cell, 1000, true, read));
        ClusterInfo after = cluster.ok(new Read.GetCluster());
        assertThat(after.cells().getFirst().drainByMs()).isZero();
        cluster.ok(new Write.Drain(Write.Target.CELL, cell, 1000, true, after.drainRevision()));
        assertRefused(new Write.CancelDrain(Write.Target.CELL, cell, after.drainRevision()));
    }

    @Test
    void noRevisionHoldsForALaterRoomOfTheSameName() {
        cluster.ok(new Write.EndRoom(ROOM));
        cluster.ok(new Write.CreateRoom(ROOM));

        assertRefused(new Write.StartRecording(ROOM, created.recordingRevision()));
        assertRefused(new Write.StopRecording(ROOM, created.recordingRevision()));
        assertRefused(new Write.SetStage(ROOM, OPEN, Write.ANY_GRANT, created.stageRevision()));
    }

    private void assertRefused(Write<?> write) {
        assertThat(cluster.call(write)).asString().contains("REVISION_CHANGED");
    }
}
