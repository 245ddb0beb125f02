package com.stagecast.relay.protocol.speak;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who is talking in a stage's mix. The names ride in the padding of the Opus packet, as an extension that decoders skip. So
 * they arrive with the sound that they describe, and cost the relay nothing.
 *
 * <pre>TOC with code 3 | 0x41 | length of the padding | Opus frame | 0xf0 "talk" | list of names</pre>
 */
public final class Talking {
    private static final int COUNTED = 3;
    private static final int ONE_PADDED_FRAME = 0x41;
    private static final int MORE_PADDING = 255;

    /** Opus extension 120, which is for private use, reaching to the end of the padding. */
    private static final byte[] MARK = {(byte) 0xf0, 't', 'a', 'l', 'k'};

    private Talking() {}

    /** Adds the names to a packet of one Opus frame. */
    public static byte[] add(byte[] packet, List<String> names) {
        byte[] padding = new Writer().raw(MARK).list(names, Writer::text).toBytes();
        Writer out = new Writer().u8((packet[0] & 0xff) | COUNTED).u8(ONE_PADDED_FRAME);
        int left = padding.length;
        for (; left >= MORE_PADDING; left -= MORE_PADDING - 1) {
            out.u8(MORE_PADDING);
        }
        return out.u8(left).raw(packet, 1, packet.length - 1).raw(padding).toBytes();
    }

    /** A quick test, which almost every other packet fails. */
    public static boolean mayBeIn(byte[] packet, int length) {
        return length >= 2 && (packet[0] & COUNTED) == COUNTED && packet[1] == ONE_PADDED_FRAME;
    }

    /** Null if the packet does not say, and the last list still holds. It takes any bytes. */
    public static @Nullable List<String> read(byte[] packet) {
        if (!mayBeIn(packet, packet.length)) {
            return null;
        }
        try {
            Reader in = new Reader(packet);
            in.skip(2);
            int padding = 0;
            int more;
            do {
                more = in.u8();
                padding += Math.min(more, MORE_PADDING - 1);
            } while (more == MORE_PADDING);
            if (padding > in.remaining()) {
                return null;
            }
            in.skip(in.remaining() - padding);
            return Arrays.equals(in.raw(MARK.length), MARK) ? in.list(Reader::text) : null;
        } catch (MalformedException e) {
            return null;
        }
    }
}
