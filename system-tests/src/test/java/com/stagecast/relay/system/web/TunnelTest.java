package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Claims.Access;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sdk.run.ClientLoop;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.EdgeSettings;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.config.VoiceTuning;
import com.stagecast.relay.server.local.Founding;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.node.Hooks;
import com.stagecast.relay.server.node.RunningNode;
import com.stagecast.relay.testing.RealTime;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The SDK without UDP, against a real cell of three voice servers that serve HTTPS. */
@Timeout(120)
@RealTime
class TunnelTest {
    /** All doors have this name, as they do behind one DNS name. It resolves to nothing. */
    private static final String SHARED_NAME = "doors.invalid";

    private static final Map<String, RunningNode> NODES = new LinkedHashMap<>();
    private static final List<ServerSocket> DOORS = new ArrayList<>();
    private static final ProxySelector USUAL_PROXIES = ProxySelector.getDefault();
    private static ClusterDir dir;
    private static SSLContext usualTrust;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        InetAddress any = InetAddress.ofLiteral("0.0.0.0");
        List<String> names = List.of("127.0.0.1", SHARED_NAME);
        ClusterFile file = new ClusterFile(Layout.compact(1, 3, 10, FreePorts.forNodes(6)).stream()
                .map(node -> new NodeConfig(node, any, names, VoiceTuning.DEFAULT, EdgeSettings.DEFAULT))
                .toList());
        dir = ClusterDir.create(folder, file);
        for (String name : file.names()) {
            NODES.put(name, RunningNode.start(dir, name, Hooks.NONE));
        }
        Founding.found(dir);
        for (NodeConfig voice : file.nodes(Role.VOICE)) {
            DOORS.add(TcpOnly.doorTo(voice.addressOf(NodeConfig.Service.EDGE).toSocketAddress()));
        }
        await(() -> NODES.values().stream().allMatch(node -> node.whyNotReady().isEmpty()));
        String admin = token("test", "", Access.ADMIN);
        try (ApiClient api = new ApiClient(dir.apiUrls(), () -> admin, dir.authorityFile())) {
            assertThat(api.call(new Write.CreateRoom("final"))).isInstanceOf(Answer.Ok.class);
            assertThat(api.call(new Write.GrantFloor("final", "ana"))).isInstanceOf(Answer.Ok.class);
        }

