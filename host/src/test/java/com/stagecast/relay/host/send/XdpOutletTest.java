package com.stagecast.relay.host.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.host.Port;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.sim.Probe;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The kernel of a second network namespace is the judge: a frame with any fault never reaches its socket. */
@Timeout(120)
@RealTime
class XdpOutletTest {
    private static final int ECHO_PORT = 5000;

    /** Runs in a namespace of its own. The far side has an address on the link, and one that needs a gateway. */
    private static final String NETWORK = """
            set -e
            ip link set lo up
            unshare -n sleep 100 >/dev/null 2>&1 & far=$!
            trap 'kill $far $echo' EXIT
            while [ /proc/$far/ns/net -ef /proc/$$/ns/net ]; do sleep 0.01; done
            ip link add near type veth peer name far netns $far
            nsenter -t $far -n sh -ec 'ip link set lo up; ip link set far up
              ip addr add 192.0.2.2/24 dev far; ip addr add 198.51.100.9/32 dev lo
              ip addr add 2001:db8::2/64 dev far nodad; ip addr add 2001:db8:1::9/128 dev lo'
            ip link set near up
            ip addr add 192.0.2.1/24 dev near; ip addr add 2001:db8::1/64 dev near nodad
            ip addr add 192.0.2.77/24 dev near; ip addr add 2001:db8::77/64 dev near nodad preferred_lft 0
            ip route add default via 192.0.2.2; ip -6 route add default via 2001:db8::2
            nsenter -t $far -n "$@" echo >/dev/null 2>&1 & echo=$!
            "$@" send
            """;

    @Test
    void ordinarySocketsAcceptEveryLengthOverIpv4AndIpv6OnTheLinkAndBehindAGateway() throws Exception {
        assumeTrue(run("unshare", "-rn", "ip", "link", "add", "type", "veth").isEmpty(), "needs namespaces and ip");
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();

        String output = run(
                "unshare",
                "-rn",
                "bash",
                "-c",
                NETWORK,
                "bash",
                java,
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                XdpOutletTest.class.getName());

        assumeTrue(!output.contains("this kernel lacks"), output);
        assertThat(output)
                .contains("checked 192.0.2.2", "checked 198.51.100.9", "checked 2001:db8::2", "checked 2001:db8:1::9");
    }

    @Test
    void saysWhyItCannotBeUsed() {
        assertThatThrownBy(() -> MachineLoop.bind("voice", Probe.LOOPBACK, Sending.xdp("nosuch0")))
                .hasMessage(
                        "cannot send through AF_XDP on nosuch0: no interface of that name is up and has an address");
        assertThatThrownBy(() -> MachineLoop.bind("voice", Probe.LOOPBACK, Sending.xdp("lo")))
                .hasMessageContaining("not an Ethernet interface");
    }

    public static void main(String[] args) throws Exception {
        if (args[0].equals("echo")) {
            echo();
        }
        Counters counters = new Counters();
        try (MachineLoop loop = MachineLoop.bind(
                "near",
                new Address(0, 0, 0),
                (Socket socket, Counters _) -> Sending.xdp("near").open(socket, counters))) {
            Probe replies = loop.start(_ -> Probe.silent());
            Probe sharedReplies = Probe.silent();
            Port shared = loop.ask(() -> openSecondPort(loop, sharedReplies)).join();
            for (String ip : new String[] {"192.0.2.2", "198.51.100.9", "2001:db8::2", "2001:db8:1::9"}) {
                Address to = Address.of(new InetSocketAddress(InetAddress.ofLiteral(ip), ECHO_PORT));
                long before = counters.get("xdp_sent_total").value();
                checkEveryLength(loop, replies, to);
                assertThat(counters.get("xdp_sent_total").value() - before).isGreaterThan(Datagram.MAX_BYTES / 2);
                Address second = Address.of(
                        new InetSocketAddress(InetAddress.ofLiteral(to.isIpv4() ? "192.0.2.77" : "2001:db8::77"), 0));
                before = counters.get("xdp_sent_total").value();
                checkEveryLength(loop, replies, new Address(to.high(), to.low(), to.port(), second));
                assertThat(counters.get("xdp_sent_total").value() - before).isGreaterThan(Datagram.MAX_BYTES / 2);
                before = counters.get("xdp_sent_total").value();
                checkEveryLength(shared, sharedReplies, to);
                assertThat(counters.get("xdp_sent_total").value() - before).isGreaterThan(Datagram.MAX_BYTES / 2);
                System.out.println("checked " + ip);
            }
        }
    }

    private static Port openSecondPort(MachineLoop loop, Probe replies) {
        try {
            Port port = loop.openForFanOut(0);
            port.start(replies);
            return port;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void checkEveryLength(Env loop, Probe replies, Address to) throws InterruptedException {
        Probe.await(() -> {
            loop.post(() -> loop.send(to, new byte[0], 0));
            return replies.waiting() > 0;
        });
        SplittableRandom random = new SplittableRandom(1);
        for (int length = 1; length <= Datagram.MAX_BYTES; length++) {
            byte[] datagram = new byte[length];
            random.nextBytes(datagram);
            loop.post(() -> loop.send(to, datagram, datagram.length));
            var reply = replies.next();
            while (reply.bytes().length == 0) {
                reply = replies.next();
            }
            if (to.via() != null) {
                assertThat(reply.from().via()).as("where the echo went").isEqualTo(to.via());
            }
            assertThat(Arrays.equals(reply.bytes(), datagram))
                    .as("length %d to %s", length, to)
                    .isTrue();
        }
    }

    private static void echo() throws IOException {
        try (DatagramSocket socket = new DatagramSocket(ECHO_PORT)) {
            socket.setSoTimeout(100_000);
            while (true) {
                DatagramPacket packet = new DatagramPacket(new byte[2000], 2000);
                socket.receive(packet);
                socket.send(packet);
            }
        }
    }

    private static String run(String... command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            return new String(process.getInputStream().readAllBytes(), UTF_8);
        } catch (IOException e) {
            return e.toString();
        }
    }
}
