package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.media.door.DeadCells;
import com.stagecast.relay.media.reactions.BrokerReactions;
import com.stagecast.relay.media.stream.Forms;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.media.stream.RecordingRelay;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes speakers' frames and sends one copy to each cell that wants them. This is where the floor is enforced: a frame
 * is admitted only from the speaker whose turn it is, only in this broker's {@linkplain Tenures tenure} of the room's slot, and only
 * under a {@link Lease}, which bounds how stale that catalog can be.
 */
public final class Broker implements Machine {
    public static final int MOST_THREADS = Link.BULK_THREADS - 1;

    private static final long LONGEST_QUIET_NS = 100 * Timing.MS;

    private final Env env;
    private final Node self;
    private final Mesh mesh;
    private final Lease lease;
    private final Tenures tenures;
    private final Airtime airtime;
    private final Holdover holdover;
    private final Witness witness;
    private final Filing filing;
    private final Publisher bridges;
    private final BrokerRecordings recordings;
    private final Flows flows;
    private final Stages stages;
    private final BrokerMessages messages;
    private final MixDemand mixes;
    private final FrameBuffer track = new FrameBuffer();
    private final Writer scratch = new Writer();
    private final Speakers speakers;
    private final CensusTaker census;
    private final Detours detours;
    private final BrokerReactions reactions;
    private final Counter admitted;
    private long rollCallAtNs;
    private boolean hasLeft;

    /** @param threads how many read speakers, up to {@link #MOST_THREADS}. With more than one, the hub has another of its own */
    public Broker(NodeContext context, int threads) {
        env = context.env();
        self = context.self();
        mesh = new Mesh(context, Role.BROKER);
        lease = new Lease(env, mesh, self, context.syncedVersion().getAsLong());
        tenures = new Tenures(self, mesh.catalog());
        Holds holds = new Holds(env);
        airtime = new Airtime(env, mesh, lease, holds);
        holdover = new Holdover(env, mesh, self, lease, airtime, holds);
        filing = new Filing(mesh, self);
        CellCopies cells = new CellCopies(context, mesh);
        RoomSizes sizes = new RoomSizes(env, mesh);
        bridges = new Publisher(env, mesh, cells.bookmarks, LONGEST_QUIET_NS, this::liveSlots, lease::askedNs, sizes);
        Microphones microphones = new Microphones(env, mesh, filing, cells);
        recordings = new BrokerRecordings(env, mesh, self, lease, microphones, bridges);
        flows = new Flows(env, threads, mesh, self.lane(), lease, bridges, recordings);
        witness = new Witness(env, mesh.catalog(), airtime, holdover, microphones);
        messages = new BrokerMessages(env, mesh.catalog(), self, lease, tenures, airtime, witness, bridges);
        mixes = new MixDemand(bridges, microphones);
        stages = new Stages(env, mesh.catalog(), microphones);
        speakers = new Speakers(
                context,
                mesh,
                lease,
                airtime,
                microphones,
                sizes,
                flows,
                witness,
                bridges.homecoming(),
                stages,
                mixes,
                recordings,
                new SpeakerMessages(env, mesh.catalog(), airtime, messages),
                new Gate());
        census = new CensusTaker(mesh, airtime, microphones);
        detours = new Detours(mesh, self, microphones, bridges, mixes);
        admitted = env.counters().get("frames_admitted_total");
        bridges.onComplaints(speakers::onComplaint);
        mesh.serve(speakers);
        DeadCells.judge(env, mesh);
        mesh.on(Topic.STREAM, (from, in) -> {
            if (from.role() == Role.BROKER || RecordingRelay.isReports(in)) {
                RecordingRelay.read(from, in, env.nowNs(), recordings);
            } else {
                bridges.onMessage(from, in);
            }
        });
        mesh.on(Topic.FENCE, (from, in) -> FenceMessage.readAll(in, message -> onFence(from, message)));
        reactions = new BrokerReactions(mesh, self, bridges);
        mesh.on(Topic.REACTIONS, reactions::onMessage);
        mesh.on(Topic.MESSAGES, new BackendIntake(env, mesh, messages)::onMessage);
        mesh.on(Topic.CENSUS, census::onMessage);
    }

