package com.stagecast.relay.recorder.spool;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The bytes of a spool's file, whose name ends with the format's number. It is a run of blocks: a magic number, a length, a CRC-32C and rows.
 * A row is a recording's id and a note, or 0 and the recording's catalog entry. A reader passes over what a crash or a full disk has torn, and
 * goes on at the next block. The checksum includes the file's random name, so that no audio can pass for a block.
 */
final class SegmentFormat {
    static final String SUFFIX = ".spool1";

    private static final int MAGIC = 0x53504f4c;
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    private SegmentFormat() {}

    /** What a segment holds of one recording. */
    static final class Part {
        final Recording recording;
        final Writer notes;

        Part(Recording recording, Writer notes) {
            this.recording = recording;
            this.notes = notes;
        }
    }

    static void addEntry(Writer rows, Recording recording) {
        recording.write(rows.varint(0));
    }

    static void addNote(Writer rows, long recording, Writer note) {
        rows.varint(recording).varint(note.length()).raw(note.array(), 0, note.length());
    }

    static byte[] block(String file, Writer rows) {
        return ByteBuffer.allocate(HEADER_BYTES + rows.length())
                .putInt(MAGIC)
                .putInt(rows.length())
                .putInt(checksum(file, rows.array(), 0, rows.length()))
                .put(rows.array(), 0, rows.length())
                .array();
    }

    /** Each array holds any number of blocks. */
    static List<Part> split(String file, List<byte[]> runs) {
        Map<Long, Recording> entries = new LinkedHashMap<>();
        Long2ObjectMap<Writer> notes = new Long2ObjectOpenHashMap<>();
        for (byte[] run : runs) {
            forEachBlock(file, run, rows -> {
                while (rows.remaining() > 0) {
                    long id = rows.varint();
                    if (id == 0) {
                        Recording entry = Recording.read(rows);
                        entries.put(entry.id(), entry);
                    } else {
                        int length = rows.count();
                        notes.computeIfAbsent(id, _ -> new Writer()).raw(run, rows.skip(length), length);
                    }
                }
            });
        }
        return entries.values().stream()
                .map(entry -> new Part(entry, notes.get(entry.id())))
                .toList();
    }

    private static void forEachBlock(String file, byte[] run, Consumer<Reader> reader) {
        ByteBuffer bytes = ByteBuffer.wrap(run);
        for (int at = 0; at + HEADER_BYTES <= run.length; ) {
            int body = at + HEADER_BYTES;
            int length = bytes.getInt(at + Integer.BYTES);
            if (bytes.getInt(at) == MAGIC
                    && length >= 0
                    && length <= run.length - body
                    && bytes.getInt(at + 2 * Integer.BYTES) == checksum(file, run, body, length)) {
                Reader rows = new Reader(run).wrap(run, body + length);
                rows.skip(body);
                reader.accept(rows);
                at = body + length;
            } else {
                at++;
            }
        }
    }

    private static int checksum(String file, byte[] bytes, int offset, int length) {
        CRC32C sum = new CRC32C();
        sum.update(file.getBytes(UTF_8));
        sum.update(bytes, offset, length);
        return (int) sum.getValue();
    }
}
