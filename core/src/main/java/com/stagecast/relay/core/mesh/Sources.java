package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The receiving side of the {@link CatalogFeed}. It puts batches of entries in order, and keeps one source sending them.
 *
 * <p>A source that brings only what another has brought is told to send just its version. One whose version stays ahead is asked
 * for entries again. So the quickest source comes to be the only one, and a dead one is replaced without being detected.
 * A role goes back from that one to its parent in the {@link CatalogTree}.
 */
final class Sources {
    /** How long an entry that is known to exist may take to come by itself. */
    private static final long GRACE_NS = 20 * Timing.MS;

    /** Beyond a round trip. */
    private static final long ASK_AGAIN_NS = 50 * Timing.MS;

    /** What may wait while older entries or a whole copy are fetched: ten seconds of the busiest registry. */
    private static final int MAX_EARLY_BYTES = 12 << 20;

    /** A parent that answers but is late then costs its children one short delay in this time. */
    private static final long TRY_PARENT_EVERY_NS = 10 * Timing.SECOND;

    private final Role role;
    private final Catalog catalog;
    private final Collection<Link> links;
    private final Consumer<Batch> apply;

    /** By a version from which each can be applied. */
    private final NavigableMap<Long, Batch> early = new TreeMap<>();

    private final Writer out = new Writer();
    private @Nullable Link chosen;
    private @Nullable Link parent;
    private long tryParentAtNs;
    private long earlyBytes;
    private long claimedVersion;
    private long awaitedVersion;
    private long askAtNs;
    private int asks;
    private boolean isAwaited;

    /** The entries that lead from one version to another, as {@link Followers} wrote them. */
    record Batch(Link from, long after, long last, byte[] entries) {
        private static final int OVERHEAD_BYTES = 150;

        int weight() {
            return OVERHEAD_BYTES + entries.length;
        }
    }

    Sources(Role role, Catalog catalog, Collection<Link> links, Consumer<Batch> apply) {
        this.role = role;
        this.catalog = catalog;
        this.links = links;
        this.apply = apply;
    }

    /** The source that sends the entries, as far as is known. */
    @Nullable
    Link chosen() {
        return chosen;
    }

    /** Whether all that the catalog lacks may still be on its way. */
    boolean isWithinGrace() {
        return role != Role.REGISTRY && (catalog.version() >= awaitedVersion || asks == 0);
    }

    void onClaim(Link link, long version) {
        if (Topology.follows(role, link.role())) {
            claimedVersion = Math.max(claimedVersion, version);
        } else if (version > catalog.version() && takesSealed(link)) {
            ask(link); // outside the shared pace, or one cell's false claims would starve every other source
        }
    }

    /** Makes the parent, if it is well, the only source that sends entries. A role with none lets the registry compete again. */
    void prefer(@Nullable Link newParent, long now) {
        tryParentAtNs = newParent == parent ? tryParentAtNs : now;
        boolean wasFedByParent = chosen != null && (chosen.role() == Role.BROKER || chosen == parent);
        parent = newParent;
        if (newParent == null && wasFedByParent && now >= tryParentAtNs) {
            tryParentAtNs = now + TRY_PARENT_EVERY_NS;
            links.stream()
                    .filter(link -> link.role() == Role.REGISTRY && link.leads)
                    .forEach(this::ask);
        }
        if (newParent == null
                || now < tryParentAtNs
                || !catalog.hasCaughtUp()
                || !Answers.isRecent(newParent.answers().silentNs())
                || newParent.touch() == Currency.Touch.NONE) {
            return;
        }
        List<Link> others = links.stream()
                .filter(link -> link != newParent && Topology.follows(role, link.role()) && link.feed().givesEntries)
                .toList();
        if (!others.isEmpty()) {
            tryParentAtNs = now + TRY_PARENT_EVERY_NS;
            ask(newParent);
            chosen = newParent;
            others.forEach(this::dismiss);
        }
    }

    /** Somebody is waiting for what the catalog lacks, so it is asked for now. */
    void hurry() {
        isAwaited = true;
    }

