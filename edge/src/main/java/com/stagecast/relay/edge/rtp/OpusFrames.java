package com.stagecast.relay.edge.rtp;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;

/**
 * An Opus packet taken apart (RFC 6716, section 3.2). Frames of one configuration can be put together in any grouping,
 * and decode to the same samples.
 *
 * @param configuration the first byte without its frame count: the mode, bandwidth, frame duration and channels
 */
public record OpusFrames(int configuration, List<byte[]> frames) {
    private static final int MAX_FRAME_BYTES = 1275;
    private static final int TWO_BYTE_LENGTH = 252;
    private static final int VARIABLE = 0x80;
    private static final int PADDED = 0x40;

    /** Drops any padding. Throws {@link MalformedException} for a packet that breaks a rule of section 3.4. */
    public static OpusFrames read(byte[] packet) {
        Opus.durationUs(packet);
        Reader in = new Reader(packet);
        int toc = in.u8();
        int shape = switch (toc & 3) {
            case 0 -> 1;
            case 1 -> 2;
            case 2 -> 2 | VARIABLE;
            default -> in.u8();
        };
        int[] lengths = new int[shape & 0x3f];
        int padding = (shape & PADDED) == 0 ? 0 : readPadding(in);
        int stated = (shape & VARIABLE) == 0 ? 0 : lengths.length - 1;
        int statedBytes = 0;
        for (int i = 0; i < stated; i++) {
            int first = in.u8();
            lengths[i] = first < TWO_BYTE_LENGTH ? first : first + 4 * in.u8();
            statedBytes += lengths[i];
        }
        int rest = in.remaining() - padding - statedBytes;
        int each = rest / (lengths.length - stated);
        if (rest < 0 || each > MAX_FRAME_BYTES || each * (lengths.length - stated) != rest) {
            throw new MalformedException("an Opus packet's lengths do not add up");
        }
        List<byte[]> frames = new ArrayList<>(lengths.length);
        for (int i = 0; i < lengths.length; i++) {
            frames.add(in.raw(i < stated ? lengths[i] : each));
        }
        return new OpusFrames(toc & ~3, frames);
    }

    /** The shortest packet that holds them. So empty frames make one of two bytes at most, which players know as DTX. */
    public byte[] toPacket() {
        boolean variable = frames.stream().anyMatch(frame -> frame.length != frames.getFirst().length);
        Writer out = new Writer();
        switch (frames.size()) {
            case 1 -> out.u8(configuration);
            case 2 -> out.u8(configuration | (variable ? 2 : 1));
            default -> out.u8(configuration | 3).u8(frames.size() | (variable ? VARIABLE : 0));
        }
        for (int i = 0; variable && i < frames.size() - 1; i++) {
            int length = frames.get(i).length;
            if (length < TWO_BYTE_LENGTH) {
                out.u8(length);
            } else {
                out.u8(TWO_BYTE_LENGTH + length % 4).u8((length - TWO_BYTE_LENGTH) / 4);
            }
        }
        frames.forEach(out::raw);
        return out.toBytes();
    }

    /** A packet for each frame. */
    public List<byte[]> toPackets() {
        return frames.stream()
                .map(frame -> new OpusFrames(configuration, List.of(frame)).toPacket())
                .toList();
    }

    private static int readPadding(Reader in) {
        int bytes = 0;
        int more;
        do {
            more = in.u8();
            bytes += Math.min(more, 254);
        } while (more == 255);
        return bytes;
    }
}
