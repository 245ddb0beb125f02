package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Tagged;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Decides whether a role's catalog has caught up. It has once it holds all that its sources claim, and one of them has
 * caught up itself; the registry's leader is where that begins. A role that loses its sources stays as it was, since
 * audio goes on without the registry.
 */
final class Currency {
    /** How long a role that had caught up may take over one claim: a few lost datagrams on the longest path. */
    private static final long LAG_NS = Timing.SECOND;

    private final Role role;
    private final Catalog catalog;
    private final Collection<Link> links;
    private final Counter gauge;
    private final Queue<Waiter> waiters = new ArrayDeque<>();
    private boolean leads;
    private boolean news;
    private long dueVersion;
    private long dueAtNs;
    private boolean dueIsVouched;
    private long inTouchUntilNs;

    /** How near a role is to the registry's leader, which alone knows that there is no newer version. */
    enum Touch implements Tagged {
        NONE(0),
        /** Through sources that are all heard now, and lack nothing that they know of. */
        HEARS(1),
        LEADS(2);

        private final int tag;

        Touch(int tag) {
            this.tag = tag;
        }

        @Override
        public int tag() {
            return tag;
        }
    }

    private record Waiter(long version, Consumer<Boolean> done) {}

    Currency(Env env, Role role, Catalog catalog, Collection<Link> links) {
        this.role = role;
        this.catalog = catalog;
        this.links = links;
        gauge = env.counters().get(CatalogFeed.CAUGHT_UP_GAUGE);
        catalog.setCatchingUp(true);
    }

    void setLeads(boolean leading) {
        leads = leading;
        news = true;
    }

    /** @param isOverdue whether the catalog has lacked a version for longer than entries take to come */
    Touch touch(boolean isOverdue) {
        return leads ? Touch.LEADS : catalog.isInTouch() && !isOverdue ? Touch.HEARS : Touch.NONE;
    }

    /** Notes that the catalog or a neighbour's claim has changed. */
    void onNews() {
        news = true;
    }

    private boolean isSource(Link link) {
        return role == Role.REGISTRY ? link.role() == Role.REGISTRY : Topology.follows(role, link.role());
    }

    void whenCurrent(long now, Consumer<Boolean> done) {
        review(now);
        waiters.add(new Waiter(catalog.heardOfVersion(), done));
        answerWaiters(now);
    }

    void onTick(long now) {
        review(now);
        catalog.setInTouch(leads || now < inTouchUntilNs);
        answerWaiters(now);
    }

    private void answerWaiters(long now) {
        while (!waiters.isEmpty()) {
            boolean isCurrent = catalog.version() >= Math.min(waiters.element().version(), catalog.heardOfVersion());
            if (!isCurrent && now < dueAtNs) {
                return;
            }
            waiters.remove().done().accept(isCurrent);
        }
    }

    private void review(long now) {
        if (!news) {
            return;
        }
        news = false;
        long claimed = 0;
        boolean vouched = leads;
        inTouchUntilNs = Long.MIN_VALUE;
        for (Link link : links) {
            if (isSource(link) && link.isUp()) {
                claimed = Math.max(claimed, link.newestVersion());
                vouched |= link.hasCaughtUp();
                link.onOwnVersion(catalog.version());
                // Between equals only the leader's own word counts, or hearsay would go round in a circle.
                if (link.touch() == Touch.LEADS || (link.touch() == Touch.HEARS && link.role() != role)) {
                    inTouchUntilNs = Math.max(inTouchUntilNs, now + Link.DOWN_AFTER_NS - link.silentNs());
                }
            }
        }
        catalog.setHeardOfVersion(claimed);
        long version = catalog.version();
        boolean keepsPace = false;
        if (version >= Math.min(dueVersion, claimed)) {
            // A member's entries come through its disk, so under steady writes a slow one never has the newest.
            keepsPace = role == Role.REGISTRY && dueIsVouched && now < dueAtNs;
            dueIsVouched = vouched;
            dueVersion = claimed;
            dueAtNs = now + LAG_NS;
        }
        boolean caughtUp = catalog.hasCaughtUp() ? now < dueAtNs : vouched && (version >= claimed || keepsPace);
        catalog.setCatchingUp(!caughtUp);
        gauge.set(catalog.hasCaughtUp() ? 1 : 0);
    }
}
