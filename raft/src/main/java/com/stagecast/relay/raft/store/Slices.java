package com.stagecast.relay.raft.store;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;

/** Reads what a {@link Writer} wrote, as a {@link Reader} does, but copies no run of bytes. Those may be as large as a state. */
final class Slices {
    private static final int MAX_NUMBER_BYTES = 10;
    private static final int PIECE_BYTES = 64 << 10;

    private final ByteString source;
    private int position;

    Slices(ByteString source) {
        this.source = source;
    }

    /** A file's bytes, outside the heap, until the arena is closed. A mapping would turn a failing disk into an Error. */
    static ByteString load(Path file, Arena arena) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            ByteBuffer bytes = arena.allocate(Files.size(file)).asByteBuffer();
            byte[] piece = new byte[PIECE_BYTES];
            for (int length; (length = in.read(piece, 0, Math.min(PIECE_BYTES, bytes.remaining()))) > 0; ) {
                bytes.put(piece, 0, length);
            }
            return UnsafeByteOperations.unsafeWrap(bytes.flip());
        }
    }

    /** What {@link #bytes} reads. */
    static ByteString counted(ByteString bytes) {
        return of(new Writer().varint(bytes.size())).concat(bytes);
    }

    static ByteString of(Writer written) {
        return ByteString.copyFrom(written.array(), 0, written.length());
    }

    <T> T number(Function<Reader, T> read) {
        int end = position + Math.min(MAX_NUMBER_BYTES, remaining());
        Reader in = new Reader(source.substring(position, end).toByteArray());
        T number = read.apply(in);
        position += in.position();
        return number;
    }

    ByteString bytes() {
        int length = number(Reader::count);
        if (length > remaining()) {
            throw new MalformedException("the message is cut short");
        }
        position += length;
        return source.substring(position - length, position);
    }

    List<ByteString> list() {
        List<ByteString> elements = new ArrayList<>();
        for (int left = number(Reader::count); left > 0; left--) {
            elements.add(bytes());
        }
        return elements;
    }

    int remaining() {
        return source.size() - position;
    }
}
