package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.server.config.Table;

/**
 * How the floor of a room changes hands.
 *
 * @param turnS how long each speaker keeps the floor; zero for the whole run
 * @param fast whether the room is created with the fast hand-off
 * @param contested the share of hand-offs in which two speakers are granted the floor at once
 * @param straightBack the share after which the floor returns at once to its last holder
 * @param holderTalksOn whether a holder talks until its SDK says that the floor is gone, or stops at the request
 * @param nearWrap whether sequences start just below where 16 and 32 bits wrap
 * @param onStage whether all speakers are voices of a stage, and take their turns with no call
 */
public record Turns(
        int speakers,
        Draw turnS,
        boolean fast,
        boolean speakersInDifferentCells,
        double contested,
        double straightBack,
        boolean holderTalksOn,
        Episode deposedKeepsSending,
        boolean nearWrap,
        boolean onStage) {
    private enum Handoff {
        BARRIER,
        FAST
    }

    private enum FirstSequence {
        ZERO,
        NEAR_WRAP
    }

    static Turns read(Table in) {
        Turns turns = new Turns(
                in.whole("speakers", 1, 1, 100),
                Draw.read(in, "turn_s", Draw.ZERO, 0.05, Table.MAX),
                in.choice("handoff", Handoff.BARRIER) == Handoff.FAST,
                in.flag("speakers_in_different_cells"),
                in.share("contested"),
                in.share("straight_back"),
                in.flag("holder_talks_on"),
                in.table("deposed_keeps_sending", Episode::read),
                in.choice("first_sequence", FirstSequence.ZERO) == FirstSequence.NEAR_WRAP,
                in.flag("stage"));
        if (turns.speakers == 1 && turns.turnS.max() > 0) {
            throw in.bad("turn_s", "needs speakers = 2 or more");
        }
        if (turns.onStage
                && (turns.speakers > Stage.MAX_VOICES
                        || turns.contested + turns.straightBack + turns.deposedKeepsSending.share() > 0
                        || turns.holderTalksOn)) {
            throw in.bad(
                    "stage", "takes up to " + Stage.MAX_VOICES + " speakers, and none of the keys about hand-offs");
        }
        return turns;
    }
}
