package com.stagecast.relay.server.node;

import com.stagecast.relay.core.DenyList;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.catalog.Denial;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.raft.store.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a node's {@link DenyList} on its disk. The node works on if the disk does not, and learns the list from the catalog again. */
final class DenyListFile implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DenyListFile.class);
    private static final int FORMAT = 1;
    private static final long RETRY_S = 2;

    private final Scribe scribe = new Scribe("deny-list");
    private final AtomicBoolean unsaved = new AtomicBoolean();
    private final Path folder;
    private final Keyring keys;
    private byte[] savedUnder = {};
    private boolean failing;

    DenyListFile(Path folder, Keyring keys) {
        this.folder = folder;
        this.keys = keys;
        load();
        keys.denyList().onChange(() -> {
            if (!unsaved.getAndSet(true)) {
                scribe.thread.execute(this::save);
            }
        });
        var _ = scribe.thread.scheduleWithFixedDelay(this::save, RETRY_S, RETRY_S, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        keys.denyList().onChange(() -> {});
        scribe.close();
    }

    /** Another cluster's list would name nodes that this one has not removed. */
    private void load() {
        try {
            if (Files.exists(file())) {
                Reader in = new Reader(Files.readAllBytes(file()));
                if (in.u8() == FORMAT && keys.current().isOwn(in.bytes())) {
                    in.list(Denial::read).forEach(keys.denyList()::add);
                }
            }
        } catch (IOException | MalformedException e) {
            LOG.warn("cannot read {}: {}", file(), e.toString());
        }
    }

    private void save() {
        byte[] clusterKey = keys.current().used().clusterKey();
        if (!unsaved.getAndSet(false) && Arrays.equals(clusterKey, savedUnder)) {
            return;
        }
        List<Denial> denials = keys.denyList().all();
        try {
            if (!denials.isEmpty()) {
                Durable.createDirectories(folder);
                Durable.write(
                        file(),
                        new Writer()
                                .u8(FORMAT)
                                .bytes(clusterKey)
                                .list(denials, Denial::write)
                                .toBytes());
            }
            savedUnder = clusterKey;
            failing = false;
        } catch (IOException e) {
            if (!failing) {
                LOG.warn("cannot write {}: {}", file(), e.toString());
            }
            failing = true;
            unsaved.set(true);
        }
    }

    private Path file() {
        return folder.resolve("deny-list");
    }
}
