package com.stagecast.relay.raft.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * The readable start of one of Ratis's log files. Ratis's own reader cannot say where the damage begins or what follows
 * it, and those tell a write that a power cut tore from a file that has rotted.
 *
 * @param soundBytes the length of the header and the entries
 */
record Segment(Path file, long first, List<LogEntryProto> entries, int soundBytes, Ending ending) {
    static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d{1,18})|(\\d{1,18})-(\\d{1,18}))");

    private static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);

    enum Ending {
        CLEAN,
        /** The last write did not finish, so it was never acknowledged. */
        TORN,
        DAMAGED
    }

    static Segment read(Path file) throws IOException {
        Matcher name = NAME.matcher(file.getFileName().toString());
        if (!name.matches()) {
            throw new IllegalArgumentException(file + " is not a log file");
        }
        boolean open = name.group(1) != null;
        long first = Long.parseLong(name.group(open ? 1 : 2));
        byte[] bytes = Files.readAllBytes(file);
        List<LogEntryProto> entries = new ArrayList<>();
        int sound = 0;
        int end = HEADER.length;
        if (bytes.length >= end && Arrays.equals(bytes, 0, end, HEADER, 0, end)) {
            do {
                sound = end;
                end = endOfEntry(bytes, sound);
            } while (readEntry(bytes, sound, end, first + entries.size(), entries));
        }
        Ending ending;
        if (!open) {
            ending = first + entries.size() - 1 == Long.parseLong(name.group(3)) ? Ending.CLEAN : Ending.DAMAGED;
        } else {
            ending = isZeroFrom(bytes, end) ? Ending.CLEAN : Ending.DAMAGED;
        }
        if (ending == Ending.CLEAN && !isZeroFrom(bytes, sound)) {
            ending = Ending.TORN;
        }
        return new Segment(file, first, entries, sound, ending);
    }

    long next() {
        return first + entries.size();
    }

    /** An entry is a varint length, that many bytes, and a CRC-32C of both. Zeros pad the file. */
    private static int endOfEntry(byte[] bytes, int start) {
        try {
            CodedInputStream in = CodedInputStream.newInstance(bytes, start, bytes.length - start);
            int length = in.readRawVarint32();
            boolean possible = length > 0 && length <= DataDirectory.MAX_ENTRY_BYTES;
            return possible ? start + in.getTotalBytesRead() + length + Integer.BYTES : start;
        } catch (IOException cutShort) {
            return start + Integer.BYTES;
        }
    }

    private static boolean readEntry(byte[] bytes, int start, int end, long index, List<LogEntryProto> into) {
        int length = end - start - Integer.BYTES;
        if (length <= 0 || end > bytes.length) {
            return false;
        }
        CRC32C crc = new CRC32C();
        crc.update(bytes, start, length);
        if ((int) crc.getValue() != ByteBuffer.wrap(bytes).getInt(start + length)) {
            return false;
        }
        try {
            CodedInputStream in = CodedInputStream.newInstance(bytes, start, length);
            in.readRawVarint32();
            LogEntryProto entry = LogEntryProto.parseFrom(in);
            return entry.getIndex() == index && into.add(entry);
        } catch (IOException notAnEntry) {
            return false;
        }
    }

    private static boolean isZeroFrom(byte[] bytes, int start) {
        int length = bytes.length - start;
        return length <= 0 || Arrays.equals(bytes, start, bytes.length, new byte[length], 0, length);
    }
}
