package com.stagecast.relay.server.install;

import static com.stagecast.relay.server.install.HostPlanTest.plan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.stagecast.relay.host.http.HttpServer;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@RealTime
class InstallTest {
    @TempDir
    Path folder;

    @Test
    void aHostIsSentOnlyItsOwnNodesKeys() throws IOException {
        ClusterDir dir = ClusterDir.create(folder, plan(9, 2));
        InstallFiles.write(dir);

        List<String> files = Files.readAllLines(folder.resolve("install/192.0.2.9/files"));

        assertThat(files)
                .allMatch(file -> Files.exists(folder.resolve(file)))
                .noneMatch(file -> file.startsWith("secrets"));
        assertThat(files.stream()
                        .filter(file -> file.startsWith("keys/"))
                        .map(file -> Path.of(file).getName(1).toString()))
                .containsOnly("cell-2-voice-3", "cell-2-directory-1");
        assertThat(dir.keys("cell-2-voice-3")
                        .read(dir.read().node("cell-2-voice-3").node())
                        .used()
                        .coreKey())
                .isEmpty();
        assertThat(Files.getPosixFilePermissions(dir.keys("cell-2-voice-3").identityFile()))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThat(Files.readString(dir.jwksFile())).doesNotContain("\"d\"");
    }

    @Test
    void theUnitAllowsADescriptorForEveryConnectionAndItsTunnel() throws IOException {
        InstallFiles.write(ClusterDir.create(folder, plan(2, 1)));
        String unit = Files.readString(folder.resolve("install/stagecast@.service"));

        int allowed = Integer.parseInt(unit.replaceFirst("(?s).*\nLimitNOFILE=(\\d+).*", "$1"));
        assertThat(allowed).isGreaterThan((2 * 8 + 2) * HttpServer.MAX_CONNECTIONS);
    }

    @Test
    void theUnitLetsItsUserBindPort443() throws IOException {
        InstallFiles.write(ClusterDir.create(folder, plan(2, 1)));

        assertThat(Files.readAllLines(folder.resolve("install/stagecast@.service")))
                .contains("User=stagecast", "AmbientCapabilities=CAP_NET_BIND_SERVICE");
    }

    @Test
    void eachClusterHasItsOwnKeyAndNeverGetsASecondByAccident() throws IOException {
        ClusterDir one = ClusterDir.create(folder.resolve("one"), plan(2, 1));
        String url = one.relayUrl();
        assertThat(ClusterDir.create(folder.resolve("two"), plan(2, 1)).relayUrl())
                .isNotEqualTo(url);

        one.issueKeys(true);
        assertThat(one.relayUrl()).isEqualTo(url);

        Files.move(one.secrets().folder(), folder.resolve("vault"));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> one.issueKeys(false))
                .withMessageContaining("already has keys");
    }

    @Test
    void aHostThatGetsANameLeavesNoFolderUnderItsAddress() throws IOException {
        ClusterDir dir = ClusterDir.create(folder, plan(3, 1));
        InstallFiles.write(dir);
        Path notes = Files.writeString(folder.resolve("install/192.0.2.2/notes"), "mine");
        Files.writeString(
                dir.clusterFile(),
                Files.readString(dir.clusterFile())
                        .replaceAll("address = .192.0.2.([12]):.*", "$0\nhost_names = ['host$1.example']"));

        InstallFiles.write(dir);

        assertThat(folder.resolve("install/host1.example/files")).exists();
        assertThat(folder.resolve("install/192.0.2.3/files")).exists();
        assertThat(folder.resolve("install/192.0.2.1")).doesNotExist();
        assertThat(folder.resolve("install/192.0.2.2/files")).doesNotExist();
        assertThat(notes).hasContent("mine");
    }
}
