package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.NodeGauges;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Joined;
import com.stagecast.relay.core.catalog.Level;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.secure.Caller;
import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One role's port. It keeps {@link Link}s to the nodes that the role pulls from, accepts those that pull from it, keeps
 * the role's {@link Catalog} current, and passes clients to the role's {@link Guests}. A role hands it every datagram
 * and every tick.
 */
public final class Mesh implements Machine {
    /** Starts the names of the counters of datagrams in another version of the protocol. */
    public static final String OTHER_VERSIONS = "other_versions_total:";

    /** The gauge of the links that are up to roles from which this one takes the catalog. A voice server's are its bridges. */
    public static final String SOURCES_GAUGE = "catalog_sources_up";

    private static final long DIAL_FOR_NS = 2 * Timing.SECOND;
    /** Keeps two live copies of a node from passing a link to and fro, which would leave it up but useless. */
    private static final long TAKE_BACK_AFTER_NS = 50 * Timing.MS;

    private static final long FORGET_AFTER_NS = 8 * Timing.SECOND;

    // These are for links between voice servers.
    private static final int ROUNDS_FOR_CLOCKS = 5;
    private static final long OVERDUE_NS = Link.PING_INTERVAL_NS * 5 / 4;
    private static final long NOT_ASKED = 0;

    private static final Topic[] TOPICS = Topic.values();

    private final Env env;
    private final NodeContext context;
    private final Role role;
    private final Handshakes handshakes;
    private final Vetting vetting;
    private final CatalogFeed feed;
    private final ClusterClock clock;
    private final WallClocks wallClocks;
    private final Histories histories;
    private final Hearing hearing;
    private final RegistryDistance registryDistance = new RegistryDistance();
    private final CatalogTree tree;
    private final LevelCheck levels;
    private final boolean judgesSilence;
    private final NodeGauges unreachable;
    private final Set<Role> dialedRoles = EnumSet.complementOf(EnumSet.of(Role.VOICE));
    private final Map<Topic, Handler> handlers = new EnumMap<>(Topic.class);
    private final Map<Peer, Link> links = new LinkedHashMap<>();
    private final Map<Role, List<Link>> linksByRole = new EnumMap<>(Role.class);
    private final Long2ObjectMap<Link> bySession = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<Call> calls = new Long2ObjectLinkedOpenHashMap<>();
    private final Writer out = new Writer();
    private @Nullable Guests guests;
    private Map<String, Node> peers = Map.of();
    private List<Node> soughtMembers = List.of();
    private boolean nodesChanged = true;
    private boolean saidCaughtUp;
    private boolean saidBehind;
    private boolean saidLeads;
    private boolean saidAside;
    private long pingAtNs;
    private long rounds;
    private long leavesByMs;
    private BooleanSupplier inGroup = () -> true;
    private BooleanSupplier leads = () -> false;

    /** Reads one topic's messages. It checks {@link Link#role()} itself, and may throw {@link MalformedException}. */
    public interface Handler {
        void onMessage(Link from, Reader message);
    }

    private record Peer(String node, Role role, boolean dialed) {}

    private record Call(Link link, Address address, Dialer dialer) {}

    public Mesh(NodeContext context, Role role) {
        this.env = context.env();
        this.context = context;
        this.role = role;
        hearing = new Hearing(env);
        judgesSilence = role == Role.REGISTRY || role == Role.DIRECTORY;
        handshakes = new Handshakes(context, role, this::onArrival);
        feed = new CatalogFeed(context, role, links.values());
        wallClocks = new WallClocks(env, context.self(), links.values());
        clock = new ClusterClock(env, context.self().name(), role, feed.catalog());
        histories = new Histories(role, feed.catalog());
        tree = new CatalogTree(context.self(), role, this);
        levels = new LevelCheck(context, role, feed.catalog(), links.values());
        feed.watch(change -> {
            if (change.entry() == null || change.entry() instanceof Level) {
                levels.review();
            }
            if (change.touchesNodes()) {
                nodesChanged = true;
                histories.review();
            }
        });
        on(Topic.PING, this::onPing);
        on(Topic.PONG, this::onPong);
        on(Topic.CATALOG, feed::onMessage);
        unreachable = new NodeGauges(env.counters(), NodeGauges.UNREACHABLE_BY_UDP);
        vetting = new Vetting(context, role);
        feed.watch(change -> vetting.onChange(change, feed.catalog()));
        on(Topic.KEYS, vetting::onMessage);
    }

