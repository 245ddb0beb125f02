package com.stagecast.relay.host.send;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.sim.Probe;
import com.stagecast.relay.testing.RealTime;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
@RealTime
class ShortestPathTest {
    private static final String GIVEN = "setpriv --inh-caps=+net_raw --ambient-caps=+net_raw";
    private static final Address WITNESS = Address.ipv4(0xc0000202, TwoNamespaces.ECHO_PORT);

    @Test
    void aNodeThatWasGivenTheCapabilityUsesXdpExceptWhileThatDeliversNothing() {
        String output = TwoNamespaces.run(ShortestPathTest.class, GIVEN, "break");

        assertThat(output)
                .containsSubsequence(
                        "sending through AF_XDP on near (copy mode)",
                        "sending by UDP, because other nodes get what is sent by UDP, but not through AF_XDP on near",
                        "sending through AF_XDP on near",
                        "all arrived");
    }

    @ParameterizedTest
    @CsvSource({
        "'', '', the node was not given CAP_NET_RAW",
        "'', nosuch0, no interface named nosuch0 is up",
        "'', lo, lo is not an Ethernet interface",
        "setpriv --bounding-set=-net_raw, near, 'cannot open an AF_XDP socket, which needs CAP_NET_RAW'"
    })
    void rootSendsByUdpAndSaysWhy(String prefix, String interfaceName, String reason) {
        assertThat(TwoNamespaces.run(ShortestPathTest.class, prefix, "udp " + interfaceName))
                .contains("sending by UDP, because " + reason, "all arrived");
    }

    public static void main(String[] args) throws Exception {
        if (args[0].equals("echo")) {
            TwoNamespaces.echo(bytes -> bytes[0] = bytes[0] == Datagram.PROBE ? Datagram.OFFER : bytes[0]);
        }
        Sending sending = ShortestPath.choose(
                args.length > 1 ? args[1] : "", () -> List.of(WITNESS), (_, sentence) -> System.out.println(sentence));
        try (MachineLoop loop = MachineLoop.bind("near", Address.ipv4(0, 0), sending)) {
            Probe replies = loop.start(_ -> Probe.silent());
            Probe.await(() -> {
                loop.post(() -> loop.send(WITNESS, new byte[0], 0));
                return replies.waiting() > 0;
            });
            if (args[0].equals("break")) {
                breakAndMend(loop, replies);
            } else {
                assertArrives(loop, replies, 0, "udp_sent_total");
            }
        }
        System.out.println("all arrived");
    }

    /** The far side tells the two paths apart by their hop limits. */
    private static void breakAndMend(MachineLoop loop, Probe replies) throws Exception {
        assertArrives(loop, replies, 1, "xdp_sent_total");
        TwoNamespaces.output("sh", "-c", "echo 50 >/proc/sys/net/ipv4/ip_default_ttl");
        farNft("table ip t { chain c { type filter hook input priority 0; ip ttl 64 counter drop; }; }");
        assertArrives(loop, replies, 0, "udp_sent_total");
        assertThat(farNft("list ruleset")).containsPattern("packets [1-9]");
        farNft("flush ruleset");
        assertArrives(loop, replies, 1, "xdp_sent_total");
    }

    private static void assertArrives(MachineLoop loop, Probe replies, int xdpThreads, String counter)
            throws Exception {
        Probe.await(() -> loop.counters().get("xdp_threads").value() == xdpThreads);
        long before = loop.counters().get(counter).value();
        for (int i = 0; i < 100; i++) {
            byte[] datagram = {Datagram.AUDIO, (byte) i};
            loop.post(() -> loop.send(WITNESS, datagram, datagram.length));
            assertThat(TwoNamespaces.nextEcho(replies).bytes()).isEqualTo(datagram);
        }
        assertThat(loop.counters().get(counter).value() - before).isGreaterThan(50);
    }

    private static String farNft(String command) {
        return TwoNamespaces.output("nsenter", "-t", System.getenv("far"), "-n", "nft", command);
    }
}
