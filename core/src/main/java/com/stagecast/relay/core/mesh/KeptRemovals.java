package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Records;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.StrayRemovals;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Removals of participants that this copy of the catalog had, and that the registry lost in a restore. They stay in force
 * here without a break, and are reported to the registry until it has published them again. Voice servers and
 * bridges have no link to it, so their cell's directory passes their reports on. No broker does, whose own word counts for more.
 */
final class KeptRemovals {
    private static final long REPORT_EVERY_NS = 200 * Timing.MS;
    private static final int DATAGRAMS_PER_REPORT = 16;

    /** More than one report holds. Whatever is still lacking is reported again. */
    private static final int MAX_TO_PASS_ON = 1 << 10;

    private final Role role;
    private final Catalog catalog;
    private final Collection<Link> links;
    private final Map<String, RemovedParticipant> unpublished = new LinkedHashMap<>();
    private final Set<RemovedParticipant> toPassOn = new LinkedHashSet<>();
    private final StrayRemovals strays = new StrayRemovals();
    private final Writer out = new Writer();
    private long reportAtNs;

    /** Whether any of the unpublished outlived a catalog. An urgent removal is only ahead of its entry. */
    private boolean isAnyLost;

    private record Known(Room room, RemovedParticipant removed) {}

    KeptRemovals(Role role, Catalog catalog, Collection<Link> links) {
        this.role = role;
        this.catalog = catalog;
        this.links = links;
    }

    /** Replaces the catalog by another node's. */
    void restore(long version, Records entries) {
        List<Known> known = new ArrayList<>();
        for (RemovedParticipant removed : catalog.removedParticipants()) {
            Room room = catalog.room(removed.room());
            if (room != null) {
                known.add(new Known(room, removed));
            }
        }
        catalog.restore(version, entries);
        unpublished.clear();
        strays.takeAll(this::carryOver);
        known.forEach(each -> carryOver(each.room().name(), each.removed()));
        isAnyLost = !unpublished.isEmpty();
    }

    private void carryOver(String room, RemovedParticipant removed) {
        RemovedParticipant carried = strays.carryInto(catalog, room, removed);
        if (carried != null) {
            keep(carried);
        }
    }

    void onAppended(Entry entry) {
        if (entry instanceof RemovedParticipant published) {
            RemovedParticipant ours = unpublished.remove(published.key());
            if (ours != null) {
                keep(ours);
            }
        } else if (entry instanceof Entry.Removal) {
            unpublished.values().removeIf(each -> catalog.room(each.room()) == null);
        }
    }

    /** For a directory, which does not itself act on one node's word. */
    void passOn(RemovedParticipant removed) {
        if (catalog.lacks(removed)
                && toPassOn.size() < MAX_TO_PASS_ON
                && removed.participant().getBytes(StandardCharsets.UTF_8).length <= Names.MAX_BYTES) {
            toPassOn.add(removed);
        }
    }

    /** It sets no timer, since the mesh ticks for its pings as often. */
    void onTick(long now) {
        isAnyLost &= !unpublished.isEmpty();
        if ((!isAnyLost && toPassOn.isEmpty()) || now < reportAtNs) {
            return;
        }
        reportAtNs = now + REPORT_EVERY_NS;
        Role next = role == Role.VOICE || role == Role.BRIDGE ? Role.DIRECTORY : Role.REGISTRY;
        Iterator<RemovedParticipant> rest =
                Stream.concat(unpublished.values().stream(), toPassOn.stream()).iterator();
        for (int left = DATAGRAMS_PER_REPORT; left > 0 && rest.hasNext(); left--) {
            out.clear().choice(Topic.CATALOG).choice(CatalogFeed.Kind.KEPT_REMOVALS);
            // A removal takes at most 160 bytes, far less than half a datagram.
            while (rest.hasNext() && out.length() < Datagram.MAX_MESSAGE_BYTES / 2) {
                Entry.write(out, rest.next());
            }
            links.stream().filter(link -> link.role() == next).forEach(link -> link.send(out));
        }
        toPassOn.clear();
    }

    /** Puts it in force before the registry has published it here. */
    void keep(RemovedParticipant removed) {
        if (catalog.lacks(removed)) {
            catalog.keep(removed);
            unpublished.put(removed.key(), removed);
        }
    }
}
