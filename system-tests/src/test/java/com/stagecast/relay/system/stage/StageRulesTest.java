package com.stagecast.relay.system.stage;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StageRulesTest {
    private static final String ROOM = "final";
    private static final List<StageVoice> ANN = voices("ann");

    private final SimCluster cluster = SimCluster.start(Scale.of(1, 2, 10), 1);
    private final RoomInfo staged;

    StageRulesTest() {
        cluster.ok(new Write.CreateRoom(ROOM));
        staged = cluster.ok(new Write.SetStage(ROOM, ANN));
    }

    @Test
    void badInputIsRefusedWithItsCauseAndChangesNothing() {
        Map.of(
                        new Write.SetStage(ROOM, voices()), "revoke the floor",
                        new Write.SetStage(ROOM, voices("abcdefghijklm".split(""))), "too many; a stage has at most 12",
                        new Write.SetStage(ROOM, voices("Zoë", "Zoe\u0308")), "twice",
                        new Write.SetStage(ROOM, voices("")), "name",
                        new Write.SetStage(ROOM, voices(Names.STAGE)), "reserved",
                        new Write.SetStage(ROOM, List.of(new StageVoice("bo", 256, false))), "-60 to 20",
                        new Write.SetStage(ROOM, voices("bo"), 1), "GRANT_CHANGED",
                        new Write.SetStage("other", ANN), "NOT_FOUND",
                        new Write.GrantFloor(ROOM, Names.STAGE), "reserved",
                        new Write.RemoveParticipant(ROOM, Names.STAGE), "reserved")
                .forEach((write, cause) -> assertThat(cluster.call(write))
                        .isInstanceOf(Answer.Failed.class)
                        .asString()
                        .contains(cause));

        assertThat(cluster.ok(new Read.GetRoom(ROOM))).isEqualTo(staged);
    }

    @Test
    void settingTheSameStageAgainIsNoEvent() {
        assertThat(cluster.ok(new Write.SetStage(ROOM, ANN)))
                .usingRecursiveComparison()
                .ignoringFields("stageRevision")
                .isEqualTo(staged);

        assertThat(cluster.ok(new Read.ListEvents(ROOM, 0, 100)).events())
                .filteredOn(event -> event.type() == Event.Type.STAGE_CHANGED)
                .hasSize(1);
    }

    @Test
    void aSlotTakesAnyNumberOfStagesOfTwelveVoicesWithTheLengthOfUuids() {
        List<StageVoice> twelve = IntStream.range(0, 12)
                .mapToObj(number -> new StageVoice(new UUID(0, number).toString()))
                .toList();
        for (int i = 0; i < 100; i++) {
            cluster.ok(new Write.CreateRoom("room-" + i));
            assertThat(cluster.ok(new Write.SetStage("room-" + i, twelve)).stage())
                    .isEqualTo(twelve);
        }
    }

    @Test
    void theLongestNamesFitUnlessTheRoomAlsoListsManyCells() {
        String room = "r".repeat(Names.MAX_BYTES);
        List<StageVoice> longest = Stream.of("a", "b", "c", "d")
                .map(letter -> new StageVoice(letter.repeat(Names.MAX_BYTES)))
                .toList();
        List<String> cells = Stream.of("a", "b", "c", "d")
                .map(letter -> letter.repeat(Names.MAX_LABEL_LENGTH))
                .toList();
        cells.forEach(cell -> cluster.ok(new Write.PutCell(cell, 1)));
        cluster.ok(new Write.CreateRoom(room));
        cluster.ok(new Write.AssignCells(room, cells.subList(0, 2)));

        assertThat(cluster.ok(new Write.SetStage(room, longest)).stage()).isEqualTo(longest);
        SimProcess device = cluster.client(); // a monitor needs a mix
        String token = cluster.token(longest.getFirst().participant(), room, Claims.Access.SPEAKER);
        device.run(new SpeakerMachine(device, cluster.relay(), token, SpeakerOptions.MONITOR, new SpeakerEvents() {}));
        cluster.world().runFor(2 * Timing.SECOND);
        assertThat(cluster.ok(new Read.ListSpeakers(room, "", 1))
                        .speakers()
                        .getFirst()
                        .sources())
                .hasSize(2);
        assertThat(cluster.call(new Write.AssignCells(room, cells))).asString().contains("too long together");
        cluster.ok(new Write.SetStage(room, voices(room)));
        cluster.ok(new Write.GrantFloor(room, room));
    }

    private static List<StageVoice> voices(String... names) {
        return Stream.of(names).map(StageVoice::new).toList();
    }
}
