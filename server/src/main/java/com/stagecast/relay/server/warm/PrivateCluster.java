package com.stagecast.relay.server.warm;

import com.stagecast.relay.control.cell.RoomServer;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.JwksTokens;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.media.bridge.Bridge;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.media.voice.VoiceOptions;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.server.keys.FreshClaims;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The smallest whole cluster, on threads and loopback ports of its own. Its keys are throw-away, and it writes nothing to disk. */
final class PrivateCluster implements AutoCloseable {
    static final Address ANY_PORT = Address.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));

    private static final int SEATS = 8000;
    private static final int TRIES = 30;

    private final SigningKey clusterKey = SigningKey.generate(new SecureRandom());
    private final Minter minter = new Minter(SigningKey.generate(new SecureRandom()));
    private final Tokens tokens = new JwksTokens(minter.jwks());
    private final Map<Node, MachineLoop> loops = new LinkedHashMap<>();
    private final @Nullable PrivateEdges edges;
    private @Nullable Consumer<Call> registry;

    private record Call(Write<?> write, CompletableFuture<Boolean> isDone) {}

    /** The log of a group of one, in memory. */
    private record MemoryLog(Env env, ReplicatedState state, String leader) implements ReplicatedLog {
        @Override
        public void submit(byte[] command, Consumer<Outcome> done) {
            env.post(() -> done.accept(new Outcome.Applied(state.apply(command))));
        }

        @Override
        public boolean isLeader() {
            return true;
        }
    }

    /** Without edges it takes no browsers. */
    PrivateCluster(@Nullable PrivateEdges edges) {
        this.edges = edges;
    }

    /** Its voice servers have shards or not, as the real one has. */
    void start(boolean hasShards) throws IOException, InterruptedException {
        bind(Role.REGISTRY, Lane.A);
        bind(Role.DIRECTORY, Lane.A);
        for (Lane lane : Lane.values()) {
            bind(Role.BROKER, lane);
            bind(Role.BRIDGE, lane);
            bind(Role.VOICE, lane);
        }
        List<Node> nodes = List.copyOf(loops.keySet());
        loops.forEach((node, loop) -> loop.start(env -> build(
                new NodeContext(env, node, new Keyring(Provision.of(clusterKey, node)), nodes, tokens), hasShards)));
        write(new Write.FoundCluster());
    }

    /** Returns once the registry has taken it. */
    void write(Write<?> write) throws IOException, InterruptedException {
        for (int tries = 0; tries < TRIES; tries++) {
            CompletableFuture<Boolean> isDone = new CompletableFuture<>();
            Objects.requireNonNull(registry).accept(new Call(write, isDone));
            if (isDone.completeOnTimeout(false, 10, TimeUnit.SECONDS).join()) {
                return;
            }
            Thread.sleep(Duration.ofMillis(200));
        }
        throw new IOException("its registry did not take " + write);
    }

    List<Node> voiceServers() {
        return loops.keySet().stream().filter(node -> node.has(Role.VOICE)).toList();
    }

    Relay relay() {
        List<Address> doors =
                voiceServers().stream().map(node -> node.addressOf(Role.VOICE)).toList();
        return new Relay(doors, new Trust(clusterKey.publicKey()));
    }

    String token(String participant, String room, Claims.Access access) {
        return minter.mint(FreshClaims.of(participant, room, access, Duration.ofDays(1)));
    }

    @Override
    public void close() {
        loops.values().forEach(MachineLoop::close);
    }

    private void bind(Role role, Lane lane) throws IOException {
        String name = "warm-up-" + (loops.size() + 1);
        MachineLoop loop = MachineLoop.bind(name, ANY_PORT);
        while (role == Role.VOICE && edges != null && !edges.reserve(loop)) {
            loop.close();
            loop = MachineLoop.bind(name, ANY_PORT);
        }
        loop.stampArrivals();
        Address first = loop.address().withPort(loop.address().port() - role.tag());
        String cell = role == Role.REGISTRY || role == Role.BROKER ? "" : "warm-up";
        loops.put(
                new Node(
                        name, List.of(role), cell, lane, false, "home", name, first, role == Role.VOICE ? SEATS : 0, 0),
                loop);
    }

    private Machine build(NodeContext context, boolean hasShards) {
        ReplicatedLog.Opener log =
                state -> new MemoryLog(context.env(), state, context.self().name());
        return switch (context.self().roles().getFirst()) {
            case VOICE -> {
                VoiceServer voice = new VoiceServer(context, new VoiceOptions(0, hasShards ? 2 : 1));
                if (edges != null) {
                    edges.start(Objects.requireNonNull(loops.get(context.self())), context, voice);
                }
                yield voice;
            }
            case BRIDGE -> new Bridge(context);
            case BROKER -> new Broker(context, hasShards ? 2 : 1);
            case DIRECTORY -> new RoomServer(context, log);
            case REGISTRY -> {
                Registry member = new Registry(context, log);
                registry = call -> context.env()
                        .post(() -> member.call(
                                "", call.write(), answer -> call.isDone().complete(answer instanceof Answer.Ok)));
                yield member;
            }
            case RECORDER -> throw new IllegalArgumentException("it has no recorder");
        };
    }
}
