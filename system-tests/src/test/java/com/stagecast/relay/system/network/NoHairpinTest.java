package com.stagecast.relay.system.network;

import com.stagecast.relay.testing.RealTime;
import java.nio.file.Path;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Hosts whose own traffic to their public addresses goes nowhere. */
@RealTime
class NoHairpinTest {
    @ParameterizedTest
    @CsvSource({"0.0.0.0, tcp", "198.18.0.1, udp"})
    void itsNodesBecomeReadyAndCarryAudioByUdpAndByTunnels(String bind, String blocked, @TempDir Path folder)
            throws Exception {
        assumeNamespaces();
        try (TwoHosts hosts = new TwoHosts(folder)) {
            hosts.startClusterBehindNat(bind);
            hosts.drop("meta l4proto " + blocked);

            hosts.startApp(TwoHosts.names("198.19.0.N"));

            hosts.assertAppHearsWithAStandby();
        }
    }

    @Test
    void nodesThatCannotUseTheirPublicAddressesUseTheirPrivateOnes(@TempDir Path folder) throws Exception {
        assumeNamespaces();
        try (TwoHosts hosts = new TwoHosts(folder)) {
            hosts.startClusterOnAPrivateNetwork(TwoHosts.names("198.18.0.N"));
            hosts.onPhone("ip addr add 198.18.0.9/24 dev radio");

            hosts.startApp(TwoHosts.names("198.18.0.N"));

            hosts.assertAppHearsWithAStandby();
        }
    }

    private static void assumeNamespaces() throws Exception {
        Process tools = new ProcessBuilder("unshare", "-rn", "nft", "list", "tables").start();
        Assumptions.assumeTrue(tools.waitFor() == 0 || System.getenv("CI") != null, "needs namespaces and nftables");
    }
}
