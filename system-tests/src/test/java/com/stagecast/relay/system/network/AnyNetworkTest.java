package com.stagecast.relay.system.network;

import static com.stagecast.relay.system.network.TwoHosts.names;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.stagecast.relay.testing.RealTime;
import com.stagecast.relay.testing.Window;
import java.io.BufferedReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The SDK on networks that lack an IP family, or pass only some of their traffic, against a real cluster. */
@RealTime
class AnyNetworkTest {
    private static final String IPV4 = names("198.18.0.N");
    private static final String IPV6 = names("2001:db8::N");
    private static final String GET_IPV4 = "ip addr add 198.18.0.9/24 dev radio\n";
    private static final String GET_IPV6 = "ip addr add 2001:db8::9/64 dev radio nodad\n";
    private static final String CHANGE_ADDRESS = "ip -4 addr flush dev radio; ip addr add 198.18.0.10/24 dev radio";

    @AutoClose
    private TwoHosts hosts;

    @TempDir
    Path folder;

    @BeforeEach
    void start() throws Exception {
        Process tools = new ProcessBuilder("sh", "-c", "unshare -rn nft list tables && command -v tayga").start();
        assumeTrue(tools.waitFor() == 0 || System.getenv("CI") != null, "needs namespaces, nftables and tayga");
        hosts = new TwoHosts(folder);
    }

    @Test
    void aPhoneBehindNat64UsesUdpToAnIpv4Cluster() throws Exception {
        hosts.startCluster(IPV4);
        hosts.startNat64();
        hosts.onPhone(GET_IPV6 + "ip -6 route add default via 2001:db8::1");
        hosts.drop("meta l4proto tcp");

        hosts.startApp(IPV4 + names("2001:db8:64::c612:N") + "2001:db8:64::c000:aa ipv4only.arpa\n");

        hosts.assertAppHearsWithAStandby();
    }

    @Test
    void anIpv4PhoneUsesUdpToAClusterWhoseNodesTalkIpv6() throws Exception {
        hosts.startCluster(IPV6 + IPV4);
        hosts.onPhone(GET_IPV4);
        hosts.drop("meta l4proto tcp");

        hosts.startApp(IPV6 + IPV4);

        hosts.assertAppHearsWithAStandby();
    }

    @Test
    void anIpv4PhoneTunnelsWhenTheDoorsAnswerByUdpAndNameOnlyIpv6Servers() throws Exception {
        hosts.startClusterBoundToBothFamilies(IPV6);
        hosts.onPhone(GET_IPV4);

        hosts.startApp(IPV4 + IPV6);

        hosts.assertAppHearsWithAStandby();
    }

    @Test
    void aPhoneBehindANat64ThatHidesItsPrefixTunnelsThoughTheDoorsAnswerByUdp() throws Exception {
        hosts.startCluster(IPV4);
        hosts.startNat64();
        hosts.onPhone(GET_IPV6 + "ip -6 route add default via 2001:db8::1");

        hosts.startApp(IPV4 + names("2001:db8:64::c612:N"));

        hosts.assertAppHearsWithAStandby();
    }

    @Test
    void aPhoneWhoseIpv4IsLostUnseenUsesUdpOverIpv6() throws Exception {
        hosts.startCluster(IPV4 + IPV6);
        hosts.onPhone(GET_IPV4 + GET_IPV6);
        hosts.drop("meta l4proto tcp");
        hosts.drop("meta nfproto ipv4");

        hosts.startAppThatMeets("ipv4", IPV4 + IPV6);

        hosts.assertAppHearsWithAStandby();
        hosts.assertDropped("ipv4");
    }

    @Test
    void tunnelsTakeTheSecondAddressOfANameWhoseFirstIsLostUnseen() throws Exception {
        hosts.startCluster(IPV4 + IPV6);
        hosts.onPhone(GET_IPV4 + GET_IPV6);
        hosts.drop("meta l4proto udp");
        hosts.drop("meta nfproto ipv4");

        hosts.startApp(IPV4 + IPV6);

        hosts.assertAppHearsWithAStandby();
        hosts.assertDropped("udp");
        hosts.assertDropped("ipv4");
    }

