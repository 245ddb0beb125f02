package com.stagecast.relay.drill.isolation;

import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.protocol.env.Address;
import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What lies between the measured servers and everything else: loopback, or a veth pair to a namespace of their
 * own. The pair needs this process to be in a fresh namespace already, so that the host's network is never touched.
 */
public final class Network implements AutoCloseable {
    public static final String SERVER_INTERFACE = "server0";

    private static final String SERVER = "192.0.2.1";
    private static final String LISTENERS = "192.0.2.2";
    private static final String NODES = "192.0.2.3";
    private static final int FIRST_SPARE_HOST = 4;

    /** Keeps the server's namespace alive until its input closes, which this process's end also does. */
    private final @Nullable Process holder;

    private int nextHost = FIRST_SPARE_HOST;

    private Network(@Nullable Process holder) {
        this.holder = holder;
    }

    public static Network loopback() {
        return new Network(null);
    }

    /** A command that runs the rest of its line in a fresh namespace, as {@link #veth} needs. */
    public static List<String> enterFresh() {
        boolean root = new UnixSystem().getUid() == 0;
        return root ? List.of("unshare", "--net") : List.of("unshare", "--net", "--map-root-user");
    }

    public static Network veth(int queues) throws IOException {
        Process holder = new ProcessBuilder("unshare", "--net", "cat").start();
        Path own = Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
        while (Files.readSymbolicLink(Path.of("/proc/" + holder.pid() + "/ns/net"))
                .equals(own)) {
            LockSupport.parkNanos(1_000_000);
        }
        Network network = new Network(holder);
        String sizes = "numtxqueues " + queues + " numrxqueues " + queues;
        ip(
                List.of(),
                "link set lo up",
                "link add load0 " + sizes + " type veth peer name " + SERVER_INTERFACE + " " + sizes + " netns "
                        + holder.pid(),
                "address add " + NODES + "/24 dev load0",
                "address add " + LISTENERS + "/24 dev load0",
                "link set load0 up");
        ip(
                network.enterServer(),
                "link set lo up",
                "address add " + SERVER + "/24 dev " + SERVER_INTERFACE,
                "link set " + SERVER_INTERFACE + " up",
                "route add default via " + LISTENERS);
        return network;
    }

    public InetAddress serverIp() {
        return ip(SERVER);
    }

    public InetAddress nodesIp() {
        return ip(NODES);
    }

    public boolean isVeth() {
        return holder != null;
    }

    /** Gives one end of the pair a further address. */
    public InetAddress addIp(boolean atServer) throws IOException {
        String address = "192.0.2." + nextHost++;
        ip(
                atServer ? enterServer() : List.of(),
                "address add " + address + "/24 dev " + (atServer ? SERVER_INTERFACE : "load0"));
        return InetAddress.ofLiteral(address);
    }

    /** A command that runs the rest of its line where the server is. */
    public List<String> enterServer() {
        return holder == null ? List.of() : List.of("nsenter", "--net", "--target", String.valueOf(holder.pid()));
    }

    public Swarm swarm(String name, boolean socketEach) throws IOException {
        if (socketEach) {
            return Swarm.onPorts(name, Address.of(new InetSocketAddress(ip(LISTENERS), 0)));
        }
        if (holder == null) {
            return Swarm.onLoopback(name);
        }
        // Only now: such a route makes the kernel check the source of every datagram that the namespace receives.
        ip(List.of(), "route replace local 10.0.0.0/8 dev lo");
        return Swarm.onRange(name, Address.ipv4(0x0a000001, 0));
    }

    /** From now on the far end of the pair drops what the server sends to listeners, as not being for this host. */
    public void dropListenersDatagrams() throws IOException {
        ip(enterServer(), "neighbour replace " + LISTENERS + " lladdr 02:00:00:00:00:99 dev " + SERVER_INTERFACE);
    }

    @Override
    public void close() {
        if (holder != null) {
            holder.destroy();
        }
    }

    private InetAddress ip(String onVeth) {
        return holder == null ? InetAddress.getLoopbackAddress() : InetAddress.ofLiteral(onVeth);
    }

    private static void ip(List<String> where, String... commands) throws IOException {
        Process ip = new ProcessBuilder(Stream.concat(where.stream(), Stream.of("ip", "-batch", "-"))
                        .toList())
                .redirectErrorStream(true)
                .start();
        try (var input = ip.outputWriter()) {
            input.write(String.join("\n", commands) + "\n");
        }
        String output = new String(ip.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (ip.onExit().join().exitValue() != 0) {
            throw new IOException("cannot set up the veth pair: " + output.strip());
        }
    }
}
