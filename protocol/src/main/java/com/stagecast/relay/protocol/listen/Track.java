package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * The payload of a frame of one voice of a stage. Each stay on the stage is a stream with a grant of its own, so order, age and repair
 * work for it as for a lone holder. Those grants lie above all the floor's, and are not ordered among themselves.
 *
 * <pre>floor's grant | gain | level | participant | packet</pre>
 *
 * @param floorGrant under which the stage held the floor. It orders the frame against those of lone holders
 * @param level from {@link #level(int)}, before the gain, or {@link #NO_LEVEL}
 * @param participant empty in most frames: see {@link #NAMED_AT_START} and {@link #NAMED_EVERY}
 */
public record Track(long floorGrant, int gainDb, int level, String participant, byte[] packet) {
    /** Of a source that does not measure its sound. */
    public static final int NO_LEVEL = 0;

    public static final int MAX_LEVEL = 127;

    /** How many of the voices that state a level a listener gets at once. */
    public static final int LOUDEST = 3;

    /** So many frames name the participant after each pause. */
    public static final int NAMED_AT_START = 3;

    public static final int NAMED_EVERY = 10;

    /** The longest packet, with a head that names nobody. */
    public static final int MAX_BYTES = Frame.MAX_PAYLOAD_BYTES + 12;

    /** Catalog versions stay below this until the year 2112, and tracks' grants below 2^53, where doubles are exact. */
    private static final long FIRST_GRANT = 1L << 52;

    /** Whether frames and marks with this grant are a track's. */
    public static boolean is(long grant) {
        return grant >= FIRST_GRANT && grant < 2 * FIRST_GRANT;
    }

    public static long grantOf(long voiceId) {
        return FIRST_GRANT | (voiceId & (FIRST_GRANT - 1));
    }

    /** What a speaker states in a frame's {@code brokerEpoch} for sound of this many dB below or at full scale, such as -20. */
    public static int level(int dbfs) {
        return Math.max(1, Math.min(MAX_LEVEL, dbfs + MAX_LEVEL + 1));
    }

    /** Undoes {@link #level(int)}. */
    public static int dbfs(int level) {
        return level - MAX_LEVEL - 1;
    }

    /** Writes all that comes before the packet. */
    public static Writer writeHead(Writer out, long floorGrant, int gainDb, int level, String participant) {
        return out.varint(floorGrant).u8(gainDb & 0xff).u8(level).text(participant);
    }

    public byte[] toBytes() {
        return writeHead(new Writer(), floorGrant, gainDb, level, participant)
                .raw(packet)
                .toBytes();
    }

    public static Track read(Frame frame) {
        Reader in = new Reader(frame.payload());
        return new Track(in.varint(), (byte) in.u8(), in.u8(), in.text(), in.raw(in.remaining()));
    }
}
