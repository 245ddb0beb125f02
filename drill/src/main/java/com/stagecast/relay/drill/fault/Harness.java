package com.stagecast.relay.drill.fault;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.net.Impairment;
import com.stagecast.relay.server.node.Hooks;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a drill puts around one life of one node: it wraps each role, imposes {@link Conditions} on them, and reports
 * their {@link Status}. The same class sits in a simulated process and in a real one, and never in production.
 */
public final class Harness implements Hooks {
    private final Node self;
    private final ToLongFunction<Node> distanceNs;
    private final Function<Env, NodeContext> contexts;
    private final Map<Role, FaultyRole> roles = new ConcurrentSkipListMap<>();
    private final Map<Role, ReplicatedLog> logs = new ConcurrentSkipListMap<>();
    private volatile Conditions conditions = Conditions.NONE;
    private volatile Map<Address, Node> peers = Map.of();

    /**
     * Starts with no conditions.
     *
     * @param distanceNs what the way to another node adds to each datagram
     * @param contexts makes the node's context, for a {@link Flood} that uses its credentials
     */
    public Harness(Node self, ToLongFunction<Node> distanceNs, Function<Env, NodeContext> contexts) {
        this.contexts = contexts;
        this.self = self;
        this.distanceNs = distanceNs;
    }

    /** The ports of the nodes' roles, by which a harness tells servers from clients. */
    public static Map<Address, Node> ports(List<Node> nodes) {
        Map<Address, Node> ports = new HashMap<>();
        nodes.forEach(node -> node.roles().forEach(role -> ports.put(node.addressOf(role), node)));
        return ports;
    }

    public void meet(Map<Address, Node> ports) {
        peers = ports;
    }

    public void impose(Conditions imposed) {
        conditions = imposed;
        roles.values().forEach(FaultyRole::wake);
    }

    public Conditions conditions() {
        return conditions;
    }

    @Override
    public Env env(Role role, Env real) {
        FaultyRole faulty = new FaultyRole(this, role, real);
        roles.put(role, faulty);
        return faulty;
    }

    @Override
    public Machine machine(Role role, Machine real) {
        FaultyRole faulty = Objects.requireNonNull(roles.get(role));
        faulty.run(real);
        return faulty;
    }

    @Override
    public ReplicatedLog.Opener log(Role role, ReplicatedLog.Opener real) {
        return state -> {
            ReplicatedLog log = real.open(state);
            logs.put(role, log);
            return log;
        };
    }

    /** Runs a further machine of a role, on a port of its own, under the same conditions. */
    public <M extends Machine> M runBeside(Role role, Env.Branch port, Function<Env, M> constructor) {
        Env.Branch faulty = beside(role, port);
        M machine = constructor.apply(faulty.env());
        faulty.start().accept(machine);
        return machine;
    }

    /** Puts a further port of a role under the same conditions. */
    public Env.Branch beside(Role role, Env.Branch port) {
        FaultyRole faulty = new FaultyRole(this, role, port.env());
        return new Env.Branch(faulty, machine -> {
            faulty.run(machine);
            port.start().accept(faulty);
        });
    }

    /** The log that a role has opened. */
    public ReplicatedLog logOf(Role role) {
        return Objects.requireNonNull(logs.get(role));
    }

    @Override
    public Impairment impairment(Role role) {
        return new RaftFaults(this);
    }

    /** A status with only the counters, which troubles no role's thread. */
    public Status counters() {
        return roles.values().stream()
                .map(role -> new Status(counters(role), Set.of(), 0, false, Map.of()))
                .reduce(Status.UNKNOWN, Status::and);
    }

    /** Gathers the status piece by piece, each on its role's thread. */
    public CompletableFuture<Status> report(String room) {
        CompletableFuture<Status> all = CompletableFuture.completedFuture(Status.UNKNOWN);
        for (FaultyRole role : roles.values()) {
            all = all.thenCombine(CompletableFuture.supplyAsync(() -> status(role, room), role::post), Status::and);
        }
        return all;
    }

    /** The status at once, where every role runs on the caller's thread. */
    public Status status(String room) {
        return roles.values().stream().map(role -> status(role, room)).reduce(Status.UNKNOWN, Status::and);
    }

    @Nullable
    Node peerAt(Address address) {
        return peers.get(address);
    }

    @Nullable
    Node peerNamed(String name) {
        return peers.values().stream()
                .filter(node -> node.name().equals(name))
                .findAny()
                .orElse(null);
    }

    NodeContext context(Env env) {
        return contexts.apply(env);
    }

    long distanceNs(Node peer) {
        return distanceNs.applyAsLong(peer);
    }

    private Status status(FaultyRole faulty, String room) {
        Role role = faulty.role();
        Map<String, Long> counters = counters(faulty);
        ReplicatedLog log = logs.get(role);
        Set<Role> leads = log != null && log.isLeader() ? Set.of(role) : Set.of();
        if (!(faulty.machine() instanceof Broker broker)) {
            long rooms = counters.getOrDefault(Status.key(role, "rooms"), 0L);
            return new Status(counters, leads, rooms, false, faulty.audioSentAgoNs());
        }
        Catalog catalog = broker.catalog();
        Room asked = catalog.room(room);
        long rooms =
                catalog.rooms().stream().filter(each -> brokers(catalog, each)).count();
        return new Status(counters, leads, rooms, asked != null && brokers(catalog, asked), faulty.audioSentAgoNs());
    }

    private boolean brokers(Catalog catalog, Room room) {
        Node broker = catalog.broker(room, self.lane());
        return broker != null && broker.name().equals(self.name());
    }

    private static Map<String, Long> counters(FaultyRole faulty) {
        Map<String, Long> counters = new TreeMap<>();
        faulty.counters().snapshot().forEach((name, value) -> counters.put(Status.key(faulty.role(), name), value));
        return counters;
    }
}
