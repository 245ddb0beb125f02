package com.stagecast.relay.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.recorder.Recorder;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.local.Founding;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node is stopped while one of its roles is in the middle of a turn. */
@Timeout(120)
@RealTime
class LastTurnTest {
    /** A turn waits this long for the stop to get ahead of it, and then ticks for as long again. */
    private static final long HELD_MS = 1000;

    @TempDir
    Path folder;

    private final Map<String, RunningNode> running = new HashMap<>();
    private final Map<Role, Held> machines = new HashMap<>();
    private ClusterDir dir;

    @BeforeEach
    void found() throws IOException {
        InetAddress host = InetAddress.getLoopbackAddress();
        Layout layout = new Layout(FreePorts.forNodes(4), 10)
                .add("a", host, "west", Lane.A, false, List.of(Role.REGISTRY, Role.BROKER, Role.BRIDGE))
                .add("b", host, "west", Lane.B, false, List.of(Role.VOICE, Role.DIRECTORY, Role.BROKER, Role.BRIDGE))
                .add("recorder", host, "west", Lane.A, false, List.of(Role.RECORDER))
                .add("other", host, "west", Lane.B, false, List.of(Role.RECORDER));
        dir = ClusterDir.create(folder, ClusterFile.of(layout.nodes()));
        Hooks hooks = new Hooks() {
            @Override
            public Machine machine(Role role, Machine real) {
                return role == Role.RECORDER || role == Role.REGISTRY
                        ? machines.computeIfAbsent(role, _ -> new Held(real))
                        : real;
            }
        };
        for (String name : List.of("a", "b", "recorder")) {
            running.put(name, RunningNode.start(dir, name, hooks));
        }
        running.put("other", RunningNode.start(dir, "other", Hooks.NONE));
        Founding.found(dir);
    }

    @AfterEach
    void stop() {
        running.values().forEach(RunningNode::close);
    }

    @Test
    void aRecorderCanStillWriteToItsDisk() throws Exception {
        RunningNode recorder = running.get("recorder");
        while (!running.values().stream().allMatch(node -> node.whyNotReady().isEmpty())) {
            Thread.sleep(20);
        }
        long nowMs = System.currentTimeMillis();
        String token = dir.minter().mint(new Claims("admin", "", Claims.Access.ADMIN, nowMs, nowMs + 600_000));
        try (ApiClient api = new ApiClient(dir.apiUrls(), () -> token, dir.authorityFile())) {
            assertThat(api.call(new Write.CreateRoom("final"))).isInstanceOf(Answer.Ok.class);
            assertThat(api.call(new Write.StartRecording("final"))).isInstanceOf(Answer.Ok.class);
        }
        while (recorder.counters().get("recorder").get("rooms").value() == 0) {
            Thread.sleep(20);
        }
        Recorder machine = (Recorder) machines.get(Role.RECORDER).real;

        assertThat(stopInATurn(recorder, Role.RECORDER, () -> machine.leave(() -> {})))
                .isCompleted();
    }

    @Test
    void aRegistryStillHasTheServerThatItAnswersThrough() throws Exception {
        InetSocketAddress api = dir.read().node("a").bindOf(NodeConfig.Service.API);

        assertThat(stopInATurn(
                        running.get("a"),
                        Role.REGISTRY,
                        () -> new Socket(InetAddress.getLoopbackAddress(), api.getPort()).close()))
                .isCompleted();
    }

    /** The answer fails if the work or the rest of the turn throws. */
    private CompletableFuture<Void> stopInATurn(RunningNode node, Role role, Work work) {
        Turn turn = new Turn(work, new CompletableFuture<>(), new CompletableFuture<>());
        machines.get(role).next = turn;
        turn.begun().join();
        node.close();
        return turn.ended();
    }

    private interface Work {
        void run() throws IOException;
    }

    private record Turn(Work work, CompletableFuture<Void> begun, CompletableFuture<Void> ended) {}

    private static final class Held implements Machine {
        private final Machine real;
        private volatile Turn next;

        Held(Machine real) {
            this.real = real;
        }

        @Override
        public void onDatagram(Address from, Reader datagram) {
            real.onDatagram(from, datagram);
        }

        @Override
        public long onTick() {
            Turn turn = next;
            if (turn == null) {
                return real.onTick();
            }
            next = null;
            turn.begun().complete(null);
            try {
                Thread.sleep(HELD_MS);
                turn.work().run();
                for (int ms = 0; ms < HELD_MS; ms += 50) {
                    real.onTick();
                    Thread.sleep(50);
                }
                turn.ended().complete(null);
            } catch (IOException | InterruptedException | RuntimeException e) {
                turn.ended().completeExceptionally(e);
            }
            return Long.MAX_VALUE;
        }
    }
}
