package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * A whole catalog, as it goes from a {@link CopySource} to a {@link CopyFetch}. Packing and unpacking are safe on any
 * thread, and too slow for one that carries audio.
 *
 * @param sealedEntries the last few that led to this version, so that the receiver can serve a neighbour who lacks them
 */
record CatalogCopy(long version, List<Entry> records, List<byte[]> sealedEntries) {
    static final int PAGE_BYTES = 1160;
    static final int PAGES_PER_ASK = 32;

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
        Writer plain = new Writer().varint(version).list(records, Entry::write).list(sealedEntries, Writer::bytes);
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (Deflater deflater = new Deflater(Deflater.BEST_SPEED);
                OutputStream out = new DeflaterOutputStream(packed, deflater)) {
            out.write(plain.array(), 0, plain.length());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return packed.toByteArray();
    }

    static CatalogCopy unpack(byte[] packed) {
        try (InputStream plain = new InflaterInputStream(new ByteArrayInputStream(packed))) {
            Reader in = new Reader(plain.readAllBytes());
            return new CatalogCopy(in.varint(), in.list(Entry::read), in.list(Reader::bytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
