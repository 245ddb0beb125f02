package com.stagecast.relay.control.counts;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Follows a {@link CountLog} of another node. A copy that has not caught up for a while lapses: it empties itself, and starts over. */
public final class CountCopy {
    /** Outlasts the election of a new leader, and the reports that it waits for. */
    public static final long LAPSES_AFTER_NS = 5 * Timing.SECOND;

    private static final long ASK_EVERY_NS = Timing.SECOND;
    private static final long NEXT_PAGES_AFTER_NS = 50 * Timing.MS;

    /** By then the next question has had half an interval to be answered. */
    private static final long MISSED_AFTER_NS = ASK_EVERY_NS * 3 / 2;

    private final Catalog catalog;
    private final Watcher watcher;
    private final Long2IntMap counts = new Long2IntOpenHashMap();
    /** Those of an earlier epoch, which this one has yet to name. */
    private LongSet inherited = new LongOpenHashSet();

    private long epoch;
    private long since;
    private long begunAt;
    private long askedNs;
    private long askAtNs;
    private long freshNs;
    private long confirmedNs;
    private boolean hasLapsed;

    public interface Watcher {
        /** The change may be 0, if as many left as came. */
        void onChange(long room, int change);
    }

    public CountCopy(Catalog catalog, long nowNs, Watcher watcher) {
        this.catalog = catalog;
        this.watcher = watcher;
        freshNs = nowNs;
    }

    public int listeners(long room) {
        return counts.get(room);
    }

    public boolean hasMissedAnAnswer(long nowNs) {
        return nowNs - freshNs > MISSED_AFTER_NS;
    }

    public boolean hasLapsed() {
        return hasLapsed;
    }

    /** It has, from a proven leader, every change from before this time. */
    public long confirmedNs() {
        return confirmedNs;
    }

    /** Asks all who may be the source, if that is due, and returns when to call again. */
    public long onTick(long nowNs, Supplier<List<Link>> sources, boolean confirms) {
        if (nowNs >= askAtNs) {
            if (!hasLapsed && nowNs - freshNs >= LAPSES_AFTER_NS) {
                hasLapsed = true;
                startOver(0, 0);
                dropInherited();
            }
            askedNs = nowNs;
            askAtNs = nowNs + ASK_EVERY_NS;
            sources.get().forEach(link -> link.send(new CountMessage.Ask(epoch, since, nowNs, confirms).write()));
        }
        return askAtNs;
    }

    /** A page that does not follow on, or names a room that the catalog has yet to get, is left for the next question. */
    public void onPage(CountMessage.Page page) {
        if (page.epoch() != epoch && page.from() == 0) {
            startOver(page.epoch(), page.newest());
        }
        if (page.epoch() != epoch
                || page.from() > since
                || page.to() < since
                || page.counts().stream().anyMatch(count -> count.room() > catalog.version())) {
            return;
        }
        if (page.forgotten() > Math.max(since, begunAt)) {
            startOver(0, 0);
            return;
        }
        since = page.to();
        page.counts().forEach(count -> set(count.room(), catalog.hasEnded(count.room()) ? 0 : count.listeners()));
        if (since < page.newest()) {
            askAtNs = askedNs + NEXT_PAGES_AFTER_NS;
            return;
        }
        dropInherited();
        if (page.askedNs() > freshNs && page.askedNs() <= askedNs) {
            freshNs = page.askedNs();
            confirmedNs = page.isConfirmed() ? freshNs : confirmedNs;
            hasLapsed = false;
        }
    }

    private void startOver(long newEpoch, long newest) {
        epoch = newEpoch;
        since = 0;
        begunAt = newest;
        confirmedNs = 0;
        inherited = new LongOpenHashSet(counts.keySet());
    }

    private void dropInherited() {
        if (!inherited.isEmpty()) {
            Arrays.stream(inherited.toLongArray()).forEach(room -> set(room, 0));
        }
    }

    private void set(long room, int listeners) {
        inherited.remove(room);
        int before = listeners == 0 ? counts.remove(room) : counts.put(room, listeners);
        watcher.onChange(room, listeners - before);
    }
}
