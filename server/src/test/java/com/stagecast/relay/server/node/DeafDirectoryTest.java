package com.stagecast.relay.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.GroupAdmin;
import com.stagecast.relay.raft.gate.Standing;
import com.stagecast.relay.raft.net.Group;
import com.stagecast.relay.sdk.Listener;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.keys.FreshClaims;
import com.stagecast.relay.server.local.Founding;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A directory's log works, but for a while no datagram reaches it. */
@Timeout(120)
@RealTime
class DeafDirectoryTest {
    private static final Group WEST = new Group(Role.DIRECTORY, "west");

    @TempDir
    Path folder;

    private final Map<String, RunningNode> running = new HashMap<>();
    private List<Node> nodes;
    private ClusterDir dir;
    private volatile boolean isDeaf;

    private final Hooks hooks = new Hooks() {
        @Override
        public Machine machine(Role role, Machine real) {
            return role != Role.DIRECTORY
                    ? real
                    : new Machine() {
                        @Override
                        public void onDatagram(Address from, Reader datagram) {
                            if (!isDeaf) {
                                real.onDatagram(from, datagram);
                            }
                        }

                        @Override
                        public long onTick() {
                            return real.onTick();
                        }
                    };
        }
    };

    @BeforeEach
    void found() throws Exception {
        InetAddress host = InetAddress.getLoopbackAddress();
        nodes = new Layout(FreePorts.forNodes(3), 10)
                .add("directory", host, "west", Lane.A, false, List.of(Role.DIRECTORY))
                .add("a", host, "west", Lane.A, false, List.of(Role.REGISTRY, Role.BROKER, Role.BRIDGE))
                .add("b", host, "west", Lane.B, false, List.of(Role.VOICE, Role.BROKER, Role.BRIDGE))
                .nodes();
        dir = ClusterDir.create(folder, ClusterFile.of(nodes));
        for (Node node : nodes) {
            start(node.name());
        }
        Founding.found(dir);
        awaitDirectory();
    }

    @AfterEach
    void stop() {
        running.values().forEach(RunningNode::close);
    }

    @Test
    void theBackupOfOneThatWasPutBackFromAnImageHasALaterListener() throws Exception {
        Path disk = dir.data("directory");
        Path image = folder.resolve("image");
        running.remove("directory").close();
        try (Stream<Path> files = Files.walk(disk)) {
            for (Path file : files.toList()) {
                Files.copy(file, image.resolve(disk.relativize(file)));
            }
        }
        start("directory");

        try (Listener _ = seat("latecomer");
                GroupAdmin admin = new GroupAdmin(
                        dir.keys("directory").read(nodes.getFirst()).used().identity(),
                        WEST,
                        WEST.membersAmong(nodes))) {
            running.remove("directory").close();
            Files.move(disk, folder.resolve("lost"));
            Files.move(image, disk);
            isDeaf = true;
            start("directory");
            while (admin.status().stream().noneMatch(Standing::leads)) {
                Thread.sleep(20);
            }
            CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS).execute(() -> isDeaf = false);

            assertThat(admin.backup().state().toStringUtf8()).contains("latecomer");
        }
    }

    @Test
    void itIsNotReadyMeanwhile() throws Exception {
        isDeaf = true;
        for (int look = 0; look < 500 && running.get("directory").whyNotReady().isEmpty(); look++) {
            Thread.sleep(20);
        }

        assertThat(running.get("directory").whyNotReady())
                .as("why a deaf directory is not ready")
                .contains("directory hears no other node");

        isDeaf = false;
        awaitDirectory();
    }

    private Listener seat(String name) throws Exception {
        try (ApiClient api = dir.adminClient()) {
            assertThat(api.call(new Write.CreateRoom("final"))).isInstanceOf(Answer.Ok.class);
        }
        CompletableFuture<Seating> seated = new CompletableFuture<>();
        String token = dir.minter().mint(FreshClaims.of(name, "final", Claims.Access.LISTENER, Duration.ofHours(1)));
        Listener listener = Listener.join(dir.relayUrl(), token, new ListenerEvents() {
            @Override
            public void onFrame(Frame frame) {}

            @Override
            public void onSeated(Seating seating) {
                seated.complete(seating);
            }
        });
        seated.get();
        return listener;
    }

    private void start(String name) throws IOException {
        running.put(name, RunningNode.start(dir, name, hooks));
    }

    private void awaitDirectory() throws InterruptedException {
        while (!running.get("directory").whyNotReady().isEmpty()) {
            Thread.sleep(20);
        }
    }
}
