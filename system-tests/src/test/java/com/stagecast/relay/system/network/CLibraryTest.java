package com.stagecast.relay.system.network;

import static com.stagecast.relay.system.network.TwoHosts.names;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.testing.CProgram;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The C example speaks into a real cluster and plays it, on a phone whose network has faults. */
@RealTime
@Tag(CProgram.TAG)
class CLibraryTest {
    private static final String IPV4 = names("198.18.0.N");
    private static final String IPV6 = names("2001:db8::N");
    private static final String GET_IPV4 = "ip addr add 198.18.0.9/24 dev radio";
    private static final String GET_IPV6 =
            "ip addr add 2001:db8::9/64 dev radio nodad; ip -6 route replace default via 2001:db8::1";

    @AutoClose
    private static TwoHosts hosts;

    private static Path speech;
    private final List<CExample> runs = new ArrayList<>();
    private String hostsFile = IPV4;
    private String build = "sanitized";

    @BeforeAll
    static void startCluster(@TempDir Path folder) throws Exception {
        speech = CExample.writeSpeech(folder.resolve("speech"));
        hosts = new TwoHosts(folder);
        hosts.startClusterWithVoiceNodesApart(IPV4 + IPV6);
        hosts.startNat64();
    }

    @AfterEach
    void unplug() throws Exception {
        runs.forEach(run -> run.process.destroyForcibly().onExit().join());
        hosts.onPhone("ip addr flush dev radio scope global");
        hosts.inCloud("nft flush chain inet way in");
    }

    @ParameterizedTest
    @CsvSource({"release, tcp", "sanitized, udp"})
    void theExampleDecodesSpeechThroughAKilledServerAndAChangeOfAddress(String itsBuild, String blocked)
            throws Exception {
        build = itsBuild;
        hosts.onPhone(GET_IPV4);
        hosts.drop("meta l4proto " + blocked);
        CExample caster = startCaster();
        CExample fan = startFan();
        fan.awaitSpeech(speech);

        String server = fan.awaitLine("seated");
        hosts.killNode(server);
        fan.awaitSpeech(speech);
        assertThat(fan.awaitLine("seated")).isNotEqualTo(server);
        hosts.onPhone("ip -4 addr flush dev radio; ip addr add 198.18.0.10/24 dev radio; kill -USR1 %d %d"
                .formatted(caster.process.pid(), fan.process.pid()));
        fan.awaitSpeech(speech);

        assertThat(fan.awaitLine("speaker")).isEqualTo("ana");
        assertThat(fan.lines("message").stream().skip(1)) // the first may be the last test's
                .map(line -> Integer.parseInt(line.substring("seconds ".length())))
                .hasSizeGreaterThan(2)
                .isSorted()
                .doesNotHaveDuplicates();
        fan.stopAndAssertFramesInOrder("a kill and a new address, without " + blocked);
        caster.stopAndAssertFramesInOrder("");
        hosts.startNode(server);
    }

    @ParameterizedTest
    @CsvSource({"IPv6, tcp", "IPv6, udp", "NAT64, tcp", "NAT64, udp"})
    void theExampleDecodesSpeechOnAPhoneWithoutIpv4(String way, String blocked) throws Exception {
        hostsFile = way.equals("IPv6") ? IPV4 + IPV6 : IPV4 + "2001:db8:64::c000:aa ipv4only.arpa\n";
        hosts.onPhone(GET_IPV6);
        hosts.drop("meta l4proto " + blocked);
        startCaster();
        CExample fan = startFan();

        fan.awaitSpeech(speech);

        fan.stopAndAssertFramesInOrder(way + " without " + blocked);
    }

    @Test
    void aTunnelRefusesAnUnknownAuthorityAndAnotherHostsCertificate() throws Exception {
        hostsFile = IPV4.replace(".test", ".other.test") + IPV4;
        hosts.onPhone(GET_IPV4);
        hosts.drop("meta l4proto udp");
        String token = hosts.token("fan", Claims.Access.LISTENER);

        CExample untrusting = start("play", hosts.relayUrl(), token);
        CExample misled =
                start("-a", hosts.authorityFile(), "play", hosts.relayUrl().replace(".test", ".other.test"), token);

        assertThat(untrusting.awaitLine("warning")).containsPattern("refused: .*(issuer|self-signed)");
        assertThat(misled.awaitLine("warning")).endsWith("hostname mismatch");
        assertThat(untrusting.lines("seated")).isEmpty();
        assertThat(misled.lines("seated")).isEmpty();
    }

    private CExample startCaster() throws Exception {
        return start(
                "-m",
                "-a",
                hosts.authorityFile(),
                "speak",
                hosts.relayUrl(),
                hosts.token("ana", Claims.Access.SPEAKER));
    }

    private CExample startFan() throws Exception {
        return start(
                "-f",
                "-m",
                "-a",
                hosts.authorityFile(),
                "play",
                hosts.relayUrl(),
                hosts.token("fan", Claims.Access.LISTENER));
    }

    private CExample start(String... arguments) throws IOException {
        runs.add(new CExample(hosts, hostsFile, speech, build, List.of(arguments)));
        return runs.getLast();
    }
}
