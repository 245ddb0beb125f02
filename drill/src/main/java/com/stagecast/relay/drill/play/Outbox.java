package com.stagecast.relay.drill.play;

import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.record.MessageStamp;
import com.stagecast.relay.drill.record.MessageStamp.Author;
import com.stagecast.relay.drill.record.MessageTally;
import com.stagecast.relay.drill.scenario.Messaging;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.random.RandomGenerator;

/** Makes up the messages of one room's backend or speakers, and notes what became of each. It belongs to its tally's thread. */
final class Outbox {
    private final RoomPlan room;
    private final Messaging plan;
    private final MessageTally tally;
    private final RandomGenerator random;
    private final double meanPauseNs;
    private long dueNs;

    /** One message. Until it is answered, its outcome counts as not known. */
    final class Letter {
        final MessageStamp stamp;
        final byte[] data;
        private final boolean owed;
        private final int index = tally.sent.size();

        private Letter(MessageStamp stamp, boolean owed) {
            this.stamp = stamp;
            this.owed = owed;
            data = stamp.write(room, (int) plan.bytes().next(random));
            tally.sent.add(new MessageTally.Sent(room.number(), stamp, MessageTally.NEVER, false, owed));
        }

        void onAnswer(boolean refused, long nowNs) {
            tally.sent.set(index, new MessageTally.Sent(room.number(), stamp, nowNs, refused, owed));
        }
    }

    Outbox(RoomPlan room, double perS, MessageTally tally, RandomGenerator random) {
        this.room = room;
        this.tally = tally;
        this.random = random;
        plan = room.group().messages();
        meanPauseNs = Timing.SECOND / perS;
        dueNs = perS == 0 ? Long.MAX_VALUE : room.opensNs() + (long) (meanPauseNs * random.nextDouble());
    }

    long dueNs() {
        return dueNs;
    }

    /** A sender that was held up makes up for a second at most. */
    Letter next(Author author, int serial, boolean owed, long nowNs) {
        dueNs = Math.max(dueNs, nowNs - Timing.SECOND) + (long) (meanPauseNs * random.nextDouble(0.1, 1.9));
        boolean timed = !author.isBackend() && random.nextDouble() < plan.timed();
        boolean retained = random.nextDouble() < plan.retained();
        return new Letter(
                new MessageStamp(author, serial, nowNs, random.nextInt(plan.topics()), timed, retained), owed);
    }
}
