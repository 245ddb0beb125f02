package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Role;

/**
 * The heaviest catalog, by {@link Weight}, that a node has the memory for. Each of its roles holds one.
 * docs/sizing.md has the measurements behind these figures.
 */
public final class Capacity {
    private static final long MIB = 1 << 20;

    /** Any cluster may hold this much: about 15,000 rooms. */
    public static final long LEAST = 8 * MIB;

    private Capacity() {}

    public static long forCatalog(Node node, long heapBytes) {
        return unreserved(node, heapBytes) / copies(node);
    }

    /** The least heap in which a node holds a catalog of this weight. */
    public static long heapFor(Node node, long catalogBytes) {
        return 4 * Math.ceilDiv(copies(node) * catalogBytes - unreserved(node, 0), 3);
    }

    /**
     * The weight of assignments that a directory may hold: what is set aside for them, and what its catalog leaves. That keeps the
     * eighth which is for removals, and may always grow to its budget.
     */
    public static long forAssignments(Node node, long heapBytes, Catalog catalog, long budgetBytes) {
        return reserved(Role.DIRECTORY) + spare(node, heapBytes, catalog, budgetBytes);
    }

    /** The heap that neither the node's roles nor their catalogs need. */
    public static long spare(Node node, long heapBytes, Catalog catalog, long budgetBytes) {
        long kept = Math.max(Math.max(LEAST, budgetBytes), catalog.weight() / 7 * 8);
        return Math.max(0, unreserved(node, heapBytes) - copies(node) * kept);
    }

    /** A quarter of the heap is left for the collector to work in. */
    private static long unreserved(Node node, long heapBytes) {
        return heapBytes / 4 * 3
                - node.roles().stream().mapToLong(Capacity::reserved).sum();
    }

    private static long copies(Node node) {
        return node.roles().stream().mapToLong(Capacity::copies).sum();
    }

    /** What a role needs with no catalog. The registry's is mostly its events and past answers, and their snapshot. */
    private static long reserved(Role role) {
        return MIB
                * switch (role) {
                    case REGISTRY -> 288;
                    case RECORDER -> 256;
                    case DIRECTORY -> 96;
                    case VOICE -> 48;
                    case BRIDGE, BROKER -> 32;
                };
    }

    /** A role that has fallen behind holds a second catalog until it is whole. The registry also writes its own out. */
    private static long copies(Role role) {
        return role == Role.REGISTRY ? 3 : 2;
    }
}
