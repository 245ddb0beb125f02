package com.stagecast.relay.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.GroupAdmin;
import com.stagecast.relay.raft.net.Group;
import com.stagecast.relay.raft.store.Archive;
import com.stagecast.relay.raft.store.Reseed;
import com.stagecast.relay.sdk.Listener;
import com.stagecast.relay.sdk.Speaker;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.local.Founding;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A registry is put back to a backup from before a hand-off and a removal, while other nodes keep running. */
@Timeout(120)
@RealTime
class RestoreTest {
    private static final Group REGISTRY = new Group(Role.REGISTRY, "");
    private static final String ROOM = "final";

    @TempDir
    Path folder;

    private final Map<String, RunningNode> running = new HashMap<>();
    private ClusterDir dir;
    private boolean founded;

    @AfterEach
    void stop() {
        running.values().forEach(RunningNode::close);
    }

    /**
     * The witness is all that knows of the removal: the registry's disk, or else the only node that outlives the restore. That is
     * restarted too, once the registry has heard it.
     */
    @ParameterizedTest
    @ValueSource(strings = {"cell", "broker", "core"})
    void opensNoMicrophoneAndLetsNobodyBackIn(String witness) throws Exception {
        List<Node> nodes = issue(FreePorts.forNodes(3), "core", "broker", "cell");
        start("core", "broker", "cell");
        admin(new Write.CreateRoom(ROOM));
        admin(new Write.GrantFloor(ROOM, "ann"));
        Archive backup = backUp(nodes.getFirst());
        String troll = token("troll", ROOM, Claims.Access.LISTENER);
        admin(new Write.GrantFloor(ROOM, "bob"));
        admin(new Write.RemoveParticipant(ROOM, "troll"));
        awaitEveryCopy();

        String[] stopped = Stream.of("core", "broker", "cell")
                .filter(name -> name.equals("core") || !name.equals(witness))
                .toArray(String[]::new);
        stop(stopped);
        if (!witness.equals("core")) {
            Files.move(dir.data("core"), folder.resolve("lost"));
        }
        Reseed.restore(dir.records("core", Role.REGISTRY), REGISTRY, backup);
        start(stopped);

        assertThat(admin(new Read.GetRoom(ROOM)).toString()).doesNotContain("ann");
        await(() -> admin(new Read.Diagnose(ROOM, "troll")).toString().contains("Removed at"));
        assertThat(firstAnswerTo(troll)).isEqualTo(Cause.REMOVED);

        stop(witness);
        start(witness);
        assertThat(firstAnswerTo(troll)).isEqualTo(Cause.REMOVED);
        admin(new Write.GrantFloor(ROOM, "bob"));
        assertThat(heardOf("ann", "bob")).containsExactly("bob");
    }

    @Test
    void aRecoveryGoesOnWithoutAFencedBrokerAndItsBridge() throws Exception {
        int port = FreePorts.forNodes(3);
        issue(port, "core", "lost", "cell");
        start("core", "lost", "cell");
        admin(new Write.CreateRoom(ROOM));
        stop("core", "lost");

        Node successor = issue(port, "core", "next", "cell").get(1);
        Reseed.recover(dir.records("core", Role.REGISTRY), REGISTRY, false, "lost");
        running.put("core", RunningNode.start(dir, "core", Hooks.NONE));
        admin(new Write.PutNode(successor));
        start("next");

        assertThat(admin(new Write.GrantFloor(ROOM, "ann")).toString()).contains("ann");
    }

    @Test
    void aRegistryThatHasLostItsDiskBeginsNoCatalogThoughEveryNodeHasRestarted() throws Exception {
        issue(FreePorts.forNodes(3), "core", "broker", "cell");
        start("core", "broker", "cell");
        stop("core", "broker", "cell");
        Files.move(dir.data("core"), folder.resolve("lost"));

        for (String name : List.of("core", "broker", "cell")) {
            running.put(name, RunningNode.start(dir, name, Hooks.NONE));
        }
        RunningNode core = running.get("core");
        await(() ->
                core.whyNotReady().isEmpty() || core.whyNotReady().toString().contains("records restore"));

        assertThat(core.whyNotReady().toString()).contains("lacks records");
    }

    @Test
    void aRegistryThatWasPutBackFromAnImageGivesNoBackup() throws Exception {
        Node member = putCoreBackFromAnImage();
        RunningNode core = RunningNode.start(dir, "core", Hooks.NONE);
        running.put("core", core);
        await(() -> core.whyNotReady().toString().contains("lacks records"));

        assertThatIOException().isThrownBy(() -> backUp(member)).withMessageContaining("lacks records");
    }

    /** It is left stopped, and lacks rooms that the other nodes have. */
    private Node putCoreBackFromAnImage() throws Exception {
        Node member = issue(FreePorts.forNodes(3), "core", "broker", "cell").getFirst();
        start("core", "broker", "cell");
        Path disk = dir.records("core", Role.REGISTRY).getParent();
        Path image = folder.resolve("image");
        stop("core");
        try (Stream<Path> files = Files.walk(disk)) {
            for (Path file : files.toList()) {
                Files.copy(file, image.resolve(disk.relativize(file)));
            }
        }
        start("core");
        for (int i = 0; i < 20; i++) {
            admin(new Write.CreateRoom(ROOM + i));
        }
        awaitEveryCopy();

        stop("core");
        Files.move(disk, folder.resolve("lost"));
        Files.move(image, disk);
        return member;
    }

