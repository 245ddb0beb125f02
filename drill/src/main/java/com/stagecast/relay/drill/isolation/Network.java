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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What lies between the measured servers and everything else: loopback, or a veth pair to a namespace of their
 * own. The pair needs this process to be in a fresh namespace already, so that the host's network is never touched.
 */
public final class Network implements AutoCloseable {
    public static final String SERVER_INTERFACE = "server0";

    private static final String LISTENERS = subnet(0) + 2;
    private static final String NODES = subnet(0) + 3;
    private static final int FIRST_SPARE_HOST = 4;

    /** Each swarm has a part of 10.0.0.0/8 to itself. The upper half is for those whose audio is dropped. */
    private static final int FIRST_HEARING_IP = 0x0a000001;

    private static final int FIRST_DEAF_IP = 0x0a800001;
    private static final int IPS_PER_SWARM = 1 << 17;
    private static final Pattern DROPPED = Pattern.compile("dropped ([0-9]+)");

    /** A count of packets, and when it was read. */
    public record Count(long packets, long timeNs) {
        public double perSecondSince(Count earlier) {
            return 1e9 * (packets - earlier.packets) / (timeNs - earlier.timeNs);
        }
    }

    /** Each keeps a server's namespace alive until its input closes, which this process's end also does. */
    private final List<Process> holders = new ArrayList<>();

    private int nextHost = FIRST_SPARE_HOST;
    private int hearingSwarms;
    private int deafSwarms;
    private long droppedBeforeCut;

    private Network() {}

    public static Network loopback() {
        return new Network();
    }

    /** A command that runs the rest of its line in a fresh namespace, as {@link #veth} needs. */
    public static List<String> enterFresh() {
        boolean root = new UnixSystem().getUid() == 0;
        return root ? List.of("unshare", "--net") : List.of("unshare", "--net", "--map-root-user");
    }

    public static Network veth(int queues) throws IOException {
        return veth(1, queues);
    }

    /** Gives each of several servers a namespace and a pair of its own. This process's namespace routes between them. */
    public static Network veth(int servers, int queues) throws IOException {
        Network network = new Network();
        for (int server = 0; server < servers; server++) {
            network.addPair(server, queues);
        }
        if (servers > 1) {
            Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
        }
        return network;
    }

    private void addPair(int server, int queues) throws IOException {
        Process holder = new ProcessBuilder("unshare", "--net", "cat").start();
        Path own = Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
        while (Files.readSymbolicLink(Path.of("/proc/" + holder.pid() + "/ns/net"))
                .equals(own)) {
            LockSupport.parkNanos(1_000_000);
        }
        holders.add(holder);
        String sizes = "numtxqueues " + queues + " numrxqueues " + queues;
        String near = "load" + server;
        ip(
                List.of(),
                "link set lo up",
                "link add " + near + " " + sizes + " type veth peer name " + SERVER_INTERFACE + " " + sizes + " netns "
                        + holder.pid(),
                "address add " + subnet(server) + "3/24 dev " + near,
                "address add " + subnet(server) + "2/24 dev " + near,
                "link set " + near + " up");
        ip(
                enterServer(server),
                "link set lo up",
                "address add " + subnet(server) + "1/24 dev " + SERVER_INTERFACE,
                "link set " + SERVER_INTERFACE + " up",
                "route add default via " + subnet(server) + 2);
    }

    private static String subnet(int server) {
        return server == 0 ? "192.0.2." : "198.18." + server + ".";
    }

    public InetAddress serverIp() {
        return serverIp(0);
    }

    public InetAddress serverIp(int server) {
        return ip(subnet(server) + 1);
    }

    public InetAddress nodesIp() {
        return ip(NODES);
    }

    public boolean isVeth() {
        return !holders.isEmpty();
    }

    /** Gives one end of the pair a further address. */
    public InetAddress addIp(boolean atServer) throws IOException {
        String address = subnet(0) + nextHost++;
        ip(
                atServer ? enterServer() : List.of(),
                "address add " + address + "/24 dev " + (atServer ? SERVER_INTERFACE : "load0"));
        return InetAddress.ofLiteral(address);
    }

