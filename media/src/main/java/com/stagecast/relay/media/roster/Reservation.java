package com.stagecast.relay.media.roster;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;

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

    /** How large this would be with some more listeners, for the size of its server. */
    double shareWith(int more) {
        return (double) (listeners + more) / server.seats();
    }
}
