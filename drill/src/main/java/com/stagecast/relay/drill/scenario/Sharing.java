package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.config.Table;
import java.util.Comparator;
import java.util.List;

/**
 * One queue that all listeners on a {@link Link} share on the way to them, as in a stadium.
 *
 * @param bytesPerSecond what it carries for each of them
 * @param queueNs the longest that it holds a datagram. It starts to drop at half of that
 */
public record Sharing(double bytesPerSecond, long queueNs, List<Dip> dips) {
    /** After a dip, the link's listeners are given this long before their gaps count again. */
    public static final long RECOVERY_NS = 3 * Timing.SECOND;

    /** For a while it carries only so much for each listener. */
    public record Dip(long fromNs, long toNs, double bytesPerSecond) {
        static Dip read(Table in) {
            in.require("at_s", "for_s", "kbit_s");
            return new Dip(in.secondsAsNs("at_s"), in.secondsAsNs("at_s") + in.secondsAsNs("for_s"), rate(in));
        }

        public boolean covers(long timeNs) {
            return timeNs >= fromNs && timeNs < toNs;
        }
    }

    public double bytesPerSecondAt(long timeNs) {
        for (Dip dip : dips) {
            if (dip.covers(timeNs)) {
                return dip.bytesPerSecond;
            }
        }
        return bytesPerSecond;
    }

    static Sharing read(Table in) {
        in.require("kbit_s", "queue_ms");
        return new Sharing(
                rate(in),
                in.whole("queue_ms", 1, 1, 60_000) * Timing.MS,
                in.tables("dips", Dip::read).stream()
                        .sorted(Comparator.comparingLong(Dip::fromNs))
                        .toList());
    }

    private static double rate(Table in) {
        return in.within("kbit_s", in.get("kbit_s"), 0.1, Table.MAX) * 1000 / Byte.SIZE;
    }
}
