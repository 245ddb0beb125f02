package com.stagecast.relay.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.jwk.OctetKeyPair;
import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.Build;
import com.stagecast.relay.core.catalog.Records;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.JwksTokens;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.net.Group;
import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.raft.store.Reseed;
import com.stagecast.relay.sdk.Listener;
import com.stagecast.relay.sdk.Speaker;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.EdgeSettings;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.config.VoiceTuning;
import com.stagecast.relay.server.keys.KeyHistory;
import com.stagecast.relay.server.keys.SafeFiles;
import com.stagecast.relay.server.local.Founding;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two nodes with real sockets and disks, which bind every address and advertise one that is not the usual source. */
@Timeout(120)
@RealTime
class RunningNodeTest {
    @TempDir
    Path folder;

    private final List<RunningNode> running = new ArrayList<>();
    private ClusterDir dir;

    @BeforeEach
    void describe() throws IOException {
        describe(folder, List.of(Role.VOICE, Role.BRIDGE, Role.BROKER, Role.REGISTRY, Role.DIRECTORY));
    }

    private void describe(Path folder, List<Role> rolesOfOne) throws IOException {
        InetAddress advertised = InetAddress.ofLiteral("127.0.0.77");
        Layout layout = new Layout(FreePorts.forNodes(3), 10)
                .add("one", advertised, "west", Lane.A, false, rolesOfOne)
                .add("two", advertised, "west", Lane.B, false, List.of(Role.BRIDGE, Role.BROKER));
        if (!rolesOfOne.contains(Role.BROKER)) {
            layout.add("three", advertised, "west", Lane.A, false, List.of(Role.BROKER));
        }
        InetAddress any = InetAddress.ofLiteral("0.0.0.0");
        dir = ClusterDir.create(
                folder,
                new ClusterFile(layout.nodes().stream()
                        .map(node -> new NodeConfig(node, any, List.of(), VoiceTuning.DEFAULT, EdgeSettings.DEFAULT))
                        .map(node -> node.name().equals("one")
                                ? node.withMetricsAt(node.addressOf(NodeConfig.Service.METRICS))
                                : node)
                        .toList()));
    }

    @AfterEach
    void stop() {
        running.forEach(RunningNode::close);
        running.clear();
    }

    @Test
    void carriesAudioAtItsAdvertisedAddressAndFindsItsRoomAfterARestart() throws Exception {
        start("one", "two");
        assertThat(call(token("", Claims.Access.ADMIN), new Write.CreateRoom("final")))
                .isInstanceOf(Answer.Ok.class);
        assertThat(call(token("", Claims.Access.ADMIN), new Write.GrantFloor("final", "SPEAKER")))
                .isInstanceOf(Answer.Ok.class);
        stop();
        start("one", "two");

        CompletableFuture<byte[]> heard = new CompletableFuture<>();
        try (Speaker speaker =
                        Speaker.connect(dir.relayUrl(), token("final", Claims.Access.SPEAKER), new SpeakerEvents() {});
                Listener _ = Listener.join(
                        dir.relayUrl(),
                        token("final", Claims.Access.LISTENER),
                        frame -> heard.complete(frame.payload()))) {
            await(() -> {
                speaker.send(new byte[] {1, 2, 3}, 20_000);
                return heard.isDone();
            });
        }

        assertThat(dir.relayUrl()).startsWith("stagecast://127.0.0.77:");
        assertThat(heard.get()).containsExactly(1, 2, 3);
        assertThat(probe("one", "/metrics"))
                .contains("stagecast_udp_receive_buffer_bytes{", "reason=\"kernel_receive_buffer\",role=\"voice\"}")
                .contains("reason=\"kernel_send_queue\"");
    }

