package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;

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
    /** Some 16 datagrams. If more are lacked they take turns, but each is first sent at once. */
    private static final int REPEATED_BYTES_PER_ROUND = 8 * Datagram.MAX_MESSAGE_BYTES;

    private static final int MAX_REPEATED = 4096;

    private final Role role;
    private final Collection<Link> links;
    private final List<Recent> news = new ArrayList<>();
    private final Deque<Recent> repeated = new ArrayDeque<>(); // the one that was sent longest ago first
    private final Writer out = new Writer();

    private long sentNs;

    /** The catalog has had it from this version on, or will by then. */
    private record Recent(byte[] written, long version, long untilNs) {}

    UrgentRemovals(Role role, Collection<Link> links) {
        this.role = role;
        this.links = links;
    }

    void add(RemovedParticipant removed, long version, long now) {
        if (role == Role.BROKER || role == Role.BRIDGE) {
            Entry.write(out.clear().varint(version), removed);
            news.add(new Recent(out.toBytes(), version, now + FED_FOR_NS));
        }
    }

    long onTick(long now) {
        if (now >= dueNs()) {
            sentNs = now;
            repeated.removeIf(each -> now >= each.untilNs());
            List<Link> fed = links.stream()
                    .filter(link -> link.role() != Role.BROKER && Topology.follows(link.role(), role))
                    .filter(link -> link.silentNs() < FED_FOR_NS && !link.hasNoCatalog())
                    .toList();
            List<Recent> round =
                    nextRound(fed.stream().mapToLong(Link::catalogVersion).min().orElse(Long.MAX_VALUE));
            fed.forEach(link -> send(link, round));
        }
        return dueNs();
    }

    private long dueNs() {
        if (news.isEmpty()) {
            return repeated.isEmpty() ? Long.MAX_VALUE : sentNs + AGAIN_NS;
        }
        return sentNs + NEWS_EVERY_NS;
    }

    private List<Recent> nextRound(long versionThatAllHave) {
        List<Recent> round = new ArrayList<>(news);
        int bytes = 0;
        for (int left = repeated.size(); left > 0 && bytes < REPEATED_BYTES_PER_ROUND; left--) {
            Recent next = repeated.removeFirst();
            repeated.addLast(next);
            if (next.version() > versionThatAllHave) {
                round.add(next);
                bytes += next.written().length;
            }
        }
        repeated.addAll(news);
        news.clear();
        while (repeated.size() > MAX_REPEATED) {
            repeated.removeFirst();
        }
        return round;
    }

    private void send(Link to, List<Recent> round) {
        long has = to.catalogVersion();
        Iterator<Recent> lacked =
                round.stream().filter(each -> each.version() > has).iterator();
        while (lacked.hasNext()) {
            out.clear().choice(Topic.CATALOG).choice(CatalogFeed.Kind.URGENT_REMOVALS);
            while (lacked.hasNext() && out.length() < Datagram.MAX_MESSAGE_BYTES / 2) {
                out.raw(lacked.next().written());
            }
            to.send(out);
        }
    }
}