    public Catalog catalog() {
        return feed.catalog();
    }

    public Keyring keys() {
        return context.keys();
    }

    public CatalogFeed feed() {
        return feed;
    }

    public WallClocks wallClocks() {
        return wallClocks;
    }

    public ClusterClock clock() {
        return clock;
    }

    public LevelCheck levels() {
        return levels;
    }

    public Histories histories() {
        return histories;
    }

    /** For the registry and the directories. The roles on the frame path do not pay for it. */
    public Hearing hearing() {
        return hearing;
    }

    public RegistryDistance registryDistance() {
        return registryDistance;
    }

    public void on(Topic topic, Handler handler) {
        handlers.put(topic, handler);
    }

    public void serve(Guests clients) {
        guests = clients;
    }

    /** The same on another of the role's threads. The machine that it returns is that thread's, and touches nothing here. */
    public Machine receptionOn(Env thread, Guests clients) {
        return new Reception(thread, handshakes.on(thread), clients);
    }

    /** Has a voice server keep links to the others of its cell as well. */
    public void dialVoiceServers() {
        nodesChanged |= dialedRoles.add(Role.VOICE);
    }

    /** For a member of a replica group. Its pings say whether it takes part. */
    public void tellWhetherInGroup(BooleanSupplier isInGroup) {
        inGroup = isInGroup;
    }

    /** Whether this node, or one that is heard, runs a member of this role that takes no part in its group. */
    public boolean isOutOfGroup(String node, Role member) {
        Link link = link(node, member);
        boolean isSelf = member == role && node.equals(context.self().name());
        return isSelf ? !inGroup.getAsBoolean() : (link != null && link.isUp() && link.isOutOfGroup);
    }

    /** For a member of the registry: whether another said in its last ping that it was {@linkplain Hearing listening}. */
    public boolean hasListeningFellow() {
        return links(Role.REGISTRY).stream().anyMatch(link -> link.isListening && link.silentNs() < FORGET_AFTER_NS);
    }

    /** Drains this voice server until its process ends. Its pings tell the others of its cell. */
    public void leave(long byMs) {
        leavesByMs = byMs;
        catalog().setLeaving(context.self().name(), byMs);
        links(Role.VOICE).forEach(this::ping);
    }

    /** The links to and from a role, whether up or not. The list does not change once returned. */
    public List<Link> links(Role peerRole) {
        List<Link> known = linksByRole.get(peerRole);
        if (known == null) { // not computeIfAbsent, whose lambda would be allocated on the frame path
            known = links.values().stream()
                    .filter(link -> link.role() == peerRole)
                    .toList();
            linksByRole.put(peerRole, known);
        }
        return known;
    }

    /** Those of a group's members that say they lead it, or all of them if none that is heard does. */
    public static List<Link> leadersAmong(List<Link> members) {
        List<Link> leaders =
                members.stream().filter(link -> link.isUp() && link.leads).toList();
        return leaders.isEmpty() ? members : leaders;
    }

    /** For a member of a replica group. Its pings say whether it leads, and it pings at once when it begins to. */
    public void tellWhetherLeads(BooleanSupplier isLeader) {
        leads = isLeader;
    }

    /** The highest catalog version that any peer of this role says it has had, or 0. */
    public long highestVersion(Role peers) {
        long highest = 0;
        for (Link link : links(peers)) {
            highest = Math.max(highest, link.highestVersion());
        }
        return highest;
    }

    public @Nullable Link link(String node, Role peerRole) {
        Link dialed = links.get(new Peer(node, peerRole, true));
        return dialed != null ? dialed : links.get(new Peer(node, peerRole, false));
    }

    @Override
    public void onDatagram(Address from, Reader in) {
        if (judgesSilence) {
            hearing.onDatagram();
        }
        try {
            int type = in.u8();
            long id = in.u64();
            countOtherVersion(env, type, in);
            Link link = bySession.get(id);
            Call call = calls.get(id);
            if (type == Datagram.PROBE) {
                handshakes.onProbe(from, id, in, guests);
            } else if (type == Datagram.HELLO) {
                handshakes.onHello(from, id, in, guests);
            } else if (link != null) {
                onSealed(link, link.session(id), in);
            } else if (call != null && type == Datagram.SEALED) {
                onSealed(call.link(), call.dialer().session(), in);
            } else if (call != null) {
                call.dialer().onDatagram(type, in);
            } else if (guests != null) {
                guests.onDatagram(from, type, id, in);
            } else {
                env.counters().dropped("unknown_session").increment();
            }
        } catch (MalformedException e) {
            env.counters().dropped("malformed").increment();
        }
    }

