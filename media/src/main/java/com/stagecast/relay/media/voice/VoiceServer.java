package com.stagecast.relay.media.voice;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.admit.QueueState;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.door.Door;
import com.stagecast.relay.media.reactions.ServerReactions;
import com.stagecast.relay.media.roll.Absences;
import com.stagecast.relay.media.roll.Patience;
import com.stagecast.relay.media.roster.Peers;
import com.stagecast.relay.media.roster.Roster;
import com.stagecast.relay.media.roster.Standbys;
import com.stagecast.relay.media.voice.admission.Admission;
import com.stagecast.relay.media.voice.credential.Credentials;
import com.stagecast.relay.media.voice.credential.Receipts;
import com.stagecast.relay.media.voice.delivery.Schedule;
import com.stagecast.relay.media.voice.delivery.Sender;
import com.stagecast.relay.media.voice.load.Grayness;
import com.stagecast.relay.media.voice.load.Lateness;
import com.stagecast.relay.media.voice.load.Outlook;
import com.stagecast.relay.media.voice.load.OwnLink;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.media.voice.load.PacketBudget;
import com.stagecast.relay.media.voice.load.Strain;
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
import com.stagecast.relay.media.voice.shard.Connections;
import com.stagecast.relay.media.voice.shard.Hub;
import com.stagecast.relay.media.voice.shard.Shard;
import com.stagecast.relay.media.voice.shard.Shards;
import com.stagecast.relay.media.vote.Second;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.env.Mailbox;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * The last hop. It seats listeners, merges each room's two lanes, keeps the last 400 ms, and sends every listener its
 * own datagrams. It also stands by for the listeners of its cell's other servers, and is a door to the cluster.
 *
 * <p>This machine is the <i>hub</i>, which decides. Each {@link Shard} does the work for its share of the native listeners,
 * on a thread of its own. A server with one thread has no shards, and the hub does that work too.
 */
public final class VoiceServer implements Machine {
    /** A queue of joins that is this long keeps the workers busy until more connections have been made. */
    private static final long ENOUGH_WAITING_NS = 200 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final Roster roster;
    private final Absences absences;
    private final Sender sender;
    private final PacketBudget packets;
    private final Grayness grayness;
    private final Lateness lateness = new Lateness();
    private final ThreadPace threadPace;
    private final Audiences audiences;
    private final ServerReactions reactions;
    private final Seats seats;
    private final Round round;
    private final DeadAir deadAir;
    private final Admission admission;
    private final Door door;
    private final Connections connections;
    private final Shards shards;
    private final Counter framesPerDatagram;
    private final LocalListeners local;
    private final Egress egress;
    private final Second second;
    private OwnLink link = OwnLink.CALM;
    private boolean isQueueShared; // with the standbys, so that their cover would only add to it
    private long stepAtNs;
    private volatile boolean isPressed;

    public VoiceServer(NodeContext context) {
        this(context, VoiceOptions.DEFAULT);
    }

    public VoiceServer(NodeContext context, VoiceOptions options) {
        env = context.env();
        mesh = new Mesh(context, Role.VOICE);
        roster = new Roster(context, mesh);
        absences = new Absences(env, mesh, context.self().name());
        roster.standbys().setSuspects(absences::isGone);
        sender = new Sender(env, options.framesPerDatagram());
        framesPerDatagram = env.counters().get("frames_per_datagram");
        packets = options.packets();
        grayness = new Grayness(env.counters());
        threadPace = new ThreadPace(sender.pace);
        audiences = new Audiences(env, mesh, sender, roster::maySeatsBeLost);
        Rules rules = new Rules(mesh.catalog(), mesh.clock(), context.self());
        reactions = new ServerReactions(env, mesh, audiences::onReactions);
        seats = new Seats(env, mesh, reactions, audiences, roster, rules, new Credentials(context, mesh));
        round = new Round(env, seats, rules);
        deadAir = new DeadAir(env.counters(), audiences, roster.peers(), mesh.catalog());
        admission = new Admission(context, mesh, roster, rules, seats, sender.pace, sender.headroom);
        door = new Door(context, mesh, roster.peers(), roster::isFull);
        Function<Shard.Way, Hub> hub = way -> new RemoteListeners(env, admission, seats, door, way);
        Shard.Way direct = new Shard.Way(Mailbox.DIRECT, null, mesh::onDatagram);
        connections = new Connections(env, sender.pace, admission.gate(), hub.apply(direct), Mailbox.DIRECT);
        shards = new Shards(
                threads(options.shards()), thread -> new Shard(thread, env, mesh, options.framesPerDatagram(), hub));
        local = new LocalListeners(env, admission, seats, rules);
        egress = new Egress(env.counters(), audiences, roster.peers(), mesh.catalog());
        second = new Second(env, mesh, context.self());
        absences.watch(sender.wards);
        absences.watch(shards);
        mesh.serve(connections);
        seats.survey.answerDirectories(mesh);
        mesh.feed().watch(round::onChange);
        mesh.feed().watch(change -> {
            if (change.touchesNodes()) {
                nameServers();
            }
        });
        nameServers();
    }

    private List<Env.Branch> threads(int count) {
        if (count > 1) {
            return env.branch(count);
        }
        env.readNodesFirst();
        return List.of();
    }

