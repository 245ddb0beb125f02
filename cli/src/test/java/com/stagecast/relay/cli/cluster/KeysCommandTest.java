package com.stagecast.relay.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.cli.Main;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.config.StoreSettings;
import com.stagecast.relay.server.install.HostPlan;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.testing.RealTime;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@RealTime
class KeysCommandTest {
    @TempDir
    Path folder;

    private ClusterDir dir;

    @BeforeEach
    void create() throws IOException {
        InetAddress host = InetAddress.getLoopbackAddress();
        Layout layout = new Layout(7400, 10)
                .add(
                        "one",
                        host,
                        "west",
                        Lane.A,
                        false,
                        List.of(Role.VOICE, Role.BRIDGE, Role.BROKER, Role.REGISTRY, Role.DIRECTORY))
                .add("two", host, "west", Lane.B, false, List.of(Role.BRIDGE, Role.BROKER));
        dir = ClusterDir.create(
                folder,
                new ClusterFile(layout.nodes().stream().map(NodeConfig::of).toList()));
    }

    @Test
    void waitsForAnotherCommandAndKeepsItsRevocation() throws Exception {
        Process second;
        try (Closeable _ = dir.lock()) {
            var read = dir.keyHistory();
            second = keys("revoke", "two");
            second.waitFor(4, TimeUnit.SECONDS);
            dir.changeKeys(read.revoke("one"));
        }

        assertThat(second.waitFor()).isZero();
        assertThat(dir.keyHistory().revocations()).containsExactly("one", "two");
    }

    @Test
    void aStepThatFailsIsNotRecorded() throws Exception {
        Files.writeString(dir.clusterFile(), "seatz = 5\n", APPEND);

        assertThat(keys("rotate-cluster", "add").waitFor()).isNotZero();
        assertThat(dir.keyHistory().serial()).isZero();
    }

    @Test
    void issuesNoKeysForAFileWithBothLanesOnOneMachineUnlessItIsForDevelopment() throws Exception {
        List<InetAddress> hosts = Stream.of(1, 2, 3)
                .map(i -> InetAddress.ofLiteral("192.0.2." + i))
                .toList();
        String toml = new ClusterFile(
                        ClusterFile.of(HostPlan.deal(hosts, 1, 10, 7400)).nodes(), false)
                .toToml()
                .replaceFirst("name = .cell-1-bridge-2.", "$0\nmachine = '192.0.2.1'");
        Files.writeString(dir.clusterFile(), toml);

        Process refused = keys("issue");

        assertThat(refused.waitFor()).isNotZero();
        assertThat(refused.getErrorStream())
                .asString(UTF_8)
                .contains("192.0.2.1", "cell-1", ClusterFile.DEVELOPMENT_MARK);
        assertThat(dir.keys("broker-1").folder()).doesNotExist();
        Files.writeString(dir.clusterFile(), ClusterFile.DEVELOPMENT_MARK + "\n" + toml);
        assertThat(keys("issue").waitFor()).isZero();
    }

    @Test
    void writesAJoinTokenOverAnOldOneAndOverNothingElse() throws IOException {
        Terminal terminal = new Terminal(folder);
        Path token = folder.resolve("join.token");
        String toml = Files.readString(dir.clusterFile());
        terminal.ok("keys", "join-token", "--cell", "west", "--ttl-s", 1, "--out", token);
        String first = Files.readString(token);

        terminal.ok("keys", "join-token", "--cell", "west", "--out", token);

        assertThat(token).content().isNotEqualTo(first);
        assertThat(List.of(dir.clusterFile(), folder))
                .map(file -> terminal.run("keys", "join-token", "--cell", "west", "--out", file)
                        .status())
                .containsOnly(2);
        assertThat(dir.clusterFile()).hasContent(toml);
    }

    @Test
    void initTakesTwoHostsOnlyForDevelopment() throws Exception {
        ClusterDir small = new ClusterDir(folder.resolve("small"));
        ProcessBuilder init = Jvm.LIGHT
                .running(Main.class)
                .builder("init", "--dir", small.path().toString(), "192.0.2.1", "192.0.2.2");

        Process refused = init.start();

        assertThat(refused.waitFor()).isNotZero();
        assertThat(refused.getErrorStream()).asString(UTF_8).contains("needs 3 hosts", "--dev");
        assertThat(small.exists()).isFalse();
        init.command().add("--dev");
        assertThat(init.start().waitFor()).isZero();
        assertThat(small.read().development()).isTrue();
    }