        usualTrust = SSLContext.getDefault();
        SslContextBuilder trust =
                SslContextBuilder.forClient().trustManager(dir.authorityFile().toFile());
        SSLContext.setDefault(
                ((JdkSslContext) trust.sslProvider(SslProvider.JDK).build()).context());
    }

    @AfterAll
    static void stop() throws IOException {
        SSLContext.setDefault(usualTrust);
        NODES.values().forEach(RunningNode::close);
        for (ServerSocket door : DOORS) {
            door.close();
        }
    }

    @Test
    void speaksAndListensOverTlsAndTurnsToTheStandbyWhenTheServerDies() throws Exception {
        Relay relay = relayNamed(SHARED_NAME);
        String token = token("ana", "final", Access.SPEAKER);
        ClientLoop<SpeakerMachine> speaker = new ClientLoop<>(
                "speaker",
                relay,
                env -> new SpeakerMachine(env, relay, token, SpeakerOptions.DEFAULT, new SpeakerEvents() {}),
                SpeakerMachine::close);
        Runnable speak = () -> speaker.post(() -> speaker.machine().send(new byte[] {42}, 20_000, speaker.nowNs()));
        try (Fan fan = new Fan(relay)) {
            await(speak, () -> fan.heard.size() >= 50 && sumOf("standbys") > 0);
            Seating before = fan.seatings.getLast();

            NODES.remove(before.server()).close();
            await(speak, () -> !fan.seatings.getLast().server().equals(before.server()));
            int heardSoFar = fan.heard.size();
            await(speak, () -> fan.heard.size() >= heardSoFar + 50);

            assertThat(fan.seatings.getLast().generation()).as("no new join").isEqualTo(before.generation());
            assertThat(fan.heard).extracting(Frame::sequence).isSorted().doesNotHaveDuplicates();
            assertThat(fan.heard).allMatch(frame -> frame.payload()[0] == 42);
        } finally {
            speaker.stopAfter(speaker.machine()::close);
        }
    }

    @Test
    void refusesACertificateForAnotherNameAndSaysSo() throws Exception {
        List<String> warnings = new CopyOnWriteArrayList<>();
        Logger log = Logger.getLogger("com.stagecast.relay.sdk.run.Fallback");
        log.setFilter(record -> !warnings.add(record.getMessage()));
        try (Fan fan = new Fan(relayNamed("other.invalid"))) {
            await(() -> !warnings.isEmpty());

            assertThat(warnings).singleElement().asString().contains("other.invalid");
            assertThat(fan.seatings).isEmpty();
        } finally {
            log.setFilter(null);
        }
    }

    @Test
    void goesThroughThePlatformsProxyWhereOnlyThatKnowsTheNames() throws Exception {
        Set<Integer> ports = dir.read().nodes(Role.VOICE).stream()
                .map(node -> node.addressOf(NodeConfig.Service.EDGE).port())
                .collect(Collectors.toSet());
        List<String> requests = new CopyOnWriteArrayList<>();
        try (ServerSocket proxy = TcpOnly.proxyTo(ports, requests);
                Fan fan = fanBehind(proxy)) {
            await(() -> !fan.seatings.isEmpty());

            assertThat(requests.getFirst()).startsWith("CONNECT " + SHARED_NAME + ":");
        }
    }

    @Test
    void saysSoWhenTheProxyRefuses() throws Exception {
        List<String> warnings = new CopyOnWriteArrayList<>();
        Logger log = Logger.getLogger("com.stagecast.relay.sdk.run.Fallback");
        log.setFilter(record -> !warnings.add(record.getMessage()));
        try (ServerSocket proxy = TcpOnly.proxyTo(Set.of(), new CopyOnWriteArrayList<>());
                Fan _ = fanBehind(proxy)) {
            await(() -> !warnings.isEmpty());

            assertThat(warnings).singleElement().asString().contains("proxy", "403");
        } finally {
            log.setFilter(null);
        }
    }

    @AfterEach
    void useNoProxy() {
        ProxySelector.setDefault(USUAL_PROXIES);
    }

    private static Fan fanBehind(ServerSocket proxy) throws IOException {
        ProxySelector.setDefault(ProxySelector.of((InetSocketAddress) proxy.getLocalSocketAddress()));
        return new Fan(Relay.named(dir.relayUrl().replace("127.0.0.1", SHARED_NAME), host -> {
            throw new UnknownHostException(host);
        }));
    }

    private static final class Fan implements ListenerEvents, AutoCloseable {
        final List<Frame> heard = new CopyOnWriteArrayList<>();
        final List<Seating> seatings = new CopyOnWriteArrayList<>();

        private final ClientLoop<ListenerMachine> loop;

        Fan(Relay relay) throws IOException {
            String token = token("fan", "final", Access.LISTENER);
            loop = new ClientLoop<>(
                    "fan",
                    relay,
                    env -> new ListenerMachine(env, relay, token, ListenerOptions.DEFAULT, this),
                    ListenerMachine::fail);
        }

        @Override
        public void onFrame(Frame frame) {
            heard.add(frame);
        }

        @Override
        public void onSeated(Seating seating) {
            seatings.add(seating);
        }

        @Override
        public void close() {
            loop.stopAfter(loop.machine()::leave);
        }
    }

    private static Relay relayNamed(String host) throws IOException {
        Map<Address, String> doors = new LinkedHashMap<>();
        for (ServerSocket door : DOORS) {
            Address address = Address.of((InetSocketAddress) door.getLocalSocketAddress());
            doors.put(address, "https://" + host + ":" + address.port());
        }
        return new Relay(
                List.copyOf(doors.keySet()), Relay.resolve(dir.relayUrl()).trust(), doors);
    }

    private static long sumOf(String gauge) {
        return NODES.values().stream()
                .map(node -> node.counters().get("voice"))
                .mapToLong(
                        counters -> counters == null ? 0 : counters.snapshot().getOrDefault(gauge, 0L))
                .sum();
    }

    private static String token(String participant, String room, Access access) throws IOException {
        long nowMs = System.currentTimeMillis();
        return dir.minter().mint(new Claims(participant, room, access, nowMs, nowMs + 3_600_000));
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        await(() -> {}, condition);
    }

    private static void await(Runnable eachTurn, Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            eachTurn.run();
            Thread.sleep(20);
        }
    }
}
