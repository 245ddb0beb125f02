package com.stagecast.relay.media.recording;

import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * Says that between two points a lane has aired nothing of a recording but these runs. A file is whole if such reports lead from the start
 * to the stop in both lanes, and it has all their runs. Each stands alone, so most may be lost, and they may come by either lane.
 *
 * @param log the broker's log that it is from, or 0 if a witness makes it for a broker that was lost
 * @param witness that node's name, or empty
 * @param witnesses how many such must agree: 1 for a broker, and all of the lane's for a bridge
 * @param version the catalog version of its author
 * @param sinceNs when {@code from} was, on the clock of whoever holds the report. Times only say where in the file a gap lies
 */
public record AirReport(
        long recording,
        Lane lane,
        long log,
        String witness,
        int witnesses,
        long version,
        Point from,
        Point to,
        long sinceNs,
        long atNs,
        List<Run> runs) {

    /** Whether it is a broker's own, and its log ends with it. */
    public boolean isLast() {
        return log != 0 && to.isOfCatalog();
    }

    /** Leaves out {@code atNs}, from which its other times count back. */
    public Writer write(Writer out) {
        out.varint(recording)
                .choice(lane)
                .varint(log)
                .text(witness)
                .varint(witnesses)
                .varint(version);
        to.write(from.write(out)).varint(Math.max(0, atNs - sinceNs) / Timing.MS);
        return out.list(runs, (into, run) -> run.write(into, atNs));
    }

    public static AirReport read(Reader in, long atNs) {
        return new AirReport(
                in.varint(),
                in.choice(Lane.values()),
                in.varint(),
                in.text(),
                in.count(),
                in.varint(),
                Point.read(in),
                Point.read(in),
                atNs - in.varint() * Timing.MS,
                atNs,
                in.list(from -> Run.read(from, atNs)));
    }
}
