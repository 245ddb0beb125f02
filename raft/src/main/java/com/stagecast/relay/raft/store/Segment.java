package com.stagecast.relay.raft.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The readable start of one of Ratis's log files. Ratis's own reader cannot say where the damage begins or what follows
 * it, and those tell a write that a power cut tore from a file that has rotted.
 *
 * @param last the index that its name promises, or for the open file its last sound entry
 * @param soundBytes the length of the header and the entries
 */
record Segment(Path file, long first, long last, List<LogEntryProto> entries, int soundBytes, Ending ending) {
    static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d{1,18})|(\\d{1,18})-(\\d{1,18}))");

    private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);
    /** Every entry starts with its term. Looking for that first makes a search through garbage quick. */
    private static final byte TERM_TAG = LogEntryProto.TERM_FIELD_NUMBER << 3;

    /** The least that a disk writes whole. */
    private static final int SECTOR_BYTES = 512;

    enum Ending {
        CLEAN,
        /**
         * A write that did not finish, and so was never acknowledged: garbage with no sound entry after it, or a sector that
         * was never written among entries that are not known to have been synced.
         */
        TORN,
        DAMAGED
    }

    static Segment read(Path file, long syncedIndex) throws IOException {
        Matcher name = NAME.matcher(file.getFileName().toString());
        if (!name.matches()) {
            throw new IllegalArgumentException(file + " is not a log file");
        }
        boolean open = name.group(1) != null;
        long first = Long.parseLong(name.group(open ? 1 : 2));
        byte[] bytes = Files.readAllBytes(file);
        List<LogEntryProto> entries = new ArrayList<>();
        int sound = bytes.length >= HEADER.length && Arrays.equals(bytes, 0, HEADER.length, HEADER, 0, HEADER.length)
                ? HEADER.length
                : 0;
        for (LogEntryProto entry = entryAt(bytes, sound);
                entry != null && entry.getIndex() == first + entries.size();
                entry = entryAt(bytes, sound)) {
            entries.add(entry);
            sound += CodedOutputStream.computeMessageSizeNoTag(entry) + Integer.BYTES;
        }
        long lastSound = first + entries.size() - 1;
        long last = open ? lastSound : Long.parseLong(name.group(3));
        boolean padded = isZero(bytes, sound, bytes.length);
        boolean whole = open ? padded || isTorn(bytes, sound, lastSound >= syncedIndex) : lastSound == last;
        Ending ending = !whole ? Ending.DAMAGED : padded ? Ending.CLEAN : Ending.TORN;
        return new Segment(file, first, last, entries, sound, ending);
    }

    private static boolean isTorn(byte[] bytes, int sound, boolean mayBeUnsynced) {
        OptionalInt resumes = IntStream.range(sound, bytes.length)
                .filter(at -> entryAt(bytes, at) != null)
                .findFirst();
        return resumes.isEmpty()
                || (mayBeUnsynced
                        && IntStream.range(sound / SECTOR_BYTES, resumes.getAsInt() / SECTOR_BYTES)
                                .map(sector -> sector * SECTOR_BYTES)
                                .anyMatch(at -> isZero(bytes, Math.max(sound, at), at + SECTOR_BYTES)));
    }

    boolean isOpen() {
        return file.getFileName().toString().startsWith("log_inprogress_");
    }

    long next() {
        return first + entries.size();
    }

    /** An entry is a varint length, that many bytes, and a CRC-32C of both. Zeros pad the file. */
    private static @Nullable LogEntryProto entryAt(byte[] bytes, int start) {
        try {
            CodedInputStream in = CodedInputStream.newInstance(bytes, start, bytes.length - start);
            int length = in.readRawVarint32();
            int body = start + in.getTotalBytesRead();
            if (length <= 0 || length > bytes.length - body - Integer.BYTES || bytes[body] != TERM_TAG) {
                return null;
            }
            CRC32C crc = new CRC32C();
            crc.update(bytes, start, body + length - start);
            boolean sound = (int) crc.getValue() == ByteBuffer.wrap(bytes).getInt(body + length);
            return sound ? LogEntryProto.parser().parseFrom(bytes, body, length) : null;
        } catch (IOException notAnEntry) {
            return null;
        }
    }

    private static boolean isZero(byte[] bytes, int start, int end) {
        int length = end - start;
        return length <= 0 || Arrays.equals(bytes, start, end, new byte[length], 0, length);
    }
}