    @Test
    void aListenerChangesRoomAndAnotherGoesOnFromItsResumption() throws Exception {
        start("one", "two");
        admin(new Write.CreateRoom("lobby"));
        admin(new Write.CreateRoom("final"));
        admin(new Write.GrantFloor("final", "SPEAKER"));
        String token = token("final", Claims.Access.LISTENER);
        AtomicInteger heardInLobby = new AtomicInteger();
        AtomicInteger heard = new AtomicInteger();
        try (Speaker speaker =
                Speaker.connect(dir.relayUrl(), token("final", Claims.Access.SPEAKER), new SpeakerEvents() {})) {
            Listener first = Listener.join(
                    dir.relayUrl(), token("lobby", Claims.Access.LISTENER), _ -> heardInLobby.incrementAndGet());
            try (first) {
                await(() -> !first.resumption().isEmpty());
                assertThatIllegalArgumentException().isThrownBy(() -> first.changeRoom("no token", _ -> {}));
                first.changeRoom(token, _ -> heard.incrementAndGet());
                awaitAudio(speaker, heard);
            }
            ListenerOptions options = ListenerOptions.DEFAULT.restoring(first.resumption());
            assertThat(options.resumption()).isNotEmpty();
            try (Listener _ = Listener.join(dir.relayUrl(), token, options, _ -> heard.incrementAndGet())) {
                awaitAudio(speaker, heard);
            }
        }
        assertThat(heardInLobby).hasValue(0);
    }

    @Test
    void movesItsCanaryFromSilentRoomsToALiveOneThatNobodyListensTo() throws Exception {
        start("one", "two");
        for (String room : List.of("a silent", "b silent", "live")) {
            admin(new Write.CreateRoom(room));
            admin(new Write.GrantFloor(room, "SPEAKER"));
        }
        try (Listener _ = Listener.join(dir.relayUrl(), token("a silent", Claims.Access.LISTENER), _ -> {});
                Speaker speaker =
                        Speaker.connect(dir.relayUrl(), token("live", Claims.Access.SPEAKER), new SpeakerEvents() {})) {
            await(() -> {
                speaker.send(new byte[] {1, 2, 3}, 20_000);
                return canary() == CanaryState.HEARING;
            });
            await(() -> probe("one", "/metrics").matches("(?s).*dead_air_listeners\\{[^}]*speaker_lost[^}]*} 1.*"));
        }
    }

    @Test
    void runsACanaryThatHearsUnseenAndGoesDeafWithoutASeat() throws Exception {
        start("one", "two");
        await(() -> canary() == CanaryState.IDLE);
        admin(new Write.CreateRoom("final"));
        admin(new Write.GrantFloor("final", "SPEAKER"));
        admin(new Write.PutCell("west", 0));
        await(() -> canary() == CanaryState.QUIET);
        try (Speaker speaker =
                Speaker.connect(dir.relayUrl(), token("final", Claims.Access.SPEAKER), new SpeakerEvents() {})) {
            await(() -> {
                speaker.send(new byte[] {1, 2, 3}, 20_000);
                return canary() == CanaryState.HEARING;
            });
        }

        assertThat(admin(new Read.GetCounts("final")).listeners()).isZero();
        assertThat(running.getFirst().counters().get("voice").snapshot())
                .containsEntry("listeners", 0L)
                .containsEntry("joins_total", 0L);
        assertThat(probe("one", "/metrics"))
                .containsPattern("stagecast_canary_frames_total\\{.*role=\"voice\".*} [1-9]")
                .containsPattern("stagecast_udp_received_total\\{.*role=\"canary\".*} [1-9]");

        assertThat(probe("one", "/metrics"))
                .containsPattern("stagecast_build_info\\{.*version=\"" + Build.VERSION + "\".*} 1");

        admin(new Write.Drain(Write.Target.NODE, "one", 1, true));
        await(() -> canary() == CanaryState.DEAF);
    }

