package com.stagecast.relay.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.stagecast.relay.protocol.env.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HostNamesTest {
    private static final String TOML =
            ClusterFile.of(Layout.compact(1, 2, 10, 7400)).toToml();

    @TempDir
    Path folder;

    @Test
    void aNameStandsForItsRecordedAddressesAndGoesIntoUrls() throws IOException {
        NodeConfig node = read(
                "'a.invalid:7400'\nother_addresses = ['a.invalid:7400']",
                "192.0.2.1 a.invalid\n2001:db8::1 a.invalid\n");

        assertThat(node.node().allAddresses())
                .map(Address::toString)
                .containsExactly("192.0.2.1:7400", "[2001:db8:0:0:0:0:0:1]:7400");
        assertThat(node.url(NodeConfig.Service.API)).isEqualTo("https://a.invalid:7402");
    }

    @Test
    void aNameOfSeveralHostsIsRefused() {
        assertThatThrownBy(() -> read("'a.invalid:7400'", "192.0.2.1 a.invalid\n192.0.2.2 a.invalid\n"))
                .hasMessageContainingAll("core-1", "several addresses");
    }

    @Test
    void aDamagedRecordNamesItsRemedy() {
        assertThatThrownBy(() -> read("'a.invalid:7400'", "a.invalid\n"))
                .hasMessageContainingAll("addresses is damaged", "keys issue");
    }

    private NodeConfig read(String address, String recorded) throws IOException {
        Path file = Files.writeString(folder.resolve("cluster.toml"), TOML.replaceFirst(".127.0.0.1:7400.", address));
        Files.writeString(HostNames.fileBeside(file), recorded);
        return ClusterFile.read(file).node("core-1");
    }
}
