package com.stagecast.relay.control.registry.fencing;

import com.stagecast.relay.control.registry.log.Proposer;
import com.stagecast.relay.control.registry.state.Command;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Grants leases through the log. A request is answered once a mark that was proposed after it arrived has been
 * applied, so a leader that was paused and replaced can grant none with a stale version.
 */
public final class Leases {
    /** Bounds what leases cost the disks, however many brokers ask. */
    private static final long MARK_INTERVAL_NS = 50 * Timing.MS;

    /** Brokers ask at about the same moment, so the first waits this long for the others. */
    private static final long GATHER_NS = 5 * Timing.MS;

    /** An older request has outlived the lease that it asked for. */
    private static final int MAX_MARKS = (int) (Timing.BROKER_LEASE_NS / MARK_INTERVAL_NS);

    /** A room server asks for each of its cell's bridges. */
    private static final int MAX_REQUESTS_PER_LINK = 16;

    private final Env env;
    private final Catalog catalog;
    private final Proposer proposer;
    private final SequencedMap<Long, Map<Link, List<Long>>> byMark = new LinkedHashMap<>();
    private final Writer out = new Writer();
    private Map<Link, List<Long>> unmarked = new LinkedHashMap<>();
    private long markAtNs;

    public Leases(Env env, Catalog catalog, Proposer proposer) {
        this.env = env;
        this.catalog = catalog;
        this.proposer = proposer;
    }

    public void onRequest(Link from, long nonce) {
        if (unmarked.isEmpty()) {
            markAtNs = Math.max(markAtNs, env.nowNs() + GATHER_NS);
        }
        List<Long> nonces = unmarked.computeIfAbsent(from, _ -> new ArrayList<>());
        if (nonces.size() < MAX_REQUESTS_PER_LINK) {
            nonces.add(nonce);
        } else {
            env.counters().dropped("too_many_lease_requests").increment();
        }
    }

    public void onMark(long mark) {
        Map<Link, List<Long>> requests = byMark.remove(mark);
        if (requests != null) {
            requests.forEach((link, nonces) -> nonces.forEach(
                    nonce -> link.send(new FenceMessage.LeaseGrant(nonce, catalog.version()).write(out))));
        }
    }

    public long onTick(long now) {
        if (unmarked.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (now >= markAtNs) {
            markAtNs = now + MARK_INTERVAL_NS;
            long mark = env.random().nextLong();
            byMark.put(mark, unmarked);
            unmarked = new LinkedHashMap<>();
            proposer.propose(new Command.Mark(mark));
            if (byMark.size() > MAX_MARKS) {
                byMark.pollFirstEntry();
                env.counters().dropped("lease_requests_expired").increment();
            }
            return Long.MAX_VALUE;
        }
        return markAtNs;
    }
}
