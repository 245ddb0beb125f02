package com.stagecast.relay.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Levels with real Raft and real disks, through the commands that an operator has. */
@RealTime
class RaiseLevelTest {
    private static final Levels OLD = new Levels(1, 1);
    private static final Levels NEW = new Levels(1, 2);
    private static final List<String> NAMES = List.of("one", "two", "three");

    @TempDir
    Path folder;

    @Test
    void aHostCanGoBackUntilTheRaiseAndSaysThatItIsTooOldAfterwards() throws Exception {
        try (Hosts hosts = new Hosts(folder)) {
            Terminal operator = hosts.operator;
            hosts.add("one", Lane.A, Role.VOICE, Role.BRIDGE, Role.BROKER, Role.REGISTRY, Role.DIRECTORY)
                    .add("two", Lane.B, Role.VOICE, Role.BRIDGE, Role.BROKER, Role.REGISTRY, Role.DIRECTORY)
                    .add("three", Lane.A, Role.BRIDGE, Role.REGISTRY, Role.DIRECTORY);
            hosts.runAs(OLD);
            Path token = hosts.found();
            for (String name : NAMES) {
                roll(hosts, name, NEW);
            }
            operator.ok("room", "create", "before");
            roll(hosts, "three", OLD);
            assertThat(operator.run("cluster", "raise-level").err()).contains("too old for it: three.");

            roll(hosts, "three", NEW);
            assertThat(operator.run("cluster", "status").err()).contains("Every node has level 2");
            assertThat(stamps()).isEmpty();
            operator.ok("cluster", "raise-level");
            Terminal.await("all records are stamped", () -> stamps().size() == 2 * NAMES.size());
            assertThatThrownBy(() -> hosts.join(token)).hasMessageContaining("this server is too old");

            hosts.stop("three");
            hosts.start("three", OLD);
            awaitTooOld(hosts, "three");
            hosts.stop("three");
            for (Path stamp : stamps()) {
                if (stamp.startsWith(folder.resolve("three"))) {
                    Files.delete(stamp); // as on a host that went back while the raise was on its way
                }
            }
            hosts.start("three", OLD);
            awaitTooOld(hosts, "three");
            operator.ok("room", "create", "meanwhile");

            roll(hosts, "three", NEW);
            hosts.stop("one");
            assertThat(operator.ok("room", "list")).contains("before", "meanwhile");
        }
    }

    private static void awaitTooOld(Hosts hosts, String name) throws Exception {
        NodeConfig node = hosts.operator.dir.read().node(name);
        Terminal.await(
                "it says so",
                () -> LocalCluster.probe(node, "/readyz")
                        .equals(
                                "this node is too old: level 2 is in force, and its build has only level 1. Start it with a newer build\n"));
        Terminal.await(
                "the cluster says so",
                () -> hosts.operator.run("cluster", "status").err().contains("doing no work: " + name + "."));
    }

    private static void roll(Hosts hosts, String name, Levels build) throws Exception {
        hosts.stop(name);
        hosts.start(name, build);
        hosts.awaitReady();
    }

    private List<Path> stamps() throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.endsWith("level")).toList();
        } catch (UncheckedIOException e) {
            return stamps(); // A running member has renamed a file.
        }
    }
}
