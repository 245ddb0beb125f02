package com.stagecast.relay.media.voice;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.door.Door;
import com.stagecast.relay.media.roster.Peers;
import com.stagecast.relay.media.roster.Roster;
import com.stagecast.relay.media.roster.Standbys;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;

/**
 * The last hop. It seats listeners, merges each room's two lanes, keeps the last 400 ms, and sends every listener its
 * own datagrams. It also stands by for the listeners of its cell's other servers, and is a door to the cluster.
 */
public final class VoiceServer implements Machine {
    private final Env env;
    private final Mesh mesh;
    private final Roster roster;
    private final Bundling bundling;
    private final FanOut fanOut;
    private final Audiences audiences;
    private final Seats seats;
    private final Admission admission;
    private final Door door;
    private final RemoteListeners remote;
    private final LocalListeners local;
    private long stepAtNs;

    public VoiceServer(NodeContext context) {
        this(context, VoiceOptions.DEFAULT);
    }

    public VoiceServer(NodeContext context, VoiceOptions options) {
        env = context.env();
        mesh = new Mesh(context, Role.VOICE);
        roster = new Roster(context, mesh);
        bundling = new Bundling(env, options);
        fanOut = new FanOut(env, bundling);
        audiences = new Audiences(env, mesh, fanOut, bundling);
        Rules rules = new Rules(mesh.catalog(), context.self());
        seats = new Seats(env, audiences, roster, rules, new Renewals(context, mesh, audiences));
        admission = new Admission(context, mesh.catalog(), roster, rules, seats, fanOut);
        door = new Door(context, mesh, roster.peers());
        remote = new RemoteListeners(context, admission, seats, fanOut, roster.standbys(), door);
        local = new LocalListeners(env, admission, seats);
        mesh.serve(remote);
        mesh.feed().watch(seats::onChange);
    }

    public Mesh mesh() {
        return mesh;
    }

    public Peers peers() {
        return roster.peers();
    }

    public Standbys standbys() {
        return roster.standbys();
    }

    public Door door() {
        return door;
    }

    public Receipts receipts() {
        return seats.renewals.receipts;
    }

    public LocalListeners local() {
        return local;
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        mesh.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        long nowNs = env.nowNs();
        if (nowNs >= stepAtNs) {
            stepAtNs = nowNs + Seats.STEP_NS;
            bundling.adapt(nowNs);
            admission.step(nowNs);
            seats.step(nowNs);
            seats.renewals.step(nowNs);
            remote.step(nowNs);
            roster.setFeedAlive(audiences.isAnyFeedAlive());
            roster.peers().setRoom(fanOut.congestion.isQueued(nowNs) ? 1 : Integer.MAX_VALUE, bundling.isTight());
        }
        long dueNs = Math.min(audiences.onTick(nowNs), Math.min(roster.onTick(), mesh.onTick()));
        // An empty server steps when something else wakes it, as the roster's heartbeat does ten times a second.
        return fanOut.sendSlice() ? nowNs : seats.isEmpty() ? dueNs : Math.min(dueNs, stepAtNs);
    }
}
