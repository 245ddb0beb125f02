package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.listen.Track;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A listener's {@link Stream}s. None waits for another. */
final class Streams {
    /** Those of two whole stages, so that a voice is forgotten only long after it has left. */
    static final int MOST_TRACKS = 24;

    final Stream floor = new Stream(0);

    /** After the floor's comes the track that has been unused for longest. */
    private final List<Stream> all = new ArrayList<>(1);

    Streams() {
        all.add(floor);
    }

    /** The stream of a frame or a mark with this grant. */
    Stream of(long grant) {
        if (!Track.is(grant)) {
            return floor;
        }
        int at = all.size() - 1;
        while (at > 0 && all.get(at).trackGrant != grant) {
            at--;
        }
        Stream stream = at > 0 ? all.remove(at) : new Stream(grant);
        if (all.size() > MOST_TRACKS) {
            all.remove(1);
        }
        all.add(stream);
        return stream;
    }

    /** One that has a frame whose turn has come. */
    @Nullable
    Stream ready(long nowNs) {
        for (int i = 0; i < all.size(); i++) {
            if (all.get(i).sequencer.isReady(nowNs)) {
                return all.get(i);
            }
        }
        return null;
    }

    /** Of those that are known to lack a frame, the one whose last frame was played longest ago. */
    @Nullable
    Stream lacking(long nowNs) {
        Stream first = null;
        for (int i = 0; i < all.size(); i++) {
            Stream each = all.get(i);
            if (each.missingUpTo(nowNs) != null && (first == null || each.lastPlayedNs < first.lastPlayedNs)) {
                first = each;
            }
        }
        return first;
    }

    /** When the first hole is given up, or {@code Long.MAX_VALUE} if nothing waits. */
    long dueNs() {
        long dueNs = Long.MAX_VALUE;
        for (int i = 0; i < all.size(); i++) {
            dueNs = Math.min(dueNs, all.get(i).sequencer.dueNs());
        }
        return dueNs;
    }

    void dropWaiting() {
        all.forEach(each -> each.sequencer.dropWaiting());
    }
}
