package com.stagecast.relay.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.cli.Main;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.keys.FreshClaims;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.DatagramSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
@RealTime
class UpDownTest {
    @TempDir
    Path folder;

    private String output = "";

    @AfterEach
    void down() {
        run("down");
    }

    @Test
    void upAgainFindsItsRoomsAndSaysWhyANodeDiedAndDownLeavesNothingRunning() throws IOException {
        assertThat(run("up", "--recorders", "0", "--cells", "1", "--port", String.valueOf(FreePorts.forNodes(5))))
                .as(output)
                .isZero();
        assertThat(run("room", "create", "final")).as(output).isZero();
        Files.delete(folder.resolve("run/core-3.pid")); // as when `up` is interrupted just after it has started a node
        assertThat(run("down")).isZero();
        assertThat(output).contains("Stopped 5 nodes");
        assertThat(ProcessHandle.current().children()).isEmpty();

        new LocalCluster(new ClusterDir(folder))
                .start("core-2", Jvm.LIGHT.running(Glutton.class))
                .onExit()
                .join();

        assertThat(run("up")).as(output).isZero();
        assertThat(output).containsPattern("core-2 had ended.*OutOfMemoryError").doesNotContain("core-1 had ended");
        assertThat(run("room", "list")).isZero();
        assertThat(output).contains("final");
        assertThat(run("up", "--cells", "2")).isEqualTo(2);
    }

    @Test
    void namesTheNodesThatTheCatalogLacksAndDoesNotWaitForThem() throws IOException {
        int port = FreePorts.forNodes(7);
        assertThat(run("up", "--recorders", "0", "--cells", "1", "--port", String.valueOf(port)))
                .as(output)
                .isZero();
        assertThat(output).contains("up: 5 nodes").doesNotContain("add-node", "Could not check");
        Files.writeString(
                new ClusterDir(folder).clusterFile(),
                """

                [[node]]
                name = "new-registry"
                roles = ["registry"]
                address = "127.0.0.1:%d"

                [[node]]
                name = "new-voice"
                roles = ["voice"]
                cell = "cell-1"
                seats = 10
                address = "127.0.0.1:%d"
                """.formatted(port + 5 * NodeConfig.PORTS, port + 6 * NodeConfig.PORTS),
                StandardOpenOption.APPEND);

        assertThat(run("up")).as(output).isZero();
        assertThat(output).contains("up: 5 of 7 nodes", "cluster add-node new-registry new-voice", "set-members");

        assertThat(run("cluster", "add-node", "new-registry", "new-voice"))
                .as(output)
                .isZero();
        assertThat(run("records", "set-members")).as(output).isZero();
        assertThat(run("up")).as(output).isZero();
        assertThat(output).contains("up: 7 nodes").doesNotContain("add-node");
    }

    @Test
    void aRemovedNodeAndARetiredKeyStayOutAfterEveryProcessHasRestarted() throws Exception {
        assertThat(run(
                        "up",
                        "--recorders",
                        "0",
                        "--cells",
                        "1",
                        "--voice-servers",
                        "4",
                        "--port",
                        String.valueOf(FreePorts.forNodes(7))))
                .as(output)
                .isZero();
        ClusterDir dir = new ClusterDir(folder);
        String oldToken = dir.minter().mint(FreshClaims.of("old", "", Claims.Access.ADMIN, Duration.ofHours(1)));
        assertThat(run("keys", "rotate-token")).isZero();
        String staleKeys = Files.readString(dir.jwksFile());
        assertThat(run("keys", "retire-tokens")).as(output).isZero();
        for (String member : List.of("core-3", "cell-1-3")) {
            assertThat(run("cluster", "remove-node", member)).isOne();
            assertThat(output).contains("is still a member", "set-members");
        }
        assertThat(run("cluster", "remove-node", "cell-1-4")).as(output).isZero();
        while (!linksOf(dir, "cell-1-4").equals("0.0")) {
            Thread.sleep(100);
        }

        assertThat(run("down")).isZero();
        Files.writeString(dir.jwksFile(), staleKeys);
        assertThat(run("up")).as(output).isZero();

        assertThat(linksOf(dir, "cell-1-4")).isEqualTo("0.0");
        try (ApiClient api = new ApiClient(dir.apiUrls(), () -> oldToken, dir.authorityFile())) {
            assertThat(api.call(new Read.GetCluster())).asString().contains("has been retired");
        }
        assertThat(run("cluster", "add-node", "cell-1-4")).as(output).isZero();
        assertThat(run("up")).as(output).isZero();
        assertThat(output).contains("up: 7 nodes");
    }

    private static String linksOf(ClusterDir dir, String node) throws IOException {
        return LocalCluster.probe(dir.read().node(node), "/metrics")
                .replaceFirst("(?s).*\nstagecast_links_up\\S* (\\S+).*", "$1");
    }

    @Test
    void twoAtOnceStartEachNodeOnce() throws Exception {
        assertThat(run("up", "--recorders", "0", "--cells", "1", "--port", String.valueOf(FreePorts.forNodes(5))))
                .as(output)
                .isZero();
        assertThat(run("down")).isZero();
        ProcessBuilder up = Jvm.LIGHT.running(Main.class).builder("up", "--dir", folder.toString());
        Path errors = folder.resolve("up.log");
        up.redirectError(ProcessBuilder.Redirect.appendTo(errors.toFile()));

        Process first = up.start();
        Process second = up.start();

        assertThat(List.of(first.waitFor(), second.waitFor()))
                .as(Files.readString(errors))
                .containsOnly(0);
        assertThat(run("down")).isZero();
        assertThat(output).contains("Stopped 5 nodes");
    }

    @Test
    void refusesPortsThatAnotherProgramHolds() throws IOException {
        int port = FreePorts.forNodes(7);
        try (DatagramSocket _ = new DatagramSocket(port + 2)) {
            assertThat(run("up", "--recorders", "0", "--port", String.valueOf(port)))
                    .isEqualTo(1);
        }

        assertThat(output).contains("core-1 needs ports " + port);
    }

    @Test
    void aProcessIdThatHasBeenReusedIsNotTakenForANode() throws IOException {
        Files.writeString(
                Files.createDirectory(folder.resolve("run")).resolve("core-1.pid"),
                ProcessHandle.current().pid() + "\n");

        assertThat(LocalCluster.adopt(new ClusterDir(folder)).running()).isEmpty();
    }

    @Test
    void saysHowToGetAClusterWhenThereIsNone() {
        assertThat(run("token", "--role", "admin")).isEqualTo(2);
        assertThat(output).contains("there is no cluster in", "stagecast up");
    }

    private int run(String... words) {
        StringWriter text = new StringWriter();
        PrintWriter out = new PrintWriter(text, true);
        int status = Main.commandLine()
                .setOut(out)
                .setErr(out)
                .execute(Stream.concat(Stream.of(words), Stream.of("--dir", folder.toString()))
                        .toArray(String[]::new));
        output = text.toString();
        return status;
    }

    /** A node that runs out of memory. */
    static final class Glutton {
        static void main(String[] args) {
            System.err.println("planted");
            System.out.println(new long[1 << 30].length);
        }
    }
}
