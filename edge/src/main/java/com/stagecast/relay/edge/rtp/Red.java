package com.stagecast.relay.edge.rtp;

import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A payload that also carries earlier ones, which a player uses only if it lacks them (RFC 2198). */
public final class Red {
    private static final int LENGTH_BITS = 10;
    private static final int MAX_OFFSET = (1 << 14) - 1;
    private static final int MAX_BLOCK_BYTES = (1 << LENGTH_BITS) - 1;
    private static final int BLOCK_HEADER_BYTES = 4;
    private static final int MORE = 0x80;

    /** One payload, which begins so many ticks before the packet's timestamp. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Block(int ticksAgo, byte[] payload) {}

    private Red() {}

    /** Takes the earlier blocks, oldest first, and keeps the newest that fit one datagram. Null if none does. */
    public static byte @Nullable [] of(int payloadType, List<Block> earlier, byte[] payload) {
        int bytes = RtpHeader.BYTES + 1 + payload.length + Srtp.LONGEST_TAG_BYTES;
        int first = earlier.size();
        for (Block block : earlier.reversed()) {
            bytes += BLOCK_HEADER_BYTES + block.payload().length;
            boolean canBeNamed =
                    block.ticksAgo() > 0 && block.ticksAgo() <= MAX_OFFSET && block.payload().length <= MAX_BLOCK_BYTES;
            if (!canBeNamed || bytes > Datagram.MAX_BYTES) {
                break;
            }
            first--;
        }
        List<Block> kept = earlier.subList(first, earlier.size());
        Writer out = new Writer();
        for (Block block : kept) {
            int place = (block.ticksAgo() << LENGTH_BITS) | block.payload().length;
            out.u8(MORE | payloadType).u8(place >> 16).u16(place);
        }
        out.u8(payloadType);
        kept.forEach(block -> out.raw(block.payload()));
        return kept.isEmpty() ? null : out.raw(payload).toBytes();
    }

    /** The earlier blocks, and last the packet's own. */
    public static List<Block> read(byte[] payload) {
        Reader in = new Reader(payload);
        List<Integer> places = new ArrayList<>();
        while ((in.u8() & MORE) != 0) {
            places.add(in.u8() << 16 | in.u16());
        }
        List<Block> blocks = new ArrayList<>();
        places.forEach(place -> blocks.add(new Block(place >> LENGTH_BITS, in.raw(place & MAX_BLOCK_BYTES))));
        blocks.add(new Block(0, in.raw(in.remaining())));
        return blocks;
    }
}
