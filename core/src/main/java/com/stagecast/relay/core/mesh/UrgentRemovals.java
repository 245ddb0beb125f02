package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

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

    private static final int MAX_KEPT = 4096;

    private final Role role;
    private final Collection<Link> links;
    /** By the version from which the catalog has had each, or will. None expires: a deaf follower is fed for as long as it asks. */
    private final NavigableMap<Long, byte[]> kept = new TreeMap<>();

    private final Map<Long, byte[]> news = new LinkedHashMap<>();
    private final Writer out = new Writer();

    private boolean isAnyLacked;
    private long lastRepeated;
    private long roundNs;

    UrgentRemovals(Role role, Collection<Link> links) {
        this.role = role;
        this.links = links;
    }

    /** @param previous no other removal lies between that version and this one */
    void add(RemovedParticipant removed, long version, long previous) {
        if (role == Role.BROKER || role == Role.BRIDGE) {
            Entry.write(out.clear().varint(version).varint(previous), removed);
            news.put(version, out.toBytes());
        }
    }

    /** While every follower has them all it sets no timer, since whatever brings a follower or a frame brings a tick. */
    long onTick(long now) {
        if (now >= dueNs() && !(news.isEmpty() && kept.isEmpty())) {
            roundNs = now;
            List<Link> fed = links.stream()
                    .filter(link -> link.role() != Role.BROKER && Topology.follows(link.role(), role))
                    .filter(link -> link.silentNs() < FED_FOR_NS && !link.hasNoCatalog())
                    .toList();
            Map<Long, byte[]> round =
                    nextRound(fed.stream().mapToLong(Link::catalogVersion).min().orElse(Long.MAX_VALUE));
            isAnyLacked = !round.isEmpty();
            fed.forEach(link -> send(link, round));
        }
        return isAnyLacked || !news.isEmpty() ? dueNs() : Long.MAX_VALUE;
    }

    private long dueNs() {
        return roundNs + (news.isEmpty() ? AGAIN_NS : NEWS_EVERY_NS);
    }

    private Map<Long, byte[]> nextRound(long versionThatAllHave) {
        Map<Long, byte[]> round = new LinkedHashMap<>(news);
        long turn = Math.max(lastRepeated, versionThatAllHave);
        Iterator<Map.Entry<Long, byte[]>> inTurn = Stream.concat(
                        kept.tailMap(turn, false).entrySet().stream(),
                        kept.subMap(versionThatAllHave, false, turn, true).entrySet().stream())
                .iterator();
        for (int bytes = 0; bytes < REPEATED_BYTES_PER_ROUND && inTurn.hasNext(); ) {
            Map.Entry<Long, byte[]> next = inTurn.next();
            round.put(next.getKey(), next.getValue());
            lastRepeated = next.getKey();
            bytes += next.getValue().length;
        }
        kept.putAll(news);
        news.clear();
        while (kept.size() > MAX_KEPT) {
            kept.pollFirstEntry();
        }
        return round;
    }

    private void send(Link to, Map<Long, byte[]> round) {
        Iterator<byte[]> lacked = round.entrySet().stream()
                .filter(each -> each.getKey() > to.catalogVersion())
                .map(Map.Entry::getValue)
                .iterator();
        while (lacked.hasNext()) {
            out.clear().choice(Topic.CATALOG).choice(CatalogFeed.Kind.URGENT_REMOVALS);
            while (lacked.hasNext() && out.length() < Datagram.MAX_MESSAGE_BYTES / 2) {
                out.raw(lacked.next());
            }
            to.send(out);
        }
    }
}
