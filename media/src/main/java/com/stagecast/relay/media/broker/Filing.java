package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.fence.FiledBookmark;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.media.stream.Bookmark;
import com.stagecast.relay.media.stream.Bookmarks;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.Consumer;

/** Keeps a broker's bookmarks and the registry's in step, for the rooms whose holder is here. No frame waits for it. */
final class Filing {
    static final long NO_TENURE = -1;

    private static final long AGAIN_NS = 100 * Timing.MS;

    /** Bounds what a registry with no leader is sent. */
    private static final int MAX_AGAIN = 1024;

    private final Mesh mesh;
    private final Node self;
    private final Bookmarks bookmarks;
    private final long fileEvery;
    private final Consumer<FiledBookmark> onFiled;
    private final Long2ObjectMap<FiledBookmark> filed = new Long2ObjectOpenHashMap<>();
    private final LongLinkedOpenHashSet unsettled = new LongLinkedOpenHashSet();
    private final LongList unsent = new LongArrayList();
    private boolean mayHaveEnded;
    private long againAtNs;

    /** The registry's bookmark may lag by {@code fileEvery} sequences. */
    Filing(Mesh mesh, Node self, Bookmarks bookmarks, long fileEvery, Consumer<FiledBookmark> onFiled) {
        this.mesh = mesh;
        this.self = self;
        this.bookmarks = bookmarks;
        this.fileEvery = fileEvery;
        this.onFiled = onFiled;
        bookmarks.watch(this::settle);
        mesh.on(Topic.BOOKMARKS, this::onAnswer);
        mesh.feed().watch(change -> {
            mayHaveEnded |= change.entry() instanceof Entry.Removal;
            if (change.entry() == null || change.entry() instanceof Slot) {
                filed.clear(); // another broker may have had some of these rooms
            }
        });
    }

    /** Learns what the registry has of a room, and brings that up to date. */
    void settle(long room) {
        if (!isSettled(room) && unsettled.add(room)) {
            unsent.add(room);
        }
    }

    long onTick(long nowNs) {
        if (nowNs >= againAtNs) {
            againAtNs = nowNs + AGAIN_NS;
            for (int left = Math.min(MAX_AGAIN, unsettled.size() - unsent.size()); left > 0; left--) {
                unsent.add(unsettled.firstLong());
                unsettled.addAndMoveToLast(unsettled.firstLong());
            }
            if (mayHaveEnded) {
                mayHaveEnded = false;
                filed.keySet().removeIf((long room) -> mesh.catalog().room(room) == null);
            }
        }
        if (!unsent.isEmpty()) {
            FiledBookmark.send(
                    unsent.longStream().mapToObj(room -> bookmarks.of(room).unsealed(room)),
                    message -> mesh.links(Role.REGISTRY).forEach(member -> member.send(message)));
            unsent.clear();
        }
        return unsettled.isEmpty() ? Long.MAX_VALUE : againAtNs;
    }

    private void onAnswer(Link from, Reader in) {
        if (from.role() != Role.REGISTRY) {
            throw new MalformedException("only the registry has bookmarks on file");
        }
        for (FiledBookmark each : FiledBookmark.readMessage(in)) {
            if (carries(each.room())) {
                filed.put(each.room(), each);
                onFiled.accept(each);
            }
            if (isSettled(each.room())) {
                unsettled.remove(each.room());
            }
        }
    }

    private boolean isSettled(long room) {
        FiledBookmark theirs = filed.get(room);
        if (theirs == null) {
            return !carries(room);
        }
        Bookmark ours = bookmarks.of(room);
        return ours.grant() < theirs.grant()
                || (ours.grant() == theirs.grant() && ours.sequence() < theirs.sequence() + fileEvery);
    }

    /** A deposed broker must learn nothing of its successor's sources, or it would raise a replaced one above them. */
    boolean carries(long id) {
        return tenure(id) != NO_TENURE;
    }

    /** The epoch in which this broker holds the room's slot. */
    long tenure(long id) {
        Room room = mesh.catalog().room(id);
        Slot slot = room == null ? null : mesh.catalog().slot(room.slot(self.lane()));
        return slot != null && slot.broker().equals(self.name()) ? slot.epoch() : NO_TENURE;
    }
}
