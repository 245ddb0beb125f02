package com.stagecast.relay.raft.store;

import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/**
 * A group's state in one checksummed file: a snapshot, or a backup. It may be a large part of the heap's size, so
 * reading and encoding it copy neither its state nor its entries.
 *
 * @param level of the state
 * @param configuration Ratis's entry that lists the members; empty if the cluster file is to say who they are
 * @param state what the replicated state wrote; empty for the state that a new group has
 * @param entries to be applied after it, as {@link Entry} encodes them; only a restore or a recovery leaves any
 */
public record Archive(
        String group, int level, Origin origin, byte[] configuration, ByteString state, List<ByteString> entries) {
    private static final long MAGIC = 0x5354_4147_4543_5354L; // "STAGECST"
    private static final int FIRST_FORMAT_WITH_LEVEL = 6;
    private static final String DAMAGED = "its checksum is wrong, so it is damaged or cut short";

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

    /** At the first level. */
    public Archive(String group, Origin origin, byte[] configuration, ByteString state, List<ByteString> entries) {
        this(group, Levels.FIRST, origin, configuration, state, entries);
    }

    /** That of a group which has taken no command. */
    public static Archive empty(String group) {
        return new Archive(group, Origin.UNKNOWN, new byte[0], ByteString.EMPTY, List.of());
    }

    public ByteString encode() {
        Writer head = new Writer().u64(MAGIC).u16(DataDirectory.FORMAT).u16(level);
        head.text(group).u64(origin.historyStart).bytes(origin.clusterKey).u64(origin.takenMs);
        List<ByteString> parts = new ArrayList<>();
        parts.add(Slices.of(head.bytes(configuration)));
        parts.add(Slices.counted(state));
        parts.add(Slices.of(new Writer().varint(entries.size())));
        entries.forEach(entry -> parts.add(Slices.counted(entry)));
        ByteString body = ByteString.copyFrom(parts);
        return body.concat(Slices.of(new Writer().u64(checksum(body))));
    }

    public byte[] toBytes() {
        return encode().toByteArray();
    }

    public static Archive read(byte[] bytes) throws IOException {
        return read(UnsafeByteOperations.unsafeWrap(bytes));
    }

    public static Archive read(ByteString bytes) throws IOException {
        try {
            Slices in = new Slices(bytes);
            if (in.number(Reader::u64) != MAGIC) {
                throw new IOException("it is not a Stagecast snapshot or backup");
            }
            int end = bytes.size() - Long.BYTES;
            if (new Slices(bytes.substring(end)).number(Reader::u64) != checksum(bytes.substring(0, end))) {
                throw new IOException(DAMAGED);
            }
            int format = in.number(Reader::u16);
            DataDirectory.requireKnownFormat(format);
            int level = format < FIRST_FORMAT_WITH_LEVEL ? Levels.FIRST : in.number(Reader::u16);
            String group = in.bytes().toStringUtf8();
            Origin origin = format == 1
                    ? Origin.UNKNOWN
                    : new Origin(in.number(Reader::u64), in.bytes().toByteArray(), in.number(Reader::u64));
            return new Archive(group, level, origin, in.bytes().toByteArray(), in.bytes(), in.list());
        } catch (MalformedException e) {
            throw new IOException("it is cut short", e);
        }
    }

    /** Checks a file's checksum, and keeps none of it in memory. */
    static void requireIntact(Path file) throws IOException {
        CRC32C crc = new CRC32C();
        try (DataInputStream in =
                new DataInputStream(new CheckedInputStream(new BufferedInputStream(Files.newInputStream(file)), crc))) {
            in.skipNBytes(Files.size(file) - Long.BYTES);
            long ofBody = crc.getValue();
            if (in.readLong() != ofBody) {
                throw new IOException(DAMAGED);
            }
        }
    }

    private static long checksum(ByteString bytes) {
        CRC32C crc = new CRC32C();
        bytes.asReadOnlyByteBufferList().forEach(crc::update);
        return crc.getValue();
    }

    static long checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return crc.getValue();
    }
}
