package com.stagecast.relay.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.door.RelayUrl;
import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.install.InstallFiles;
import com.stagecast.relay.server.join.JoinToken;
import com.stagecast.relay.server.join.Membership;
import com.stagecast.relay.server.keys.Authority;
import com.stagecast.relay.server.keys.KeyHistory;
import com.stagecast.relay.server.node.RunningNode;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbooks of docs/keys.md and docs/storage.md, on separate hosts and with a joined server. */
@RealTime
class RunbooksTest {
    @TempDir
    Path folder;

    private Hosts hosts;
    private Terminal operator;

    @BeforeEach
    void describe() throws IOException {
        hosts = new Hosts(folder)
                .add("one", Lane.A, Role.VOICE, Role.BRIDGE, Role.BROKER, Role.DIRECTORY)
                .add("two", Lane.B, Role.BRIDGE, Role.BROKER)
                .add("member-1", Lane.A, Role.REGISTRY);
        operator = hosts.operator;
    }

    @AfterEach
    void stop() {
        hosts.close();
    }

    @Test
    void aJoinedServerFollowsANewAuthorityAndEveryStepOfANewClusterKeyWhichEndsOldTokens() throws Exception {
        String server = hosts.join(hosts.found()).config().name();

        // With the member down, the server never sees a ca.pem that has both authorities.
        hosts.stop("member-1");
        Authority.Pem next = Authority.generate();
        Files.writeString(operator.dir.secrets().folder().resolve("authority.key"), next.key());
        Files.writeString(operator.dir.secrets().folder().resolve("authority.pem"), next.certificate());
        Files.writeString(operator.dir.authorityFile(), next.certificate());
        operator.ok("keys", "issue", "--renew-tls");
        hosts.copy();
        hosts.start("member-1");
        Path old = hosts.joinToken();

        for (KeyHistory.Step step : KeyHistory.Step.values()) {
            int before = operator.dir.keyHistory().serial();
            operator.ok("keys", "rotate-cluster", step.word());
            assertThat(hosts.keySerial(server)).isEqualTo(before);
            hosts.rollOut();
        }

        Terminal.await("it has the last step", () -> hosts.keySerial(server) == 3);
        hosts.awaitReady();
        assertThatIllegalArgumentException()
                .isThrownBy(() -> hosts.join(old))
                .withMessageContaining("before the cluster key was replaced");
        hosts.join(hosts.joinToken());
    }

    @Test
    void aStepIsRefusedWhileAJoinedServerLacksTheOneBefore() throws Exception {
        String server = hosts.join(hosts.found()).config().name();
        operator.ok("keys", "rotate-cluster", "add");
        Path list = InstallFiles.folder(operator.dir)
                .resolve(operator.dir.read().node("member-1").host(), "files");
        Files.write(
                list,
                Files.readAllLines(list).stream()
                        .filter(file -> !file.contains("enrolment"))
                        .toList());
        hosts.rollOut();

        assertThat(operator.run("keys", "rotate-cluster", "use").err()).contains(server, "--force");
        assertThat(operator.dir.keyHistory().serial()).isOne();
    }

    @Test
    void aJoinedServerKeepsTheNewTokenKeyBesideAMemberThatMissedIt() throws Exception {
        hosts.add("member-2", Lane.A, Role.REGISTRY).add("member-3", Lane.A, Role.REGISTRY);
        Path token = hosts.found();
        Membership early = hosts.join(token);

        operator.ok("keys", "rotate-token");
        hosts.copyTo("one", "two", "member-2", "member-3");
        String keys = Files.readString(operator.dir.jwksFile());
        Membership late = hosts.join(token);

        for (Membership server : List.of(early, late)) {
            Terminal.await(
                    "it has the new key",
                    () -> Files.readString(server.dir().jwksFile()).equals(keys));
        }
        // Long enough for a renewal at each member.
        for (int second = 0; second < 16; second++) {
            Thread.sleep(1000);
            assertThat(List.of(early, late))
                    .allSatisfy(server -> assertThat(server.dir().jwksFile()).hasContent(keys));
        }
    }

    @Test
    void aJoinedServerFindsARegistryThatWasRestoredOnAnotherHost() throws Exception {
        Path token = hosts.found();
        Path backup = folder.resolve("backup");
        operator.ok("records", "backup", backup);
        Membership server = hosts.join(token);

        hosts.lose("member-1");
        hosts.add("member-2", Lane.A, Role.REGISTRY).issue();
        hosts.copy();
        new Terminal(hosts.home("member-2").path()).ok("records", "restore", "--node", "member-2", backup);
        hosts.start("member-2");

        Terminal.await(
                "it is listed again",
                () -> operator.joined().stream()
                        .anyMatch(node -> node.name().equals(server.config().name())));
        Terminal.await("it has the new file", () -> server.dir().read().names().contains("member-2"));
    }

    @Test
    void aRevokedServerIsRefusedByClientsAndGetsNoOtherIdentity() throws Exception {
        Membership server = hosts.join(hosts.found());
        Node node = server.config().node();

        operator.ok("keys", "revoke", node.name());
        hosts.rollOut();

        assertThat(hosts.node(node.name()).failure())
                .succeedsWithin(Duration.ofMinutes(2))
                .asString()
                .contains("has been revoked");
        assertThat(RelayUrl.parse(operator.dir.relayUrl())
                        .trust()
                        .accepts(server.read(node).used().identity().certificate()))
                .isFalse();
    }

    @Test
    void aRemovedServerIsRefusedByClientsToo() throws Exception {
        Membership server = hosts.join(hosts.found());
        Node node = server.config().node();
        Certificate removed = server.read(node).used().identity().certificate();

        operator.ok("cluster", "remove-node", node.name());

        assertThat(RelayUrl.parse(operator.dir.relayUrl()).trust().accepts(removed))
                .as("a client's trust in a removed server")
                .isFalse();
    }

    @Test
    void aVoiceServerThatHearsNoBridgeIsNotReady() throws Exception {
        RunningNode server = hosts.node(hosts.join(hosts.found()).config().name());

        hosts.stop("one");
        hosts.stop("two");
        Terminal.await("it says so", () -> server.whyNotReady().contains("voice hears no bridge"));

        hosts.start("two");
        Terminal.await("it is ready again", () -> server.whyNotReady().isEmpty());
    }

    @Test
    void takesATokenAsAnEditorSavesItAndRefusesAnotherClustersAtOnce() throws Exception {
        Path token = hosts.found();
        String text = Files.readString(token).strip();
        JoinToken own = JoinToken.parse(text).orElseThrow();
        JoinToken foreign = new JoinToken(
                own.cell(), own.role(), own.expiresAtMs(), Authority.generate().certificate(), own.signature());

        assertThatIllegalArgumentException()
                .isThrownBy(() -> hosts.join(Files.writeString(token, foreign.text())))
                .withMessageContaining("of another cluster");
        hosts.join(Files.writeString(token, "\uFEFF" + text + "\r\n"));
    }

    @Test
    void onlyTheOwnerCanReadATokenABackupOrANodesData() throws Exception {
        Path token = hosts.found();
        Path backup = folder.resolve("backup");
        operator.ok("records", "backup", backup);

        assertThat(List.of(
                        token,
                        backup,
                        hosts.home("one").data("one"),
                        hosts.home("two").data("two"),
                        hosts.home("member-1").records("member-1", Role.REGISTRY)))
                .allSatisfy(path -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                        .endsWith("------"));
    }
}
