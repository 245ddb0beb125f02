package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Operations;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.core.token.TokenKeys;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.drill.fault.Fleet;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.Readiness;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.seam.Build;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sim.Bottleneck;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A whole cluster of the shipped roles in virtual time, with {@link SimGroup} in place of Raft. A test uses it so:
 *
 * <pre>{@code
 * SimCluster cluster = SimCluster.start(Scale.of(2, 2, 100), seed);
 * cluster.ok(new Write.CreateRoom("final"));
 * SimProcess phone = cluster.client();
 * phone.run(new ListenerMachine(phone, cluster.relay(), cluster.token("ann", "final", LISTENER), options, events));
 * cluster.fleet().kill(cluster.nodes(Role.BROKER).getFirst().node());
 * cluster.world().runFor(Timing.SECOND);
 * }</pre>
 */
public final class SimCluster implements Operations {
    private static final int FIRST_NODE_IP = 0x0a000001;

    private static final long LAN_DELAY_NS = Timing.MS / 10;

    /** Islands wait for each other after each such time, so their network is slower. */
    private static final long ISLANDS_DELAY_NS = Timing.MS / 2;

    private static final long READY_WITHIN_NS = 30 * Timing.SECOND;

    /** A little longer than the registry takes to answer at worst. */
    private static final long CALL_TIMEOUT_NS = 6 * Timing.SECOND;

    private final World world;
    private final Homes homes;
    private final long delayNs;
    private final Layout layout;
    private final SimFleet fleet;
    private final Relay relay;
    private final SimProcess backend;
    private @Nullable Bottleneck lastHop;
    private Set<Address> voiceServers = Set.of();
    private Minter minter;
    private TokenKeys tokens;
    private int nodesPlaced;
    private int calls;

    /** Lays the cluster out and starts none of it. */
    public SimCluster(Scale scale, long seed) {
        this(scale, seed, false);
    }

    private SimCluster(Scale scale, long seed, boolean onIslands) {
        world = new World(seed);
        world.setNetwork(this::carry);
        delayNs = onIslands ? ISLANDS_DELAY_NS : LAN_DELAY_NS;
        homes = new Homes(world, onIslands, delayNs);
        layout = new Layout(
                scale,
                (role, cell, rank, region) -> Layout.Site.shared(
                        cell,
                        scale.machineOf(role, rank),
                        region,
                        Address.ipv4(FIRST_NODE_IP + nodesPlaced++, Homes.PORT)));
        SigningKey clusterKey = SigningKey.generate(world.random());
        minter = new Minter(SigningKey.generate(world.random()));
        tokens = new TokenKeys(minter.jwks(), "");
        fleet = new SimFleet(world, homes, layout, new SimNode.Secrets(clusterKey, () -> minter.jwks()), new Tokens() {
            @Override
            public Claims verify(String token, long wallMs) throws BadTokenException {
                return tokens.verify(token, wallMs);
            }

            @Override
            public boolean wasSignedByRetiredKey(String token, long wallMs) {
                return tokens.wasSignedByRetiredKey(token, wallMs);
            }
        });
        relay = new Relay(layout.doors(), new Trust(clusterKey.publicKey()));
        backend = world.spawn(freshAddress());
    }

    /** Starts every node, and runs until the cluster is ready. */
    public static SimCluster start(Scale scale, long seed) {
        return start(scale, seed, false);
    }

    static SimCluster start(Scale scale, long seed, boolean onIslands) {
        return start(new SimCluster(scale, seed, onIslands), seed);
    }

    /** The same with every node of this build. */
    public static SimCluster start(Scale scale, long seed, Build build) {
        SimCluster cluster = new SimCluster(scale, seed);
        cluster.layout.nodes().forEach(node -> cluster.node(node.name()).setBuild(build));
        return start(cluster, seed);
    }

    /** The same with every node at these levels. */
    public static SimCluster start(Scale scale, long seed, Levels levels) {
        SimCluster cluster = new SimCluster(scale, seed);
        cluster.layout.nodes().forEach(node -> cluster.node(node.name()).setLevels(levels));
        return start(cluster, seed);
    }

    private static SimCluster start(SimCluster cluster, long seed) {
        cluster.layout.nodes().forEach(cluster.fleet::start);
        cluster.ok(new Write.FoundCluster());
        List<String> awaited = List.of("the registry");
        while (!awaited.isEmpty()) {
            if (cluster.world.nowNs() > READY_WITHIN_NS) {
                throw new IllegalStateException("with seed " + seed + " these never became ready: " + awaited);
            }
            cluster.world.runFor(Timing.SECOND / 4);
            if (cluster.call(new Read.GetCluster()) instanceof Answer.Ok<ClusterInfo> ok) {
                awaited = Readiness.awaited(ok.value());
            }
        }
        return cluster;
    }

    public World world() {
        return world;
    }

    /** Starts, kills, pauses and impairs nodes. */
    public Fleet fleet() {
        return fleet;
    }

    public Layout layout() {
        return layout;
    }

