package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Records;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one role's catalog current, and tells the role of each change. Entries come from the role's {@link Sources} and go on to its
 * {@link Followers}. A role that lacks more than is kept fetches a whole {@link CatalogCopy}.
 */
public final class CatalogFeed {
    /** The most that one entry may take, written out. The registry refuses anything larger. */
    public static final int MAX_ENTRY_BYTES = 1100;

    /** A gauge: 1 while the role's catalog {@link Catalog#hasCaughtUp has caught up}. */
    public static final String CAUGHT_UP_GAUGE = "catalog_caught_up";

    private final Env env;
    private final Role role;
    private final Keyring keys;
    private final Catalog catalog;
    private final Collection<Link> links;
    private final Sources sources;
    private final Followers followers;
    private final FollowedFloors floors;
    private final CopyReceiver copyReceiver;
    private final Currency currency;

    private final KeptRemovals keptRemovals;
    private final UrgentRemovals urgentRemovals;

    private final RemovalChain removals;
    private final List<Consumer<Change>> watchers = new ArrayList<>();

    private final Counter versionGauge;
    private final Counter weightGauge;
    private BiConsumer<Link, RemovedParticipant> onKeptRemoval;
    private long unlistedUntilNs;

    enum Kind implements Tagged {
        WANT_ENTRIES(0),
        ENTRIES(1),
        WANT_PAGES(2),
        PAGE(3),

        KEPT_REMOVALS(4),
        NEWEST(5),
        URGENT_REMOVALS(6),
        WANT_VERSIONS(7),
        WANT_FLOORS(8),
        FLOORS(9);

        private final int tag;

        Kind(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }

        Writer start(Writer out) {
            return out.clear().choice(Topic.CATALOG).choice(this);
        }
    }

    /**
     * What has just changed in the catalog: one entry, or anything at all if that is null.
     *
     * @param before the room as it was, if the entry changes or ends one. A voice server may not be told
     */
    public record Change(@Nullable Entry entry, @Nullable Room before) {
        /** Whether a node or a cell may differ. */
        public boolean touchesNodes() {
            return entry == null
                    || entry instanceof Node
                    || entry instanceof Cell
                    || (entry instanceof Entry.Removal removal
                            && (removal.kind() == Entry.Removal.Kind.NODE
                                    || removal.kind() == Entry.Removal.Kind.CELL));
        }
    }

    CatalogFeed(NodeContext context, Role role, Collection<Link> links) {
        this.env = context.env();
        this.role = role;
        this.links = links;
        this.keys = context.keys();
        catalog = new Catalog(context.seeds());
        sources = new Sources(role, catalog, links, this::apply);
        followers = new Followers(env, role, catalog, links);
        floors = new FollowedFloors(catalog, links, room -> changed(room, null));
        copyReceiver = new CopyReceiver(env, catalog, !Topology.isFedByBridges(role), this::onCopy);
        currency = new Currency(env, role, catalog, links);
        env.counters().get("catalog_capacity_bytes").set(context.catalogLimitBytes());
        versionGauge = env.counters().get("catalog_version");
        weightGauge = env.counters().get("catalog_bytes");
        weightGauge.set(catalog.weight());
        keptRemovals = new KeptRemovals(role, catalog, links);
        onKeptRemoval = role == Role.DIRECTORY ? (_, removed) -> keptRemovals.passOn(removed) : (_, _) -> {};
        urgentRemovals = new UrgentRemovals(role, links);
        removals = new RemovalChain(catalog);
    }

    Catalog catalog() {
        return catalog;
    }

    /** For a voice server. Every other role has all floors. */
    public FollowedFloors floors() {
        return floors;
    }

    public RemovalChain removals() {
        return removals;
    }

    /** Calls back after each change. */
    public void watch(Consumer<Change> watcher) {
        watchers.add(watcher);
    }

    /**
     * Calls back with true once the catalog has every version that is known of now, which as a rule is at once, or with
     * false if that takes too long. Nobody is admitted on an older one. The caller bounds how many wait.
     */
    public void whenCurrent(Consumer<Boolean> done) {
        currency.whenCurrent(env.nowNs(), done);
        if (role == Role.VOICE && catalog.isBehind()) {
            sources.hurry(); // a bridge is nearer than its next batch
        }
    }

