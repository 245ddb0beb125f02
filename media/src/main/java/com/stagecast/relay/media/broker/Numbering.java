package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.NodeContext;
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

    /** Bases also follow the wall clock, which is all that is left if every bookmark is lost. */
    private static final long BASE_PER_MS = 1024;

    /** Leaves half of all sequences, however fast that clock is. */
    private static final long LATEST_MS = (1L << 52) / BASE_PER_MS;

    final Bookmarks bookmarks;

    private final NodeContext context;
    private final Filing filing;

    Numbering(NodeContext context, Mesh mesh) {
        this.context = context;
        bookmarks = new Bookmarks(mesh, this::isGenuine);
        filing = new Filing(
                mesh,
                context.self(),
                bookmarks,
                FILE_EVERY,
                filed -> leave(filed.room(), filed.grant(), filed.sequence(), filed.source(), filed.base()));
    }

    /** Whether this broker holds the room's slot. */
    boolean carries(long room) {
        return filing.carries(room);
    }

    long onTick() {
        return filing.onTick(context.env().nowNs());
    }

    /** One lane's bases are even and the other's odd, so two sources never get the same, and one is always the newer. */
    long baseAbove(long used) {
        long base = Math.max(used + BASE_STEP, Math.min(context.env().wallMs(), LATEST_MS) * BASE_PER_MS);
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

    void onAdmitted(long room, FrameHead frame, long source, long base) {
        Bookmark last = bookmarks.of(room);
        if (frame.grant() > last.grant()
                || (frame.grant() == last.grant() && frame.sequence() >= last.sequence() + BOOKMARK_EVERY)) {
            leave(room, frame.grant(), frame.sequence(), source, base);
        }
    }

    private void leave(long room, long grant, long sequence, long source, long base) {
        byte[] seal = seal(context.coreKey(), room, grant, sequence, source, base);
        bookmarks.offer(room, new Bookmark(grant, sequence, source, base, seal));
    }

    private boolean isGenuine(long room, Bookmark shown) {
        return context.keys().coreKeys().stream()
                .map(key -> seal(key, room, shown.grant(), shown.sequence(), shown.source(), shown.base()))
                .anyMatch(seal -> MessageDigest.isEqual(seal, shown.seal()));
    }

    private static byte[] seal(byte[] coreKey, long... fields) {
        Writer body = new Writer();
        Arrays.stream(fields).forEach(body::u64);
        return Arrays.copyOf(Keys.derive(coreKey, "bookmark", body.toBytes()), Bookmark.SEAL_BYTES);
    }
}
