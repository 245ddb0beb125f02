package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * A broker's word on what it has aired in a recorded room. It needs no other account, so any may be lost, and it may come by either lane.
 *
 * @param newest the newest frame of each recent take. Whoever has these can tell by the numbers what else it lacks
 * @param ofLane for this time of capture, the lane has carried no other take
 * @param ofBoth for this time the broker has also heard everybody who may speak, so the other lane has carried no other either
 */
public record Account(Lane lane, List<Mark> newest, Span ofLane, Span ofBoth) {
    /** So many fit a datagram. */
    public static final int MOST_TAKES = 32;

    /** On the clock of whoever holds it. It is empty unless it ends after its start. */
    public record Span(long fromNs, long toNs) {
        private void write(Writer out, long nowNs) {
            out.varint(Math.max(0, nowNs - fromNs) / Timing.MS).varint(Math.max(0, nowNs - toNs) / Timing.MS);
        }

        private static Span read(Reader in, long writtenNs) {
            return new Span(writtenNs - in.varint() * Timing.MS, writtenNs - in.varint() * Timing.MS);
        }
    }

    Writer write(Writer out, long nowNs) {
        out.varint(nowNs / 1000).choice(lane).list(newest, (to, mark) -> mark.write(to));
        ofLane.write(out, nowNs);
        ofBoth.write(out, nowNs);
        return out;
    }

    static Account read(Reader in, Link from, long nowNs) {
        long writtenNs = Math.min(nowNs, from.clock().earliestLocalNs(in.varint(), nowNs) + from.creditNs());
        return new Account(
                in.choice(Lane.values()), in.list(Mark::read), Span.read(in, writtenNs), Span.read(in, writtenNs));
    }
}