    @Test
    void initLaysOutRecordersOnTwoHostsIfItIsGivenAStore() throws Exception {
        ClusterDir taped = new ClusterDir(folder.resolve("taped"));
        Path store = Files.writeString(folder.resolve("store.toml"), "[recordings]\nfolder = \"\"\n");
        ProcessBuilder init = Jvm.LIGHT
                .running(Main.class)
                .builder(
                        "init",
                        "--recordings",
                        store.toString(),
                        "--dir",
                        taped.path().toString(),
                        "192.0.2.1",
                        "192.0.2.2",
                        "192.0.2.3");

        Process refused = init.start();
        assertThat(refused.waitFor()).isNotZero();
        assertThat(refused.getErrorStream()).asString(UTF_8).contains("folder");
        assertThat(taped.exists()).isFalse();

        Files.writeString(store, "[recordings]\nfolder = \"recordings\"\n");
        assertThat(init.start().waitFor()).isZero();
        assertThat(taped.read().recordings()).contains(StoreSettings.LOCAL);
        assertThat(taped.read().nodes(Role.RECORDER))
                .extracting(each -> each.node().machine())
                .containsExactly("192.0.2.3", "192.0.2.2");
    }

    @Test
    void initRefusesTwoCellsOnSixHostsSinceOneWouldHoldTheRegistrysMajority() throws Exception {
        ProcessBuilder init = Jvm.LIGHT
                .running(Main.class)
                .builder("init", "--cells", "2", "--dir", folder.resolve("six").toString());
        Stream.of(1, 2, 3, 4, 5, 6).forEach(host -> init.command().add("192.0.2." + host));

        Process refused = init.start();
        assertThat(refused.waitFor()).isNotZero();
        assertThat(refused.getErrorStream()).asString(UTF_8).contains("needs 7 hosts");

        init.command().add("192.0.2.7");
        assertThat(init.start().waitFor()).isZero();
    }

    @Test
    void initGivesEachVoiceServerTheSeatsThatItsCoresBear() throws Exception {
        ClusterDir sized = new ClusterDir(folder.resolve("sized"));
        ProcessBuilder init = Jvm.LIGHT
                .running(Main.class)
                .builder(
                        "init",
                        "--cores",
                        "3",
                        "--dir",
                        sized.path().toString(),
                        "192.0.2.1",
                        "192.0.2.2",
                        "192.0.2.3");

        assertThat(init.start().waitFor()).isZero();

        assertThat(sized.read().nodes(Role.VOICE))
                .hasSize(3)
                .allMatch(server -> server.node().seats() == 12_000);
    }

    /** Earlier releases had no budget, so a default would shrink a large cluster unseen, until it refused rooms in a show. */
    @Test
    void issuesNoKeysForAFileThatStatesNoCatalogBudget() throws Exception {
        List<InetAddress> hosts = Stream.of(1, 2, 3)
                .map(i -> InetAddress.ofLiteral("192.0.2." + i))
                .toList();
        String toml = new ClusterFile(
                        ClusterFile.of(HostPlan.deal(hosts, 1, 10, 7400)).nodes(), false)
                .toToml();
        Files.writeString(dir.clusterFile(), toml.replace("catalog_mib = 256", ""));

        Process refused = keys("issue");
        assertThat(refused.waitFor()).isNotZero();
        assertThat(refused.getErrorStream()).asString(UTF_8).contains("catalog_mib = 256", "rooms");

        Files.writeString(dir.clusterFile(), toml);
        assertThat(keys("issue").waitFor()).isZero();
    }

    private Process keys(String... arguments) throws IOException {
        return Jvm.LIGHT
                .running(Main.class)
                .builder(Stream.of(List.of("keys"), List.of(arguments), List.of("--dir", folder.toString()))
                        .flatMap(List::stream)
                        .toArray(String[]::new))
                .start();
    }
}
