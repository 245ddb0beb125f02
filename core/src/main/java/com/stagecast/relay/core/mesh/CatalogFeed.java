package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the catalog from the registry to every role. New entries are pushed at once; a role that hears of a version
 * it lacks asks for the entries between, or for a whole {@link CatalogCopy} if they are no longer kept.
 *
 * <p>A broker also takes entries from bridges, since with the registry down a cell may know of a fence that the broker
 * must learn before that cell's vote counts. So each entry carries a seal that no cell can make.
 */
public final class CatalogFeed {
    /** The most that one entry may take, written out. The registry refuses anything larger. */
    public static final int MAX_ENTRY_BYTES = 1100;

    /** A gauge: 1 while the role's catalog {@link Catalog#hasCaughtUp has caught up}. */
    public static final String CAUGHT_UP_GAUGE = "catalog_caught_up";

    private static final int KEPT = 1 << 14;

    /** The entries that go with a whole copy. A role that starts reads a history no longer than this instead. */
    private static final int KEPT_IN_COPY = 1 << 10;

    private static final int SEAL_BYTES = 16;
    private static final int DATAGRAMS_PER_ASK = 16;

    /** Datagrams of new entries that wait while older ones are fetched: 5 MB at most, and seconds of a busy registry. */
    private static final int MAX_EARLY = 1 << 12;

    private static final long ASK_AGAIN_NS = 50 * Timing.MS;

    /** Voice servers are many and no barrier waits for them, so they are sent entries in larger batches. */
    private static final long BRIDGE_PUSH_INTERVAL_NS = 10 * Timing.MS;

    private final Env env;
    private final Role role;
    private final Keyring keys;
    private final Collection<Link> links;
    private final Catalog catalog;
    private final CopySource copySource;
    private final CopyReceiver copyReceiver;
    private final Currency currency;

    private final KeptRemovals keptRemovals;
    private final UrgentRemovals urgentRemovals;

    private final List<Consumer<Change>> watchers = new ArrayList<>();

    private final List<byte[]> sealedEntries = new ArrayList<>(); // the newest, up to the catalog's version
    private final NavigableMap<Long, Runnable> early = new TreeMap<>(); // overtook the entries up to their key
    private final Writer out = new Writer();
    private BiConsumer<Link, RemovedParticipant> onKeptRemoval;
    private long pushedVersion;
    private long pushAtNs;
    private long askAtNs;

    enum Kind {
        WANT_ENTRIES,
        ENTRIES,
        WANT_PAGES,
        PAGE,

        KEPT_REMOVALS,
        NEWEST,
        URGENT_REMOVALS
    }

    /** What has just changed in the catalog: one entry, or anything at all if that is null. */
    public record Change(@Nullable Entry entry) {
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
        this.keys = context.keys();
        this.links = links;
        catalog = new Catalog(context.seeds());
        copySource = new CopySource(env, this::copy);
        copyReceiver = new CopyReceiver(env, catalog, this::onCopy);
        currency = new Currency(env, role, catalog, links);
        env.counters().get("catalog_capacity_bytes").set(context.catalogLimitBytes());
        env.counters().get("catalog_bytes").set(catalog.weight());
        keptRemovals = new KeptRemovals(role, catalog, links);
        onKeptRemoval = role == Role.DIRECTORY ? (_, removed) -> keptRemovals.passOn(removed) : (_, _) -> {};
        urgentRemovals = new UrgentRemovals(role, links);
    }

    Catalog catalog() {
        return catalog;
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
    }

    /** For the registry: hears of removals that a node still knows, and that its catalog lacked. */
    public void onKeptRemoval(BiConsumer<Link, RemovedParticipant> handler) {
        onKeptRemoval = handler;
    }

    /** For the registry: appends a committed entry. */
    public void publish(Entry entry) {
        Writer bytes = new Writer();
        Entry.write(bytes, entry);
        append(entry, bytes.toBytes(), seal(keys.current().used().coreKey(), catalog.version() + 1, bytes.toBytes()));
    }

    /** For the registry: says whether this member leads, and so has every entry that was ever committed. */
    public void setLeads(boolean leads) {
        currency.setLeads(leads);
    }

    /** What this role's pings say. */
    Currency.Touch touch() {
        return currency.touch();
    }

