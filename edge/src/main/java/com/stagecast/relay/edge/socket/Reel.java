package com.stagecast.relay.edge.socket;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A room's frames that are still in time, each with an index that counts up. A server's WebSocket messages are not
 * masked, so the same bytes serve every listener: they are framed here once, and only encrypted for each.
 */
final class Reel {
    static final int HEADER_BYTES = 28;

    private static final int FINAL_BINARY = 0x82;
    private static final int TWO_BYTE_LENGTH = 126;

    private final List<Entry> entries = new ArrayList<>();
    private final Map<Long, Bundle> bundles = new HashMap<>();
    private long start;

    private record Entry(Frame frame, long addedNs) {}

    /** Some messages back to back, which may be sent until the first of them expires. */
    record Bundle(ByteBuf bytes, int frames, long expiresNs) {}

    void add(Frame frame, long nowNs) {
        release();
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

    /** The frames from an index on that have not expired. The bytes are lent until the next call. */
    Bundle from(long index, long nowNs) {
        long first = Math.max(index, start);
        Bundle bundle = bundles.get(first);
        if (bundle == null || nowNs >= bundle.expiresNs()) {
            if (bundle != null) {
                bundle.bytes().release();
            }
            bundle = pack(entries.subList((int) (first - start), entries.size()), nowNs);
            bundles.put(first, bundle);
        }
        return bundle;
    }

    /** Frees the bundles. */
    void release() {
        bundles.values().forEach(bundle -> bundle.bytes().release());
        bundles.clear();
    }

    private static Bundle pack(List<Entry> wanted, long nowNs) {
        ByteBuf out = ByteBufAllocator.DEFAULT.directBuffer();
        long expiresNs = Long.MAX_VALUE;
        int frames = 0;
        for (Entry entry : wanted) {
            if (!entry.frame().hasExpired(nowNs)) {
                write(entry.frame(), out);
                expiresNs = Math.min(expiresNs, entry.frame().expiresNs());
                frames++;
            }
        }
        return new Bundle(out, frames, expiresNs);
    }

    private static void write(Frame frame, ByteBuf out) {
        int length = HEADER_BYTES + frame.payload().length;
        out.writeByte(FINAL_BINARY).writeByte(Math.min(length, TWO_BYTE_LENGTH));
        if (length >= TWO_BYTE_LENGTH) {
            out.writeShort(length);
        }
        // A browser knows only the rule of 400 ms, so a frame that was cut short is dated that much earlier.
        long datedNs = frame.expiresNs() - Timing.MAX_AGE_NS;
        out.writeLong(frame.grant()).writeLong(frame.sequence()).writeLong(datedNs / 1000);
        out.writeInt(frame.durationUs()).writeBytes(frame.payload());
    }
}
