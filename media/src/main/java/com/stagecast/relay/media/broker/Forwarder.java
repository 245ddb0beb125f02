package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.RemovalChain;
import com.stagecast.relay.media.stream.FrameBatches;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Reads one socket of a broker's speakers. It passes on the audio of open {@link Flow}s, and hands everything else to the hub. */
final class Forwarder implements Machine {
    private static final int HEAD_BYTES = 1 + Long.BYTES;

    final FrameBuffer frame = new FrameBuffer();
    final Writer scratch = new Writer();
    final Hub hub;
    private final Env env;
    private final Lane lane;
    private final Lease lease;
    private final Triage triage;

    private final FrameBatches batches;
    private final Long2ObjectMap<Flow> bySession = new Long2ObjectOpenHashMap<>();
    private final Counter admitted;
    private long leaseAskedNs;
    private long gatherUntilNs;

    /** The broker's first thread. A forwarder calls it on its own, with readers that are only lent. */
    interface Hub {
        /** The flow is that of the session which the datagram names. */
        void onDatagram(@Nullable Flow flow, Address from, Reader whole);

        void onMessage(Connection connection, Address from, Reader whole);

        void onHole(Connection connection, long first, long last);

        long lingerNs();
    }

    /** @param thread for {@link Link#sendBulk} */
    Forwarder(Env env, int thread, Lane lane, Lease lease, RemovalChain removals, Triage triage, Hub hub) {
        this.env = env;
        this.lane = lane;
        this.lease = lease;
        this.triage = triage;
        this.hub = hub;
        batches = new FrameBatches(
                env, this::leaseAskedNs, removals, (link, frames) -> link.sendBulk(thread, env, frames));
        admitted = env.counters().get("frames_admitted_total");
    }

    /** Of the lease under which the present datagram is forwarded. */
    long leaseAskedNs() {
        return leaseAskedNs;
    }

    void add(long session, Flow flow) {
        bySession.put(session, flow);
    }

    void remove(long session) {
        bySession.remove(session);
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        int length = datagram.remaining();
        Flow flow = length > HEAD_BYTES && datagram.u8() == Datagram.SEALED ? bySession.get(datagram.u64()) : null;
        long nowNs = env.nowNs();
        if (nowNs >= gatherUntilNs) {
            gather(nowNs);
        }
        if (flow != null && triage.sheds(flow.patienceNs, nowNs)) {
            flow.onShed(from, nowNs);
        } else if (flow == null || !take(flow, from, datagram, nowNs)) {
            hub.onDatagram(flow, from, datagram.wrap(datagram.array(), length));
        }
    }

    @Override
    public long onTick() {
        return batches.onTick(env.nowNs());
    }

    void send(long room, FrameBuffer admittedFrame, long epoch, Link[] bridges, long nowNs) {
        admitted.increment();
        batches.add(room, admittedFrame.via(lane, epoch), bridges, gatherUntilNs);
    }

    /** Waking costs more than a datagram does. All forwarders wake at the same moments, so the hub wakes once for them all. */
    private void gather(long nowNs) {
        long lingerNs = hub.lingerNs();
        gatherUntilNs = lingerNs == 0 ? nowNs : nowNs - nowNs % lingerNs + lingerNs;
        env.gatherUntil(gatherUntilNs);
    }

    /** Says whether the flow was open, and so has opened the datagram. */
    private boolean take(Flow flow, Address from, Reader datagram, long nowNs) {
        // In this order: a lease that comes after the flow was entered may carry a fence that closes it.
        leaseAskedNs = lease.askedNs();
        if (nowNs >= leaseAskedNs + Timing.BROKER_LEASE_NS || !flow.enter()) {
            return false;
        }
        Reader forHub = null;
        try {
            Reader message = flow.unseal(datagram);
            if (message == null) {
                env.counters().dropped("unknown_session").increment();
            } else {
                int length = message.remaining();
                forHub = flow.forward(message, this, nowNs) ? null : message.wrap(message.array(), length);
            }
        } catch (MalformedException e) {
            env.counters().dropped("malformed").increment();
        } finally {
            flow.leave();
        }
        if (forHub != null) {
            hub.onMessage(flow.connection, from, forHub);
        }
        return true;
    }
}