    @Override
    public long onTick() {
        long now = env.nowNs();
        if (judgesSilence) {
            hearing.onTick(now);
        }
        levels.onTick();
        long next = feed.onTick(now);
        boolean fellBehind = role == Role.BRIDGE && !saidBehind && feed.isOverdue();
        boolean tookTheLead = !saidLeads && leads.getAsBoolean();
        if (nodesChanged
                || now >= pingAtNs
                || tookTheLead
                || saidAside != levels.standsAside()
                || saidCaughtUp != catalog().hasCaughtUp()
                || fellBehind) {
            tendLinks(now);
        }
        next = Math.min(next, pingAtNs);
        if (!calls.isEmpty()) {
            for (Call call : calls.values()) {
                next = Math.min(next, call.dialer().onTick());
            }
        }
        return next;
    }

    static void countOtherVersion(Env env, int type, Reader in) {
        if (type != Datagram.PROBE && type != Datagram.OFFER && type != Datagram.LOCATE) {
            return;
        }
        int stated = in.peek();
        boolean isNode = type == Datagram.OFFER
                || (type == Datagram.PROBE && in.remaining() > 1 && in.array()[in.position() + 1] == Caller.NODE.tag());
        int own = isNode ? Datagram.NODE_VERSION : Datagram.VERSION;
        if (stated != own) {
            env.counters()
                    .get(OTHER_VERSIONS + (stated < own ? "older_" : "newer_") + (isNode ? "node" : "client"))
                    .increment();
        }
    }

    private void onSealed(Link link, @Nullable Session session, Reader datagram) {
        boolean limited = !Topology.isInCell(role) && Topology.isInCell(link.role());
        if (limited && link.allowance().isSpent(env.nowNs())) {
            env.counters().dropped("over_allowance").increment();
            return;
        }
        Reader message = session == null ? null : session.open(datagram);
        if (session == null || message == null) {
            env.counters().dropped("forged_or_replayed").increment();
            return;
        }
        Call call = calls.remove(session.id());
        if (call != null) {
            start(
                    link,
                    session,
                    new Credential(
                            Objects.requireNonNull(call.dialer().peer()),
                            call.dialer().binding()));
        }
        link.allowance().spend(env.nowNs());
        Topic topic = message.choice(TOPICS);
        if (link.isDisplaced(session.id())) {
            Credential first = Objects.requireNonNull(link.displacedCredential());
            if (topic != Topic.PING || link.unheardNs() < TAKE_BACK_AFTER_NS || !vetting.isTrusted(first)) {
                env.counters().dropped("unknown_session").increment();
                return;
            }
            // A second copy of a node took the link and fell silent. The first need not find that out and dial again.
            start(link, session, first);
        }
        link.heard();
        if (topic != Topic.PING && link.carriesOnlyPings()) {
            env.counters().dropped("standing_aside").increment();
            return;
        }
        if ((topic == Topic.DIRECTORY || topic == Topic.CELL || topic == Topic.COUNTS) && histories.isReplaced(link)) {
            env.counters().dropped("replaced_directory").increment();
            return;
        }
        Handler handler = handlers.get(topic);
        if (handler == null) {
            throw new MalformedException("this role reads no such topic");
        }
        handler.onMessage(link, message);
        if (topic == Topic.DIRECTORY && !link.isDialed() && isBetweenVoiceServers(link)) {
            ping(link, NOT_ASKED);
        }
    }

    /** See {@link com.stagecast.relay.protocol.secure.Voucher}. */
    public byte[] voucherKey() {
        return handshakes.voucherKey();
    }

    private void onArrival(Handshakes.Arrival arrival) {
        Certificate certificate = arrival.credential().certificate();
        if (Joined.hasLapsed(catalog(), certificate.node(), certificate.cell())) {
            env.counters().dropped("lapsed_identity").increment();
            return;
        }
        Peer peer = new Peer(certificate.node(), arrival.role(), false);
        start(add(peer, certificate.cell()), arrival.session(), arrival.credential());
    }

    private Link add(Peer peer, String cell) {
        linksByRole.remove(peer.role());
        Link link = links.computeIfAbsent(peer, _ -> new Link(env, peer.node(), peer.role(), cell, peer.dialed()));
        link.setOwnEndAside(levels.standsAside());
        return link;
    }

