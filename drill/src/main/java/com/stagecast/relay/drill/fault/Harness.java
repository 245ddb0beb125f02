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
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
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

    @Override
    public Impairment impairment(Role role) {
        return new RaftFaults(this);
    }

    /** A status with only the counters, which troubles no role's thread. */
    public Status counters() {
        Gathering gathering = new Gathering("");
        roles.forEach(gathering::addCounters);
        return gathering.status();
    }

    /** Gathers the status piece by piece, each on its role's thread, and hands it over on the last of them. */
    public void report(String room, Consumer<Status> done) {
        Gathering gathering = new Gathering(room);
        List<Role> waiting = new ArrayList<>(roles.keySet());
        roles.forEach((role, faulty) -> faulty.post(() -> {
            synchronized (gathering) {
                gathering.add(role, faulty);
                waiting.remove(role);
                if (waiting.isEmpty()) {
                    done.accept(gathering.status());
                }
            }
        }));
    }

    /** The status at once, where every role runs on the caller's thread. */
    public Status status(String room) {
        Gathering gathering = new Gathering(room);
        roles.forEach(gathering::add);
        return gathering.status();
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

    private final class Gathering {
        private final String room;
        private final Map<String, Long> counters = new TreeMap<>();
        private final Map<String, Long> audioSentAgoNs = new TreeMap<>();
        private final Set<Role> leads = EnumSet.noneOf(Role.class);
        private long rooms;
        private boolean carries;

        Gathering(String room) {
            this.room = room;
        }

        void addCounters(Role role, FaultyRole faulty) {
            faulty.counters().snapshot().forEach((name, value) -> counters.put(Status.key(role, name), value));
        }

        void add(Role role, FaultyRole faulty) {
            addCounters(role, faulty);
            faulty.forEachAudioPeer((peer, agoNs) -> audioSentAgoNs.merge(peer, agoNs, Math::min));
            ReplicatedLog log = logs.get(role);
            if (log != null && log.isLeader()) {
                leads.add(role);
            }
            if (faulty.machine() instanceof Broker broker) {
                Catalog catalog = broker.catalog();
                Room asked = catalog.room(room);
                carries = asked != null && brokers(catalog, asked);
                rooms += catalog.rooms().values().stream()
                        .filter(each -> brokers(catalog, each))
                        .count();
            } else {
                rooms += counters.getOrDefault(Status.key(role, "rooms"), 0L);
            }
        }

        private boolean brokers(Catalog catalog, Room each) {
            Node broker = catalog.broker(each, self.lane());
            return broker != null && broker.name().equals(self.name());
        }

        Status status() {
            return new Status(counters, leads, rooms, carries, audioSentAgoNs);
        }
    }
}