    /** The alert fires on a rise, which it would miss if the series began at 1. */
    @Test
    void carriesOnAfterARoleThrowsAndRaisesTheSeriesThatTheBugAlertWatches() throws Exception {
        Matcher alert = Pattern.compile("alert: Bug\\s+expr: increase\\((\\w+)\\[5m]\\) > 0")
                .matcher(Files.readString(Path.of("../ops/alerts.yml")));
        assertThat(alert.find()).isTrue();
        String series = "(?s).*\\n" + alert.group(1) + "\\{[^}]*role=\"broker\"[^}]*} ";
        AtomicBoolean throwsNext = new AtomicBoolean();
        AtomicLong turns = new AtomicLong();
        running.add(RunningNode.start(dir, "one", new Hooks() {
            @Override
            public Machine machine(Role role, Machine real) {
                return role != Role.BROKER
                        ? real
                        : new Machine() {
                            @Override
                            public void onDatagram(Address from, Reader datagram) {
                                real.onDatagram(from, datagram);
                            }

                            @Override
                            public long onTick() {
                                if (throwsNext.getAndSet(false)) {
                                    throw new IllegalStateException("planted");
                                }
                                turns.incrementAndGet();
                                return real.onTick();
                            }
                        };
            }
        }));
        await(() -> probe("one", "/metrics").matches(series + "0.*"));

        throwsNext.set(true);

        await(() -> probe("one", "/metrics").matches(series + "1.*"));
        long turnsSoFar = turns.get();
        await(() -> turns.get() > turnsSoFar);
        assertThat(running.getFirst().failure()).isNotDone();
    }

    @Test
    void servesMetricsOnlyAtTheirOwnAddress() throws Exception {
        NodeConfig plain = dir.read().node("two");
        Address beside = plain.addressOf(NodeConfig.Service.METRICS);
        String apart = "127.0.0.78:" + beside.port();
        String named = "name = \"two\"";
        Files.writeString(
                dir.clusterFile(),
                Files.readString(dir.clusterFile())
                        .replace('\'', '"')
                        .replace(named, named + "\nmetrics_address = \"" + apart + "\""));
        running.add(RunningNode.start(dir, "two", Hooks.NONE));

        Address own = ClusterFile.parse(dir.read().toToml()).node("two").addressOf(NodeConfig.Service.METRICS);
        assertThat(own).hasToString(apart);
        assertThat(LocalCluster.probe(own, "/livez")).isEqualTo("ok\n");
        assertThatThrownBy(() -> new Socket(plain.advertisedIp(), beside.port()).close())
                .isInstanceOf(ConnectException.class);
    }

    @Test
    void isLiveButNotReadyWithoutItsCluster() throws Exception {
        running.add(RunningNode.start(dir, "two", Hooks.NONE));

        assertThat(probe("two", "/livez")).isEqualTo("ok\n");
        assertThat(probe("two", "/readyz")).contains("broker has not caught up with the catalog");
    }

    @Test
    void aNewTokenKeyLeavesAnOlderOneLimitedToItsAudience() throws Exception {
        String unaddressed = token("", Claims.Access.ADMIN);
        SafeFiles.writePublic(dir.jwksFile(), dir.minter().jwks().replace("\"kty\"", "\"aud\":\"relay\",\"kty\""));

        dir.tokenKeys().rotate();

        JwksTokens tokens = new JwksTokens(Files.readString(dir.jwksFile()));
        long nowMs = System.currentTimeMillis();
        assertThatThrownBy(() -> tokens.verify(unaddressed, nowMs)).hasMessageContaining("'aud'");
        assertThat(tokens.verify(token("", Claims.Access.ADMIN), nowMs).access())
                .isEqualTo(Claims.Access.ADMIN);
    }

    @Test
    void aVoiceServerKnowsARetiredTokenKeyAfterARestartButAdmitsNobodyByIt() throws Exception {
        String old = token("final", Claims.Access.LISTENER);
        start("one", "two");
        stop();
        dir.tokenKeys().rotate();
        dir.tokenKeys().retire();
        long nowMs = System.currentTimeMillis();
        String forged = new Minter(SigningKey.generate(new SecureRandom()))
                .mint(new Claims("ann", "final", Claims.Access.LISTENER, nowMs, nowMs));

        for (int start = 0; start < 2; start++) {
            try (Credentials credentials = credentialsOf("one")) {
                assertThat(credentials.accepts(old, nowMs)).isFalse();
                assertThat(credentials.wasSignedByRetiredKey(old, nowMs)).isTrue();
                assertThat(credentials.wasSignedByRetiredKey(forged, nowMs)).isFalse();
            }
        }
    }

