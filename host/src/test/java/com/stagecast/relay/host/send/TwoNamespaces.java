package com.stagecast.relay.host.send;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.stagecast.relay.sim.Probe;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Runs a class twice, in two network namespaces on one link: on the far side with the argument {@code echo}. */
final class TwoNamespaces {
    static final int ECHO_PORT = 5000;
    static final int QUEUES = 2;

    /** Only so that a broken test ends. */
    static final int LIFE_S = 240;

    /** Runs in a namespace of its own. The far side has an address on the link, and one that needs a gateway. */
    private static final String NETWORK = """
            set -e
            ip link set lo up
            unshare -n sleep $life >/dev/null 2>&1 & far=$!
            trap 'kill $far $echo' EXIT
            while [ /proc/$far/ns/net -ef /proc/$$/ns/net ]; do sleep 0.01; done
            ip link add near numtxqueues $queues numrxqueues $queues type veth peer name far netns $far
            nsenter -t $far -n sh -ec 'ip link set lo up; ip link set far up
              ip addr add 192.0.2.2/24 dev far; ip addr add 198.51.100.9/32 dev lo
              ip addr add 2001:db8::2/64 dev far nodad; ip addr add 2001:db8:1::9/128 dev lo'
            ip link set near up
            ip addr add 192.0.2.1/24 dev near; ip addr add 2001:db8::1/64 dev near nodad
            ip addr add 192.0.2.77/24 dev near; ip addr add 2001:db8::77/64 dev near nodad preferred_lft 0
            ip route add default via 192.0.2.2; ip -6 route add default via 2001:db8::2
            nsenter -t $far -n "$@" echo >/dev/null 2>&1 & echo=$!
            export far
            timeout --foreground $((life - 10)) $prefix "$@" $arguments
            """;

    private TwoNamespaces() {}

    /** Returns what the near side printed. Its command line starts with the prefix. */
    static String run(Class<?> main, String prefix, String arguments) {
        assumeTrue(
                output("unshare", "-rn", "sh", "-c", "ip link add type veth && nft list tables")
                        .isEmpty(),
                "needs namespaces, ip and nft");
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        String output = output(
                "env",
                "life=" + LIFE_S,
                "queues=" + QUEUES,
                "prefix=" + prefix,
                "arguments=" + arguments,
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
                main.getName());
        assumeTrue(!output.contains("this kernel lacks"), output);
        return output;
    }

    static void echo(Consumer<byte[]> change) throws IOException {
        try (DatagramSocket socket = new DatagramSocket(ECHO_PORT)) {
            socket.setSoTimeout(1000 * LIFE_S);
            while (true) {
                DatagramPacket packet = new DatagramPacket(new byte[2000], 2000);
                socket.receive(packet);
                change.accept(packet.getData());
                socket.send(packet);
            }
        }
    }

    /** Passes over the empty ones, with which a test waits for the far side to start. */
    static Probe.Received nextEcho(Probe replies) throws InterruptedException {
        Probe.Received reply = replies.next();
        return reply.bytes().length == 0 ? nextEcho(replies) : reply;
    }

    static String output(String... command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            return new String(process.getInputStream().readAllBytes(), UTF_8);
        } catch (IOException e) {
            return e.toString();
        }
    }
}
