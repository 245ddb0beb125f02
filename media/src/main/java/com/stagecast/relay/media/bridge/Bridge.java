package com.stagecast.relay.media.bridge;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.census.Census;
import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.media.door.DeadCells;
import com.stagecast.relay.media.reactions.BridgeReactions;
import com.stagecast.relay.media.recording.RecordingSink;
import com.stagecast.relay.media.roll.RollCall;
import com.stagecast.relay.media.stream.Bookmarks;
import com.stagecast.relay.media.stream.CellFeed;
import com.stagecast.relay.media.stream.FrameSink;
import com.stagecast.relay.media.stream.MessageSink;
import com.stagecast.relay.media.stream.Publisher;
import com.stagecast.relay.media.stream.Subscriber;
import com.stagecast.relay.media.vote.Teller;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Steering;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cell's way in for one lane. It pulls one copy of each room that the cell's voice servers want from that room's broker,
 * and votes on the brokers' leases. It stores nothing, so a restarted bridge refills itself from its subscribers.
 */
public final class Bridge implements Machine, FrameSink {
    private static final long BROKER_DEAD_AFTER_NS = 450 * Timing.MS;

    /** A bridge that cannot keep up passes some of the standard rooms' frames in time, rather than all of them too late. */
    private static final long SHED_AFTER_NS = 150 * Timing.MS;

    private final Env env;
    private final Node self;
    private final Mesh mesh;
    private final Subscriber brokers;
    private final Publisher voiceServers;
    private final BridgeRecordings recordings;
    private final BridgeMessages messages;
    private final Teller teller;
    private final RollCall rollCall;
    private final DeadCells.Reporter deadCells;
    private final Long2ObjectMap<Newest> newestByRoom = new Long2ObjectOpenHashMap<>();
    private long censusAtNs;

    /** The highest epochs that a room's frames have shown. Anything lower has been fenced. */
    private static final class Newest {
        long grant;
        long brokerEpoch;
    }

    public Bridge(NodeContext context) {
        env = context.env();
        env.readNodesFirst(); // the other socket gets the standard rooms' frames
        self = context.self();
        mesh = new Mesh(context, Role.BRIDGE);
        Bookmarks bookmarks = new Bookmarks(mesh);
        brokers = new Subscriber(env, mesh, bookmarks, Role.BROKER, self.lane(), this::brokerOf, this);
        voiceServers = new Publisher(
                env,
                mesh,
                bookmarks,
                CellFeed.LONGEST_QUIET_NS,
                this::liveSlots,
                () -> Publisher.NO_LEASE,
                this::onDemand);
        voiceServers.onComplaints(brokers::complain);
        voiceServers.onNewForm(brokers::askAgain);
        recordings = new BridgeRecordings(env, mesh, self, voiceServers);
        messages = new BridgeMessages(voiceServers);
        teller = new Teller(env, mesh, self);
        rollCall = new RollCall(env);
        deadCells = new DeadCells.Reporter(env, mesh);
        mesh.on(Topic.REACTIONS, new BridgeReactions(mesh.catalog(), this::brokerOf, voiceServers));
        mesh.on(Topic.ROLL, rollCall::onAnswer);

        mesh.on(Topic.FENCE, teller::onMessage);
        mesh.on(Topic.DIRECTORY, this::onMissing);
        mesh.on(Topic.STREAM, (from, message) -> {
            if (from.role() == Role.BROKER) {
                brokers.onMessage(from, message);
            } else {
                voiceServers.onMessage(from, message);
            }
        });
    }

    public Mesh mesh() {
        return mesh;
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        if (env.waitedNs() > SHED_AFTER_NS && Steering.socketOf(datagram, 1) != Steering.NODES) {
            env.counters().dropped("bridge_behind").increment();
        } else {
            mesh.onDatagram(from, datagram);
        }
    }

    @Override
    public long onTick() {
        if (env.nowNs() >= censusAtNs) { // the mesh's pings bring a tick often enough
            censusAtNs = env.nowNs() + SpeakerState.ROLL_CALL_NS;
            takeCensus();
            recordings.onRollCall();
        }
        recordings.onTick();
        long audioNs = Math.min(brokers.onTick(), voiceServers.onTick()); // the first may pass frames to the second
        long callsNs = Math.min(rollCall.onTick(), deadCells.onTick());
        return Math.min(Math.min(audioNs, callsNs), Math.min(teller.onTick(), mesh.onTick()));
    }

    @Override
    public RecordingSink recordings() {
        return recordings;
    }

    @Override
    public MessageSink messages() {
        return messages;
    }

    @Override
    public void onSpeakerPresent(long room, Lane lane) {
        voiceServers.vouchForSpeaker(room);
    }

    @Override
    public int listeners(long room) {
        return voiceServers.listeners(room);
    }

    @Override
    public int forms(long room) {
        return voiceServers.forms(room);
    }

    @Override
    public boolean takesTracks() {
        return true;
    }

    @Override
    public void onFrame(long room, FrameBuffer frame) {
        Newest newest = newestByRoom.get(room);
        if (newest == null || frame.grant() < newest.grant || frame.brokerEpoch() < newest.brokerEpoch) {
            env.counters().dropped("fenced").increment();
            return;
        }
        newest.brokerEpoch = frame.brokerEpoch();
        if (!Track.is(frame.grant())) {
            newest.grant = frame.grant();
        }
        recordings.onPassed(frame);
        voiceServers.publish(room, frame, false);
    }

    /** So that operators see the cell's servers while its directory is away. */
    private void takeCensus() {
        Census census = new Census(mesh.links(Role.BROKER));
        census.node(self.name());
        Stream.of(Role.VOICE, Role.RECORDER)
                .flatMap(role -> mesh.links(role).stream())
                .filter(Link::isUp)
                .forEach(link -> census.node(link.node()));
        census.finish();
    }

    /** A voice server that its directory does not hear is not dead while it gets audio from here. */
    private void onMissing(Link from, Reader in) {
        if (from.role() != Role.DIRECTORY
                || !(DirectoryMessage.read(in) instanceof DirectoryMessage.Missing(String server))) {
            throw new MalformedException("not a directory's question for a bridge");
        }
        Link link = mesh.link(server, Role.VOICE);
        boolean isHeard = link != null && link.isUp();
        from.send(new DirectoryMessage.Sighting(server, isHeard, isHeard).write(new Writer()));
    }

    private void onDemand(long room, boolean wanted) {
        messages.onDemand(room, wanted);
        if (wanted) {
            newestByRoom.put(room, new Newest());
            brokers.want(room);
        } else {
            newestByRoom.remove(room);
            brokers.drop(room);
        }
    }

    private @Nullable Link brokerOf(Room room) {
        Slot slot = mesh.catalog().slot(room.slot(self.lane()));
        return slot == null ? null : mesh.link(slot.broker(), Role.BROKER);
    }

    private IntCollection liveSlots() {
        IntCollection live = new IntArrayList();
        for (Slot slot : mesh.catalog().slots()) {
            Link broker = mesh.link(slot.broker(), Role.BROKER);
            // Joins wait for this word, so it must not overtake the end of their room.
            if (broker != null && broker.isInStep() && brokers.isAlive(broker, slot.id(), BROKER_DEAD_AFTER_NS)) {
                live.add(slot.id());
            }
        }
        return live;
    }
}
