package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Sends a whole catalog in pages, and puts one together from them. The receiver asks for each burst. */
final class CatalogCopy {
    private static final int PAGES_PER_ASK = 32;
    private static final long STALLED_NS = 150 * Timing.MS;
    private static final long GIVE_UP_NS = Timing.SECOND;

    private final Env env;
    private final Catalog catalog;
    private final BiConsumer<Long, List<Entry>> onWhole;
    private final Writer out = new Writer();

    private List<Entry> offered = List.of();
    private long offeredVersion;
    private long offeredUsedNs;
    private long askedNs;

    private @Nullable Link source;
    private List<Entry> received = new ArrayList<>();
    private final Map<Integer, Page> early = new HashMap<>(); // pages that overtook others, by their first entry
    private long receivedVersion;
    private long receivedAtNs;

    private record Page(List<Entry> entries, boolean endsBurst) {}

    CatalogCopy(Env env, Catalog catalog, BiConsumer<Long, List<Entry>> onWhole) {
        this.env = env;
        this.catalog = catalog;
        this.onWhole = onWhole;
    }

    /** Continues the copy of that version from an entry, or starts the one that we have on offer. */
    void sendPages(Link link, long version, int from) {
        long now = env.nowNs();
        askedNs = now;
        if (version != offeredVersion || offeredVersion == 0) {
            // A copy stays on offer while anybody reads it, so that followers do not keep restarting each other.
            if (offeredVersion == 0 || (offeredVersion != catalog.version() && now - offeredUsedNs > GIVE_UP_NS)) {
                offered = catalog.entries();
                offeredVersion = catalog.version();
            }
        } else {
            offeredUsedNs = now;
        }
        int next = version == offeredVersion ? from : 0;
        for (int left = PAGES_PER_ASK; left > 0 && next < offered.size(); left--) {
            out.clear().choice(Topic.CATALOG).choice(CatalogFeed.Kind.PAGE);
            out.varint(offeredVersion).varint(offered.size()).varint(next).bool(left == 1);
            for (; next < offered.size(); next++) {
                int before = out.length();
                Entry.write(out, offered.get(next));
                if (out.length() > Datagram.MAX_MESSAGE_BYTES) {
                    out.truncate(before);
                    break;
                }
            }
            link.send(out);
        }
    }

    /** Lets go of a copy that nobody reads any more, and with it of rooms that have ended since. */
    void withdrawIfUnread(long now) {
        if (now - askedNs > GIVE_UP_NS) {
            offered = List.of();
            offeredVersion = 0;
        }
    }

    /** Asks again if a copy has stalled, and says whether one is still under way. */
    boolean resume(long now) {
        if (source != null && now - receivedAtNs > GIVE_UP_NS) {
            source = null;
        }
        if (source != null && now - receivedAtNs > STALLED_NS) {
            askForMore(source);
        }
        return source != null;
    }

    void onPage(Link link, Reader in) {
        long version = in.varint();
        int total = in.count();
        int first = in.count();
        boolean endsBurst = in.bool();
        if (first < total
                && version > catalog.version()
                && (source == null || (source == link && version != receivedVersion))) {
            source = link;
            received = new ArrayList<>();
            early.clear();
            receivedVersion = version;
            receivedAtNs = env.nowNs();
        }
        if (source != link || version != receivedVersion || first < received.size()) {
            return;
        }
        List<Entry> entries = new ArrayList<>();
        while (in.remaining() > 0) {
            entries.add(Entry.read(in));
        }
        if (first == received.size() || early.size() < 2 * PAGES_PER_ASK) {
            early.put(first, new Page(entries, endsBurst));
        }
        boolean burstIsIn = false;
        for (Page page = early.remove(received.size()); page != null; page = early.remove(received.size())) {
            received.addAll(page.entries());
            receivedAtNs = env.nowNs();
            burstIsIn |= page.endsBurst();
        }
        if (received.size() >= total) {
            if (version > catalog.version()) {
                onWhole.accept(version, received);
            }
            source = null;
            received = new ArrayList<>();
        } else if (burstIsIn) {
            askForMore(link);
        }
    }

    private void askForMore(Link link) {
        out.clear().choice(Topic.CATALOG).choice(CatalogFeed.Kind.WANT_PAGES);
        link.send(out.varint(receivedVersion).varint(received.size()));
    }
}
