package com.stagecast.relay.drill.play;

import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.record.MessageStamp.Author;
import com.stagecast.relay.drill.rig.Admin.Answer;

/** Sends one room's messages through the control API, one at a time, so that their order is known. It belongs to the director. */
final class Announcer {
    private final Stage stage;
    private final RoomPlan room;
    private final Outbox outbox;
    private int serial;

    Announcer(Stage stage, RoomPlan room) {
        this.stage = stage;
        this.room = room;
        outbox = new Outbox(
                room,
                room.group().messages().backendPerS(),
                stage.tally.messages,
                stage.scenario.seeds().stream("backend's messages", room.number()));
    }

    void start() {
        if (Math.max(outbox.dueNs(), stage.nowNs()) < room.closesNs()) {
            stage.at(outbox.dueNs(), () -> send(outbox.next(Author.BACKEND, ++serial, true, stage.nowNs()), true));
        }
    }

    /** A refusal says nothing of an earlier attempt whose outcome is open. */
    private void send(Outbox.Letter letter, boolean isFirstAttempt) {
        String requestId = "drill-%08x-message-%d".formatted(room.name().hashCode(), serial);
        stage.rig
                .admin()
                .sendMessage(
                        requestId, room.name(), letter.stamp.topic(), letter.data, letter.stamp.retained(), answer -> {
                            if (answer instanceof Answer.Done
                                    || (answer instanceof Answer.Rejected && isFirstAttempt)) {
                                letter.onAnswer(answer instanceof Answer.Rejected, stage.nowNs());
                                start();
                            } else if (stage.nowNs() < room.closesNs()) {
                                stage.at(stage.nowNs() + ControlClient.RETRY_NS, () -> send(letter, false));
                            }
                        });
    }
}
