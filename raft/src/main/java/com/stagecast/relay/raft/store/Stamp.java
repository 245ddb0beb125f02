package com.stagecast.relay.raft.store;

import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

/**
 * A small file that ties a folder to a cluster. Nodes have the same names in every cluster, so nothing else does.
 *
 * @param version of the catalog that the folder's node has had, or 0 where that is not kept
 */
public record Stamp(byte[] clusterKey, long version) {
    private static final int BYTES = SigningKey.KEY_BYTES + 2 * Long.BYTES;

    /** One that is damaged says nothing. */
    public static Optional<Stamp> read(Path file) throws IOException {
        byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
        if (bytes.length != BYTES) {
            return Optional.empty();
        }
        Reader in = new Reader(bytes);
        return Optional.of(new Stamp(in.raw(SigningKey.KEY_BYTES), in.u64()))
                .filter(stamp -> Arrays.equals(stamp.toBytes(), bytes));
    }

    /** Leaves a file alone that says this already. */
    public void write(Path file) throws IOException {
        byte[] bytes = toBytes();
        if (read(file).filter(old -> Arrays.equals(old.toBytes(), bytes)).isEmpty()) {
            Durable.write(file, bytes);
        }
    }

    private byte[] toBytes() {
        Writer out = new Writer().raw(clusterKey).u64(version);
        return out.u64(Archive.checksum(out.array(), out.length())).toBytes();
    }
}
