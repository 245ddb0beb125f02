package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.time.SleepWatch;
import com.stagecast.relay.protocol.time.WallCredit;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;

/**
 * Checks the assumption that servers' wall clocks agree, and tells operators when they do not. A long round trip hides a
 * skew of its own size, so each role also asks whether its near neighbours outvote its clock, and tells the far ones.
 */
public final class WallClocks {
    /** By then every neighbour that is up has answered again. */
    private static final long NEW_VOTE_NS = Link.DOWN_AFTER_NS;

    private final Env env;
    private final Node self;
    private final Collection<Link> links;
    private final long startedNs;
    private final Counter skewMs;
    private final Counter distrusted;
    private final SleepWatch steps;
    private long votedAgainAtNs = Long.MIN_VALUE;
    private boolean trusted = true;

    /** The most credit that a voice server or a recorder behind this role has use for. */
    private long onwardCreditNs;

    WallClocks(Env env, Node self, Collection<Link> links) {
        this.env = env;
        this.self = self;
        this.links = links;
        startedNs = env.nowNs();
        steps = new SleepWatch(env);
        skewMs = env.counters().get("wall_clock_skew_ms");
        distrusted = env.counters().get("wall_clock_distrusted");
    }

    /** Whether this host's wall clock may be used to date frames. A vote on it says nothing once it has been set. */
    public boolean isOwnTrusted() {
        if (steps.hasStepped()) {
            trusted = false;
            votedAgainAtNs = env.nowNs() + NEW_VOTE_NS;
        }
        return trusted;
    }

    /** Appends our clocks to the answer to a ping. The wall clock is read first, so a stall between the two costs credit. */
    Writer tell(Writer out) {
        out.varint(onwardCreditNs / Timing.MS);
        return out.u64(startedNs).u64(env.wallMs()).varint(env.nowNs() / 1000).bool(isOwnTrusted());
    }

    void onAnswer(Link from, long askedNs, Reader in) {
        from.onOnwardCredit(in.count() * Timing.MS);
        long run = in.u64();
        long peerWallMs = in.u64();
        long peerUs = in.varint();
        from.onClocks(askedNs, run, peerUs, peerWallMs, in.bool() && isOwnTrusted());
    }

    /** Each node that can tell has a vote, this one included. Another cell has one in all, so that none can outvote us alone. */
    void review() {
        Set<String> inStep = new HashSet<>(Set.of(self.name()));
        Set<String> skewed = new HashSet<>();
        long worstNs = 0;
        onwardCreditNs = 0;
        for (Link link : links) {
            if (!link.isUp()) {
                continue;
            }
            WallCredit wall = link.wall();
            String voter = link.cell().isEmpty() || link.cell().equals(self.cell()) ? link.node() : link.cell();
            if (wall.isSurelySkewed()) {
                skewed.add(voter);
            } else if (wall.isSurelyInStep()) {
                inStep.add(voter);
            }
            worstNs = Math.max(worstNs, Math.abs(wall.skewNs()));
            if (Topology.isFedByBridges(link.role())) {
                onwardCreditNs = Math.max(onwardCreditNs, wall.mostCreditNs());
            }
        }
        boolean outvoted = skewed.size() > inStep.size();
        trusted = !outvoted && env.nowNs() >= votedAgainAtNs;
        distrusted.set(outvoted ? 1 : 0);
        skewMs.set(worstNs / Timing.MS);
    }
}
