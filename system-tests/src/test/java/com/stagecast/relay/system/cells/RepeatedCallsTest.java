package com.stagecast.relay.system.cells;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A call that is repeated under its key gets its first answer, whatever has become of the floor since. */
class RepeatedCallsTest {
    private static final String ROOM = "panel";

    private final SimCluster cluster = SimCluster.start(Scale.of(1, 2, 10), 1);

    static Stream<Write.OfRoom> calls() {
        return Stream.of(
                new Write.RemoveParticipant(ROOM, "troll"),
                new Write.RemoveParticipant(ROOM, "holder"),
                new Write.RemoveParticipant(ROOM, "guest"),
                new Write.GrantFloor(ROOM, "holder"),
                new Write.GrantFloor(ROOM, "guest"),
                new Write.GrantFloor(ROOM, "third", Write.ANY_GRANT, 1000),
                new Write.RevokeFloor(ROOM),
                new Write.SetStage(ROOM, List.of(new StageVoice("guest"))),
                new Write.AssignCells(ROOM, List.of("cell-1")),
                new Write.StopRecording(ROOM),
                new Write.EndRoom(ROOM));
    }

    @ParameterizedTest
    @MethodSource("calls")
    void earlyInACueLateInItAndAfterIt(Write.OfRoom write) {
        for (long afterMs : List.of(0L, 1300L, 2500L)) {
            cluster.ok(new Write.CreateRoom(ROOM));
            cluster.ok(new Write.GrantFloor(ROOM, "holder"));
            cluster.ok(new Write.GrantFloor(ROOM, "guest", Write.ANY_GRANT, 1500));
            cluster.world().runFor(afterMs * Timing.MS);

            Answer<RoomInfo> first = callAndWait("key-" + afterMs, write);

            assertThat(callAndWait("key-" + afterMs, write))
                    .as("%d ms into the cue", afterMs)
                    .isEqualTo(first);
            cluster.call(new Write.EndRoom(ROOM));
        }
    }

    private Answer<RoomInfo> callAndWait(String key, Write.OfRoom write) {
        List<Answer<RoomInfo>> answers = new ArrayList<>();
        cluster.call(key, write, answers::add);
        cluster.world().runFor(2500 * Timing.MS);
        return answers.getFirst();
    }
}
