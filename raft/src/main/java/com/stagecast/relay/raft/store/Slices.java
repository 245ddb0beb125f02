package com.stagecast.relay.raft.store;

import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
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

    private final ByteString source;
    private int position;

    Slices(ByteString source) {
        this.source = source;
    }

    /** A file's bytes, outside the heap. They stay readable after it has been renamed or deleted. */
    static ByteString map(Path file) throws IOException {
        // A disk that cannot be read gives an IOException here. Through the mapping it would give an Error.
        try (InputStream in = Files.newInputStream(file)) {
            in.transferTo(OutputStream.nullOutputStream());
        }
        try (FileChannel channel = FileChannel.open(file)) {
            return UnsafeByteOperations.unsafeWrap(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size()));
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
