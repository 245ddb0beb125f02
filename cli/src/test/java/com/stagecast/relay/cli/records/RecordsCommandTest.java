package com.stagecast.relay.cli.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.stagecast.relay.cli.Main;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.raft.store.Stamp;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.install.InstallFiles;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.node.Hooks;
import com.stagecast.relay.server.node.RunningNode;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@RealTime
class RecordsCommandTest {
    private static final int NOBODY = 65_534;

    @TempDir
    Path folder;

    private Layout layout;
    private ClusterDir dir;

    private record Ended(String output, int status) {}

    @BeforeEach
    void create() throws IOException {
        InetAddress host = InetAddress.getLoopbackAddress();
        layout = new Layout(FreePorts.forNodes(7), 10)
                .add("core", host, "", Lane.A, false, List.of(Role.REGISTRY))
                .add("a", host, "west", Lane.A, false, List.of(Role.BROKER, Role.BRIDGE, Role.VOICE, Role.DIRECTORY))
                .add("b", host, "west", Lane.B, false, List.of(Role.BROKER, Role.BRIDGE));
        dir = ClusterDir.create(folder, ClusterFile.of(layout.nodes()));
    }

    @Test
    void aRestoreByRootLeavesItsFilesToTheOwnerOfTheKeys() throws Exception {
        assumeTrue(System.getProperty("user.name").equals("root"));
        Files.setAttribute(dir.keys("core").identityFile(), "unix:uid", NOBODY);

        assertThat(run("records", "restore", "--node", "core", "--empty").status())
                .isZero();

        try (Stream<Path> files = Files.walk(dir.data("core"))) {
            assertThat(files)
                    .contains(dir.records("core", Role.REGISTRY).resolve("order"))
                    .allSatisfy(file -> assertThat(Files.getAttribute(file, "unix:uid"))
                            .as("%s", file)
                            .isEqualTo(NOBODY));
        }
    }

    @Test
    void refusesARestoreInTheFolderThatHostsAreInstalledFrom() throws Exception {
        InstallFiles.write(dir);

        Ended restore = run("records", "restore", "--node", "core", "--empty");

        assertThat(restore.output()).contains("run this on the host of core");
        assertThat(restore.status()).isOne();
        assertThat(dir.data("core")).doesNotExist();

        Files.createDirectories(dir.data("core"));
        assertThat(run("records", "restore", "--node", "core", "--empty").status())
                .isZero();
    }

    @Test
    void leavesNoOrderInAFolderThatTheNodeWouldRefuse() throws Exception {
        Path records = Files.createDirectories(dir.records("core", Role.REGISTRY));
        new Stamp(SigningKey.generate(new Random(1)).publicKey(), 0).write(records.resolve("cluster"));

        Ended restore = run("records", "restore", "--node", "core", "--empty");

        assertThat(restore.status()).isNotZero();
        assertThat(restore.output()).contains("another cluster");
        assertThat(records.resolve("order")).doesNotExist();
    }

    @Test
    void statusNamesTheRemediesWhenMembersDoNotAnswer() throws Exception {
        assertThat(run("records", "status").output()).contains("Start or reconnect core", "records recover");
    }

    @Test
    void aBackupIntoAMissingFolderDoesNotBecomeAFileOfThatName() throws Exception {
        Ended backup = run("records", "backup", folder.resolve("backups") + "/");

        assertThat(backup.output()).contains("there is no folder");
        assertThat(backup.status()).isEqualTo(2);
    }

    @Test
    void aRestoreFromAFolderAsksForOneOfItsFiles() throws Exception {
        Ended restore = run("records", "restore", "--node", "core", folder.toString());

        assertThat(restore.output()).contains(folder + " is a folder");
        assertThat(restore.status()).isEqualTo(2);
    }

    @Test
    void statusFailsWhileTheRegistryCannotBeginItsCatalog() throws Exception {
        try (RunningNode core = RunningNode.start(dir, "core", Hooks.NONE)) {
            while (core.whyNotReady().stream().noneMatch(why -> why.startsWith("registry has no records"))) {
                Thread.sleep(20);
            }

            Ended status = run("records", "status");

            assertThat(status.output()).contains("waiting", "core has no records", "cluster found");
            assertThat(status.status()).isOne();
        }
    }

