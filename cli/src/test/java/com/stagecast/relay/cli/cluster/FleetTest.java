package com.stagecast.relay.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.Build;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.sdk.Listener;
import com.stagecast.relay.server.join.JoinToken;
import com.stagecast.relay.server.keys.FreshClaims;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands of docs/fleet.md, on a cluster that {@code up} has started. */
@RealTime
class FleetTest {
    private static final String CELL = "cell-1";
    private static final int FIXED_SEATS = 3;

    @TempDir
    static Path folder;

    private static Terminal terminal;
    private static String api;

    private record Server(Process process, int port) {
        String get(String path) {
            return LocalCluster.probe(Address.ipv4(0x7f000001, port + 1), path).strip();
        }

        double metric(String name) {
            Matcher line = Pattern.compile("(?m)^stagecast_" + name + "\\{\\S* (\\S+)$")
                    .matcher(get("/metrics"));
            return line.find() ? Double.parseDouble(line.group(1)) : Double.NaN;
        }
    }

    @BeforeAll
    static void up() throws IOException {
        terminal = new Terminal(folder);
        terminal.ok(
                "up",
                "--recorders",
                0,
                "--cells",
                1,
                "--voice-servers",
                FIXED_SEATS,
                "--seats",
                1,
                "--port",
                FreePorts.forNodes(6));
        api = terminal.dir.apiUrls().getFirst().toString();
    }

    @AfterAll
    static void down() {
        terminal.close();
    }

    @Test
    void aJoinedServerFollowsNewKeysWithoutItsTokenAndEndsWhenItIsRemoved() throws Exception {
        Path token = mint(3600);
        Server server = join(token);
        String name = server.get("/metrics").replaceFirst("(?s).*?node=\"([^\"]+)\".*", "$1");
        Terminal.await(
                "it is listed",
                () -> terminal.joined().stream().anyMatch(node -> node.name().equals(name) && node.drainByMs() == 0));

        terminal.ok("keys", "rotate-cluster", "add");

        Terminal.await("it has the new key", () -> server.metric("key_serial") == 1);
        assertRefused("before the cluster key was replaced", api, token, CELL);
        Terminal.await("it is removed", () -> {
            terminal.run("cluster", "remove-node", name);
            return !server.process().isAlive();
        });
        assertThat(terminal.logOf(server.process())).containsPattern("no longer lists it.*has been (removed|revoked)");
    }

    @Test
    void badInputIsRefusedWithItsRemedyAndListsNoServer() throws Exception {
        Path expired = mint(1);
        Path token = mint(3600);
        JoinToken real = JoinToken.parse(Files.readString(token)).orElseThrow();
        Path prolonged = Files.writeString(
                folder.resolve("prolonged"),
                new JoinToken(CELL, real.role(), real.expiresAtMs() + 1, real.authority(), real.signature()).text());
        Path admin = Files.writeString(folder.resolve("admin"), terminal.ok("token", "--role", "admin"));
        Thread.sleep(1100);

        assertRefused("expired at", api, expired, CELL);
        assertRefused("another cluster", api, prolonged, CELL);
        assertRefused("only for the role voice in the cell cell-1", api, token, "cell-2");
        assertRefused("holds no join token", api, admin, CELL);
        assertRefused("there is no file", api, folder.resolve("none"), CELL);
        assertRefused("takes the API's URL", terminal.dir.relayUrl().replaceAll(",[^/]*", ""), token, CELL);
        assertRefused("--public-url must be a URL", api, token, CELL, "--public-url", "example");
        assertRefused(
                "are not all free",
                api,
                token,
                CELL,
                "--address",
                terminal.dir.read().node("cell-1-1").node().address());
        assertRefused("--tls-key", api, token, CELL, "--tls-cert", token);
        assertThat(terminal.run("keys", "join-token", "--cell", "cell-9").err()).contains("it has cell-1");
        assertThat(terminal.joined()).noneMatch(node -> node.seats() == 7);
    }

    @Test
    void theCheckPassesACellThatIsWellAndStopsAtAnotherBuild() throws Exception {
        Path state = folder.resolve("before.json");
        terminal.run("room", "create", "sound-check");

        Terminal.await(
                "the cell is safe to upgrade",
                () -> terminal.run("cluster", "check", "--cell", CELL, "--before", state, "--for-s", 1)
                                .status()
                        == 0);
        Terminal.await(
                "it came back well",
                () -> terminal.run(
                                        "cluster",
                                        "check",
                                        "--cell",
                                        CELL,
                                        "--after",
                                        state,
                                        "--for-s",
                                        1,
                                        "--build",
                                        Build.VERSION)
                                .status()
                        == 0);
        Terminal.Result other =
                terminal.run("cluster", "check", "--cell", CELL, "--after", state, "--within-s", 0, "--build", "0.9.0");

        assertThat(other.status()).isOne();
        assertThat(other.err()).contains("has not come back well", "should all run 0.9.0");
    }

    @Test
    void sigtermMovesAJoinedServersListenersAwayAndTellsTheRegistry() throws Exception {
        Server server = join(mint(3600));
        terminal.run("room", "create", "final");
        List<Listener> fans = new ArrayList<>();
        try {
            for (int i = 0; i < 2 * FIXED_SEATS; i++) {
                String token = terminal.dir
                        .minter()
                        .mint(FreshClaims.of("fan-" + i, "final", Claims.Access.LISTENER, Duration.ofHours(1)));
                fans.add(Listener.join(terminal.dir.relayUrl(), token, _ -> {}));
            }
            Terminal.await("it has listeners", () -> server.metric("listeners") > 0);
            Terminal.await("it says what the cell needs", () -> server.metric("cell_servers_wanted") >= 3);

            server.process().destroy();

            Terminal.await("it has stopped", () -> !server.process().isAlive());
            assertThat(terminal.logOf(server.process())).contains("moves its listeners away first");
            Terminal.await(
                    "no door names it", () -> terminal.joined().stream().allMatch(node -> node.drainByMs() != 0));
        } finally {
            fans.forEach(Listener::close);
            Terminal.await(
                    "the room is gone",
                    () -> terminal.run("room", "end", "final").err().contains("no room"));
        }
    }

    private static void assertRefused(String why, String url, Path token, String cell, Object... more) {
        Terminal.Result result = terminal.run(Stream.concat(
                        Stream.of("node", "--join", url, "--token-file", token, "--cell", cell, "--seats", 7),
                        Stream.of(more))
                .toArray());
        assertThat(result.err()).contains(why);
        assertThat(result.status()).isEqualTo(2);
    }

    private static Path mint(int lifeS) throws IOException {
        return Files.writeString(
                Files.createTempFile(folder, "join", ".token"),
                terminal.ok("keys", "join-token", "--cell", CELL, "--ttl-s", lifeS));
    }

    private static Server join(Path token) throws Exception {
        int port = FreePorts.forNodes(1);
        Server server = new Server(
                terminal.start(
                        "node",
                        "--join",
                        api,
                        "--token-file",
                        token,
                        "--cell",
                        CELL,
                        "--address",
                        "127.0.0.1:" + port,
                        "--seats",
                        1_000_000),
                port);
        Terminal.await("it is ready", () -> {
            assertThat(server.process().isAlive())
                    .as(terminal.logOf(server.process()))
                    .isTrue();
            return server.get("/readyz").equals("ok");
        });
        return server;
    }
}