    public Relay relay() {
        return relay;
    }

    public SimNode node(String name) {
        return fleet.get(name);
    }

    public List<SimNode> nodes(Role role) {
        return layout.nodes().stream()
                .filter(node -> node.has(role))
                .map(node -> node(node.name()))
                .toList();
    }

    /** Puts this snapshot in the place of all that the registry's disks hold. Its members must be down. */
    public void replaceRegistryRecords(byte[] snapshot) {
        fleet.registry().restore(snapshot);
    }

    /** Puts one queue between the voice servers and all clients, or with null takes it away. */
    public void throttle(@Nullable Bottleneck queue) {
        lastHop = queue;
        voiceServers = Set.copyOf(layout.doors());
    }

    private void carry(Address from, Address to, byte[] datagram, LongConsumer arriveAfterNs) {
        boolean queues = lastHop != null && (isLastHop(from, to) || isLastHop(to, from));
        long queuedNs = lastHop != null && queues ? lastHop.admit(datagram) : 0;
        if (queuedNs != Bottleneck.DROPPED) {
            arriveAfterNs.accept(queuedNs + delayNs + world.random().nextLong(LAN_DELAY_NS / 4));
        }
    }

    private boolean isLastHop(Address server, Address client) {
        return voiceServers.contains(server) && !fleet.isNodeAt(client);
    }

    /** A process for a client, at an address of its own. */
    public SimProcess client() {
        return homes.clients().getFirst().world.spawn(freshAddress());
    }

    public Address freshAddress() {
        return homes.clients().getFirst().freshAddress();
    }

    Homes homes() {
        return homes;
    }

    /** The true time of day. */
    public long wallMs() {
        return backend.wallMs();
    }

    /** Mints with a new key from now on, and has every node retire the old one. */
    public void replaceTokenKey() {
        minter = new Minter(SigningKey.generate(world.random()));
        tokens = new TokenKeys(minter.jwks(), tokens.history());
    }

    /** Good for a day. */
    public String token(String participant, String room, Claims.Access access) {
        return token(new Claims(participant, room, access, wallMs(), wallMs() + TimeUnit.DAYS.toMillis(1)));
    }

    public String token(Claims claims) {
        return minter.mint(claims);
    }

    public String token(Claims claims, Map<String, String> others) {
        return minter.mint(claims, others);
    }

    /** Makes one call and runs the world until it is answered. */
    public <A> Answer<A> call(Request<A> request) {
        return await("call-" + calls++, request);
    }

    /** Like {@link #call(Request)}, but retries for a while if the outcome is open, and throws unless it succeeds. */
    public <A> A ok(Request<A> request) {
        String requestId = "call-" + calls++;
        long untilNs = world.nowNs() + READY_WITHIN_NS;
        while (true) {
            switch (await(requestId, request)) {
                case Answer.Ok<A> ok -> {
                    return ok.value();
                }
                case Answer.Failed<A> failed -> {
                    if (!failed.problem().isRetryable() || world.nowNs() > untilNs) {
                        throw new IllegalStateException(request + " failed: " + failed);
                    }
                    world.runFor(Timing.SECOND / 10);
                }
            }
        }
    }

    /** Calls a member of the registry at random, passing over those that a load balancer would see are down. */
    @Override
    public <A> void call(String requestId, Request<A> request, Consumer<Answer<A>> done) {
        List<SimNode> members =
                nodes(Role.REGISTRY).stream().filter(this::isReachable).toList();
        boolean[] answered = {false};
        Consumer<Answer<A>> once = answer -> world.after(LAN_DELAY_NS, () -> {
            if (!answered[0]) {
                answered[0] = true;
                done.accept(answer);
            }
        });
        Runnable fail = () -> once.accept(new Answer.Failed<>(Problem.UNAVAILABLE, "no member answered"));
        if (members.isEmpty()) {
            fail.run();
            return;
        }
        SimNode member = members.get(world.random().nextInt(members.size()));
        member.call(requestId, request, once);
        failIfLost(member, member.process(), world.nowNs() + CALL_TIMEOUT_NS, answered, fail);
    }

    private void failIfLost(SimNode member, SimProcess asked, long untilNs, boolean[] answered, Runnable fail) {
        world.after(Timing.SECOND / 4, () -> {
            if (!answered[0]) {
                if (world.nowNs() > untilNs
                        || !isReachable(member)
                        || !member.process().equals(asked)) {
                    fail.run();
                } else {
                    failIfLost(member, asked, untilNs, answered, fail);
                }
            }
        });
    }

    private boolean isReachable(SimNode member) {
        return member.isRunning()
                && !member.conditions().deafToServers()
                && member.conditions().cutFrom().isEmpty();
    }

    private <A> Answer<A> await(String requestId, Request<A> request) {
        List<Answer<A>> answers = new ArrayList<>();
        call(requestId, request, answers::add);
        world.runUntil(() -> !answers.isEmpty(), 2 * CALL_TIMEOUT_NS);
        return answers.getFirst();
    }
}