    public Mesh mesh() {
        return mesh;
    }

    /** Just before the process exits: it airs no more, and tells recorders so, who then need no witness for it. */
    public void leave() {
        hasLeft = true;
        flows.closeAll();
        recordings.leave();
    }

    public MixDemand mixDemand() {
        return mixes;
    }

    public Catalog catalog() {
        return mesh.catalog();
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        flows.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        witness.onTick();
        long askAtNs = Math.min(holdover.onTick(), messages.onTick());
        askAtNs = Math.min(askAtNs, reactions.onTick(env.nowNs()));

        if (env.nowNs() >= rollCallAtNs) { // the pulses bring a tick often enough
            rollCallAtNs = env.nowNs() + SpeakerState.ROLL_CALL_NS;
            speakers.collect();
            mixes.onRollCall();
            Surveyor.report(mesh, self);
            detours.onRollCall();
            recordings.onRollCall();
            census.call(env.nowNs(), speakers.connections(), bridges::vouchForSpeaker);
        }
        detours.flush();
        recordings.onTick();
        long nextNs = Math.min(Math.min(bridges.onTick(), lease.onTick()), Math.min(speakers.onTick(), mesh.onTick()));
        return Math.min(Math.min(askAtNs, nextNs), Math.min(flows.onTick(), filing.onTick(env.nowNs())));
    }

    private boolean admit(long roomId, String speaker, FrameBuffer frame, long forVoice) {
        long now = env.nowNs();
        Room room = mesh.catalog().room(roomId);
        // A stage is recorded from its tracks, and not from its mix.
        RecordedRoom recorded = speaker.equals(Names.STAGE) ? null : recordings.of(roomId);
        if (room == null) {
            return refuseAsFenced(recorded, speaker, frame);
        }
        Leeway.give(frame, Leeway.wantedNs(bridges.subscribers(roomId)), lease.askedNs());
        Tenures.Tenure tenure = tenures.admit(room, frame, now);
        if (tenure == null || hasLeft) {
            return refuse("not_our_slot");
        }
        Stage.Voice voice = room.stage().voice(speaker);
        long mixedUnder = voice != null && voice.grant() == frame.grant() ? airtime.floorGrantFor(room, voice) : 0;
        if (mixedUnder == 0 && !airtime.admit(room, tenure.epoch, speaker, frame)) {
            return refuseAsFenced(recorded, speaker, frame);
        }
        if (!lease.isHeld(now)) {
            return refuse("no_lease");
        }
        if (frame.isTooOld(now)) {
            return refuse("too_old");
        }
        if (voice != null && mixedUnder != 0) {
            stages.toMixers(room, voice, mixedUnder, frame);

            if (recorded != null || (bridges.forms(roomId) & Forms.TRACKS) != 0 || !mixes.isMixed(room)) {
                publishTrack(room, new TrackLabel(voice, mixedUnder), tenure, frame, recorded);
            }
            return true;
        }
        witness.onAdmitted(roomId, frame.silentAtNs());
        tenure.onAdmitted(frame.silentAtNs());
        if (forVoice != Uplinks.FOR_LISTENERS) {
            stages.toVoice(room, forVoice, frame);
            return true;
        }
        admitted.increment();
        if (recorded != null) {
            recorded.onAiring(speaker, frame);
        }
        bridges.publish(
                roomId,
                frame.via(self.lane(), tenures.epochOf(room, tenure)).asMix(speaker.equals(Names.STAGE)),
                !room.isMain());
        return true;
    }

