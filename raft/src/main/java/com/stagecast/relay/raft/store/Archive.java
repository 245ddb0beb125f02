package com.stagecast.relay.raft.store;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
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

    public byte[] toBytes() {
        Writer out = new Writer().u64(MAGIC).u16(DataDirectory.FORMAT);
        out.text(group).bytes(configuration).bytes(state).list(entries, Writer::bytes);
        return out.u64(checksum(out.array(), out.length())).toBytes();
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