    @Test
    void anOlderKeySetBringsNoRetiredKeyBack() throws Exception {
        String old = token("", Claims.Access.ADMIN);
        String stale = Files.readString(dir.jwksFile());
        long nowMs = System.currentTimeMillis();
        assertThat(dir.read().node("two").node().has(Role.VOICE)).isFalse();
        try (Credentials credentials = credentialsOf("two")) {
            dir.tokenKeys().rotate();
            dir.tokenKeys().retire();
            credentials.follow();
        }

        try (Credentials credentials = credentialsOf("two")) {
            Path copy = Files.writeString(dir.path().resolve("copy"), stale);
            Files.setLastModifiedTime(copy, FileTime.fromMillis(nowMs - 60_000));
            Files.move(copy, dir.jwksFile(), StandardCopyOption.ATOMIC_MOVE);
            credentials.follow();
            assertThat(credentials.accepts(old, nowMs)).isFalse();

            Files.setLastModifiedTime(dir.jwksFile(), FileTime.fromMillis(System.currentTimeMillis()));
            credentials.follow();
            assertThat(credentials.accepts(old, nowMs)).isTrue();
        }
    }

    @Test
    void aNodeWithAStaleKeySetAndNoDenyListRefusesARetiredKeyFromItsFirstCall() throws Exception {
        String old = token("", Claims.Access.ADMIN);
        dir.tokenKeys().rotate();
        start("one", "two");
        assertThat(isAccepted(old)).isTrue();
        admin(new Write.RetireTokenKey(dir.tokenKeys().replacedThumbprints().getFirst()));
        stop();
        Files.delete(dir.data("one").resolve("deny-list"));

        for (String name : List.of("two", "one")) {
            running.add(RunningNode.start(dir, name, Hooks.NONE));
        }

        assertThat(call(old, new Write.PutCell("west", 100))).asString().contains("has been retired");
    }

    /** Only the other node, a broker, still has the key on its deny-list. */
    @Test
    void aRegistryThatIsRestoredOnNewDisksWithAStaleKeySetRefusesARetiredKey() throws Exception {
        String old = token("", Claims.Access.ADMIN);
        dir.tokenKeys().rotate();
        start("one", "two");
        admin(new Write.RetireTokenKey(dir.tokenKeys().replacedThumbprints().getFirst()));
        loseTheRegistryAndRestoreItEmpty();

        startUnfounded("one", "two");
        await(() -> running.stream().allMatch(node -> node.whyNotReady().isEmpty()));

        assertThat(isAccepted(old)).as("a retired key's token after a restore").isFalse();
    }

    @Test
    void aRegistryThatIsRestoredOnNewDisksServesNoTokenBeforeItHasABrokersDenyList() throws Exception {
        describe(folder.resolve("apart"), List.of(Role.REGISTRY, Role.DIRECTORY, Role.BRIDGE, Role.VOICE));
        String old = token("", Claims.Access.ADMIN);
        dir.tokenKeys().rotate();
        start("one", "two", "three");
        admin(new Write.RetireTokenKey(dir.tokenKeys().replacedThumbprints().getFirst()));
        loseTheRegistryAndRestoreItEmpty();

        startUnfounded("one");
        await(() -> running.getFirst().whyNotReady().toString().contains("grants no floor until"));

        try (ApiClient api = new ApiClient(dir.apiUrls(), () -> old, dir.authorityFile())) {
            assertThat(api.call(new Read.ListWebhooks()))
                    .isInstanceOfSatisfying(
                            Answer.Failed.class,
                            failed -> assertThat(failed.message()).contains("accepts no token", "two"));
        }
        startUnfounded("two", "three");
        await(() -> running.stream().allMatch(node -> node.whyNotReady().isEmpty()));
        assertThat(isAccepted(old)).isFalse();
        assertThat(isAccepted(token("", Claims.Access.ADMIN))).isTrue();
    }

