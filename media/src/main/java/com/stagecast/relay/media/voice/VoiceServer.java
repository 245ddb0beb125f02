package com.stagecast.relay.media.voice;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.door.Door;
import com.stagecast.relay.media.roll.Absences;
import com.stagecast.relay.media.roster.Peers;
import com.stagecast.relay.media.roster.Roster;
import com.stagecast.relay.media.roster.Standbys;
import com.stagecast.relay.media.voice.admission.Admission;
import com.stagecast.relay.media.voice.credential.Credentials;
import com.stagecast.relay.media.voice.credential.Receipts;
import com.stagecast.relay.media.voice.delivery.Broadcast;
import com.stagecast.relay.media.voice.delivery.FanOut;
import com.stagecast.relay.media.voice.delivery.Wards;
import com.stagecast.relay.media.voice.load.Headroom;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.media.voice.load.Panel;
import com.stagecast.relay.media.voice.load.ThreadPace;
import com.stagecast.relay.media.voice.local.LocalListeners;
import com.stagecast.relay.media.voice.remote.RemoteListeners;
import com.stagecast.relay.media.voice.room.Audiences;
import com.stagecast.relay.media.voice.room.DeadAir;
import com.stagecast.relay.media.voice.room.Egress;
import com.stagecast.relay.media.voice.seat.Round;
import com.stagecast.relay.media.voice.seat.Rules;
import com.stagecast.relay.media.voice.seat.Seat;
import com.stagecast.relay.media.voice.seat.Seats;
import com.stagecast.relay.media.vote.Second;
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
    private final Absences absences;
    private final Pace pace;
    private final Headroom headroom;
    private final Panel panel;
    private final FanOut fanOut;
    private final ThreadPace threadPace;
    private final Audiences audiences;
    private final Seats seats;
    private final Round round;
    private final DeadAir deadAir;
    private final Admission admission;
    private final Door door;
    private final RemoteListeners remote;
    private final LocalListeners local;
    private final Egress egress;
    private final Second second;
    private long stepAtNs;

    public VoiceServer(NodeContext context) {
        this(context, VoiceOptions.DEFAULT);
    }

    public VoiceServer(NodeContext context, VoiceOptions options) {
        env = context.env();
        mesh = new Mesh(context, Role.VOICE);
        roster = new Roster(context, mesh);
        absences = new Absences(env, mesh, context.self().name());
        roster.standbys().setSuspects(absences::isGone);
        pace = new Pace(env.counters(), options.framesPerDatagram());
        headroom = new Headroom(pace);
        panel = new Panel(env.random());
        fanOut = new FanOut(env, pace);
        threadPace = new ThreadPace(pace);
        audiences = new Audiences(env, mesh, fanOut, new Wards(env, absences));
        Rules rules = new Rules(mesh.catalog(), mesh.clock(), context.self());
        seats = new Seats(env, audiences, roster, rules, new Credentials(context, mesh));
        round = new Round(env, seats, rules);
        deadAir = new DeadAir(env.counters(), audiences, roster.peers());
        admission = new Admission(context, mesh.catalog(), roster, rules, seats, pace, headroom);
        door = new Door(context, mesh, roster.peers());
        remote = new RemoteListeners(env, mesh.catalog(), admission, seats, pace, panel, door);
        local = new LocalListeners(env, admission, seats, rules);
        egress = new Egress(env.counters(), audiences, roster.peers(), mesh.catalog());
        second = new Second(env, mesh, context.self());
        mesh.serve(remote);
        mesh.feed().watch(round::onChange);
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

    public Absences absences() {
        return absences;
    }

    public Pace pace() {
        return pace;
    }

    public Door door() {
        return door;
    }

    public Receipts receipts() {
        return seats.credentials.receipts;
    }

    public ThreadPace threadPace() {
        return threadPace;
    }

    public LocalListeners local() {
        return local;
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        pace.share.onReceived();
        mesh.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        long nowNs = env.nowNs();
        if (nowNs >= stepAtNs) {
            stepAtNs = nowNs + Pace.STEP_NS;
            step(nowNs);
        }
        absences.onTick(nowNs);
        long dueNs = Math.min(audiences.onTick(nowNs), Math.min(roster.onTick(), mesh.onTick()));
        dueNs = Math.min(dueNs, second.onTick());
        boolean hasMore = fanOut.sendSlice(seats.table.count(Seat.State.SEATED));
        // An empty server steps when something else wakes it, as the roster's heartbeat does ten times a second.
        return hasMore ? nowNs : seats.table.isEmpty() ? dueNs : Math.min(dueNs, stepAtNs);
    }

    private void step(long nowNs) {
        int seated = seats.table.count(Seat.State.SEATED);
        double growth = 1 + Math.min(1, (double) roster.peers().inheritance() / Math.max(1, seated));
        pace.share.onOwed(seated / pace.framesPerDatagram());
        pace.onWait(absences.readDelayNs() - Broadcast.GRACE_NS);
        pace.adapt(Math.max(env.load(), threadPace.load(nowNs)), panel.sharedNs(), nowNs);
        headroom.step(seated, seats.table.count(Seat.State.JOINING), growth, nowNs);
        admission.step(nowNs);
        deadAir.step(nowNs);
        round.step(nowNs);
        seats.credentials.step(nowNs);
        remote.step(nowNs);
        pace.onQueueOfAll(
                panel.sharedNs(seats.table.reporters() + seats.table.strained(), seats.table.count(Seat.State.SEATED)));
        egress.step(nowNs);
        boolean fed = audiences.isAnyFeedAlive();
        roster.setFeedAlive(fed);
        // One that is cut off loses its peers one by one, and would send all its listeners to shake hands with the
        // rest.
        roster.peers().setRoom(headroom.isFull() ? 0 : Integer.MAX_VALUE, pace.isTight() || pace.isCongested() || !fed);
        roster.peers().setOverworked(headroom.lacksTimeFor(growth));
        boolean hasListeners = seated + seats.table.count(Seat.State.STANDING_BY) > 0;
        absences.state(
                hasListeners || roster.peers().anyListeners(),
                fed,
                pace.lagNs(),
                pace.cycle() * Pace.USUAL_FRAME_NS + Broadcast.GRACE_NS);
    }
}