    /** The runbooks of docs/storage.md. The file names two brokers that never answer. */
    @Test
    void foundsBacksUpAndRestoresAndGrantsOnceTheSilentBrokersAreFenced(@TempDir Path backups) throws Exception {
        for (String spare : List.of("gone", "dead")) {
            layout.add(spare, InetAddress.getLoopbackAddress(), "", Lane.A, true, List.of(Role.BROKER));
        }
        dir = ClusterDir.create(folder, ClusterFile.of(layout.nodes()));
        try (RunningNode _ = RunningNode.start(dir, "a", Hooks.NONE);
                RunningNode _ = RunningNode.start(dir, "b", Hooks.NONE)) {
            try (RunningNode _ = RunningNode.start(dir, "core", Hooks.NONE)) {
                insist("cluster", "found");
                insist("room", "create", "final");
                insist("records", "backup", backups.toString());
            }
            Files.move(dir.data("core"), folder.resolve("lost"));
            String backup = backups.toFile().listFiles()[0].toString();
            assertThat(run("records", "restore", "--node", "core", "--fenced", "gone", backup)
                            .status())
                    .isZero();

            try (RunningNode core = RunningNode.start(dir, "core", Hooks.NONE)) {
                while (!core.whyNotReady().toString().contains("records: dead.")) {
                    Thread.sleep(20);
                }
                Ended status = run("records", "status");
                assertThat(status.output()).contains("grants no floor", "records: dead.", "cluster fence");
                assertThat(status.status()).isOne();

                assertThat(run("room", "why", "final", "fan").output()).contains("records: dead.");
                assertThat(run("cluster", "fence", "dead").status()).isZero();

                assertThat(run("floor", "grant", "final", "ann").status()).isZero();
                assertThat(run("records", "status").status()).isZero();
            }
        }
    }

    /** It could not tell if its disk had been put back from an image. */
    @Test
    void aRegistryThatHearsNoBrokerGivesABackupOnlyAsUnconfirmed(@TempDir Path backups) throws Exception {
        try (RunningNode _ = RunningNode.start(dir, "a", Hooks.NONE);
                RunningNode _ = RunningNode.start(dir, "core", Hooks.NONE)) {
            insist("cluster", "found");
        }
        try (RunningNode _ = RunningNode.start(dir, "core", Hooks.NONE)) {
            assertThat(run("records", "backup", backups.toString()).output()).contains("hears no broker");
            assertThat(backups).isEmptyDirectory();

            assertThat(run("records", "backup", "--unconfirmed", backups.toString())
                            .status())
                    .isZero();
        }
    }

    @Test
    void statusFailsWhileTheGroupHasAMemberThatTheFileHasDropped() throws Exception {
        for (String name : List.of("core-2", "core-3", "core-4")) {
            layout.add(name, InetAddress.getLoopbackAddress(), "", Lane.A, false, List.of(Role.REGISTRY));
        }
        dir = ClusterDir.create(folder, ClusterFile.of(layout.nodes()));
        try (RunningNode _ = RunningNode.start(dir, "a", Hooks.NONE);
                RunningNode _ = RunningNode.start(dir, "core", Hooks.NONE);
                RunningNode _ = RunningNode.start(dir, "core-2", Hooks.NONE);
                RunningNode _ = RunningNode.start(dir, "core-3", Hooks.NONE)) {
            try (RunningNode _ = RunningNode.start(dir, "core-4", Hooks.NONE)) {
                insist("cluster", "found");
                insist("records", "status");
            }
            dir = ClusterDir.create(
                    folder,
                    ClusterFile.of(layout.nodes().subList(0, layout.nodes().size() - 1)));
            insist("room", "list");

            Ended status = run("records", "status");

            assertThat(status.output()).containsPattern("core-4 +no answer").contains("set-members");
            assertThat(status.status()).isOne();
        }
    }

    @Test
    void theCheckBeforeAnUpgradeNamesAMemberThatTakesNoPartInItsGroup() throws Exception {
        try (RunningNode _ = RunningNode.start(dir, "a", Hooks.NONE);
                RunningNode _ = RunningNode.start(dir, "b", Hooks.NONE);
                RunningNode _ = RunningNode.start(dir, "core", Hooks.NONE)) {
            insist("cluster", "found");
            // A directory that has yet to be founded would take the late node as a member.
            while (!run("records", "status", "--cell", "west").output().matches("(?s).*a +leader +used .*")) {
                Thread.sleep(20);
            }
            layout.add("late", InetAddress.getLoopbackAddress(), "west", Lane.A, false, List.of(Role.DIRECTORY));
            dir = ClusterDir.create(folder, ClusterFile.of(layout.nodes()));
            try (RunningNode _ = RunningNode.start(dir, "late", Hooks.NONE)) {
                insist("cluster", "add-node", "late");
                while (!run("cluster", "status").output().matches("(?s).*late +up .*")) {
                    Thread.sleep(20);
                }

                Ended check = run(
                        "cluster",
                        "check",
                        "--cell",
                        "west",
                        "--before",
                        folder.resolve("baseline").toString(),
                        "--within-s",
                        "1",
                        "--for-s",
                        "1");

                assertThat(check.output()).contains("late runs, but takes no part in its group");
            }
        }
    }

    /** The nodes may still be starting. */
    private void insist(String... arguments) throws Exception {
        while (run(arguments).status() != 0) {
            Thread.sleep(20);
        }
    }

    private Ended run(String... arguments) throws Exception {
        Process command = Jvm.LIGHT
                .running(Main.class)
                .builder(Stream.of(List.of(arguments), List.of("--dir", folder.toString()))
                        .flatMap(List::stream)
                        .toArray(String[]::new))
                .redirectErrorStream(true)
                .start();
        return new Ended(
                new String(command.getInputStream().readAllBytes(), StandardCharsets.UTF_8), command.waitFor());
    }
}
