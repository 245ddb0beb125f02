package com.stagecast.relay.drill.play;

import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.record.HandTally;
import com.stagecast.relay.drill.record.MessageTally;
import com.stagecast.relay.drill.rig.Admin.Answer;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.random.RandomGenerator;

/** Lists one room's raised hands through the control API again and again, and lowers some. It belongs to the director. */
final class Moderator {
    private static final long PAUSE_NS = Timing.SECOND;
    private static final double LOWERED_SHARE = 0.1;
    private static final int MOST_LOWERED = 5;

    private final Stage stage;
    private final RoomPlan room;
    private final HandTally tally;
    private final RandomGenerator random;

    Moderator(Stage stage, RoomPlan room) {
        this.stage = stage;
        this.room = room;
        tally = stage.tally.hands;
        random = stage.scenario.seeds().stream("moderator", room.number());
    }

    void start() {
        long dueNs = Math.max(stage.nowNs(), room.opensNs()) + PAUSE_NS;
        if (room.group().signals().hands().share() > 0 && dueNs < room.closesNs()) {
            stage.at(dueNs, this::list);
        }
    }

    private void list() {
        long askedNs = stage.nowNs();
        stage.rig.admin().listHands(room.name(), answer -> {
            List<String> listed = answer instanceof Answer.Done<List<String>> done ? done.value() : null;
            if (listed != null) {
                tally.listings.add(new HandTally.Listing(room.number(), askedNs, stage.nowNs(), listed));
                listed.stream()
                        .filter(_ -> random.nextDouble() < LOWERED_SHARE)
                        .limit(MOST_LOWERED)
                        .forEach(this::lower);
            }
            start();
        });
    }

    private void lower(String participant) {
        int index = tally.lowerings.size();
        long calledNs = stage.nowNs();
        tally.lowerings.add(new HandTally.Lowering(room.number(), participant, calledNs, MessageTally.NEVER));
        String requestId = "drill-%08x-hand-%d".formatted(room.name().hashCode(), index);
        stage.rig.admin().lowerHand(requestId, room.name(), participant, answer -> {
            if (answer instanceof Answer.Done) {
                tally.lowerings.set(index, new HandTally.Lowering(room.number(), participant, calledNs, stage.nowNs()));
            }
        });
    }
}