    private void loseTheRegistryAndRestoreItEmpty() throws Exception {
        await(() -> Files.exists(dir.data("two").resolve("deny-list")));
        stop();
        Files.move(dir.data("one"), dir.path().resolve("lost"));
        Group registry = new Group(Role.REGISTRY, "");
        Reseed.restore(dir.records("one", Role.REGISTRY), registry, Archive.empty(registry.name()));
    }

    private void startUnfounded(String... names) throws Exception {
        for (String name : names) {
            running.add(RunningNode.start(dir, name, Hooks.NONE));
        }
    }

    @Test
    void aNodeKnowsItsDenyListBeforeItHasHeardAnyOther() throws Exception {
        String old = token("", Claims.Access.ADMIN);
        dir.tokenKeys().rotate();
        start("one", "two");
        admin(new Write.RetireTokenKey(dir.tokenKeys().replacedThumbprints().getFirst()));
        stop();

        try (Credentials credentials = credentialsOf("one");
                DenyListFile _ = new DenyListFile(dir.data("one"), credentials.keyring())) {
            assertThat(credentials.accepts(old, System.currentTimeMillis())).isFalse();
            assertThat(credentials.wasSignedByRetiredKey(old, System.currentTimeMillis()))
                    .isTrue();
        }
    }

    @Test
    @Timeout(20)
    void retiresAKeyWhileItsDiskHangs() throws Exception {
        String old = token("", Claims.Access.ADMIN);
        CompletableFuture<Void> thawed = new CompletableFuture<>();
        try (Credentials credentials = new Credentials(
                dir.read().node("two").node(),
                dir.jwksFile(),
                dir.tokenKeyHistory("two"),
                _ -> assertThat(thawed).succeedsWithin(Duration.ofMinutes(1)),
                dir.keys("two"),
                new Counters())) {
            dir.tokenKeys().rotate();
            dir.tokenKeys().retire();
            credentials.follow();

            assertThat(credentials.accepts(old, System.currentTimeMillis())).isFalse();
            thawed.complete(null);
        }
    }

    @Test
    void takesUpNewTokenKeysAndCertificatesWithoutARestart() throws Exception {
        start("one", "two");
        String old = token("", Claims.Access.ADMIN);

        dir.tokenKeys().rotate();
        dir.issueKeys(true);
        String fresh = token("", Claims.Access.ADMIN);
        await(() -> isAccepted(fresh));
        assertThat(isAccepted(old)).isTrue();

        dir.tokenKeys().retire();
        await(() -> !isAccepted(old));
        assertThat(isAccepted(fresh)).isTrue();

        SafeFiles.writePublic(dir.jwksFile(), "{\"keys\":[]}");
        await(() -> running.stream()
                .allMatch(node ->
                        node.counters().get("keys").get("credentials_unusable").value() == 1));
        assertThat(isAccepted(fresh)).isTrue();
    }