    private void start(Link link, Session session, Credential credential) {
        endSessions(link);
        link.start(session, credential);
        link.inboundSessions().forEach(each -> bySession.put(each.id(), link));
        ping(link);
    }

    private void endSessions(Link link) {
        link.inboundSessions().forEach(each -> bySession.remove(each.id()));
    }

    private void tendLinks(long now) {
        pingAtNs = now + Link.PING_INTERVAL_NS;
        rounds++;
        saidCaughtUp = catalog().hasCaughtUp();
        saidBehind = feed.isOverdue();
        saidLeads = leads.getAsBoolean();
        levels.review();
        saidAside = levels.standsAside();
        handshakes.expire();
        clock.settle();
        wallClocks.review();
        List<Node> sought = Stream.concat(membersToSeek().stream(), sourcesToSeek().stream())
                .distinct()
                .toList();
        if (nodesChanged || !sought.equals(soughtMembers)) {
            nodesChanged = false;
            soughtMembers = sought;
            peers = knownNodes();
            for (Node node : peers.values()) {
                dialedRoles.stream()
                        .filter(each -> Topology.dials(context.self(), role, node, each))
                        .forEach(each -> add(new Peer(node.name(), each, true), node.cell()));
            }
        }
        calls.values()
                .removeIf(call -> (call.link().isHeard() && call.dialer().session() == null)
                        || now - call.dialer().startedNs() > DIAL_FOR_NS);
        for (Link link : new ArrayList<>(links.values())) {
            if (!vetting.passes(link)) {
                endSessions(link);
                link.cut();
            }
            Node node = peers.get(link.node());
            if (link.isDialed()
                    ? node == null
                    : (link.unheardNs() > FORGET_AFTER_NS || Joined.hasLapsed(catalog(), link.node(), link.cell()))) {
                drop(link);
                continue;
            }
            if (!isBetweenVoiceServers(link) || needsPing(link)) {
                ping(link);
            }
            if (Topology.vouchesForBridges(role, link.role())) {
                vetting.vouchForBridges(link, catalog());
            }
            // The old session stays meanwhile, since a node that was only paused answers on it at once.
            if (node != null && link.isDialed() && !link.isHeard()) {
                dial(link, node);
                sought.stream()
                        .filter(member ->
                                link.role() == Role.REGISTRY && member.name().equals(link.node()))
                        .forEach(member -> dial(link, member));
            }
        }
        registryDistance.review(links(Role.REGISTRY));
        if (Topology.follows(role, Role.REGISTRY)) {
            feed.prefer(tree.parent(now), now);
        }
        env.counters()
                .get("links_up")
                .set(links.values().stream().filter(Link::isUp).count());
        env.counters()
                .get(SOURCES_GAUGE)
                .set(links.values().stream()
                        .filter(link -> link.isUp() && Topology.follows(role, link.role()))
                        .count());
        unreachable.set(links.values().stream()
                .filter(link -> link.role() != Role.VOICE && link.isDialed() && !link.isHeard())
                .map(Link::node)
                .toList());
    }

    /**
     * The registry's members as the cluster file has them now, while none that the catalog names is at work. It may have been
     * restored on other hosts, and only it could say so.
     */
    private List<Node> membersToSeek() {
        boolean lost = Topology.mayDial(role, "", Role.REGISTRY, "")
                && links(Role.REGISTRY).stream()
                        .noneMatch(link -> link.isDialed()
                                && link.isUp()
                                && link.hasCaughtUp()
                                && catalog().node(link.node()) != null);
        return lost
                ? context.seeds().stream()
                        .filter(seed -> seed.has(Role.REGISTRY))
                        .toList()
                : List.of();
    }

    /** The cluster file's sources that the catalog lacks, while none that it names is heard. It may be an old one, restored. */
    private List<Node> sourcesToSeek() {
        boolean fed = role == Role.REGISTRY
                || links.values().stream()
                        .anyMatch(link -> link.isUp()
                                && Topology.follows(role, link.role())
                                && catalog().node(link.node()) != null);
        return fed
                ? List.of()
                : context.seeds().stream()
                        .filter(seed -> catalog().node(seed.name()) == null && isCatalogSource(seed))
                        .toList();
    }

