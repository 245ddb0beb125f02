package com.stagecast.relay.server.node;

import com.stagecast.relay.api.ApiServer;
import com.stagecast.relay.api.wire.Enrolment;
import com.stagecast.relay.control.cell.RoomServer;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.control.registry.fleet.Joiners;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.host.http.HttpServer;
import com.stagecast.relay.host.http.Routes;
import com.stagecast.relay.host.http.TlsFiles;
import com.stagecast.relay.host.linux.Priority;
import com.stagecast.relay.host.send.Sending;
import com.stagecast.relay.host.send.ShortestPath;
import com.stagecast.relay.media.bridge.Bridge;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.media.roster.Demand;
import com.stagecast.relay.media.stream.Homecoming;
import com.stagecast.relay.media.voice.Leaving;
import com.stagecast.relay.media.voice.VoiceOptions;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.mixer.Mixers;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.raft.RaftMember;
import com.stagecast.relay.raft.store.Durable;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.canary.Canary;
import com.stagecast.relay.server.canary.CanaryTokens;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.config.NodeConfig.Service;
import com.stagecast.relay.server.join.Enroller;
import com.stagecast.relay.server.join.Membership;
import com.stagecast.relay.server.join.PublicFiles;
import com.stagecast.relay.server.keys.KeySource;
import com.stagecast.relay.server.warm.Idleness;
import com.stagecast.relay.server.warm.Rehearsal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** One node at work: a thread for each of its roles, and the services around them. */
public final class RunningNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RunningNode.class);
    private static final String NOT_YET_OFFERED = "the registry has yet to hear that it is ready";
    private static final long LOOK_EVERY_MS = 100;

    private final Deque<MachineLoop> loops = new ArrayDeque<>();
    private final Deque<AutoCloseable> parts = new ArrayDeque<>();
    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private final CompletableFuture<Void> toldToLeave = new CompletableFuture<>();
    private final CompletableFuture<Void> hasLeft = new CompletableFuture<>();
    private final Health health;
    private final ClusterDir dir;
    private final EdgeUrls edgeUrls;
    private final NodeConfig config;

    private final Credentials credentials;
    private final CanaryTokens tokens;
    private final Hooks hooks;
    private final long catalogBudgetBytes;
    private final CatalogMemory memory;
    private volatile Runnable shipRecordings = () -> {};
    private volatile Runnable stopAiring = () -> {};
    private volatile List<Node> seeds;
    private volatile ClusterFile clusterFile;
    private volatile Enrolment.File clusterToml;
    private volatile int voiceThreads;
    private Consumer<List<Node>> onMembers = _ -> {};

    private RunningNode(ClusterDir dir, ClusterFile cluster, NodeConfig config, KeySource keys, Hooks hooks)
            throws IOException {
        this.dir = dir;
        this.hooks = hooks;
        health = new Health(hooks.levels());
        this.config = config;
        String name = config.name();
        clusterFile = cluster;
        clusterToml = new Enrolment.File(cluster.toToml(), dir.describedAtMs());
        seeds = cluster.seeds();
        edgeUrls = new EdgeUrls(cluster);
        cluster.requireRoomForCatalog(config.node(), Runtime.getRuntime().maxMemory());
        catalogBudgetBytes = cluster.catalogBudgetBytes();
        cluster.refusal().ifPresent(why -> LOG.warn("this cluster cannot keep its promises: {}", why));

        try {
            Durable.createDirectories(dir.data(name));
            Files.setPosixFilePermissions(dir.data(name), PosixFilePermissions.fromString("rwx------"));
        } catch (IOException e) { // Most roles work on without a disk.
            LOG.warn("cannot keep {} from other users: {}", dir.data(name), e.toString());
        }
        // In time for the handshakes with its neighbours.
        Thread.ofPlatform().name("boringssl").daemon().start(BoringSsl::install);

        credentials =
                new Credentials(config.node(), dir.jwksFile(), dir.tokenKeyHistory(name), keys, health.keyCounters());
        parts.push(credentials);
        parts.push(new DenyListFile(dir.data(name), credentials.keyring()));
        tokens = new CanaryTokens(credentials, credentials.keyring()::cellKeys);
        memory = new CatalogMemory(dir.data(name), credentials.keyring());
        parts.push(memory);
    }

    /** Returns once every socket is bound. The node is ready when it has also heard from its cluster. */
    public static RunningNode start(ClusterDir dir, String name, Hooks hooks) throws IOException {
        ClusterFile cluster = LastListing.read(dir, name);
        return start(new RunningNode(dir, cluster, cluster.node(name), dir.keys(name), hooks));
    }

    /** The same for a server that has joined. Closing it closes the membership. */
    public static RunningNode start(Membership member, Hooks hooks) throws IOException {
        try {
            RunningNode node = new RunningNode(member.dir(), member.dir().read(), member.config(), member, hooks);
            node.parts.addLast(member);
            node.onMembers = member::alsoAsk;
            var _ = member.failure().thenAccept(node.failure::complete);
            node.health.readyWhen(NOT_YET_OFFERED, () -> member.knownPhase() != Joiners.Phase.STARTING);
            start(node);
            Counter links = node.health.counters(label(Role.VOICE)).get("links_up");
            member.follow(
                    () -> node.phaseAfter(member.knownPhase()),
                    () -> links.value() > 0,
                    node.credentials.keyring().identity().trust());
            return node;
        } catch (IOException | RuntimeException e) {
            member.close();
            throw e;
        }
    }

    private Joiners.Phase phaseAfter(Joiners.Phase known) {
        if (toldToLeave.isDone()) {
            return Joiners.Phase.LEAVING;
        }
        return whyNotReady().stream().allMatch(NOT_YET_OFFERED::equals) ? Joiners.Phase.SERVING : known;
    }

    private static RunningNode start(RunningNode node) throws IOException {
        try {
            node.startRoles();
            return node;
        } catch (IOException | RuntimeException e) {
            node.close();
            throw e;
        }
    }

    /** Empty when the node is ready. */
    public List<String> whyNotReady() {
        return health.whyNotReady();
    }

    /** By the role's name in lower case, beside those of the node's other threads. */
    public Map<String, Counters> counters() {
        return health.counters();
    }

    /** Completes if the node cannot go on, as when its disk fails or the thread of a role ends. */
    public CompletableFuture<Throwable> failure() {
        return failure;
    }

    /** Completes when a drain of this node has reached its deadline, and nothing needs the node any more. */
    public CompletableFuture<Void> drained() {
        return drained;
    }

    /** Moves a voice server's listeners to the others, or a recorder's frames to the store. It returns when that is done, or at its deadline. */
    public void leave() {
        if (!failure.isDone()) {
            shipRecordings.run();
        }
        if (config.node().has(Role.VOICE) && !failure.isDone() && !drained.isDone()) {
            LOG.info("{} is told to stop, and moves its listeners away first", config.name());
            health.readyWhen("voice is leaving", () -> false);
            toldToLeave.complete(null);
            CompletableFuture.anyOf(hasLeft, failure)
                    .completeOnTimeout(null, Node.LEAVES_WITHIN_MS + Departure.GOODBYES_MS, TimeUnit.MILLISECONDS)
                    .join();
            LOG.info("{} stops{}", config.name(), hasLeft.isDone() ? "" : ", and cuts off those who could not move");
        }
        stopAiring.run();
    }

    /** The roles' threads stop first, since each may hand work to the other parts until its last turn is over. */
    @Override
    public synchronized void close() {
        close(loops);
        close(parts);
    }

    private void close(Deque<? extends AutoCloseable> newestFirst) {
        while (!newestFirst.isEmpty()) {
            try {
                newestFirst.pop().close();
            } catch (Exception e) {
                LOG.warn("a part of {} did not stop cleanly", config.name(), e);
            }
        }
    }

    /** The ports of the cell's other nodes to which a voice server has links. */
    private List<Address> neighbours() {
        return seeds.stream()
                .filter(node ->
                        node.cell().equals(config.node().cell()) && !node.name().equals(config.name()))
                .flatMap(node ->
                        Stream.of(Role.VOICE, Role.BRIDGE).filter(node::has).map(node::addressOf))
                .toList();
    }

    private static void logAside(boolean isFault, String sentence) {
        Thread.ofVirtual()
                .name(Thread.currentThread().getName())
                .start(() -> LOG.atLevel(isFault ? Level.WARN : Level.INFO).log(sentence));
    }

    private void startRoles() throws IOException {
        Optional<Housemates> housemates = Housemates.ifUnreachable(config, clusterFile);
        housemates.ifPresent(Housemates::reachDirectly);
        // Roles that carry audio come first, so that a restarted node is heard as early as it can be.
        for (Role role : config.node().roles().stream().sorted().toList()) {
            MachineLoop loop =
                    role == Role.VOICE ? voiceLoop() : watched(MachineLoop.bind(label(role), config.bindOf(role)));
            if (hooks.putsAudioFirst()
                    && (role == Role.VOICE || role == Role.BRIDGE || role == Role.BROKER || role == Role.RECORDER)) {
                loop.putFirst();
            }
            switch (role) {
                case BROKER -> {
                    warmUp(role, loop.counters().get("speakers"));
                    Mixers.Host mixers = mixers(housemates);
                    Broker broker =
                            run(role, loop, context -> broker(context, mixers)).machine();
                    stopAiring = () -> CompletableFuture.runAsync(broker::leave, loop::post)
                            .completeOnTimeout(null, 1, TimeUnit.SECONDS)
                            .join();
                    Mesh mesh = broker.mesh();
                    checkLane(loop, mesh);
                    watchDrain(role, loop, mesh);
                }
                case BRIDGE ->
                    checkLane(loop, run(role, loop, Bridge::new).machine().mesh());
                case REGISTRY -> {
                    loop.stampArrivals();
                    serveApi(run(role, loop, context -> new Registry(context, log(role, context))));
                }
                case RECORDER -> {
                    RecorderHost host = keep(new RecorderHost(dir, config.name()));
                    run(role, loop, host::start);
                    shipRecordings = host::shipAll;
                    Counter bridges = loop.counters().get(Mesh.SOURCES_GAUGE);
                    health.readyWhen("recorder hears no bridge", () -> bridges.value() > 0);
                }
                case DIRECTORY -> {
                    loop.stampArrivals();
                    run(role, loop, context -> new RoomServer(context, log(role, context)));
                    Counter links = loop.counters().get("links_up");
                    health.readyWhen("directory hears no other node", () -> links.value() > 0);
                }
                case VOICE -> {
                    loop.stampArrivals();
                    warmUp(role, loop.counters().get("commits_total"));
                    Started<VoiceServer> voice = run(role, loop, this::voiceServer);
                    watchDrain(role, loop, voice.machine().mesh());
                    watchFleet(loop, voice);
                    serveEdges(loop, voice);
                    startCanary(voice);
                    Counter bridges = loop.counters().get(Mesh.SOURCES_GAUGE);
                    health.readyWhen("voice hears no bridge", () -> bridges.value() > 0);
                }
            }
            if (role == Role.BROKER || role == Role.DIRECTORY) {
                memory.follow(loop.counters().get("catalog_version"));
            }
            health.watch(label(role), loop);
            health.watchLevel(loop.counters());
            Counter caughtUp = loop.counters().get(CatalogFeed.CAUGHT_UP_GAUGE);
            health.readyWhen(label(role) + " has not caught up with the catalog", () -> caughtUp.value() > 0);
            if (role == Role.BROKER || role == Role.BRIDGE) {
                Counter settled = loop.counters().get(Homecoming.GAUGE);
                health.readyWhen(
                        label(role) + " is waiting for its speakers and subscribers to come back",
                        () -> caughtUp.value() == 0 || settled.value() > 0);
            }
        }
        rehearse();
        LastListing listing = keep(new LastListing(dir, config.name()));
        listing.follow(clusterFile);
        keep(new FileWatch(dir, file -> {
            listing.follow(file);
            seeds = file.seeds();
            clusterFile = file;
            clusterToml = new Enrolment.File(file.toToml(), dir.describedAtMs());
            edgeUrls.follow(file);
        }));
        var _ = timer("versions").scheduleWithFixedDelay(new VersionWatch(health), 1, 2, TimeUnit.SECONDS);
        keep(HttpServer.start(config.bindOf(Service.METRICS), null, health.routes(config), new Counters()));
    }

    /** A node without one of its threads is worse than none: it keeps its ports, and nothing restarts it. */
    private MachineLoop voiceLoop() throws IOException {
        Address local = config.bindOf(Role.VOICE);
        Sending sending = ShortestPath.choose(config.tuning().xdpInterface(), this::neighbours, RunningNode::logAside);
        voiceThreads = config.tuning()
                .threads(config.node().seats(), Runtime.getRuntime().availableProcessors(), sending.queues(local));
        return watched(MachineLoop.bind(label(Role.VOICE), local, sending, voiceThreads > 1 ? voiceThreads : 0));
    }

    private MachineLoop watched(MachineLoop loop) {
        loops.push(loop);
        var _ = loop.failure().thenAccept(failure::complete);
        return loop;
    }

    private void checkLane(MachineLoop loop, Mesh mesh) {
        LaneCheck check = new LaneCheck(config.node(), failure::complete);
        var _ = timer("lane")
                .scheduleWithFixedDelay(
                        () -> loop.post(() -> check.look(mesh.catalog())), 0, LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    /** A voice server that is a broker too watches on its voice thread, where the edge counts its speakers. */
    private void watchDrain(Role role, MachineLoop loop, Mesh mesh) {
        if (!Departure.isPossibleFor(config.node())
                || (role == Role.BROKER && config.node().has(Role.VOICE))) {
            return;
        }
        Counter onAir = loop.counters().get(Vitals.ON_AIR_GAUGE);
        long startedNs = loop.nowNs();
        Departure departure = new Departure(
                config.name(), () -> mesh.clock().nowMs() - (loop.nowNs() - startedNs) / Timing.MS, onAir);
        Runnable look = () -> {
            if (departure.isDue(mesh.catalog(), mesh.clock().nowMs())) {
                drained.complete(null);
            }
        };
        var _ = timer("departure")
                .scheduleWithFixedDelay(() -> loop.post(look), 0, LOOK_EVERY_MS, TimeUnit.MILLISECONDS);
    }

    private void watchFleet(MachineLoop loop, Started<VoiceServer> voice) {
        ScheduledExecutorService timer = timer("fleet");
        VoiceServer server = voice.machine();
        Runnable measure = () -> {
            Catalog catalog = server.mesh().catalog();
            Demand.of(server.peers(), catalog, config.node().cell()).show(loop.counters());
            onMembers.accept(catalog.nodes().stream()
                    .filter(node -> node.has(Role.REGISTRY))
                    .toList());
        };
        var _ = timer.scheduleWithFixedDelay(() -> loop.post(measure), 1, 1, TimeUnit.SECONDS);
        var _ = toldToLeave.thenRunAsync(
                () -> {
                    Leaving leaving = new Leaving(voice.context(), server);
                    Runnable look = () -> {
                        if (leaving.isOver()) {
                            hasLeft.complete(null);
                        }
                    };
                    var _ = timer.scheduleWithFixedDelay(
                            () -> loop.post(look), Leaving.LOOK_EVERY_NS, Leaving.LOOK_EVERY_NS, TimeUnit.NANOSECONDS);
                },
                loop::post);
    }

    private ScheduledExecutorService timer(String name) {
        return keep(Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name(name).daemon().factory()));
    }

    private void warmUp(Role role, Counter realJoins) {
        Thread warmUp = Thread.ofPlatform().name("warm-up").daemon().start(() -> WarmUp.run(realJoins));
        health.readyWhen(label(role) + " is warming up", () -> !warmUp.isAlive());
    }

    private void rehearse() throws IOException {
        Node self = config.node();
        Role role = Stream.of(Role.VOICE, Role.DIRECTORY, Role.BROKER)
                .filter(self::has)
                .findFirst()
                .orElse(null);
        String setting = System.getenv(Rehearsal.VARIABLE);
        if (role != null && Rehearsal.isWanted(setting, config.advertisedIp())) {
            Idleness idleness =
                    new Idleness(loops.stream().map(MachineLoop::counters).toList(), setting == null);
            boolean hasShards = role == Role.VOICE ? voiceThreads > 1 : brokerThreads() > 1;
            var likeness = new Rehearsal.Likeness(
                    hasShards,
                    role == Role.VOICE,
                    role == Role.VOICE && config.servesEdgeOverTls() ? credentials.tls() : null);
            BooleanSupplier hasTime = () -> {
                boolean isIdle = idleness.getAsBoolean();
                if (isIdle && role == Role.VOICE) {
                    AwsLc.install();
                }
                return isIdle;
            };
            keep(new Rehearsal(Rehearsal.JOINS, likeness, hasTime, health.counters(label(role))));
        }
    }

    /** One that shares its node with other roles leaves the other cores to them. */
    private int brokerThreads() {
        int cores = config.node().roles().size() == 1 ? Runtime.getRuntime().availableProcessors() : 1;
        return Math.min(cores, Broker.MOST_THREADS);
    }

    private Mixers.Host mixers(Optional<Housemates> housemates) {
        var site = new MixOrder.Site(config.bindOf(Role.BROKER).withPort(0), hooks.putsAudioFirst(), housemates);
        return keep(new MixerProcesses(
                dir.data(config.name()),
                site,
                credentials.keyring(),
                health.counters("mixer"),
                !Rehearsal.isOff(System.getenv(Rehearsal.VARIABLE))));
    }

    private Broker broker(NodeContext context, Mixers.Host mixers) {
        Broker broker = new Broker(context, brokerThreads());
        Mixers.follow(context, broker, mixers);
        return broker;
    }

    private VoiceServer voiceServer(NodeContext context) {
        return new VoiceServer(
                context,
                new VoiceOptions(
                        config.tuning().framesPerDatagram(),
                        voiceThreads,
                        config.tuning().packetsPerSecond()));
    }

    private void serveEdges(MachineLoop loop, Started<VoiceServer> voice) throws IOException {
        Counters counters = health.counters("edge");
        Routes routes = Edges.start(
                        config, dir.data(config.name()), edgeUrls, loop, voice.context(), voice.machine(), counters)
                .routes();
        if (config.edge().demoBackend()) {
            keep(new DemoBackend(dir, credentials, loop, voice.machine().mesh(), routes));
        }
        TlsFiles tls = config.servesEdgeOverTls() ? credentials.tls() : null;
        HttpServer server =
                keep(HttpServer.startBesideAudio(voiceThreads, config.bindOf(Service.EDGE), tls, routes, counters));
        server.holdHellosWhile(voice.machine()::isPressed);
        if (hooks.putsAudioFirst()) {
            server.execute(Priority.MIXED::take);
        }
    }

    private void startCanary(Started<VoiceServer> voice) throws IOException {
        MachineLoop loop = watched(MachineLoop.bind("canary", Address.of(config.bindOf(Service.CANARY))));
        if (hooks.putsAudioFirst()) {
            loop.post(Priority.MIXED::take);
        }
        loop.start(env -> new Canary(env, voice.context(), tokens, voice.machine()));
        health.watch("canary", loop);
    }

    private void serveApi(Started<Registry> registry) throws IOException {
        Enroller enroller = new Enroller(
                registry.context().env(),
                registry.machine().joiners(),
                dir.keys(config.name()).enrolment(),
                credentials.keyring(),
                new PublicFiles(() -> clusterToml, credentials::jwks, dir.authorityFile()));
        keep(ApiServer.start(
                registry.context(),
                registry.machine(),
                config.bindOf(Service.API),
                credentials.tls(),
                enroller::addTo));
    }

    private <M extends Machine> Started<M> run(Role role, MachineLoop loop, Function<NodeContext, M> constructor) {
        AtomicReference<Started<M>> started = new AtomicReference<>();
        loop.start(env -> {
            NodeContext context = new NodeContext(
                    hooks.env(role, env),
                    config.node(),
                    credentials.keyring(),
                    () -> seeds,
                    tokens,
                    Runtime.getRuntime().maxMemory(),
                    catalogBudgetBytes,
                    memory::synced,
                    hooks.levels());
            M machine = constructor.apply(context);
            started.set(new Started<>(context, machine));
            return hooks.machine(role, machine);
        });
        return Objects.requireNonNull(started.get());
    }

    private ReplicatedLog.Opener log(Role role, NodeContext context) {
        Path folder = dir.records(config.name(), role);
        RaftMember member = keep(new RaftMember(context, role, config.bind(), folder, hooks.impairment(role)));
        health.readyWhen(label(role) + " has no leader, or is catching up", member::isReady);
        health.readyUnless(label(role), member::trouble);
        var _ = member.failure().thenAccept(failure::complete);
        return hooks.log(role, member);
    }

    private record Started<M>(NodeContext context, M machine) {}

    private <T extends AutoCloseable> T keep(T part) {
        parts.push(part);
        return part;
    }

    private static String label(Role role) {
        return role.name().toLowerCase(Locale.ROOT);
    }
}
