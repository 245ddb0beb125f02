package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import org.jspecify.annotations.Nullable;

/** The places that this server has taken on one other, which stands by for that many of its listeners. */
public final class Reservation {
    final Link link;
    final long madeNs;
    Node server;
    int listeners;
    boolean lost;

    /** Whether it is lost only to a drain, and so would still play. */
    boolean drains;

    /** Whether it is among the best that there are: on another machine, and reporting. */
    boolean preferred;

    /** Whether its server has lately said that it serves. */
    boolean live;

    /** Its server's {@link Weight}. */
    int weight = Weight.FULL;

    /** The spares for its listeners, which every ping draws from. Null after any server has changed. */
    @Nullable
    Lots spares;

    private final int session;

    Reservation(Link link, Node server, long nowNs) {
        madeNs = nowNs;
        this.link = link;
        this.server = server;
        session = link.sessions();
    }

    public Node server() {
        return server;
    }

    /** Whether a newcomer might be given this server too, if only for want of a better. */
    public boolean isPreferred() {
        return preferred && !lost; // one that is forgotten is no longer kept up to date
    }

    /** Gives one place back. */
    public void release() {
        listeners--;
    }

    /** A server that has restarted has forgotten its places, and shows it by a new session. */
    boolean isForgotten(Mesh mesh) {
        return link.sessions() != session || mesh.link(link.node(), link.role()) != link;
    }

    /** Takes the latest word on its server, and says whether anything has changed. */
    @SuppressWarnings("ReferenceEquality") // the catalog keeps a node until it changes
    boolean update(@Nullable Node known, boolean isLost, Peers peers) {
        Node current = known == null ? server : known;
        boolean isLive = peers.isLive(link.node());
        int newWeight = peers.weightOf(link.node());
        boolean changed = current != server || isLost != lost || isLive != live || newWeight != weight;
        server = current;
        lost = isLost;
        live = isLive;
        weight = newWeight;
        return changed;
    }

    /** How large this would be with some more listeners, for the size of its server. */
    double shareWith(int more) {
        return (listeners + more) / size();
    }

    /** Its server's seats, by its weight. Never 0, since a slow standby is better than none. */
    double size() {
        return server.seats() * ((double) Math.max(1, weight) / Weight.FULL);
    }
}
