package com.stagecast.relay.edge.socket;

import com.stagecast.relay.protocol.listen.TwinProgress;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A room's frames that are still in time, each with an index that counts up. A server's WebSocket messages are not
 * masked, so the same bytes serve every listener: they are framed here once, and only encrypted for each.
 */
final class Reel {
    static final int HEADER_BYTES = 28;

    /** In the word of the duration: the frame's place on its twins' timeline follows the header. */
    private static final int HAS_PLACE = 1 << 31;

    private final List<Entry> entries = new ArrayList<>();
    private final Map<Long, Bundle> bundles = new HashMap<>();
    private long start;

    private record Entry(Frame frame, long addedNs) {}

    /** Some messages back to back, which may be sent until the first of them expires. */
    @SuppressWarnings("ArrayRecordComponent") // it is never compared
    record Bundle(byte[] bytes, int frames, long expiresNs) {}

    void add(Frame frame, long nowNs) {
        bundles.clear();
        while (!entries.isEmpty() && entries.getFirst().frame().isTooOld(nowNs)) {
            entries.removeFirst();
            start++;
        }
        entries.add(new Entry(frame, nowNs));
    }

    long end() {
        return start + entries.size();
    }

    /** The index of the first frame that came at or after a time. */
    long firstSince(long timeNs) {
        int at = entries.size();
        while (at > 0 && entries.get(at - 1).addedNs() >= timeNs) {
            at--;
        }
        return start + at;
    }

    /** The frames from an index on that have not expired, in the form that the client has asked for. */
    Bundle from(long index, boolean withPlaces, long nowNs) {
        long first = Math.max(index, start);
        long key = 2 * first + (withPlaces ? 1 : 0);
        Bundle bundle = bundles.get(key);
        if (bundle == null || nowNs >= bundle.expiresNs()) {
            bundle = pack(entries.subList((int) (first - start), entries.size()), withPlaces, nowNs);
            bundles.put(key, bundle);
        }
        return bundle;
    }

    private static Bundle pack(List<Entry> wanted, boolean withPlaces, long nowNs) {
        ByteBuffer out = ByteBuffer.allocate(wanted.stream()
                .mapToInt(entry -> Framing.MOST_HEADER_BYTES
                        + HEADER_BYTES
                        + Long.BYTES
                        + entry.frame().payload().length)
                .sum());
        long expiresNs = Long.MAX_VALUE;
        int frames = 0;
        for (Entry entry : wanted) {
            if (!entry.frame().hasExpired(nowNs)) {
                write(entry.frame(), withPlaces && TwinProgress.isOfTwins(entry.frame()), out);
                expiresNs = Math.min(expiresNs, entry.frame().expiresNs());
                frames++;
            }
        }
        return new Bundle(Arrays.copyOf(out.array(), out.position()), frames, expiresNs);
    }

    private static void write(Frame frame, boolean hasPlace, ByteBuffer out) {
        Framing.startBinary(HEADER_BYTES + (hasPlace ? Long.BYTES : 0) + frame.payload().length, out);
        // A browser knows only the rule of 400 ms, so a shorter life and the servers' skew go into the date.
        long datedNs = frame.expiresNs() - Timing.MAX_AGE_NS - Timing.WALL_SKEW_NS;
        out.putLong(frame.grant()).putLong(frame.sequence()).putLong(datedNs / 1000);
        out.putInt(frame.durationUs() | (hasPlace ? HAS_PLACE : 0));
        if (hasPlace) {
            out.putLong(frame.mediaUs());
        }
        out.put(frame.payload());
    }
}