    @Test
    void keepsItsClientsAndTakesBothUrlsWhileTheClusterKeyIsReplaced() throws Exception {
        start("one", "two");
        admin(new Write.CreateRoom("final"));
        admin(new Write.GrantFloor("final", "SPEAKER"));
        String oldUrl = dir.relayUrl();
        AtomicInteger heard = new AtomicInteger();
        try (Speaker speaker = Speaker.connect(oldUrl, token("final", Claims.Access.SPEAKER), new SpeakerEvents() {})) {
            try (Listener stays =
                    Listener.join(oldUrl, token("final", Claims.Access.LISTENER), _ -> heard.incrementAndGet())) {
                awaitAudio(speaker, heard);
                for (KeyHistory.Step step : KeyHistory.Step.values()) {
                    dir.changeKeys(dir.keyHistory().take(step));
                    long serial = step.ordinal() + 1L;
                    await(() -> running.stream()
                            .allMatch(node -> node.counters()
                                            .get("keys")
                                            .get("key_serial")
                                            .value()
                                    == serial));
                    awaitAudio(speaker, heard);
                }
                assertThat(stays.stats().switches()).isZero();
            }
            assertThat(dir.relayUrl()).isNotEqualTo(oldUrl);
            for (String url : List.of(dir.relayUrl(), oldUrl)) {
                try (Listener _ =
                        Listener.join(url, token("final", Claims.Access.LISTENER), _ -> heard.incrementAndGet())) {
                    awaitAudio(speaker, heard);
                }
            }
        }
    }

    @Test
    void clientsOutliveAnExceptionInACallbackAndSayWhenAnErrorEndsThem() throws Exception {
        start("one", "two");
        admin(new Write.CreateRoom("final"));
        admin(new Write.GrantFloor("final", "SPEAKER"));
        Clumsy app = new Clumsy();
        try (Speaker speaker = Speaker.connect(dir.relayUrl(), token("final", Claims.Access.SPEAKER), app);
                Listener _ = Listener.join(dir.relayUrl(), token("final", Claims.Access.LISTENER), app)) {
            awaitAudio(speaker, app.heard);

            app.doomed = true;
            admin(new Write.RevokeFloor("final"));

            assertThat(app.listenerEnd.get()).isEqualTo(Cause.FAILED);
            assertThat(app.speakerEnd.get()).isEqualTo(Reason.UNAVAILABLE);
        }
    }

    /** An application whose callbacks all throw. */
    private static final class Clumsy implements ListenerEvents, SpeakerEvents {
        final AtomicInteger heard = new AtomicInteger();
        final CompletableFuture<Cause> listenerEnd = new CompletableFuture<>();
        final CompletableFuture<Reason> speakerEnd = new CompletableFuture<>();
        volatile boolean doomed;

        @Override
        public void onFrame(Frame frame) {
            heard.incrementAndGet();
            stumble();
        }

        @Override
        public void onState(ListenerState state, Cause cause) {
            if (state == ListenerState.ENDED) {
                listenerEnd.complete(cause);
            }
            stumble();
        }

        @Override
        public void onSpeaker(SpeakerState speaker) {
            stumble();
        }

        @Override
        public void onFloor(long grant) {
            stumble();
        }

        @Override
        public void onEnded(Reason reason) {
            speakerEnd.complete(reason);
        }

        private void stumble() {
            if (doomed) {
                throw new NoClassDefFoundError("planted");
            }
            throw new IllegalStateException("planted");
        }
    }

    @Test
    void keepsServingWhenACertificateArrivesWithoutItsKey() throws Exception {
        start("one", "two");

        SafeFiles.writePublic(
                dir.keys("one").certificateFile(),
                Files.readString(dir.keys("two").certificateFile()));
        await(() -> running.getFirst()
                        .counters()
                        .get("keys")
                        .get("credentials_unusable")
                        .value()
                == 1);
        assertThat(isAccepted(token("", Claims.Access.ADMIN))).isTrue();

        SafeFiles.writeSecret(
                dir.keys("one").tlsKeyFile(), Files.readString(dir.keys("two").tlsKeyFile()));
        await(() -> running.getFirst()
                        .counters()
                        .get("keys")
                        .get("credentials_unusable")
                        .value()
                == 0);
        assertThat(isAccepted(token("", Claims.Access.ADMIN))).isTrue();
    }

    @Test
    void refusesKeysThatWereIssuedForOtherRoles() throws IOException {
        Files.writeString(dir.clusterFile(), Files.readString(dir.clusterFile()).replace("west", "east"));

        assertThatIllegalArgumentException()
                .isThrownBy(() -> RunningNode.start(dir, "two", Hooks.NONE))
                .withMessageContaining("stagecast keys issue");
    }

