package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * A room's move to another slot in one lane, and what its earlier moves have left. The two brokers overlap, so that the lane never stops.
 * Neither fences the other, so both give the room's frames the same epoch: that of the room's slot, plus the lane's shift.
 *
 * @param since the catalog version at which the last move began, or 0
 * @param from the slot that the room is leaving, or 0
 */
public record Moves(long since, int from, Step step, long shiftA, long shiftB) {
    public static final Moves NONE = new Moves(0, 0, Step.DONE, 0, 0);

    /** Who forwards. Each step ends as a barrier on the former slot passes. */
    public enum Step implements Tagged {
        /** The former broker, until it is known to number no more sources. Speakers and bridges dial the new one. */
        FORMER(1),
        /** Both, for a frame's life. */
        BOTH(2),
        /** The new broker, until the former one's last frames have expired. */
        NEW(3),
        DONE(0);

        private final int tag;

        Step(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    public boolean isUnderWay() {
        return step != Step.DONE;
    }

    public long shift(Lane lane) {
        return lane == Lane.A ? shiftA : shiftB;
    }

    public Moves begin(long version, Slot left, Slot to) {
        long by = left.epoch() - to.epoch();
        return new Moves(
                version,
                left.id(),
                Step.FORMER,
                shiftA + (to.lane() == Lane.A ? by : 0),
                shiftB + (to.lane() == Lane.B ? by : 0));
    }

    public Moves next() {
        Step next = switch (step) {
            case FORMER -> Step.BOTH;
            case BOTH -> Step.NEW;
            case NEW, DONE -> Step.DONE;
        };
        return new Moves(since, next == Step.DONE ? 0 : from, next, shiftA, shiftB);
    }

    void write(Writer out) {
        out.varint(since).varint(from).choice(step);
        out.varint((shiftA << 1) ^ (shiftA >> 63)).varint((shiftB << 1) ^ (shiftB >> 63));
    }

    static Moves read(Reader in) {
        return new Moves(in.varint(), in.count(), in.choice(Step.values()), signed(in.varint()), signed(in.varint()));
    }

    private static long signed(long zigzag) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
    }
}