    /** Returns the sender's version. */
    long onEntries(Link link, Reader in) {
        long newest = in.varint();
        long after = in.varint();
        long last = after + in.u16();
        boolean endsBurst = in.bool();
        Batch batch = new Batch(link, after, last, in.raw(in.remaining()));
        long before = catalog.version();
        if (Topology.follows(role, link.role())) {
            take(batch, newest);
        } else if (after <= before && takesSealed(link)) {
            apply.accept(batch);
        }
        takeEarly();
        if (endsBurst && catalog.version() > before) {
            ask(link);
        }
        return newest;
    }

    void takeEarly() {
        while (!early.isEmpty() && early.firstKey() <= catalog.version()) {
            Batch next = early.pollFirstEntry().getValue();
            earlyBytes -= next.weight();
            apply.accept(next);
        }
    }

    /** @param mayAsk false while a whole copy is being fetched */
    long onTick(long now, boolean mayAsk) {
        if (catalog.version() >= awaitedVersion) {
            awaitedVersion = claimedVersion;
            askAtNs = now + GRACE_NS;
            asks = 0;
        }
        if (catalog.version() < awaitedVersion && (now >= askAtNs || (isAwaited && asks == 0))) {
            askInTurn(now, mayAsk);
        }
        isAwaited = false;
        return catalog.version() >= awaitedVersion ? Long.MAX_VALUE : askAtNs;
    }

    private void take(Batch batch, long newest) {
        Link link = batch.from();
        long from = reachedFrom(Math.max(batch.after(), catalog.version()));
        if (from < batch.last()) {
            chosen = link.feed().givesEntries ? link : chosen;
            early.put(from, batch);
            earlyBytes += batch.weight();
            while (earlyBytes > MAX_EARLY_BYTES) {
                earlyBytes -= early.pollLastEntry().getValue().weight();
            }
            if (parent != null && parent == chosen && !link.feed().givesEntries) {
                dismiss(link); // again, since one that is quicker than the parent never brings a second copy
            }
        } else if (from >= newest && chosen != null && link != chosen) {
            dismiss(link);
        }
    }

    private void dismiss(Link link) {
        link.feed().givesEntries = false;
        link.send(CatalogFeed.Kind.WANT_VERSIONS.start(out));
    }

    /** How far the batches at hand lead from a version. */
    private long reachedFrom(long version) {
        long reached = version;
        for (Map.Entry<Long, Batch> next = early.floorEntry(reached);
                next != null && next.getValue().last() > reached;
                next = early.floorEntry(reached)) {
            reached = next.getValue().last();
        }
        return reached;
    }

    /** The nearest source first. It may not hear us, so the others get their turns. */
    private void askInTurn(long now, boolean mayAsk) {
        List<Link> ahead = links.stream()
                .filter(link -> Topology.follows(role, link.role()) && link.isUp())
                .filter(link -> link.catalogVersion() > catalog.version())
                .sorted(Comparator.comparingLong(link -> link.clock().rttNs()))
                .toList();
        claimedVersion = ahead.stream().mapToLong(Link::catalogVersion).reduce(0, Math::max);
        awaitedVersion = Math.min(awaitedVersion, claimedVersion);
        if (!ahead.isEmpty()) {
            Link next = ahead.get(asks++ % ahead.size());
            askAtNs = now + ASK_AGAIN_NS;
            if (mayAsk) {
                ask(next);
                askAtNs += next.clock().rttNs();
            }
        }
    }

    /** Names every gap at once, since one round trip for each would not keep up with a lossy link. */
    private void ask(Link link) {
        CatalogFeed.Kind.WANT_ENTRIES.start(out);
        long after = catalog.version();
        for (Long next = early.higherKey(after);
                next != null && out.length() < Datagram.MAX_MESSAGE_BYTES / 2;
                next = early.higherKey(after)) {
            out.varint(after).varint(next);
            after = reachedFrom(next);
        }
        // What follows a gap in the chosen source's own batches is on its way.
        if (link != chosen || early.isEmpty()) {
            out.varint(after).varint(Long.MAX_VALUE);
        }
        link.feed().givesEntries = true;
        link.send(out);
    }

    private boolean takesSealed(Link link) {
        return Topology.takesSealed(role, link.role()) && catalog.version() > 0;
    }
}
