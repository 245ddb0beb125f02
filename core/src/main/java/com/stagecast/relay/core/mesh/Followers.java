package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The sending side of the {@link CatalogFeed}. Followers that want new entries are sent them, and the others only the version. */
final class Followers {
    /** The entries that go with a whole copy. A role that starts reads a history no longer than this instead. */
    private static final int KEPT_IN_COPY = 1 << 10;

    /** More than the busiest registry makes in the longest round trip. */
    private static final int DATAGRAMS_PER_BURST = 256;

    /** Ten times what a datagram costs, so that small pushes take at most a tenth of the thread. */
    private static final long REST_NS_PER_FOLLOWER = 50_000;

    /** Voice servers are many and have audio to send, so they are told of floors in larger batches. */
    private static final long BRIDGE_PUSH_INTERVAL_NS = 20 * Timing.MS;

    /** While only floors change. Any other entry may bar a join, so its version is told at once. */
    private static final long TELL_INTERVAL_NS = 50 * Timing.MS;

    private final Role role;
    private final Catalog catalog;
    private final Collection<Link> links;
    private final EntryLog log;
    private final CopySource copies;
    private final Writer out = new Writer();
    private long pushedVersion;
    private long pushAtNs;
    private long toldVersion;
    private long tellAtNs;

    Followers(Env env, Role role, Catalog catalog, Collection<Link> links) {
        this.role = role;
        this.catalog = catalog;
        this.links = links;
        log = new EntryLog(catalog);
        copies = new CopySource(
                env, () -> new CatalogCopy(catalog.version(), catalog.entries(), log.newest(KEPT_IN_COPY)));
    }

    void onAppended(EntryLog.Item item) {
        log.add(item);
        if (item.floorOf() == 0) {
            tellAtNs = 0;
            pushAtNs = role == Role.BRIDGE ? 0 : pushAtNs;
        }
    }

    /** The whole catalog has been replaced, by one that these entries led to. */
    void onReplaced(List<byte[]> sealedEntries) {
        log.clear();
        sealedEntries.forEach(entry -> log.add(new EntryLog.Item(entry, 0)));
        pushedVersion = catalog.version();
    }

    CopySource copies() {
        return copies;
    }

    /** The message lists spans of versions, each as the version before it and its last. From now on the asker gets new entries too. */
    void onAsk(Link link, Reader in) {
        boolean follows = Topology.follows(link.role(), role);
        if (!follows && !Topology.takesSealed(link.role(), role)) {
            return;
        }
        link.feed().getsEntries = true;
        List<Writer> datagrams = new ArrayList<>();
        while (in.remaining() > 0) {
            long after = in.varint();
            long last = Math.min(in.varint(), catalog.version());
            boolean copyIsQuicker = after == 0 && catalog.version() > KEPT_IN_COPY;
            if (after < log.keptAfter() || copyIsQuicker) {
                if (follows) {
                    copies.offerTo(link);
                }
                return;
            }
            write(after, last, Topology.isFedByBridges(link.role()), link::mayCostAPage, datagrams);
        }
        datagrams.forEach(link::send);
    }

    void tellVersion(Link link) {
        link.send(CatalogFeed.Kind.NEWEST.start(out).varint(catalog.version()));
    }

    long onTick(long now) {
        copies.withdrawIfUnread(now);
        if (pushedVersion != catalog.version()) {
            if (now < pushAtNs) {
                return pushAtNs;
            }
            push(now);
        }
        if (toldVersion != catalog.version()) {
            if (now < tellAtNs) {
                return tellAtNs;
            }
            toldVersion = catalog.version();
            tellAtNs = now + (role == Role.BRIDGE ? Link.PING_INTERVAL_NS : TELL_INTERVAL_NS);
            for (Link link : links) {
                if (!link.isDialed() && Topology.follows(link.role(), role) && !isPushedTo(link)) {
                    tellVersion(link);
                }
            }
        }
        return Long.MAX_VALUE;
    }

    /** One that is not heard could subscribe to no new room. It may still hear us, so it is told that it is behind. */
    private boolean isPushedTo(Link link) {
        return link.feed().getsEntries && Topology.follows(link.role(), role) && link.isUp();
    }

    private void push(long now) {
        List<Link> to = links.stream().filter(this::isPushedTo).toList();
        if (!to.isEmpty()) {
            List<Writer> datagrams = new ArrayList<>();
            write(
                    Math.max(pushedVersion, log.keptAfter()),
                    catalog.version(),
                    role == Role.BRIDGE,
                    () -> true,
                    datagrams);
            to.forEach(link -> datagrams.forEach(link::send));
        }
        pushedVersion = catalog.version();
        pushAtNs = now + (role == Role.BRIDGE ? BRIDGE_PUSH_INTERVAL_NS : REST_NS_PER_FOLLOWER * to.size());
    }

    /** Each datagram: the sender's version, the version before its first entry, how many it has, whether a burst ends with it, and the entries. */
    private void write(long after, long last, boolean brief, BooleanSupplier mayAdd, List<Writer> datagrams) {
        long version = after;
        while (version < last && datagrams.size() < DATAGRAMS_PER_BURST && mayAdd.getAsBoolean()) {
            Writer datagram = CatalogFeed.Kind.ENTRIES
                    .start(new Writer())
                    .varint(catalog.version())
                    .varint(version);
            int room = Datagram.MAX_MESSAGE_BYTES - datagram.length() - Short.BYTES - 1;
            int count = 0;
            int length = 0;
            for (out.clear(); version < last; version++, count++) {
                if (brief) {
                    log.after(version).writeBrief(out);
                } else {
                    out.raw(log.after(version).sealed());
                }
                if (out.length() > room) {
                    break;
                }
                length = out.length();
            }
            datagrams.add(datagram.u16(count)
                    .bool(datagrams.size() == DATAGRAMS_PER_BURST - 1)
                    .raw(out.array(), 0, length));
        }
    }
}
