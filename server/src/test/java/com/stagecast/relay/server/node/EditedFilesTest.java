package com.stagecast.relay.server.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.keys.NodeKeys;
import com.stagecast.relay.server.local.Founding;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes whose files somebody has edited or replaced. */
@Timeout(120)
@RealTime
class EditedFilesTest {
    @TempDir
    Path folder;

    private int firstPort;
    private ClusterDir dir;

    @BeforeEach
    void create() throws IOException {
        firstPort = FreePorts.forNodes(4);
        dir = describe(Lane.B);
    }

    @Test
    void aNodeWhoseLaneWasEditedStopsAndSaysWhy() throws Exception {
        try (RunningNode one = start("one");
                RunningNode two = start("two")) {
            try (RunningNode broker = start("broker");
                    RunningNode bridge = start("bridge")) {
                Founding.found(dir);
                while (!broker.whyNotReady().isEmpty() || !bridge.whyNotReady().isEmpty()) {
                    Thread.sleep(20);
                }
            }
            describe(Lane.A);

            for (String name : List.of("broker", "bridge")) {
                try (RunningNode node = start(name)) {
                    assertThat(node.failure())
                            .succeedsWithin(Duration.ofSeconds(30))
                            .asString()
                            .contains(name + " was started in lane a", "has it in lane b");
                }
            }
            assertThat(List.of(one.failure(), two.failure())).noneMatch(failure -> failure.isDone());
        }
    }

    @Test
    void aRunningNodeStopsOnceTheClusterHasMovedItToTheOtherLane() throws Exception {
        long nowMs = System.currentTimeMillis();
        String admin = dir.minter().mint(new Claims("operator", "", Claims.Access.ADMIN, nowMs, nowMs + 600_000));
        try (RunningNode _ = start("one");
                RunningNode _ = start("two");
                RunningNode _ = start("broker");
                RunningNode bridge = start("bridge");
                ApiClient api = new ApiClient(dir.apiUrls(), () -> admin, dir.authorityFile())) {
            Founding.found(dir);
            while (!bridge.whyNotReady().isEmpty()) {
                Thread.sleep(20);
            }
            Node moved = describe(Lane.A).read().node("bridge").node();

            while (!(api.call(new Write.RemoveNode("bridge")) instanceof Answer.Ok)) {
                Thread.sleep(200);
            }
            assertThat(api.call(new Write.PutNode(moved))).isInstanceOf(Answer.Ok.class);

            assertThat(bridge.failure())
                    .succeedsWithin(Duration.ofSeconds(30))
                    .asString()
                    .contains("has it in lane a");
        }
    }

    /** Earlier releases left no data for most roles, and a member may have lost its disk. */
    @Test
    void everyNodeOfASmallLayoutThatHasItsKeysStartsWithOrWithoutData() throws IOException {
        start("one").close();
        edit(dir.clusterFile(), text -> text.replace(ClusterFile.DEVELOPMENT_MARK, ""));

        try (RunningNode one = start("one");
                RunningNode two = start("two")) {
            assertThat(one.failure()).isNotDone();
            assertThat(two.failure()).isNotDone();
        }
    }

    @Test
    void aNodeWhoseHeapCannotHoldTheCatalogsBudgetDoesNotStart() throws IOException {
        edit(dir.clusterFile(), text -> "catalog_mib = 4096\n" + text);

        assertThatIllegalArgumentException()
                .isThrownBy(() -> start("one"))
                .withMessageContainingAll("-Xmx", "catalog_mib");
    }

    @Test
    void takesTlsFilesAsOpensslExportsThem() throws IOException {
        NodeKeys keys = dir.keys("one");
        String both = "Bag Attributes\r\n    friendlyName: Caf\u00e9\r\n    localKeyID: 01 AB\r\n"
                + Files.readString(keys.tlsKeyFile())
                + "subject=CN = one\n"
                + Files.readString(keys.certificateFile());
        edit(keys.tlsKeyFile(), _ -> both);
        edit(keys.certificateFile(), _ -> both);

        dir.issueKeys(false);

        try (RunningNode one = start("one")) {
            assertThat(one.failure()).isNotDone();
        }
        assertThat(keys.certificateFile()).content(ISO_8859_1).isEqualTo(both);
    }

    @Test
    void issuingKeysNamesATlsKeyThatItsNodeCouldNotStartWith() throws IOException {
        Path key = dir.keys("one").tlsKeyFile();
        edit(key, text -> text.replace("PRIVATE KEY", "ENCRYPTED PRIVATE KEY"));

        assertThatIOException()
                .isThrownBy(() -> dir.checkTlsFiles())
                .withMessageContainingAll(key.toString(), "openssl pkey");
    }

    private ClusterDir describe(Lane ofTheLastTwo) throws IOException {
        InetAddress host = InetAddress.getLoopbackAddress();
        Layout layout = new Layout(firstPort, 10)
                .add(
                        "one",
                        host,
                        "west",
                        Lane.A,
                        false,
                        List.of(Role.VOICE, Role.BRIDGE, Role.BROKER, Role.REGISTRY, Role.DIRECTORY))
                .add("two", host, "west", Lane.B, false, List.of(Role.BRIDGE, Role.BROKER))
                .add("broker", host, "", ofTheLastTwo, false, List.of(Role.BROKER))
                .add("bridge", host, "west", ofTheLastTwo, false, List.of(Role.BRIDGE));
        return ClusterDir.create(folder, ClusterFile.of(layout.nodes()));
    }

    private RunningNode start(String name) throws IOException {
        return RunningNode.start(dir, name, Hooks.NONE);
    }

    private static void edit(Path file, UnaryOperator<String> change) throws IOException {
        Files.writeString(file, change.apply(Files.readString(file)), ISO_8859_1);
    }
}