    /** For the registry: hears of removals that a node still knows, and that its catalog lacked. */
    public void onKeptRemoval(BiConsumer<Link, RemovedParticipant> handler) {
        onKeptRemoval = handler;
    }

    /** For the registry: appends a committed entry. */
    public void publish(Entry entry) {
        byte[] bytes = entry.toBytes();
        append(entry, bytes, Seals.make(keys, catalog.version() + 1, bytes));
    }

    /** For the registry: says whether this member leads, and so has every entry that was ever committed. */
    public void setLeads(boolean leads) {
        currency.setLeads(leads);
    }

    /** Names its parent in the {@link CatalogTree}. */
    void prefer(@Nullable Link parent, long now) {
        sources.prefer(parent, now);
    }

    /** What this role's pings say. */
    Currency.Touch touch() {
        return currency.touch(isOverdue());
    }

    /** Whether the catalog lacks a version that should have come by now. */
    boolean isOverdue() {
        return catalog.isBehind() && !sources.isWithinGrace();
    }

    /** Replaces the whole catalog, as the registry does from a snapshot. */
    public void restore(long version, Records records) {
        catalog.restore(version, records);
        onReplaced(List.of());
    }

    /** Notes that a neighbour has a version, so that what we lack is fetched. */
    public void onClaim(Link link, long version) {
        link.claims(version);
        currency.onNews();
        sources.onClaim(link, version);
    }

    long onTick(long now) {
        if (now >= unlistedUntilNs && catalog.dropUnlisted()) {
            changed(null, null);
        }
        keptRemovals.onTick(now);
        currency.onTick(now);
        long next = Math.min(copyReceiver.onTick(now), sources.onTick(now, !copyReceiver.isBusy()));
        next = Math.min(next, floors.onTick(now, sources.chosen()));
        return Math.min(next, Math.min(followers.onTick(now), urgentRemovals.onTick(now)));
    }

    void onMessage(Link link, Reader in) {
        boolean isFollower = Topology.follows(link.role(), role);
        boolean isSource = Topology.follows(role, link.role());
        switch (in.choice(Kind.values())) {
            case WANT_ENTRIES -> followers.onAsk(link, in);
            case WANT_VERSIONS -> link.feed().getsEntries = false;
            case WANT_PAGES -> {
                if (isFollower) {
                    followers.copies().onAsk(link, in);
                }
            }
            case WANT_FLOORS -> {
                if (isFollower && Topology.isFedByBridges(link.role())) {
                    floors.onAsk(link, in);
                }
            }
            case FLOORS -> {
                if (isSource) {
                    floors.onAnswer(in);
                }
            }
            case ENTRIES -> {
                long newest = sources.onEntries(link, in);
                if (isSource) {
                    onClaim(link, newest);
                }
            }
            case NEWEST -> onClaim(link, in.varint());

            case KEPT_REMOVALS -> {
                while (in.remaining() > 0) {
                    if (Entry.read(in) instanceof RemovedParticipant removed) {
                        onKeptRemoval.accept(link, removed);
                    }
                }
            }
            case URGENT_REMOVALS -> {
                if (Topology.isInCell(role) && isSource) {
                    onUrgent(link, in);
                }
            }
            case PAGE -> {
                if (isSource) {
                    copyReceiver.onPage(link, in);
                }
            }
        }
    }

    private void onUrgent(Link source, Reader in) {
        long newest = 0;
        while (in.remaining() > 0) {
            long version = in.varint();
            long previous = in.varint();
            newest = Math.max(newest, version);
            if (Entry.read(in) instanceof RemovedParticipant removed && removals.onUrgent(version, previous)) {
                urgentRemovals.add(removed, version, previous);
                if (catalog.lacks(removed)) {
                    keptRemovals.keep(removed);
                    changed(removed, null);
                }
            }
        }
        if (newest <= catalog.version()) {
            followers.tellVersion(source); // which ends the repeats
        }
    }

