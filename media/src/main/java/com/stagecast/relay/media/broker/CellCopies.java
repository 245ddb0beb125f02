package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.media.stream.Bookmark;
import com.stagecast.relay.media.stream.Bookmarks;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.Writer;
import java.security.MessageDigest;
import java.util.Arrays;

/** Leaves each floor holder's checkpoint with the lane's cells, and reads back what this broker's former runs left. */
final class CellCopies {
    final Bookmarks bookmarks;

    private final NodeContext context;

    CellCopies(NodeContext context, Mesh mesh) {
        this.context = context;
        bookmarks = new Bookmarks(mesh, this::isGenuine);
    }

    /** That of the room's present holder. */
    Checkpoint of(Room room) {
        return under(room.id(), room.floor().grant());
    }

    void leave(long room, long grant, Checkpoint news) {
        Checkpoint all = under(room, grant).and(news);
        bookmarks.offer(room, new Bookmark(grant, all, seal(context.coreKey(), room, grant, all)));
    }

    private Checkpoint under(long room, long grant) {
        Bookmark last = bookmarks.of(room);
        return last.grant() == grant ? last.checkpoint() : Checkpoint.NONE;
    }

    private boolean isGenuine(long room, Bookmark shown) {
        return context.keys().coreKeys().stream()
                .map(key -> seal(key, room, shown.grant(), shown.checkpoint()))
                .anyMatch(seal -> MessageDigest.isEqual(seal, shown.seal()));
    }

    private static byte[] seal(byte[] coreKey, long room, long grant, Checkpoint checkpoint) {
        byte[] body = checkpoint.write(new Writer().varint(room).varint(grant)).toBytes();
        return Arrays.copyOf(Keys.derive(coreKey, "bookmark", body), Bookmark.SEAL_BYTES);
    }
}