    /** A catalog from before a cell was added names nobody who could bring a newer one. Then the seeds still count. */
    private Map<String, Node> knownNodes() {
        Map<String, Node> known = new LinkedHashMap<>();
        catalog().nodes().forEach(node -> known.put(node.name(), node));
        if (role != Role.REGISTRY && known.values().stream().noneMatch(this::isCatalogSource)) {
            context.seeds().forEach(seed -> known.putIfAbsent(seed.name(), seed));
        }
        soughtMembers.forEach(member -> known.putIfAbsent(member.name(), member));
        return known;
    }

    private boolean isCatalogSource(Node node) {
        return node.roles().stream()
                .anyMatch(each -> Topology.follows(role, each) && Topology.dials(context.self(), role, node, each));
    }

    private void drop(Link link) {
        if (link.role() == Role.VOICE) {
            catalog().setLeaving(link.node(), 0);
        }
        endSessions(link);
        calls.values().removeIf(call -> call.link() == link);
        links.remove(new Peer(link.node(), link.role(), link.isDialed()));
        linksByRole.remove(link.role());
    }

    private void dial(Link link, Node node) {
        Address address = node.peerAddressOf(link.role());
        if (calls.values().stream()
                .noneMatch(call -> call.link() == link && call.address().equals(address))) {
            Dialer dialer = new Dialer(
                    env,
                    context.identity().trust(),
                    address,
                    peer -> peer.node().equals(node.name()) && peer.roles().contains(link.role()),
                    handshakes.greeting());
            calls.put(dialer.id(), new Call(link, address, dialer));
        }
    }

    private boolean isBetweenVoiceServers(Link link) {
        return role == Role.VOICE && link.role() == Role.VOICE;
    }

    /**
     * A cell has thousands of links between voice servers. Each carries its dialer's reports, and the other end echoes them with a
     * ping that wants no answer. So a full ping is needed only for the clocks, or when one of those is overdue.
     */
    private boolean needsPing(Link link) {
        return rounds % ROUNDS_FOR_CLOCKS == 0
                || link.silentNs() > OVERDUE_NS
                || !link.clock().isKnown()
                || !wallClocks.isOwnTrusted();
    }

    private void ping(Link link) {
        ping(link, env.nowNs());
    }

    /** Only a bridge says what it lacks: a voice server has no other source, and hearsay must not go round in a circle. */
    private void ping(Link link, long askedNs) {
        levels.writeHead(link, out.clear().choice(Topic.PING));
        if (levels.standsAside()) {
            link.sendPing(out);
            return;
        }
        out.varint(askedNs)
                .varint(catalog().version())
                .bool(catalog().hasCaughtUp())
                .varint(role == Role.BRIDGE ? catalog().heardOfVersion() : 0)
                .varint(context.syncedVersion().getAsLong())
                .varint(histories.own() + 1)
                .choice(feed.touch())
                .bool(!inGroup.getAsBoolean())
                .bool(leads.getAsBoolean());
        if (role == Role.REGISTRY && link.role() == Role.REGISTRY) {
            out.bool(hearing.isListening());
        }
        if (role == Role.VOICE && link.role() == Role.VOICE) {
            out.varint(leavesByMs);
        }
        link.sendPing(link.denials().write(role, link.role(), context.keys().denyList(), out));
    }

    private void onPing(Link link, Reader in) {
        levels.readHead(link, in);
        if (link.carriesOnlyPings()) {
            return;
        }

        long askedNs = in.varint();
        if (askedNs != NOT_ASKED) {
            out.clear().choice(Topic.PONG).varint(askedNs);
            link.send(clock.tell(link, wallClocks.tell(out)));
        }
        long version = in.varint();
        link.claimsNoMoreThan(version);
        feed.onClaim(link, version);

        link.claimsCaughtUp(in.bool());
        link.hasHeardOf(in.varint());
        link.remembers(in.varint());
        histories.onClaim(link, in.varint() - 1);
        link.claimsTouch(in.choice(Currency.Touch.values()));
        link.isOutOfGroup = in.bool();
        link.leads = in.bool();
        if (role == Role.REGISTRY && link.role() == Role.REGISTRY) {
            link.isListening = in.bool();
        }
        if (role == Role.VOICE && link.role() == Role.VOICE) {
            catalog().setLeaving(link.node(), in.varint());
        }
        link.denials().read(link.role(), role, context.keys().denyList(), context.seeds(), in);
    }

    private void onPong(Link link, Reader in) {
        long askedNs = in.varint();
        wallClocks.onAnswer(link, askedNs, in);
        clock.onAnswer(link, askedNs, in);
        link.answers().onAnswer();
    }
}
