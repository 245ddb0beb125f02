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
public record Archive(String group, byte[] configuration, byte[] state, List<byte[]> entries) {
    private static final long MAGIC = 0x5354_4147_4543_5354L; // "STAGECST"

    /** The state may be a large part of the heap, so it is copied only once. */
    public byte[] toBytes() {
        Writer head = new Writer().u64(MAGIC).u16(DataDirectory.FORMAT);
        head.text(group).bytes(configuration).varint(state.length);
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
            DataDirectory.requireKnownFormat(in.u16());
            return new Archive(in.text(), in.bytes(), in.bytes(), in.list(Reader::bytes));
        } catch (MalformedException e) {
            throw new IOException("it is cut short", e);
        }
    }

    private static long checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return crc.getValue();
    }
}
