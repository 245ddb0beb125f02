package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * A listener's reactions and its hand. They end its pings to its server, and are repeated until an {@link Answer} shows them, so a
 * crowd that reacts sends no more datagrams than one that listens.
 *
 * @param batch rises with each new list of reactions, and is 0 before the first. A seat counts each number once
 * @param reactions at most {@link #MOST_IN_BATCH} in all
 * @param turn how often the hand has gone up or down, so it is odd while the hand is up
 * @param ageMs how long ago the hand went up. It dates a hand that no server has confirmed
 * @param raisedAtMs as a server has confirmed it for this turn, or 0
 * @param confirmedAtMs the {@link Answer#nowMs} of the last such confirmation, or 0
 */
public record Signals(int batch, List<Count> reactions, int turn, long ageMs, long raisedAtMs, long confirmedAtMs) {
    public static final int MOST_IN_BATCH = 20;
    /** How often a listener pings anyway, and so the longest that an {@link Answer} asks it to wait. */
    public static final int LONGEST_WAIT_MS = 3000;

    /** So many of one reaction. */
    public record Count(String name, int count) {}

    /**
     * What a seat holds after a listener's signals.
     *
     * @param batch the last that it has counted. A later one is more than the seat has earned so far, and is to be sent again
     * @param turn the last that it has taken
     * @param raisedAtMs when the hand went up, or 0 if it is down. With an odd turn, 0 means that the relay has lowered it
     * @param nowMs the cluster's time of day
     * @param waitMs the least time between pings that are sent only for their signals
     */
    public record Answer(int batch, int turn, long raisedAtMs, long nowMs, int waitMs) {
        public Writer write(Writer out) {
            return out.varint(batch)
                    .varint(turn)
                    .varint(raisedAtMs)
                    .varint(nowMs)
                    .varint(waitMs);
        }

        public static Answer read(Reader in) {
            return new Answer(in.count(), in.count(), in.varint(), in.varint(), in.count());
        }
    }

    public Writer write(Writer out) {
        out.varint(batch).list(reactions, (to, each) -> to.text(each.name()).varint(each.count()));
        return out.varint(turn).varint(ageMs).varint(raisedAtMs).varint(confirmedAtMs);
    }

    public static Signals read(Reader in) {
        return new Signals(
                in.count(),
                in.list(each -> new Count(each.text(), each.count())),
                in.count(),
                in.varint(),
                in.varint(),
                in.varint());
    }
}
