package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.fence.Application;
import com.stagecast.relay.core.fence.FiledBookmark;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.stream.Bookmark;
import com.stagecast.relay.media.stream.Bookmarks;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Writer;
import java.security.MessageDigest;
import java.util.Arrays;

/**
 * Gives each source a base above every mark of its grant, since a listener's never goes back. What this broker has not
 * seen itself, it has from the {@link Bookmark}s that its predecessors left with the cells and the registry.
 */
final class Numbering {
    /** Clears whatever the last source sent that only the other broker saw. */
    private static final long BASE_STEP = 1 << 20;

    /** A bookmark is renewed after this many frames, so a mark is less than half a step above even an old one. */
    private static final long BOOKMARK_EVERY = BASE_STEP / 64;

    /** The same holds for the registry's, each of which costs a write. */
    private static final long FILE_EVERY = BASE_STEP / 4;

    /** Bases also follow the cluster's clock, which is all that is left if every bookmark is lost. One host's may be fast. */
    private static final long BASE_PER_MS = 1024;

    /** Leaves half of all sequences, however fast that clock is. */
    private static final long LATEST_MS = (1L << 52) / BASE_PER_MS;

    final Bookmarks bookmarks;

    private final NodeContext context;
    private final Mesh mesh;
    private final Filing filing;

    Numbering(NodeContext context, Mesh mesh) {
        this.context = context;
        this.mesh = mesh;
        bookmarks = new Bookmarks(mesh, this::isGenuine);
        filing = new Filing(mesh, context.self(), bookmarks, FILE_EVERY, this::leave);
    }

    /** Whether this broker holds the room's slot. */
    boolean carries(long room) {
        return filing.carries(room);
    }

    /** See {@link Filing#tenure}. */
    long tenure(long room) {
        return filing.tenure(room);
    }

    /** The newest that the bookmark names, if that is this speaker's. */
    Application applicationOf(long id, String speaker) {
        Room room = mesh.catalog().room(id);
        Bookmark last = bookmarks.of(id);
        boolean isTheirs = room != null
                && room.floor().grant() == last.grant()
                && room.floor().speaker().equals(speaker);
        return isTheirs ? last.application() : Application.NONE;
    }

    long onTick() {
        return filing.onTick(context.env().nowNs());
    }

    /** One lane's bases are even and the other's odd, so two sources never get the same, and one is always the newer. */
    long baseAbove(long used) {
        long base = Math.max(used + BASE_STEP, Math.min(mesh.clock().cautiousMs(), LATEST_MS) * BASE_PER_MS);
        return base + ((base ^ context.self().lane().ordinal()) & 1);
    }

    /** The base as it is, unless frames under it would fall behind those of an earlier source. */
    long clearOfEarlier(long room, long grant, long source, long base) {
        filing.settle(room);
        Bookmark last = bookmarks.of(room);
        // The other broker's base for the same run may be a little higher. A whole step higher, the count has begun
        // anew.
        boolean isOwn = last.source() == source && last.base() <= base && base < last.base() + BASE_STEP;
        return last.grant() != grant || isOwn || base > last.sequence() + BASE_STEP / 2
                ? base
                : baseAbove(last.sequence());
    }

    void onAdmitted(long room, FrameHead frame, long source, long base, Application application) {
        Bookmark last = bookmarks.of(room);
        if (frame.grant() > last.grant()
                || (frame.grant() == last.grant() && frame.sequence() >= last.sequence() + BOOKMARK_EVERY)) {
            leave(new FiledBookmark(room, frame.grant(), frame.sequence(), source, base, application));
        }
    }

    private void leave(FiledBookmark news) {
        FiledBookmark all = bookmarks.of(news.room()).unsealed(news.room()).and(news);
        byte[] seal = seal(context.coreKey(), all);
        bookmarks.offer(
                all.room(),
                new Bookmark(all.grant(), all.sequence(), all.source(), all.base(), all.application(), seal));
    }

    private boolean isGenuine(long room, Bookmark shown) {
        return context.keys().coreKeys().stream()
                .map(key -> seal(key, shown.unsealed(room)))
                .anyMatch(seal -> MessageDigest.isEqual(seal, shown.seal()));
    }

    private static byte[] seal(byte[] coreKey, FiledBookmark bookmark) {
        Writer body = new Writer();
        FiledBookmark.write(body, bookmark);
        return Arrays.copyOf(Keys.derive(coreKey, "bookmark", body.toBytes()), Bookmark.SEAL_BYTES);
    }
}
