package com.stagecast.relay.raft.store;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A group's state in one checksummed file: a snapshot, or a backup.
 *
 * @param configuration Ratis's entry that lists the members; empty if the cluster file is to say who they are
 * @param state what the replicated state wrote; empty for the state that a new group has
 * @param entries to be applied after it, as {@link Entry} encodes them; only a restore or a recovery leaves any
 */
public record Archive(String group, Origin origin, byte[] configuration, byte[] state, List<byte[]> entries) {
    private static final long MAGIC = 0x5354_4147_4543_5354L; // "STAGECST"

    /**
     * Whose it is. Format 1 did not say.
     *
     * @param historyStart of a snapshot: the index at which a restore or a recovery began its history, or 0
     * @param clusterKey of a backup: the public key that its cluster had
     * @param takenMs of a backup: the Unix time at which it was begun
     */
    public record Origin(long historyStart, byte[] clusterKey, long takenMs) {
        public static final Origin UNKNOWN = ofHistory(0);

        public static Origin ofHistory(long start) {
            return new Origin(start, new byte[0], 0);
        }
    }

    /** That of a group which has taken no command. */
    public static Archive empty(String group) {
        return new Archive(group, Origin.UNKNOWN, new byte[0], new byte[0], List.of());
    }

    /** The state may be a large part of the heap, so it is copied only once. */
    public byte[] toBytes() {
        Writer head = new Writer().u64(MAGIC).u16(DataDirectory.FORMAT);
        head.text(group).u64(origin.historyStart).bytes(origin.clusterKey).u64(origin.takenMs);
        head.bytes(configuration).varint(state.length);
        Writer tail = new Writer().list(entries, Writer::bytes);
        ByteBuffer out = ByteBuffer.allocate(head.length() + state.length + tail.length() + Long.BYTES);
        out.put(head.array(), 0, head.length()).put(state).put(tail.array(), 0, tail.length());
        return out.putLong(checksum(out.array(), out.position())).array();
    }

    public static Archive read(byte[] bytes) throws IOException {
        try {
            Reader trailer = new Reader(bytes);
            trailer.skip(Math.max(0, bytes.length - Long.BYTES));
            Reader in = new Reader(bytes);
            if (in.u64() != MAGIC) {
                throw new IOException("it is not a Stagecast snapshot or backup");
            }
            if (trailer.u64() != checksum(bytes, bytes.length - Long.BYTES)) {
                throw new IOException("its checksum is wrong, so it is damaged or cut short");
            }
            int format = in.u16();
            DataDirectory.requireKnownFormat(format);
            String group = in.text();
            Origin origin = format == 1 ? Origin.UNKNOWN : new Origin(in.u64(), in.bytes(), in.u64());
            return new Archive(group, origin, in.bytes(), in.bytes(), in.list(Reader::bytes));
        } catch (MalformedException e) {
            throw new IOException("it is cut short", e);
        }
    }

    static long checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return crc.getValue();
    }
}
