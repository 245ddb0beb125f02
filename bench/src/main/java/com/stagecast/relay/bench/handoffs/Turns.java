package com.stagecast.relay.bench.handoffs;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Floor;
import org.jspecify.annotations.Nullable;

/** What the backend knows of one room's floor. It checks each answer against that. */
final class Turns {
    private final TalkRoom room;
    private final Findings findings;
    private int turn;
    private long grant;

    /** The last call failed, and may have been applied. It is sent again under the same key. */
    private boolean inDoubt;

    Turns(TalkRoom room, long firstGrant, Findings findings) {
        this.room = room;
        this.findings = findings;
        grant = firstGrant;
    }

    /** A floor is taken only from a holder who is talking. */
    boolean isReady() {
        return inDoubt || room.isOnAir(turn, grant);
    }

    String nextKey() {
        return room.name() + "/" + (turn + 1);
    }

    Write.GrantFloor nextGrant() {
        return new Write.GrantFloor(room.name(), TalkRoom.speakerOf(turn + 1), grant);
    }

    void onAnswer(Answer<RoomInfo> answer) {
        switch (answer) {
            case Answer.Ok<RoomInfo>(RoomInfo info)
            when info.name().equals(room.name())
                    && isNext(info.floor())
                    && !info.floor().pending() -> {
                turn++;
                grant = info.floor().grant();
                inDoubt = false;
                room.onAnswered(grant);
            }
            case Answer.Failed<RoomInfo> failed when failed.problem().isRetryable() -> inDoubt = true;
            default -> findings.onWrong(nextGrant() + " was answered " + answer);
        }
    }

    /** For the end of the run, once the speakers have had time to learn of their grants. */
    void check(@Nullable Floor listed) {
        boolean asAnswered = new Floor(grant, TalkRoom.speakerOf(turn), false).equals(listed);
        if (!asAnswered && !(inDoubt && listed != null && isNext(listed))) {
            findings.onWrong(room.name() + " was last answered grant " + grant + ", but is listed with " + listed);
        } else if (!isReady()) {
            findings.onSilentHolder();
        }
    }

    private boolean isNext(Floor floor) {
        return floor.grant() > grant && floor.speaker().equals(TalkRoom.speakerOf(turn + 1));
    }
}