    @Test
    void writesNothingOnceItsKeysAreRefused() throws IOException {
        Files.writeString(dir.clusterFile(), Files.readString(dir.clusterFile()).replace("west", "east"));
        CompletableFuture<String> written = new CompletableFuture<>();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> new Credentials(
                        dir.read().node("two").node(),
                        dir.jwksFile(),
                        dir.tokenKeyHistory("two"),
                        written::complete,
                        dir.keys("two"),
                        new Counters()));

        assertThat(written.completeOnTimeout("nothing", 200, TimeUnit.MILLISECONDS)
                        .join())
                .isEqualTo("nothing");
    }

    @Test
    void failsWhenTheThreadOfARoleEnds() throws Exception {
        Error shortage = new OutOfMemoryError("planted");
        CompletableFuture<Env> broker = new CompletableFuture<>();
        running.add(RunningNode.start(dir, "two", new Hooks() {
            @Override
            public Env env(Role role, Env real) {
                broker.complete(real);
                return real;
            }
        }));

        broker.get().post(() -> {
            throw shortage;
        });

        assertThat(running.getFirst().failure().get(20, TimeUnit.SECONDS)).isSameAs(shortage);
    }

    @Test
    void failsWhenARoleHasActedOnOnlyHalfOfAChangeOfTheCatalog() throws Exception {
        RuntimeException bug = new IllegalStateException("planted");
        CompletableFuture<Env> env = new CompletableFuture<>();
        CompletableFuture<Broker> broker = new CompletableFuture<>();
        running.add(RunningNode.start(dir, "two", new Hooks() {
            @Override
            public Env env(Role role, Env real) {
                if (role == Role.BROKER) {
                    env.complete(real);
                }
                return real;
            }

            @Override
            public Machine machine(Role role, Machine real) {
                if (real instanceof Broker it) {
                    broker.complete(it);
                }
                return real;
            }
        }));

        env.get().post(() -> {
            broker.join().mesh().feed().watch(_ -> {
                throw bug;
            });
            broker.join().mesh().feed().restore(1, Records.of(Stream.empty()));
        });

        assertThat(running.getFirst().failure()).succeedsWithin(Duration.ofSeconds(10));
        assertThat(running.getFirst().failure().get()).hasCause(bug);
    }

    @Test
    void admitsASpeakerWhoseTokenIsPaddedAndStopsWithoutABugBesideWebSockets() throws Exception {
        // On the loopback address, the edge needs no TLS.
        List<NodeConfig> onLoopback = dir.read().nodes().stream()
                .map(each -> NodeConfig.of(each.node()))
                .toList();
        dir = ClusterDir.create(folder, new ClusterFile(onLoopback));
        start("one", "two");
        admin(new Write.CreateRoom("final"));
        admin(new Write.GrantFloor("final", "p0"));
        await(() -> canary() == CanaryState.QUIET); // so the voice server knows the room
        Counters voice = running.getFirst().counters().get("voice");
        String edge = "ws://127.0.0.77:"
                + dir.read().node("one").addressOf(NodeConfig.Service.EDGE).port();
        HttpClient http = HttpClient.newHttpClient();
        try {
            Map<Integer, WebSocket> sockets = new HashMap<>();
            Map<WebSocket, String> ends = new ConcurrentHashMap<>();
            Counter silent = running.getFirst().counters().get("edge").dropped("socket_silent");
            await(() -> {
                for (int i = 0; i < 8; i++) {
                    WebSocket last = sockets.get(i);
                    if (last != null && !last.isInputClosed()) {
                        continue;
                    }
                    // A server that is short of CPU refuses a client for now, or takes so long that it drops the first
                    // as silent.
                    if (last != null && (ends.containsKey(last) || silent.value() == 0)) {
                        assertThat(ends.get(last)).containsAnyOf("overloaded", "unavailable");
                    }
                    sockets.put(i, connect(http, edge, i, ends));
                }
                return voice.get("loop_errors_total").value() > 0
                        || (voice.get("ingest_speakers").value() == 1
                                && voice.get("listeners").value() == 7);
            });
            assertThat(voice.get("ingest_speakers").value()).isEqualTo(1);
            stop();
        } finally {
            http.shutdownNow();
        }

        assertThat(voice.get("loop_errors_total").value()).isZero();
    }

    /** Participant 0 speaks, and the others listen. */
    private WebSocket connect(HttpClient http, String edge, int participant, Map<WebSocket, String> ends)
            throws Exception {
        WebSocket.Listener noting = new WebSocket.Listener() {
            @Override
            public CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean last) {
                if (text.toString().contains("\"type\":\"end\"")) {
                    ends.put(socket, text.toString());
                }
                return WebSocket.Listener.super.onText(socket, text, last);
            }
        };
        String role = participant == 0 ? "speaker" : "listener";
        return http.newWebSocketBuilder()
                .buildAsync(URI.create(edge + (participant == 0 ? "/v1/speak" : "/v1/listen")), noting)
                .get()
                .sendText(
                        padded("{'sub':'p" + participant + "','room':'final','role':'" + role + "','exp':9999999999}"),
                        true)
                .get();
    }

    /** As a minter writes it that forgets to strip base64's padding. */
    private String padded(String claims) throws Exception {
        String json = claims.replace('\'', '"') + " ".repeat(4 - claims.length() % 3);
        Base64.Encoder base64 = Base64.getUrlEncoder();
        String signed = base64.encodeToString("{\"alg\":\"EdDSA\"}".getBytes(UTF_8)) + "."
                + base64.encodeToString(json.getBytes(UTF_8));
        byte[] secret = OctetKeyPair.parse(Files.readString(dir.secrets().tokenKeyFile()))
                .getDecodedD();
        byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
        Ed25519.sign(secret, 0, signed.getBytes(UTF_8), 0, signed.length(), signature, 0);
        return signed + "." + base64.encodeToString(signature);
    }

    private void start(String... names) throws Exception {
        for (String name : names) {
            running.add(RunningNode.start(dir, name, Hooks.NONE));
        }
        Founding.found(dir);
        await(() -> running.stream().allMatch(node -> node.whyNotReady().isEmpty()));
    }

    private String token(String room, Claims.Access access) throws IOException {
        long nowMs = System.currentTimeMillis();
        return dir.minter().mint(new Claims(access.name(), room, access, nowMs, nowMs + 600_000));
    }

    private Answer<?> call(String token, Write<?> write) throws IOException {
        try (ApiClient api = new ApiClient(dir.apiUrls(), () -> token, dir.authorityFile())) {
            return api.call(write);
        }
    }

    private <A> A admin(Request<A> request) throws IOException {
        String token = token("", Claims.Access.ADMIN);
        try (ApiClient api = new ApiClient(dir.apiUrls(), () -> token, dir.authorityFile())) {
            return ((Answer.Ok<A>) api.call(request)).value();
        }
    }

    private static void awaitAudio(Speaker speaker, AtomicInteger heard) throws Exception {
        int before = heard.get();
        await(() -> {
            speaker.send(new byte[] {1, 2, 3}, 20_000);
            return heard.get() > before + 25;
        });
    }

    private CanaryState canary() throws IOException {
        return admin(new Read.GetCluster()).cells().getFirst().canary();
    }

    private boolean isAccepted(String token) throws IOException {
        return call(token, new Write.PutCell("west", 100)) instanceof Answer.Ok;
    }

    private String probe(String node, String path) throws IOException {
        return LocalCluster.probe(dir.read().node(node), path);
    }

    private Credentials credentialsOf(String name) throws IOException {
        return new Credentials(
                dir.read().node(name).node(),
                dir.jwksFile(),
                dir.tokenKeyHistory(name),
                dir.keys(name),
                new Counters());
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(20);
        }
    }
}
