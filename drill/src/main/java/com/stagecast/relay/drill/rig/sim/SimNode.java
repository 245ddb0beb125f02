package com.stagecast.relay.drill.rig.sim;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.drill.fault.Conditions;
import com.stagecast.relay.drill.fault.Harness;
import com.stagecast.relay.drill.fault.Status;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.Usage;
import com.stagecast.relay.drill.rig.UsageTotals;
import com.stagecast.relay.drill.rig.sim.seam.Build;
import com.stagecast.relay.drill.rig.sim.seam.Host;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.ingest.Ports;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.mixer.Mixers;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.Stall;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node of a {@link SimCluster}, through all of its lives. It has one role. */
public final class SimNode {
    /** On a real core, a key exchange takes 135 microseconds and a datagram 5 or 6. */
    private static final int DATAGRAMS_A_KEY_EXCHANGE = 25;

    private final Node node;
    private final Secrets secrets;
    private final Provision provision;
    private final List<Node> seeds;
    private final Tokens tokens;
    private final @Nullable SimMember member;
    private final Servers servers;
    private final UsageTotals totals = new UsageTotals();
    private final Map<String, Long> numbers = new HashMap<>();
    private @Nullable Build build;
    private Build.@Nullable Life guest;
    private SimStorage storage = new SimStorage();
    private Conditions conditions = Conditions.NONE;
    private IntFunction<Stream<Stall>> stallsOfThread = _ -> Stream.empty();
    private @Nullable Life life;
    private @Nullable Machine machine;
    private @Nullable ReplicatedState records;
    private @Nullable SimEdge edge;
    private boolean paused;
    private boolean keepsVersion;
    private long syncedVersion;
    private Levels levels = Levels.OWN;
    private long catalogBudgetBytes = NodeContext.NO_BUDGET;

    /** What any build makes the node's keys from. */
    record Secrets(SigningKey clusterKey, Supplier<String> tokenKeys) {}

    private record Life(SimProcess process, Harness harness, SimMixers mixers) {}

    SimNode(Node node, Secrets secrets, List<Node> seeds, Tokens tokens, @Nullable SimMember member, Servers servers) {
        this.servers = servers;
        this.node = node;
        this.secrets = secrets;
        provision = Provision.of(secrets.clusterKey(), node);
        this.seeds = seeds;
        this.tokens = tokens;
        this.member = member;
    }

    public Node node() {
        return node;
    }

    /** What its cluster file will say from its next start. */
    public void setCatalogBudgetBytes(long bytes) {
        catalogBudgetBytes = bytes;
    }

    /** The levels of the build that it runs from its next start. */
    public void setLevels(Levels ofBuild) {
        levels = ofBuild;
    }

    /** What a recorder uses from its next start. A cluster's recorders must share it. */
    public void setStorage(SimStorage shared) {
        storage = shared;
    }

    /** Has its disk keep the highest catalog version that it has had. Otherwise each start forgets that, which is the harder case. */
    public void keepVersionOnDisk() {
        keepsVersion = true;
    }

    /**
     * What it runs from its next start. Such a node's role is out of {@link #machine}'s reach. Its replica group
     * compares its members' whole states from now on.
     */
    public void setBuild(Build next) {
        build = next;
        if (member != null) {
            member.group().compareStates();
            member.nameHistory();
        }
    }

    /** Its present life, if it was given a build. */
    public Build.Life guest() {
        return Objects.requireNonNull(guest, () -> node.name() + " is down, or was given no build");
    }

    public boolean isAlive() {
        return life != null;
    }

    /** Alive and not paused. */
    public boolean isRunning() {
        return life != null && !paused;
    }

    public SimProcess process() {
        return Objects.requireNonNull(life, () -> node.name() + " is down").process;
    }

    /** The threads on which a broker mixes stages. */
    public List<SimProcess> mixers() {
        return life == null ? List.of() : life.mixers.processes();
    }

    /** The processes that those threads are in. */
    public SimMixers mixerWorkers() {
        return Objects.requireNonNull(life, () -> node.name() + " is down").mixers;
    }

    /** What a further machine on its thread is started with. */
    public NodeContext context() {
        return context(process());
    }

    /** The role of its present life. */
    public <M> M machine(Class<M> type) {
        return type.cast(Objects.requireNonNull(machine, () -> node.name() + " is down"));
    }

    /** For entries that no call would make, such as an earlier release's. */
    public ReplicatedLog log() {
        return Objects.requireNonNull(life).harness().logOf(role());
    }

    /** The whole log of its replica group. */
    public List<byte[]> committed() {
        return Objects.requireNonNull(member).group().committed();
    }

    /** A counter of its role, over all of its lives. */
    public long counter(String name) {
        return usage().counters().getOrDefault(Status.key(role(), name), 0L);
    }

    public Status status(String room) {
        if (guest != null) {
            guest.counters()
                    .forEach((name, value) -> process().counters().get(name).set(value));
        }
        return life == null ? Status.UNKNOWN : life.harness.status(room);
    }

    Usage usage() {
        return totals.with(new Usage(status("").counters(), 0));
    }

    Role role() {
        return node.roles().getFirst();
    }

    Conditions conditions() {
        return conditions;
    }

    @Nullable
    SimMember member() {
        return member;
    }

