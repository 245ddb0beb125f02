package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Role;
import java.util.Comparator;

/**
 * The heaviest catalog, by {@link Weight}, that a node has the memory for. Each of its roles holds one.
 * docs/sizing.md has the measurements behind these figures.
 */
public record Capacity(long bytes, String node) implements Comparable<Capacity> {
    private static final long MIB = 1 << 20;

    /** Whatever a node says, a cluster may hold this much: about 15,000 rooms. */
    public static final long LEAST = 8 * MIB;

    public Capacity {
        bytes = Math.max(LEAST, bytes);
    }

    /** Takes the weight of the assignments that its directory holds, or 0. */
    public static Capacity of(Node node, long heapBytes, long assignments) {
        long taken = Math.max(0, assignments - reserved(Role.DIRECTORY));
        return new Capacity((unreserved(node, heapBytes) - taken) / copies(node), node.name());
    }

    /**
     * The weight of assignments that a directory may hold: what is set aside for them, and what its catalog leaves. That keeps the
     * eighth which is for removals, and may always grow to the least.
     */
    public static long forAssignments(Node node, long heapBytes, Catalog catalog) {
        return reserved(Role.DIRECTORY) + spare(node, heapBytes, catalog);
    }

    /** The heap that neither the node's roles nor their catalogs need. */
    public static long spare(Node node, long heapBytes, Catalog catalog) {
        long kept = Math.max(LEAST, catalog.weight() / 7 * 8);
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
                    case DIRECTORY -> 96;
                    case VOICE -> 48;
                    case BRIDGE, BROKER -> 32;
                };
    }

    /** A role that has fallen behind holds a second catalog until it is whole. The registry also writes its own out. */
    private static long copies(Role role) {
        return role == Role.REGISTRY ? 3 : 2;
    }

    @Override
    public int compareTo(Capacity other) {
        return Comparator.comparingLong(Capacity::bytes)
                .thenComparing(Capacity::node)
                .compare(this, other);
    }
}
