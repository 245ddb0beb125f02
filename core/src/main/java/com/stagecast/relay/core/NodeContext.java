package com.stagecast.relay.core;

import com.stagecast.relay.core.catalog.Capacity;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.Identity;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What a role is started with. The keys may change while it runs, so ask for them at each use.
 *
 * @param file the nodes of the cluster file as it is now
 * @param heapBytes the most that the node's process may use, for all of its roles
 * @param catalogBudgetBytes the most that the operator lets the catalog weigh. A cluster for development may have {@link #NO_BUDGET}
 * @param syncedVersion the highest catalog version that the node has had and has synced to its disk, in this run or before
 */
public record NodeContext(
        Env env,
        Node self,
        Keyring keys,
        Supplier<List<Node>> file,
        Tokens tokens,
        long heapBytes,
        long catalogBudgetBytes,
        LongSupplier syncedVersion,
        Levels levels) {
    public static final long NO_BUDGET = 0;

    /** For a cluster file that does not change, and a disk that syncs at once and is empty at each start. */
    public NodeContext(Env env, Node self, Keyring keys, List<Node> seeds, Tokens tokens, long heapBytes) {
        this(
                env,
                self,
                keys,
                () -> seeds,
                tokens,
                heapBytes,
                NO_BUDGET,
                env.counters().get("catalog_version")::value,
                Levels.OWN);
    }

    /** For a role whose memory has no limit. */
    public NodeContext(Env env, Node self, Keyring keys, List<Node> seeds, Tokens tokens) {
        this(env, self, keys, seeds, tokens, Long.MAX_VALUE);
    }

    public NodeContext withDisk(LongSupplier synced) {
        return new NodeContext(env, self, keys, file, tokens, heapBytes, catalogBudgetBytes, synced, levels);
    }

    public NodeContext withCatalogBudget(long bytes) {
        return new NodeContext(env, self, keys, file, tokens, heapBytes, bytes, syncedVersion, levels);
    }

    public NodeContext withLevels(Levels others) {
        return new NodeContext(env, self, keys, file, tokens, heapBytes, catalogBudgetBytes, syncedVersion, others);
    }

    /** The most that the catalog may weigh: its budget, or with none what this node's own heap holds. */
    public long catalogLimitBytes() {
        return catalogBudgetBytes == NO_BUDGET
                ? Math.max(Capacity.LEAST, Capacity.forCatalog(self, heapBytes))
                : catalogBudgetBytes;
    }

    public List<Node> seeds() {
        return file.get();
    }

    public Identity identity() {
        return keys.identity();
    }

    /** A secret of this node's cell; empty outside cells. */
    public byte[] cellKey() {
        return keys.current().used().cellKey();
    }

    /** A secret of the registry and the brokers, which no cell has; empty on other nodes. */
    public byte[] coreKey() {
        return keys.current().used().coreKey();
    }
}
