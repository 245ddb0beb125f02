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
        try {
            int from = listAt(packet, packet.length);
            if (from < 0) {
                return null;
            }
            Reader in = new Reader(packet);
            in.skip(from);
            return in.list(Reader::text);
        } catch (MalformedException e) {
            return null;
        }
    }

    /** Turns any list into plain padding. Files keep the lists, so a speaker who replays a stage would seem to be one. */
    public static void erase(byte[] packet, int length) {
        int from = listAt(packet, length);
        if (from >= 0) {
            Arrays.fill(packet, from - MARK.length, length, (byte) 0);
        }
    }

    /** -1 if there is none. */
    private static int listAt(byte[] packet, int length) {
        if (!mayBeIn(packet, length)) {
            return -1;
        }
        int at = 2;
        int paddingAt = length;
        for (int more = MORE_PADDING; more == MORE_PADDING && at < length; ) {
            more = packet[at++] & 0xff;
            paddingAt -= Math.min(more, MORE_PADDING - 1);
        }
        if (paddingAt < at || paddingAt + MARK.length > length) {
            return -1;
        }
        for (byte each : MARK) {
            if (packet[paddingAt++] != each) {
                return -1;
            }
        }
        return paddingAt;
    }
}