    /** A command that runs the rest of its line where the server is. */
    public List<String> enterServer() {
        return enterServer(0);
    }

    public List<String> enterServer(int server) {
        return isVeth()
                ? List.of(
                        "nsenter",
                        "--net",
                        "--target",
                        String.valueOf(holders.get(server).pid()))
                : List.of();
    }

    public Swarm swarm(String name, boolean socketEach) throws IOException {
        if (socketEach) {
            return Swarm.onPorts(name, Address.of(new InetSocketAddress(ip(LISTENERS), 0)));
        }
        return isVeth() ? swarmFrom(name, FIRST_HEARING_IP + hearingSwarms++ * IPS_PER_SWARM) : Swarm.onLoopback(name);
    }

    /** A swarm whose native audio is dropped as it comes out of a veth pair, so that no server pays for its delivery. */
    public Swarm deafSwarm(String name) throws IOException {
        for (int server = 0; server < holders.size() && deafSwarms == 0; server++) {
            drop(List.of(), "load" + server, Sieve.audioTo(FIRST_DEAF_IP - 1, 9));
        }
        return swarmFrom(name, FIRST_DEAF_IP + deafSwarms++ * IPS_PER_SWARM);
    }

    /** The first server's datagrams that have been dropped on their way to deaf swarms. */
    public Count droppedAudio() throws IOException {
        return new Count(deafSwarms == 0 ? 0 : dropped(), System.nanoTime());
    }

    /** Drops all packets to and from the first server. They are dropped on arrival, since AF_XDP passes by the sender's rules. */
    public void cutServerOff() throws IOException {
        drop(List.of(), "load0", Sieve.EVERYTHING);
        drop(enterServer(), SERVER_INTERFACE, Sieve.EVERYTHING);
        droppedBeforeCut = dropped();
    }

    /** How many of the server's packets the cut has dropped. */
    public long droppedByCut() throws IOException {
        return dropped() - droppedBeforeCut;
    }

    private static Swarm swarmFrom(String name, int firstIp) throws IOException {
        // Only now: such a route makes the kernel check the source of every datagram that the namespace receives.
        ip(List.of(), "route replace local 10.0.0.0/8 dev lo");
        return Swarm.onRange(name, Address.ipv4(firstIp, 0));
    }

    /** From now on the far end of the pair drops what the server sends to listeners, as not being for this host. */
    public void dropListenersDatagrams() throws IOException {
        ip(enterServer(), "neighbour replace " + LISTENERS + " lladdr 02:00:00:00:00:99 dev " + SERVER_INTERFACE);
    }

    @Override
    public void close() {
        holders.forEach(Process::destroy);
    }

    private InetAddress ip(String onVeth) {
        return isVeth() ? InetAddress.ofLiteral(onVeth) : InetAddress.getLoopbackAddress();
    }

    private static void drop(List<String> where, String device, String sieve) throws IOException {
        tc(
                where,
                "qdisc replace dev " + device + " ingress",
                "filter add dev " + device + " ingress bpf da bytecode \"" + sieve + "\"");
    }

    /** How many of the first server's packets have been dropped. */
    private static long dropped() throws IOException {
        return DROPPED.matcher(tc(List.of(), "qdisc show dev load0 ingress"))
                .results()
                .mapToLong(count -> Long.parseLong(count.group(1)))
                .sum();
    }

    private static String tc(List<String> where, String... commands) throws IOException {
        return run(where, List.of("tc", "-stats", "-batch", "-"), String.join("\n", commands));
    }

    private static void ip(List<String> where, String... commands) throws IOException {
        run(where, List.of("ip", "-batch", "-"), String.join("\n", commands));
    }

    private static String run(List<String> where, List<String> program, String script) throws IOException {
        Process process = new ProcessBuilder(
                        Stream.concat(where.stream(), program.stream()).toList())
                .redirectErrorStream(true)
                .start();
        try (var input = process.outputWriter()) {
            input.write(script + "\n");
        }
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException("cannot set up the veth pair: " + output.strip());
        }
        return output;
    }
}