    private void onCopy(CatalogCopy copy, byte[] packed) {
        if (catalog.version() == 0) { // later it may have kept removals that the copy lacks
            followers.copies().passOn(copy, packed);
        }
        List<Node> atWork = joinedServersAtWork();
        Set<RemovedParticipant> known = Set.copyOf(catalog.removedParticipants());
        keptRemovals.restore(copy.version(), copy.records());
        if (!known.containsAll(catalog.removedParticipants())) {
            removals.onTaken();
        }
        removals.linkEarly();
        atWork.stream().filter(server -> catalog.node(server.name()) == null).forEach(catalog::keep);
        unlistedUntilNs = env.nowNs() + Joined.LAPSES_AFTER_NS;
        onReplaced(copy.sealedEntries());
        sources.takeEarly();
    }

    /** A restored registry may lack them until they have joined again, and their listeners must hear on meanwhile. */
    private List<Node> joinedServersAtWork() {
        Set<String> heard = links.stream().filter(Link::isUp).map(Link::node).collect(Collectors.toSet());
        return catalog.nodes().stream()
                .filter(node -> heard.contains(node.name()) && Joined.isName(node.name()))
                .toList();
    }

    private void onReplaced(List<byte[]> sealedEntries) {
        followers.onReplaced(sealedEntries);
        floors.onReplaced();
        changed(null, null);
    }

    private void apply(Sources.Batch batch) {
        Reader in = new Reader(batch.entries());
        if (Topology.isFedByBridges(role)) {
            applyBrief(batch.after(), in);
            return;
        }
        boolean trusted = Topology.follows(role, batch.from().role());
        for (long version = batch.after(); in.remaining() > 0; version++) {
            byte[] bytes = in.bytes();
            byte[] seal = in.raw(Seals.BYTES);
            if (version != catalog.version()) {
                continue;
            }
            if (!trusted && !Seals.isGenuine(keys, version + 1, bytes, seal)) {
                env.counters().dropped("forged_entry").increment();
                return;
            }
            append(Entry.read(new Reader(bytes)), bytes, seal);
        }
    }

    /** See {@link EntryLog.Item#writeBrief}. */
    private void applyBrief(long after, Reader in) {
        for (long version = after; in.remaining() > 0; version++) {
            long floorOf = in.varint();
            Entry entry = floorOf == 0 ? Entry.read(new Reader(in.bytes())) : null;
            if (version != catalog.version()) {
                continue;
            }
            switch (entry) {
                case null -> catalog.skip();
                case Room room -> append(floors.withKnownFloor(room), catalog.room(room.id()));
                default -> append(entry, null);
            }
            floors.onChanged(entry instanceof Room room ? room.id() : floorOf);
        }
        versionGauge.set(catalog.version());
        currency.onNews();
    }

    private void append(Entry entry, byte[] bytes, byte[] seal) {
        Room before = switch (entry) {
            case Room room -> catalog.room(room.id());
            case Entry.Removal(Entry.Removal.Kind kind, String name)
            when kind == Entry.Removal.Kind.ROOM -> catalog.room(name);
            default -> null;
        };
        long floorOf = before != null && entry instanceof Room room && before.equalsButForFloor(room) ? before.id() : 0;
        followers.onAppended(
                new EntryLog.Item(new Writer().bytes(bytes).raw(seal).toBytes(), floorOf));
        append(entry, before);
    }

    private void append(Entry entry, @Nullable Room before) {
        if (catalog.version() == 0) {
            catalog.restore(0, Records.of(Stream.empty())); // the seeds were only for finding a source
        }
        catalog.append(entry);
        if (role == Role.BRIDGE && before != null) {
            floors.leavers.onChanged(before);
        }
        keptRemovals.onAppended(entry);
        if (entry instanceof RemovedParticipant removed && catalog.version() > removals.last()) {
            urgentRemovals.add(removed, catalog.version(), removals.last());
            removals.onTaken();
        }
        changed(entry, before);
    }

    private void changed(@Nullable Entry entry, @Nullable Room before) {
        versionGauge.set(catalog.version());
        weightGauge.set(catalog.weight());
        currency.onNews();
        Change change = new Change(entry, before);
        try {
            watchers.forEach(watcher -> watcher.accept(change));
        } catch (RuntimeException | StackOverflowError bug) {
            // An error ends the node. It would vouch for a version whose fence or removal it may not have acted on.
            throw new AssertionError("version " + catalog.version() + " of the catalog was only half applied", bug);
        }
    }
}