    void start(SimProcess process, Supplier<SimProcess> beside, ToLongFunction<Node> distanceNs) {
        Harness harness = new Harness(node, distanceNs, this::context);
        if (role() == Role.VOICE && servers.datagramCostNs() > 0) {
            process.setDatagramCostNs(servers.datagramCostNs());
            process.setWorkNs(DATAGRAMS_A_KEY_EXCHANGE * servers.datagramCostNs());
        }
        SimMixers mixers = new SimMixers(context(process), beside, harness);
        life = new Life(process, harness, mixers);
        harness.impose(conditions);
        if (conditions.readNs() > 0) {
            setCosts(process, conditions.readNs());
        }
        Env env = harness.env(role(), process);
        if (build == null) {
            machine = SimRoles.build(withDisk(context(env)), servers, opener(env, harness), storage);
            if (machine instanceof Broker broker) {
                Mixers.follow(context(process), broker, mixers);
            }
            Machine harnessed = harness.machine(role(), machine);
            process.run(role() == Role.BROKER ? mixers.beside(harnessed) : harnessed);
        } else {
            guest = build.start(new Build.Site(
                    node.name(),
                    seeds.stream()
                            .map(each -> new String(Json.write(each), UTF_8))
                            .toList(),
                    secrets.clusterKey().secret(),
                    secrets.tokenKeys().get(),
                    servers.shards(),
                    new LentThread(
                            env,
                            lent -> {
                                machine = lent;
                                process.run(harness.machine(role(), lent));
                            },
                            process::kill),
                    mixers::lend,
                    state -> new LentLog(opener(env, harness), state),
                    storage.lend(node.name(), numbers)));
        }
        setStalls(stallsOfThread);
    }

    Build.WebSockets openEdge(DtlsIdentity identity, Ports.Opened port) {
        if (guest == null) {
            return SimRoles.edge(context(), machine(VoiceServer.class), identity, port);
        }
        return guest.openEdge(
                new LentThread(port.env(), port.start(), port.close()),
                port.onShards().stream()
                        .<Host>map(env -> new LentThread(env, port.start(), port.close()))
                        .toList());
    }

    /** Gives a voice server an edge for the rest of its present life. */
    void attach(SimEdge opened) {
        edge = opened;
        process().run(opened.beside(Objects.requireNonNull(life).harness().machine(role(), machine(Machine.class))));
        stallEdge();
    }

    long datagramCostNs() {
        return servers.datagramCostNs();
    }

    private void stallEdge() {
        if (edge != null) {
            edge.setStalls(stallsOfThread.apply(process().branches().size() + 1));
        }
    }

    @Nullable
    SimEdge edge() {
        return edge;
    }

    /** Its name and credentials in another process. */
    public NodeContext context(Env env) {
        return new NodeContext(env, node, new Keyring(provision), seeds, tokens)
                .withCatalogBudget(catalogBudgetBytes)
                .withLevels(levels);
    }

    private NodeContext withDisk(NodeContext context) {
        Counter version = context.env().counters().get("catalog_version");
        return context.withDisk(() -> syncedVersion = Math.max(syncedVersion, version.value()));
    }

    /** The replicated state of a member's present life. */
    public ReplicatedState records() {
        return Objects.requireNonNull(records, () -> node.name() + " is no running member");
    }

    private ReplicatedLog.Opener opener(Env env, Harness harness) {
        return harness.log(role(), state -> {
            records = state;
            return Objects.requireNonNull(member)
                    .open(env, state, () -> conditions.readNs() > 0 ? process().aheadNs() : 0);
        });
    }

    /** Calls this member of the registry. */
    <A> void call(String requestId, Request<A> request, Consumer<Answer<A>> done) {
        if (guest == null) {
            SimRoles.call(machine(Registry.class), process(), requestId, request, done);
        } else {
            new GuestApi(guest).call(requestId, request, done);
        }
    }

    void kill() {
        if (life == null) {
            return;
        }
        totals.add(new Usage(status("").counters(), 0));
        process().kill();
        mixers().forEach(SimProcess::kill);
        if (edge != null) {
            edge.kill();
            edge = null;
        }
        life = null;
        machine = null;
        guest = null;
        records = null;
        syncedVersion = keepsVersion ? syncedVersion : 0;
        paused = false;
        if (member != null) {
            member.die();
        }
    }

    void setPaused(boolean stop) {
        if (life != null && paused != stop) {
            paused = stop;
            if (edge != null) {
                edge.setPaused(stop);
            }
            mixers().forEach(stop ? SimProcess::pause : SimProcess::resume);
            if (stop) {
                life.process.pause();
            } else {
                life.process.resume();
            }
        }
    }

    void impose(Conditions imposed) {
        if (life != null && imposed.readNs() != conditions.readNs()) {
            setCosts(life.process, imposed.readNs());
        }
        conditions = imposed;
        if (imposed.flooding() && member != null) {
            member.nameHistory();
        }
        if (life != null) {
            life.harness.impose(imposed);
        }
    }

    /** Work puts a thread ahead of the world. Any cost of sending makes what it sends wait until the world has caught up. */
    private void setCosts(SimProcess process, long readNs) {
        long usualNs = role() == Role.VOICE ? servers.datagramCostNs() : 0;
        process.setDatagramCostsNs(Math.max(usualNs, Math.min(1, readNs)), usualNs + readNs);
    }

    void setStalls(IntFunction<Stream<Stall>> ofThread) {
        stallsOfThread = ofThread;
        if (life != null) {
            life.process.setStalls(ofThread.apply(0));
            List<SimProcess> branches = life.process.branches();
            for (int i = 0; i < branches.size(); i++) {
                branches.get(i).setStalls(ofThread.apply(i + 1));
            }
            stallEdge();
        }
    }

    void meet(Map<Address, Node> ports) {
        if (life != null) {
            life.harness.meet(ports);
        }
    }
}