    @Test
    void webhooksReachABackendWhoseFirstAddressIsLostUnseenHasNoRouteOrRefuses() throws Exception {
        hosts.startCluster(IPV4 + """
                198.18.0.9 lost.test
                198.19.0.9 unrouted.test
                198.18.0.1 refusing.test
                2001:db8::9 lost.test unrouted.test refusing.test
                """);
        hosts.onPhone(GET_IPV4 + GET_IPV6);
        hosts.drop("meta nfproto ipv4");
        BufferedReader posts = hosts.startBackend();
        for (String name : List.of("lost", "unrouted", "refusing")) {
            hosts.operate("webhook set %1$s http://%1$s.test:%2$d/%1$s".formatted(name, BackendSide.PORT));
        }

        // The second event is posted only once the first counts as delivered.
        for (String room : List.of("opener", "encore")) {
            hosts.operate("room create " + room);
            assertThat(posts.lines()
                            .filter(post -> post.contains(room))
                            .map(post -> post.substring(0, post.indexOf(' ')))
                            .distinct()
                            .limit(3))
                    .containsExactlyInAnyOrder("/lost", "/unrouted", "/refusing");
        }
        hosts.assertDropped("ipv4");
    }

    @Test
    void aSpeakerTunnelsToItsBrokersThoughTheDoorsAnswerByUdp() throws Exception {
        hosts.startCluster(IPV4);
        hosts.onPhone(GET_IPV4);
        hosts.dropUdpToBrokers();

        hosts.startApp(IPV4);

        hosts.assertAppHearsWithAStandby();
        hosts.assertDropped("dport");
    }

    @Test
    void aPhoneThatChangesFromIpv4ToNat64AndThenLosesUdpGoesOnHearing() throws Exception {
        hosts.startCluster(IPV4);
        hosts.startNat64();
        hosts.onPhone(GET_IPV4);
        hosts.drop("meta l4proto tcp");
        hosts.startApp(IPV4 + "2001:db8:64::c000:aa ipv4only.arpa\n");
        hosts.assertAppHearsWithAStandby();

        hosts.onPhone(GET_IPV6 + "ip -6 route add default via 2001:db8::1; ip -4 addr flush dev radio");
        hosts.assertAppHears(100);
        hosts.inCloud("nft flush chain inet way in");
        hosts.drop("meta l4proto udp");

        hosts.assertAppHears(100);
        hosts.assertDropped("udp");
    }

    @ParameterizedTest
    @ValueSource(strings = {"tcp", "udp"})
    @Tag("alone")
    @Timeout(value = Window.TIMEOUT_MINUTES, unit = TimeUnit.MINUTES)
    void aPlayerAndAMicrophoneThatAreToldOfANewAddressAreSilentForUnder500Ms(String blocked) throws Exception {
        assertThat(silenceMsThroughANewAddress("meta l4proto " + blocked)).isLessThan(500);
    }

    @Test
    @Tag("alone")
    @Timeout(value = Window.TIMEOUT_MINUTES, unit = TimeUnit.MINUTES)
    void aPlayerAndAMicrophoneThatAreToldOfANetworkWithoutUdpAreSilentForUnder1500Ms() throws Exception {
        assertThat(silenceMsThroughANewAddress("ip saddr 198.18.0.10 meta l4proto udp"))
                .isLessThan(1500);
        hosts.assertDropped("udp");
    }

    private int silenceMsThroughANewAddress(String dropped) throws Exception {
        return Window.measure("a change of address", window -> {
            if (window.isRepeat()) {
                hosts.close();
                hosts = new TwoHosts(Files.createTempDirectory(folder, "try"));
            }
            hosts.startCluster(IPV4);
            hosts.onPhone(GET_IPV4);
            hosts.drop(dropped);
            hosts.startPlayer(IPV4);
            window.open();
            return hosts.silenceMsThrough(CHANGE_ADDRESS);
        });
    }

    @Test
    void aPhoneThatChangesFromIpv4ToIpv6FindsItsWayBackToUdp() throws Exception {
        hosts.startCluster(IPV4 + IPV6);
        hosts.onPhone(GET_IPV4);
        hosts.startApp(IPV4 + IPV6);
        hosts.assertAppHearsWithAStandby();

        hosts.onPhone(GET_IPV6 + "ip -4 addr flush dev radio");
        hosts.assertAppHears(200);
        hosts.drop("meta l4proto tcp");

        hosts.assertAppHears(100);
    }
}
