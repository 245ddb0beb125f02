package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.mesh.Mesh;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;

/**
 * The newest {@link Bookmark} of each open room in one lane. Each subscription compares it with the other end's, so it
 * lasts for as long as any broker, bridge or voice server of the room stays up.
 */
public final class Bookmarks {
    private final Catalog catalog;
    private final BiPredicate<Long, Bookmark> isGenuine;
    private final Long2ObjectMap<Bookmark> byRoom = new Long2ObjectOpenHashMap<>();
    private final List<LongConsumer> watchers = new ArrayList<>();
    private long removals;

    /** For a cell, which cannot check a seal. */
    public Bookmarks(Mesh mesh) {
        this(mesh, (_, _) -> true);
    }

    public Bookmarks(Mesh mesh, BiPredicate<Long, Bookmark> isGenuine) {
        catalog = mesh.catalog();
        this.isGenuine = isGenuine;
        mesh.feed()
                .watch(change -> removals +=
                        change.entry() == null ? byRoom.size() : change.entry() instanceof Entry.Removal ? 1 : 0);
    }

    /** Calls back with each room whose bookmark has moved on. */
    public void watch(LongConsumer watcher) {
        watchers.add(watcher);
    }

    /** Its grant is 0 if there is none. */
    public Bookmark of(long room) {
        return byRoom.getOrDefault(room, Bookmark.NONE);
    }

    /** Keeps it if it is the newest. */
    public void offer(long room, Bookmark bookmark) {
        if (bookmark.isAfter(of(room)) && catalog.room(room) != null && isGenuine.test(room, bookmark)) {
            byRoom.put(room, bookmark);
            watchers.forEach(watcher -> watcher.accept(room));
        }
    }

    void forgetEndedRooms() {
        if (removals > byRoom.size() / 8) { // so that each removal pays for a few look-ups
            removals = 0;
            byRoom.keySet().removeIf((long room) -> catalog.room(room) == null);
        }
    }
}
