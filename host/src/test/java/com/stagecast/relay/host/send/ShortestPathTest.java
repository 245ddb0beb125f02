package com.stagecast.relay.host.send;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Copies;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.sim.Probe;
import com.stagecast.relay.testing.RealTime;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(TwoNamespaces.LIFE_S)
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

    @Test
    void aThreadThatReturnsToXdpSendsEachCopyToItsOwnNeighbour() {
        assertThat(TwoNamespaces.run(ShortestPathTest.class, GIVEN, "copies")).contains("all arrived");
    }

    @Test
    void anInterfaceThatIsMadeAnewIsMissedAndThenUsedAgain() {
        assertThat(TwoNamespaces.run(ShortestPathTest.class, GIVEN, "remake"))
                .containsSubsequence(
                        "sending through AF_XDP on near",
                        "sending by UDP",
                        "sending through AF_XDP on near",
                        "all arrived");
    }

    @Test
    void asManyBranchesAsQueuesAllUseXdp() {
        assertThat(TwoNamespaces.run(ShortestPathTest.class, GIVEN, "branches"))
                .contains("all arrived")
                .doesNotContain("are taken");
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
        int branches = args[0].equals("branches") ? sending.queues(Address.ipv4(0, 0)) : 0;
        try (MachineLoop loop = MachineLoop.bind("near", Address.ipv4(0, 0), sending, branches)) {
            Probe replies = loop.start(_ -> Probe.silent());
            awaitFarSide(loop, replies);
            switch (args[0]) {
                case "break" -> breakAndMend(loop, replies);
                case "copies" -> sendCopiesAcrossABreak(loop, replies);
                case "branches" -> fillQueues(loop, replies, branches);
                case "remake" -> remakeInterface(loop, replies);
                default -> assertArrives(loop, replies, 0, "udp_sent_total");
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
        assertThat(farNft("flush ruleset")).isEmpty();
        assertArrives(loop, replies, 1, "xdp_sent_total");
    }

    /** They leave from a second address, so their hop is not the witness's. Each has a note that goes stale at another time. */
    private static void sendCopiesAcrossABreak(MachineLoop loop, Probe replies) throws Exception {
        inFar("ip route add local 198.51.100.0/24 dev lo");
        List<Address> all = IntStream.range(1, 17)
                .mapToObj(n -> Address.ipv4(0xc6336400 + n, 0))
                .map(to -> new Address(to.high(), to.low(), TwoNamespaces.ECHO_PORT, Address.ipv4(0xc000024d, 0)))
                .toList();
        Copies copies = new XdpOutletTest.Numbered(all, new byte[1], new long[all.size()]);
        assertArrives(loop, replies, 1, "xdp_sent_total");
        for (int round = 0; round < 4; round++) {
            if (round == 2) {
                breakAndMend(loop, replies);
            }
            loop.post(() -> loop.sendCopies(copies));
            for (int i = 0; i < all.size(); i++) {
                assertThat(TwoNamespaces.nextEcho(replies).bytes()).hasSize(1);
            }
        }
    }

    private static void fillQueues(MachineLoop loop, Probe replies, int queues) throws Exception {
        assertThat(queues).isEqualTo(TwoNamespaces.QUEUES);
        loop.ask(() -> loop.branch(queues))
                .join()
                .forEach(branch -> branch.start().accept(replies));
        assertArrives(loop, replies, queues, "udp_sent_total");
    }

    private static void remakeInterface(MachineLoop loop, Probe replies) throws Exception {
        assertArrives(loop, replies, 1, "xdp_sent_total");
        TwoNamespaces.output("ip", "link", "delete", "near");
        Probe.await(() -> loop.counters().get("xdp_fallback_threads").value() == 1);

        TwoNamespaces.output("sh", "-ec", """
                ip link add near type veth peer name far netns $far
                ip link set near up; ip addr add 192.0.2.1/24 dev near; ip route add default via 192.0.2.2""");
        inFar("ip link set far up; ip addr add 192.0.2.2/24 dev far");
        awaitFarSide(loop, replies);
        assertArrives(loop, replies, 1, "xdp_sent_total");
    }

    private static void awaitFarSide(MachineLoop loop, Probe replies) throws Exception {
        Probe.await(() -> {
            loop.post(() -> loop.send(WITNESS, new byte[0], 0));
            return replies.waiting() > 0;
        });
    }

    private static void inFar(String script) {
        assertThat(TwoNamespaces.output("nsenter", "-t", System.getenv("far"), "-n", "sh", "-ec", script))
                .isEmpty();
    }

    private static void assertArrives(MachineLoop loop, Probe replies, int xdpThreads, String counter)
            throws Exception {
        // A node tries AF_XDP ever less often, at last every 32 s. This waits for two such tries.
        for (int looks = 0; loop.counters().get("xdp_threads").value() != xdpThreads; looks++) {
            assertThat(looks).as("looks at its path").isLessThan(7000);
            Thread.sleep(10);
        }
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
