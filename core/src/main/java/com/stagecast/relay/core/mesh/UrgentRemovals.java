package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;

/**
 * Takes removals of participants wherever audio still goes. A follower may have lost an entry, or no longer be heard
 * and so fetch none, and yet be fed. So it is sent the removals by themselves, as often as frames, until it says that its
 * catalog has them.
 */
final class UrgentRemovals {
    /** Longer than any subscription outlasts its subscriber's last word. */
    private static final long FED_FOR_NS = 5 * Timing.SECOND;

    private static final long NEWS_EVERY_NS = 10 * Timing.MS;
    private static final long AGAIN_NS = 20 * Timing.MS;
    private static final int DATAGRAMS_PER_ROUND = 16;
    private static final int MAX_RECENT = 4096;

    private final Role role;
    private final Collection<Link> links;
    private final Deque<Recent> recent = new ArrayDeque<>(); // newest first
    private final Writer out = new Writer();
    private boolean hasNews;
    private long sentNs;

    /** The catalog has had it from this version on, or will by then. */
    private record Recent(RemovedParticipant removed, long version, long untilNs) {}

    UrgentRemovals(Role role, Collection<Link> links) {
        this.role = role;
        this.links = links;
    }

    void add(RemovedParticipant removed, long version, long now) {
        if (role == Role.BROKER || role == Role.BRIDGE) {
            recent.addFirst(new Recent(removed, version, now + FED_FOR_NS));
            if (recent.size() > MAX_RECENT) {
                recent.removeLast();
            }
            hasNews = true;
        }
    }

    long onTick(long now) {
        while (!recent.isEmpty() && now >= recent.getLast().untilNs()) {
            recent.removeLast();
        }
        if (recent.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (now >= dueNs()) {
            sentNs = now;
            hasNews = false;
            links.stream()
                    .filter(link -> link.role() != Role.BROKER && Topology.follows(link.role(), role))
                    .filter(link -> link.silentNs() < FED_FOR_NS && !link.hasNoCatalog())
                    .forEach(this::send);
        }
        return dueNs();
    }

    private long dueNs() {
        return sentNs + (hasNews ? NEWS_EVERY_NS : AGAIN_NS);
    }

    private void send(Link to) {
        long has = to.catalogVersion();
        Iterator<Recent> lacked =
                recent.stream().filter(each -> each.version() > has).iterator();
        for (int left = DATAGRAMS_PER_ROUND; left > 0 && lacked.hasNext(); left--) {
            out.clear().choice(Topic.CATALOG).choice(CatalogFeed.Kind.URGENT_REMOVALS);
            while (lacked.hasNext() && out.length() < Datagram.MAX_MESSAGE_BYTES / 2) {
                Recent each = lacked.next();
                Entry.write(out.varint(each.version()), each.removed());
            }
            to.send(out);
        }
    }
}