    /** Replaces the whole catalog, as the registry does from a snapshot. */
    public void restore(long version, List<Entry> entries) {
        catalog.restore(version, entries);
        onRestored();
    }

    private void onRestored() {
        sealedEntries.clear();
        pushedVersion = catalog.version();
        changed(null);
    }

    long onTick(long now) {

        keptRemovals.onTick(now);
        currency.onTick(now);
        copySource.withdrawIfUnread(now);
        return Math.min(Math.min(copyReceiver.onTick(now), push(now)), urgentRemovals.onTick(now));
    }

    private CatalogCopy copy() {
        int kept = sealedEntries.size();
        List<byte[]> newest = List.copyOf(sealedEntries.subList(Math.max(0, kept - KEPT_IN_COPY), kept));
        return new CatalogCopy(catalog.version(), catalog.entries(), newest);
    }

    private void onCopy(CatalogCopy copy, byte[] packed) {
        if (catalog.version() == 0) { // later it may have kept removals that the copy lacks
            copySource.passOn(copy, packed);
        }
        keptRemovals.restore(copy.version(), copy.records());
        onRestored();
        sealedEntries.addAll(copy.sealedEntries());
        takeEarly();
    }

    private void takeEarly() {
        while (!early.isEmpty() && early.firstKey() <= catalog.version()) {
            early.pollFirstEntry().getValue().run();
        }
    }

    private long push(long now) {
        if (pushedVersion == catalog.version()) {
            return Long.MAX_VALUE;
        }
        if (now < pushAtNs) {
            return pushAtNs;
        }
        for (Link link : links) {
            if (link.isDialed() || !Topology.follows(link.role(), role)) {
                continue;
            }
            if (link.isUp()) {
                sendEntries(link, pushedVersion);
            } else {
                // It may still hear us. It could subscribe to no new room, so it is only told that it is behind.
                tellVersion(link);
            }
        }
        pushedVersion = catalog.version();
        pushAtNs = role == Role.BRIDGE ? now + BRIDGE_PUSH_INTERVAL_NS : 0;
        return Long.MAX_VALUE;
    }

    /** Notes that a neighbour has a version, and asks it for what we lack. */
    public void onClaim(Link link, long version) {
        link.claims(version);
        currency.onNews();
        long now = env.nowNs();
        if (version <= catalog.version()) {
            return;
        }
        if (Topology.follows(role, link.role())) {
            if (now >= askAtNs && !copyReceiver.isBusy()) {
                askAtNs = now + ASK_AGAIN_NS;
                ask(link);
            }
        } else if (takesSealed(link)) {
            ask(link); // outside the shared pace, or one cell's false claims would starve every other source
        }
    }

    void onMessage(Link link, Reader in) {
        boolean served = Topology.follows(link.role(), role);
        switch (in.choice(Kind.values())) {
            case WANT_ENTRIES -> {
                long after = in.varint();
                boolean askedByBroker = role == Role.BRIDGE && link.role() == Role.BROKER;
                boolean copyIsQuicker = after == 0 && catalog.version() > KEPT_IN_COPY;
                if (isKept(after) && !copyIsQuicker && (served || askedByBroker)) {
                    sendEntries(link, after);
                } else if (served && after < catalog.version()) {
                    copySource.offerTo(link);
                }
            }
            case WANT_PAGES -> {
                if (served) {
                    copySource.onAsk(link, in);
                }
            }
            case ENTRIES -> {
                onEntries(link, in.raw(in.remaining()));
                takeEarly();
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
                if (Topology.isInCell(role) && Topology.follows(role, link.role())) {
                    onUrgent(link, in);
                }
            }
            case PAGE -> {
                if (Topology.follows(role, link.role())) {
                    copyReceiver.onPage(link, in);
                }
            }
        }
    }

    private void onUrgent(Link source, Reader in) {
        long newest = 0;
        while (in.remaining() > 0) {
            long version = in.varint();
            newest = Math.max(newest, version);
            if (Entry.read(in) instanceof RemovedParticipant removed
                    && version > catalog.version()
                    && catalog.lacks(removed)) {
                keptRemovals.keep(removed);
                urgentRemovals.add(removed, version);
                changed(removed);
            }
        }
        if (newest <= catalog.version()) {
            tellVersion(source); // which ends the repeats
        }
    }

