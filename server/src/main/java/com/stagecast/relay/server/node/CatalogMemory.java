package com.stagecast.relay.server.node;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.raft.store.Durable;
import com.stagecast.relay.raft.store.Stamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps on disk the highest version of the catalog that a broker or a directory has had. Without it, a node that has restarted
 * could go back to a history that a restore has replaced, or vouch for a registry that has lost its records. The node works on if
 * its disk does not, but a restore then waits for it.
 */
public final class CatalogMemory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CatalogMemory.class);
    private static final String FILE = "catalog-version";
    private static final long WRITE_EVERY_MS = 1000;

    private final Scribe scribe = new Scribe("catalog-memory");
    private final List<Counter> versions = new CopyOnWriteArrayList<>();
    private final Path folder;
    private final Keyring keys;
    private volatile long written;
    private byte[] writtenUnder = {};
    private boolean failing;

    CatalogMemory(Path folder, Keyring keys) {
        this.folder = folder;
        this.keys = keys;
        written = read();
        var _ = scribe.thread.scheduleWithFixedDelay(
                this::write, WRITE_EVERY_MS, WRITE_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    /** Whether the node with this folder has ever had a catalog. */
    public static boolean existsIn(Path folder) {
        return Files.exists(folder.resolve(FILE));
    }

    long synced() {
        return written;
    }

    void follow(Counter version) {
        versions.add(version);
    }

    @Override
    public void close() {
        scribe.thread.execute(this::write);
        scribe.close();
    }

    private long read() {
        try {
            return Stamp.read(file())
                    .filter(stamp -> keys.current().isOwn(stamp.clusterKey()))
                    .map(Stamp::version)
                    .orElse(0L);
        } catch (IOException e) {
            LOG.warn("cannot read {}: {}", file(), e.toString());
            return 0;
        }
    }

    private void write() {
        long highest = versions.stream().mapToLong(Counter::value).reduce(written, Math::max);
        byte[] key = keys.current().used().clusterKey();
        if (highest == 0 || (highest == written && Arrays.equals(key, writtenUnder))) {
            return;
        }
        try {
            Durable.createDirectories(folder);
            new Stamp(key, highest).write(file());
            written = highest;
            writtenUnder = key;
            failing = false;
        } catch (IOException e) {
            if (!failing) {
                LOG.warn("cannot write {}: {}", file(), e.toString());
            }
            failing = true;
        }
    }

    private Path file() {
        return folder.resolve(FILE);
    }
}
