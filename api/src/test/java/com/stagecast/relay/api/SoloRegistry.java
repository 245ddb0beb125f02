package com.stagecast.relay.api;

import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.JwksTokens;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A real registry of one member with its API on a free port. Its log is in memory, and its other nodes never start.
 * Only the meshes of its brokers follow it, since a registry that nobody follows takes no write. */
final class SoloRegistry implements AutoCloseable {
    private static final InetSocketAddress ANY_PORT = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

    private final Minter minter = new Minter(SigningKey.generate(new Random(1)));
    private final MachineLoop loop = MachineLoop.bind("registry", Address.of(ANY_PORT));
    private final List<MachineLoop> followers = new ArrayList<>();
    private final NodeContext context;
    private final Registry registry;
    private ApiServer server;

    SoloRegistry() throws IOException {
        List<Node> nodes = List.of(
                node("registry", Role.REGISTRY, "", Lane.A),
                node("broker-a", Role.BROKER, "", Lane.A),
                node("broker-b", Role.BROKER, "", Lane.B),
                node("voice", Role.VOICE, "east", Lane.A));
        SigningKey clusterKey = SigningKey.generate(new Random(2));
        Provision keys = Provision.of(clusterKey, nodes.getFirst());
        context = new NodeContext(loop, nodes.getFirst(), new Keyring(keys), nodes, new JwksTokens(minter.jwks()));
        registry = loop.start(env -> new Registry(context, state -> new SoloLog(env, state)));
        for (Node broker : nodes.subList(1, 3)) {
            MachineLoop follower = MachineLoop.bind(broker.name(), Address.of(ANY_PORT));
            followers.add(follower);
            Keyring own = new Keyring(Provision.of(clusterKey, broker));
            follower.start(env -> new Mesh(new NodeContext(env, broker, own, nodes, (_, _) -> null), Role.BROKER));
        }
        call(new Write.FoundCluster());
        server = ApiServer.start(context, registry, ANY_PORT, null);
    }

    Node node(String name, Role role, String cell, Lane lane) {
        Address first = loop.address().withPort(loop.address().port() - Role.REGISTRY.ordinal());
        return new Node(name, List.of(role), cell, lane, false, "home", name, first, 10, 0);
    }

    /** Forgets all that is not in the log, as a change of leader does. The API gets another port. */
    void restartServer() throws IOException {
        server.close();
        server = ApiServer.start(context, registry, ANY_PORT, null);
    }

    <A> Answer<A> call(Request<A> request) {
        CompletableFuture<Answer<A>> answer = new CompletableFuture<>();
        loop.post(() -> registry.call("", request, answer::complete));
        return answer.join();
    }

    URI url() {
        return urlOf(server.address().getPort());
    }

    static URI urlOf(int port) {
        return URI.create("http://" + Address.of(ANY_PORT).withPort(port));
    }

    String token(Claims.Access access, String room, long lifeMs) {
        long nowMs = System.currentTimeMillis();
        return minter.mint(new Claims("tester", room, access, Math.min(nowMs, nowMs + lifeMs) - 1000, nowMs + lifeMs));
    }

    String adminToken() {
        return token(Claims.Access.ADMIN, "", 3_600_000);
    }

    @Override
    public void close() {
        server.close();
        followers.forEach(MachineLoop::close);
        loop.close();
    }

    private record SoloLog(Env env, ReplicatedState state) implements ReplicatedLog {
        @Override
        public void submit(byte[] command, Consumer<Outcome> done) {
            env.post(() -> done.accept(new Outcome.Applied(state.apply(command))));
        }

        @Override
        public boolean isLeader() {
            return true;
        }

        @Override
        public String leader() {
            return "registry";
        }
    }
}