    /** A track's frame is the stage's, so a hand-off cuts its life and a barrier waits for it as for any holder's. */
    private void publishTrack(
            Room room, TrackLabel label, Tenures.Tenure tenure, FrameBuffer spoken, @Nullable RecordedRoom recorded) {
        track.set(spoken).under(label.floorGrant()).setLeeway(spoken.leewayNs());
        if (airtime.admit(room, tenure.epoch, Names.STAGE, track)) {
            witness.onAdmitted(room.id(), track.silentAtNs());
            tenure.onAdmitted(track.silentAtNs());
            admitted.increment();
            label.put(track, scratch);
            if (recorded != null) {
                recorded.onAiring(label.voice().participant(), track);
            }
            bridges.publish(room.id(), track.via(self.lane(), tenures.epochOf(room, tenure)), !room.isMain());
        } else if (recorded != null) {
            recorded.onRefused(label.voice().participant(), spoken);
        }
    }

    private boolean refuseAsFenced(@Nullable RecordedRoom recorded, String speaker, FrameBuffer frame) {
        if (recorded != null) {
            recorded.onRefused(speaker, frame);
        }
        return refuse("fenced");
    }

    private boolean refuse(String reason) {
        env.counters().dropped(reason).increment();
        return false;
    }

    private boolean holds(Slot slot) {
        return slot.isHeldBy(self.name());
    }

    private IntCollection liveSlots() {
        IntCollection live = new IntArrayList();
        if (lease.isHeld(env.nowNs())) {
            mesh.catalog().slots().stream().filter(this::holds).forEach(slot -> live.add(slot.id()));
        }
        return live;
    }

    private void onFence(Link from, FenceMessage message) {
        switch (message) {
            case FenceMessage.LeaseGrant word when from.role() == Role.BROKER -> lease.onOtherLanesWord(from, word);
            case FenceMessage.LeaseRequest(long nonce)
            when from.role() == Role.BROKER -> lease.vouchToOtherLane(from, nonce);
            case FenceMessage.LeaseGrant grant -> lease.onGrant(from, grant);
            case FenceMessage.Countdown countdown when from.role() == Role.REGISTRY -> airtime.onCountdown(countdown);
            case FenceMessage.Settled word when from.role() != Role.BRIDGE -> witness.onSettled(from, word);
            case FenceMessage.Settle settle
            when from.role() != Role.BRIDGE -> {
                mesh.feed().onClaim(from, settle.scheduledBy());
                witness.onSettle(from, settle);
            }
            case FenceMessage.Vote vote when from.role() == Role.BRIDGE -> lease.onVote(from, vote);
            case FenceMessage.LeaseRequest(long nonce) when from.role() == Role.BRIDGE -> lease.vouch(from, nonce);
            case FenceMessage.Query query
            when from.role() == Role.REGISTRY -> {
                mesh.feed().onClaim(from, query.version());
                witness.onQuery(from, query);
            }
            case FenceMessage.Close close
            when from.role() == Role.REGISTRY -> {
                mesh.feed().onClaim(from, close.version());
                witness.onClose(from, close);
            }
            default -> throw new MalformedException("not a message for a broker");
        }
    }

    private final class Gate implements Uplinks.Gate {
        @Override
        public boolean admit(long room, String speaker, FrameBuffer frame, long forVoice) {
            return Broker.this.admit(room, speaker, frame, forVoice);
        }

        /** Not while admission depends on the time, as under a notice, nor on a stage that is mixed or recorded. A main room's frames go on the link's first session, which is the hub's. */
        @Override
        public void offerFlow(Connection connection, FrameBuffer frame) {
            Room room = Objects.requireNonNull(mesh.catalog().room(connection.microphone.room));
            Slot slot = Objects.requireNonNull(mesh.catalog().slot(room.slot(self.lane())));
            Stage.Voice voice = room.stage().voice(connection.microphone.speaker);
            RecordedRoom recorded = recordings.of(room.id());
            boolean isSteady = room.stage().isEmpty()
                    ? recorded == null || !recorded.isOpening()
                    : voice != null && !mixes.isMixed(room) && recorded == null;
            if (holds(slot) && !room.moves().isUnderWay() && !room.notice().isGiven() && isSteady && !room.isMain()) {
                Tenures.Tenure tenure = Objects.requireNonNull(tenures.admit(room, frame, env.nowNs()));
                flows.open(connection.flow, room, voice, tenure, tenures.epochOf(room, tenure));
            }
        }
    }
}
