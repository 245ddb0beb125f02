package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Records;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;

/**
 * A whole catalog, as it goes from a {@link CopySource} to a {@link CopyFetch}. Packing and unpacking are safe on any
 * thread, and too slow for one that carries audio.
 *
 * @param sealedEntries the last few that led to this version, so that the receiver can serve a neighbour who lacks them
 */
record CatalogCopy(long version, Records records, List<byte[]> sealedEntries) {
    static final int PAGE_BYTES = 1160;
    static final int PAGES_PER_ASK = 32;
    private static final int BUFFER_BYTES = 1 << 16;

    /** Names a packed copy. Two of one version may differ, and their pages must not be mixed. */
    record Label(long version, long checksum, int bytes) {
        int pages() {
            return Math.ceilDiv(bytes, PAGE_BYTES);
        }

        int bytesOf(int page) {
            return Math.min(PAGE_BYTES, bytes - page * PAGE_BYTES);
        }

        Writer write(Writer out) {
            return out.varint(version).varint(checksum).varint(bytes);
        }

        static Label read(Reader in) {
            return new Label(in.varint(), in.varint(), in.count());
        }
    }

    byte[] pack() {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
                DataOutputStream out = new DataOutputStream(new BufferedOutputStream(
                        new DeflaterOutputStream(packed, deflater, BUFFER_BYTES), BUFFER_BYTES))) {
            out.writeLong(version);
            out.writeInt(records.size());
            records.forEach(record -> writeRow(out, record.toBytes()));
            out.writeInt(sealedEntries.size());
            sealedEntries.forEach(entry -> writeRow(out, entry));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return packed.toByteArray();
    }

    /** @param keepsFloors false for a voice server */
    static CatalogCopy unpack(byte[] packed, boolean keepsFloors) {
        try (Inflater inflater = new Inflater();
                DataInputStream in = new DataInputStream(new BufferedInputStream(
                        new InflaterInputStream(new ByteArrayInputStream(packed), inflater, BUFFER_BYTES),
                        BUFFER_BYTES))) {
            long version = in.readLong();
            Records records = Records.of(readRows(in)
                    .map(row -> Entry.read(new Reader(row)))
                    .map(entry -> !keepsFloors && entry instanceof Room room ? room.with(Floor.FREE) : entry));
            return new CatalogCopy(version, records, readRows(in).toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void writeRow(DataOutputStream out, byte[] row) {
        try {
            out.writeShort(row.length);
            out.write(row);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Stream<byte[]> readRows(DataInputStream in) throws IOException {
        return IntStream.range(0, in.readInt()).mapToObj(_ -> readRow(in));
    }

    private static byte[] readRow(DataInputStream in) {
        try {
            byte[] row = new byte[in.readUnsignedShort()];
            in.readFully(row);
            return row;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