    @Test
    void aClusterWhoseNodesWereRenamedBeforeItsFirstStartIsFounded() throws Exception {
        int port = FreePorts.forNodes(3);
        issue(port, "core", "broker", "cell");
        issue(port, "eu-core", "eu-broker", "eu-cell");

        start("eu-core", "eu-broker", "eu-cell");
        admin(new Write.CreateRoom(ROOM));

        assertThat(firstAnswerTo(token("fan", ROOM, Claims.Access.LISTENER))).isEqualTo(Cause.NONE);
    }

    private Archive backUp(Node member) throws Exception {
        Keyring keys = new Keyring(dir.keys(member.name()).read(member));
        try (GroupAdmin admin = new GroupAdmin(keys.identity(), REGISTRY, REGISTRY.membersAmong(List.of(member)))) {
            return admin.backup();
        }
    }

    private List<Node> issue(int port, String core, String broker, String cell) throws IOException {
        InetAddress host = InetAddress.getLoopbackAddress();
        List<Node> nodes = new Layout(port, 10)
                .add(core, host, "", Lane.A, false, List.of(Role.REGISTRY, Role.BROKER))
                .add(broker, host, "west", Lane.B, false, List.of(Role.BROKER, Role.BRIDGE))
                .add(cell, host, "west", Lane.A, false, List.of(Role.VOICE, Role.BRIDGE, Role.DIRECTORY))
                .nodes();
        dir = ClusterDir.create(folder, ClusterFile.of(nodes));
        return nodes;
    }

    private Cause firstAnswerTo(String token) throws Exception {
        CompletableFuture<Cause> answer = new CompletableFuture<>();
        ListenerEvents events = new ListenerEvents() {
            @Override
            public void onFrame(Frame frame) {}

            @Override
            public void onState(ListenerState state, Cause cause) {
                if (state != ListenerState.JOINING) {
                    answer.complete(cause);
                }
            }
        };
        try (Listener _ = Listener.join(dir.relayUrl(), token, events)) {
            return answer.get();
        }
    }

    /** Both talk until somebody is heard. */
    private Set<String> heardOf(String one, String other) throws Exception {
        Set<String> heard = ConcurrentHashMap.newKeySet();
        try (Speaker first = speaker(one);
                Speaker second = speaker(other);
                Listener _ = Listener.join(
                        dir.relayUrl(),
                        token("fan", ROOM, Claims.Access.LISTENER),
                        frame -> heard.add(frame.payload()[0] == 1 ? one : other))) {
            await(() -> {
                first.send(new byte[] {1}, 20_000);
                second.send(new byte[] {2}, 20_000);
                return !heard.isEmpty();
            });
        }
        return heard;
    }

    private Speaker speaker(String name) throws IOException {
        return Speaker.connect(dir.relayUrl(), token(name, ROOM, Claims.Access.SPEAKER), new SpeakerEvents() {});
    }

    private void awaitEveryCopy() throws Exception {
        long version = admin(new Read.GetCluster()).version();
        await(() -> running.values().stream()
                .flatMap(node -> node.counters().values().stream())
                .allMatch(role -> role.snapshot().getOrDefault("catalog_version", version) >= version));
    }

    private void start(String... names) throws Exception {
        for (String name : names) {
            running.put(name, RunningNode.start(dir, name, Hooks.NONE));
        }
        if (!founded) {
            Founding.found(dir);
            founded = true;
        }
        try {
            await(() -> whyNotReady().isEmpty());
        } catch (InterruptedException timedOut) {
            throw new AssertionError("not ready: " + whyNotReady(), timedOut);
        }
    }

    private List<String> whyNotReady() {
        return running.entrySet().stream()
                .flatMap(node -> node.getValue().whyNotReady().stream().map(why -> node.getKey() + ": " + why))
                .toList();
    }

    private void stop(String... names) {
        List.of(names).forEach(name -> running.remove(name).close());
    }

    private String token(String name, String room, Claims.Access access) throws IOException {
        long nowMs = System.currentTimeMillis();
        return dir.minter().mint(new Claims(name, room, access, nowMs, nowMs + 600_000));
    }

    /** Tries again while the outcome is open, as it is while the barrier waits for nodes that have just started. */
    private <A> A admin(Request<A> request) throws IOException {
        String token = token("operator", "", Claims.Access.ADMIN);
        try (ApiClient api = new ApiClient(dir.apiUrls(), () -> token, dir.authorityFile())) {
            Answer<A> answer = api.call(request);
            while (answer instanceof Answer.Failed<A> failed
                    && failed.problem().isRetryable()
                    && !Thread.currentThread().isInterrupted()) {
                answer = api.call(request);
            }
            return ((Answer.Ok<A>) answer).value();
        }
    }

    private static void await(Callable<Boolean> condition) throws Exception {
        while (!condition.call()) {
            Thread.sleep(20);
        }
    }
}
