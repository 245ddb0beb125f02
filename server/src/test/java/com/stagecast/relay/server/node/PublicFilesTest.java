package com.stagecast.relay.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.JwksTokens;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An operator edits the public files of a cluster whose nodes have run. */
@Timeout(60)
@RealTime
class PublicFilesTest {
    @TempDir
    Path folder;

    private List<Node> nodes;
    private ClusterDir dir;

    @BeforeEach
    void create() throws IOException {
        InetAddress host = InetAddress.getLoopbackAddress();
        nodes = new Layout(FreePorts.forNodes(5), 10)
                .add("old", host, "", Lane.A, false, List.of(Role.REGISTRY))
                .add("spare", host, "", Lane.A, true, List.of(Role.BROKER))
                .add("core", host, "", Lane.A, false, List.of(Role.REGISTRY))
                .add("a", host, "west", Lane.A, false, List.of(Role.BROKER, Role.BRIDGE, Role.VOICE, Role.DIRECTORY))
                .add("b", host, "west", Lane.B, false, List.of(Role.BROKER, Role.BRIDGE))
                .nodes();
        dir = ClusterDir.create(folder, ClusterFile.of(nodes));
    }

    @Test
    void aMemberThatTheFileHasDroppedStartsAgainForItsGroupButNoOtherNodeDoes() throws IOException {
        for (String name : List.of("old", "spare")) {
            RunningNode.start(dir, name, Hooks.NONE).close();
        }

        ClusterDir.create(folder, ClusterFile.of(nodes.subList(2, 5)));

        for (int start = 0; start < 2; start++) {
            try (RunningNode old = RunningNode.start(dir, "old", Hooks.NONE)) {
                assertThat(old.counters()).containsKey("registry");
            }
        }
        assertThatIllegalArgumentException()
                .isThrownBy(() -> RunningNode.start(dir, "spare", Hooks.NONE))
                .withMessageContaining("has no node");
    }

    @Test
    void commandsKeepAnAudienceThatNodesTookAndNoCommandSaw() throws IOException {
        String inUse = Files.readString(dir.jwksFile()).replace("[{", "[{\"aud\":\"app\",\"iss\":\"shop\",");
        Files.writeString(dir.jwksFile(), inUse);
        Claims admin = new Claims("ann", "", Claims.Access.ADMIN, 0, 1000);

        try (RunningNode _ = RunningNode.start(dir, "core", Hooks.NONE)) {
            Files.writeString(dir.jwksFile(), "{");

            assertThat(new JwksTokens(inUse).accepts(dir.minter().mint(admin), 0))
                    .as("a command's token is trusted")
                    .isTrue();
        }
    }

    @Test
    void aTouchedKeySetIsOfferedToJoinedServersWithItsNewDate() throws IOException {
        try (Credentials credentials = new Credentials(
                nodes.get(2), dir.jwksFile(), dir.tokenKeyHistory("core"), dir.keys("core"), new Counters())) {
            long touchedMs = touch(dir.jwksFile());

            credentials.follow();

            assertThat(credentials.jwks().changedMs()).isEqualTo(touchedMs);
        }
    }

    @Test
    void soIsATouchedClusterFile() throws Exception {
        BlockingQueue<Long> dates = new LinkedBlockingQueue<>();
        try (FileWatch _ = new FileWatch(dir, _ -> dates.add(dir.describedAtMs()))) {
            dates.take();

            long touchedMs = touch(dir.clusterFile());

            assertThat(dates.poll(30, TimeUnit.SECONDS)).isEqualTo(touchedMs);
        }
    }

    private static long touch(Path file) throws IOException {
        long laterMs = Files.getLastModifiedTime(file).toMillis() + 5000;
        Files.setLastModifiedTime(file, FileTime.fromMillis(laterMs));
        return laterMs;
    }
}