    private void tellVersion(Link link) {
        link.send(out.clear().choice(Topic.CATALOG).choice(Kind.NEWEST).varint(catalog.version()));
    }

    private boolean takesSealed(Link link) {
        return role == Role.BROKER && link.role() == Role.BRIDGE && catalog.version() > 0;
    }

    private boolean isKept(long after) {
        return after >= catalog.version() - sealedEntries.size() && after < catalog.version();
    }

    private void ask(Link link) {
        link.send(out.clear().choice(Topic.CATALOG).choice(Kind.WANT_ENTRIES).varint(catalog.version()));
    }

    /** Each datagram: the sender's version, the version before the first entry, the entries, and whether it is last. */
    private void sendEntries(Link link, long after) {
        long version = Math.max(after, catalog.version() - sealedEntries.size());
        for (int left = DATAGRAMS_PER_ASK; left > 0 && version < catalog.version(); left--) {
            out.clear().choice(Topic.CATALOG).choice(Kind.ENTRIES);
            out.varint(catalog.version()).varint(version).bool(left == 1);
            for (; version < catalog.version(); version++) {
                byte[] next = sealedEntries.get(sealedEntries.size() - (int) (catalog.version() - version));
                if (out.length() + next.length > Datagram.MAX_MESSAGE_BYTES) {
                    break;
                }
                out.raw(next);
            }
            link.send(out);
        }
    }

    private void onEntries(Link link, byte[] message) {
        boolean trusted = Topology.follows(role, link.role());
        if (!trusted && !takesSealed(link)) {
            return;
        }
        Reader in = new Reader(message);
        long newest = in.varint();
        long version = in.varint();
        boolean endsBurst = in.bool();
        long before = catalog.version();
        if (trusted && version > before) {
            early.put(version, () -> onEntries(link, message));
            if (early.size() > MAX_EARLY) {
                early.pollLastEntry();
            }
        }
        while (in.remaining() > 0) {
            byte[] bytes = in.bytes();
            byte[] seal = in.raw(SEAL_BYTES);
            if (version++ != catalog.version()) {
                continue;
            }
            if (!trusted && !isSealed(version, bytes, seal)) {
                env.counters().dropped("forged_entry").increment();
                return;
            }
            append(Entry.read(new Reader(bytes)), bytes, seal);
        }
        if (endsBurst && catalog.version() > before) {
            ask(link);
        } else if (version > catalog.version()) {
            onClaim(link, newest);
        }
    }

    private void append(Entry entry, byte[] bytes, byte[] seal) {
        if (catalog.version() == 0) {
            catalog.restore(0, List.of()); // the seeds were only for finding a source
        }
        if (sealedEntries.size() == 2 * KEPT) {
            sealedEntries.subList(0, KEPT).clear();
        }
        sealedEntries.add(new Writer().bytes(bytes).raw(seal).toBytes());
        catalog.append(entry);
        keptRemovals.onAppended(entry);
        if (entry instanceof RemovedParticipant removed) {
            urgentRemovals.add(removed, catalog.version());
        }
        changed(entry);
    }

    private void changed(@Nullable Entry entry) {
        env.counters().get("catalog_version").set(catalog.version());
        env.counters().get("catalog_bytes").set(catalog.weight());
        currency.onNews();
        Change change = new Change(entry);
        try {
            watchers.forEach(watcher -> watcher.accept(change));
        } catch (RuntimeException | StackOverflowError bug) {
            // An error ends the node. It would vouch for a version whose fence or removal it may not have acted on.
            throw new AssertionError("version " + catalog.version() + " of the catalog was only half applied", bug);
        }
    }

    private boolean isSealed(long version, byte[] entry, byte[] seal) {
        return keys.coreKeys().stream().anyMatch(key -> MessageDigest.isEqual(seal, seal(key, version, entry)));
    }

    private static byte[] seal(byte[] coreKey, long version, byte[] entry) {
        byte[] sealed = new Writer().u64(version).raw(entry).toBytes();
        return Arrays.copyOf(Keys.derive(coreKey, "catalog entry", sealed), SEAL_BYTES);
    }
}
