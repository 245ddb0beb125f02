package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;

/** The newest entries of a role's catalog, kept for followers that lack them. */
final class EntryLog {
    /** At least this many, and up to twice as many: some seconds of the busiest registry. */
    private static final int KEPT = 1 << 15;

    private final Catalog catalog;
    private final List<Item> items = new ArrayList<>();

    /**
     * @param sealed the entry behind its length, and then its {@link Seals seal}
     * @param floorOf the room, if the entry is known to change only its floor; or 0
     */
    record Item(byte[] sealed, long floorOf) {
        /** What a voice server gets. It has no use for a seal, and asks for the floors that it needs. */
        void writeBrief(Writer out) {
            out.varint(floorOf).raw(sealed, 0, floorOf == 0 ? sealed.length - Seals.BYTES : 0);
        }
    }

    EntryLog(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Takes the entry that is about to make the catalog's next version. */
    void add(Item item) {
        if (items.size() == 2 * KEPT) {
            items.subList(0, KEPT).clear();
        }
        items.add(item);
    }

    void clear() {
        items.clear();
    }

    /** Every entry after this version is here. */
    long keptAfter() {
        return catalog.version() - items.size();
    }

    Item after(long version) {
        return items.get((int) (version - keptAfter()));
    }

    List<byte[]> newest(int count) {
        return items.subList(Math.max(0, items.size() - count), items.size()).stream()
                .map(Item::sealed)
                .toList();
    }
}
