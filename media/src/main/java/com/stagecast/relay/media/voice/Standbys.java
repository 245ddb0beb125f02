package com.stagecast.relay.media.voice;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.roster.Roster;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/**
 * The other servers of the cell, as standbys. This server watches them for all its listeners, who can therefore ping
 * their standbys seldom.
 */
final class Standbys {
    private static final int DRAWS = 4;

    /**
     * Each standby that is named costs the cell a handshake, and a lost server leaves twice its listeners without one.
     * So a nearly full server takes this long to name one for all of its own.
     */
    private static final long ALL_AFRESH_NS = 6 * Timing.SECOND;

    /** Few, since the first are named just as the lost server's listeners claim their seats. */
    private static final long AT_ONCE_NS = ALL_AFRESH_NS / 100;

    private static final int FEWEST_LISTENERS = 300;

    private final Counter listeners;
    private final Bundling bundling;
    private final Mesh mesh;
    private final Roster roster;
    private long namedUntilNs;

    Standbys(Mesh mesh, Roster roster, Bundling bundling, Counter listeners) {
        this.listeners = listeners;
        this.bundling = bundling;
        this.mesh = mesh;
        this.roster = roster;
    }

    /** A standby for a listener of the room, if possible not the one to avoid. Null if there is none. */
    Reply.@Nullable Standby choose(long room, String avoid) {
        Node node = roster.peers().standby(room);
        for (int draw = 1; draw < DRAWS && node != null && node.name().equals(avoid); draw++) {
            node = roster.peers().standby(room);
        }
        node = node == null ? unreported() : node;
        Link link = node == null ? null : linkTo(node.name());
        return node == null || link == null || !isFit(link)
                ? null
                : new Reply.Standby(node.name(), node.addressOf(Role.VOICE));
    }

    /** Whether one more listener that has lost its standby may be given another now. A newcomer never waits. */
    boolean mayReplace(long nowNs) {
        if (!bundling.isTight()) {
            return true;
        }
        var pace = new Allowance.Rate(ALL_AFRESH_NS / Math.max(FEWEST_LISTENERS, listeners.value()), AT_ONCE_NS);
        if (pace.isSpent(namedUntilNs, nowNs)) {
            return false;
        }
        namedUntilNs = pace.spend(namedUntilNs, nowNs);
        return true;
    }

    /** A server that has just started reaches its peers before they report to it, and may be about to crash again. */
    private @Nullable Node unreported() {
        return mesh.links(Role.VOICE).stream()
                .filter(link -> isFit(link) && !roster.peers().hasReported(link.node()))
                .findFirst()
                .map(link -> mesh.catalog().node(link.node()))
                .orElse(null);
    }

    @Nullable
    Link linkTo(String server) {
        return mesh.link(server, Role.VOICE);
    }

    boolean isFit(Link link) {
        Node node = mesh.catalog().node(link.node());
        return link.isUp() && node != null && node.drainByMs() == 0;
    }
}