    private void nameServers() {
        List<String> names =
                mesh.catalog().nodes(Role.VOICE).stream().map(Node::name).toList();
        connections.setServers(names);
        shards.sendServers(names);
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

    /** See {@link Roster#setPartners}. */
    public void setPartners(Set<String> servers) {
        roster.setPartners(servers);
    }

    public Absences absences() {
        return absences;
    }

    public Pace pace() {
        return sender.pace;
    }

    public Door door() {
        return door;
    }

    public Receipts receipts() {
        return seats.credentials.receipts;
    }

    /**
     * For any thread: whether a newcomer would now wait, or be refused, for lack of time. A browser pays for its TLS before it can
     * be told so, and a crowd that does takes the time from the joins that could be served.
     */
    public boolean isPressed() {
        return isPressed;
    }

    public ThreadPace threadPace() {
        return threadPace;
    }

    public LocalListeners local() {
        return local;
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        sender.pace.share.onReceived();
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
        dueNs = Math.min(dueNs, Math.min(second.onTick(), reactions.onTick(nowNs)));
        boolean hasMore = sender.queue.sendSlice(connections.seated());
        // An empty server steps when something else wakes it, as the roster's heartbeat does ten times a second.
        return hasMore ? nowNs : seats.table.isEmpty() ? dueNs : Math.min(dueNs, stepAtNs);
    }

    private void step(long nowNs) {
        int seated = seats.table.count(Seat.State.SEATED);
        Strain strain = adapt(seated, nowNs);
        admission.step(connections.unanswered() + shards.total().unanswered(), nowNs);
        deadAir.step(nowNs);
        seats.survey.step(roster.peers().listenersHere(), sender.pace.wasRushed(), nowNs);
        round.step(nowNs);
        seats.credentials.step(nowNs);
        connections.step(nowNs);
        egress.step(nowNs);
        boolean fed = audiences.isAnyFeedAlive();
        roster.setFeedAlive(fed);
        // One that is cut off loses its peers one by one, and would send all its listeners to shake hands with the
        // rest.
        roster.peers().setRoom(strain.isFull() ? 0 : Integer.MAX_VALUE, strain.isBusy() || !fed);
        roster.peers().setOverworked(strain.isOverworked());
        boolean standbysHaveTime = roster.standbys().haveTime();
        grayness.step(strain, standbysHaveTime && !isQueueShared, nowNs);
        absences.setGray(grayness.isGray());
        lateness.add(delayNs(strain), nowNs);
        roster.peers().setLateness(lateness.ns(), lateness.recentNs());
        boolean hasListeners = seated + seats.table.count(Seat.State.STANDING_BY) > 0;
        long silentNs = strain.cycle() * Pace.USUAL_FRAME_NS + shardsBehindNs();
        long holdNs =
                strain.cycle() * Pace.USUAL_FRAME_NS + Schedule.GRACE_NS + shards.longestSilenceNs() + link.queueNs();
        // A stock player cannot ask for cover or be moved, so the roll call must stay quick for it.
        boolean mostAreNative = seated - seats.table.reporters() <= seated / 3;
        absences.state(
                hasListeners || roster.peers().anyListeners(),
                fed && !shards.isAnyStalled(),
                strain.lagNs(),
                holdNs,
                Patience.ns(strain.lagNs(), mostAreNative ? lateness.worstNs() : 0, silentNs, standbysHaveTime));
    }

    /** How long a frame would now wait for the hub, and then for the slowest shard. It shows on an empty server too. A queue on its link counts only if it is this server's alone. */
    private long delayNs(Strain strain) {
        long inShardsNs = Math.max(strain.lagNs(), shardsBehindNs());
        long delayNs = absences.takeWorstReadDelayNs() + inShardsNs;
        return grayness.isGray() && strain.delivery() == Strain.Delivery.LATE ? Timing.MAX_AGE_NS : delayNs;
    }

    /** They have only just been asked in this step. */
    private long shardsBehindNs() {
        return Math.max(0, shards.longestSilenceNs() - Pace.STEP_NS);
    }

    /** Whether nothing need be shed, since the standbys play meanwhile, and have seats for those who can move. */
    private boolean expectsRelief() {
        return grayness.isAlone()
                && seats.table.reporters() > 0
                && roster.standbys().haveHealthySeats();
    }

    /** Lets every thread set its pace, and returns how the worst of them fares. */
    private Strain adapt(int seated, long nowNs) {
        Shard.Report inShards = shards.total();
        link = connections
                .links()
                .plus(inShards.links())
                .ownLink(link.isFull(), seats.table.reporters() + seats.table.strained(), seated, nowNs);
        isQueueShared = (link.warns() && !roster.standbys().haveTime()) || (isQueueShared && link.isThinned());
        Outlook outlook = new Outlook(
                absences.readDelayNs(),
                link,
                1 + Math.min(1, (double) roster.peers().inheritance() / Math.max(1, seated)),
                lateness.isHigh(),
                grayness.isAlone() && roster.standbys().haveTime() && !isQueueShared,
                !expectsRelief() || isQueueShared,
                packets.leastFrames(seated + Math.min(seated, roster.peers().inheritance())));
        shards.sendOutlook(outlook, admission.vacancy());
        QueueState queues = admission.gate().state().plus(inShards.queue());
        roster.peers().setQueue(queues);
        env.counters().get("joins_waiting").set(queues.waiting());
        Strain strain = sender.step(
                        Math.max(env.load(), threadPace.load(nowNs)),
                        Math.max(0, seated - inShards.seated() - connections.held()),
                        Math.max(0, seats.table.count(Seat.State.JOINING) - inShards.joining()),
                        outlook,
                        nowNs)
                .worst(inShards.strain());
        isPressed = strain.isFull()
                || (admission.vacancy().hasSeat() ? queues.waitNs() > ENOUGH_WAITING_NS : sender.pace.wasRushed());
        framesPerDatagram.set(Math.min(strain.cycle(), Pace.MOST_FRAMES));
        return strain;
    }
}
