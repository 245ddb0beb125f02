package com.stagecast.relay.system.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.cli.Main;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.keys.SafeFiles;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Two network namespaces on one link, which reach nothing else. One has a cluster's three hosts, {@code a.test} to {@code c.test},
 * with the addresses 198.18.0.1 to 3 and 2001:db8::1 to 3. The other is a phone.
 */
final class TwoHosts implements AutoCloseable {
    private final Path folder;
    private final List<Process> processes = new ArrayList<>();
    private final Process cloud;
    private final Process handset;
    private final Map<String, Process> nodesApart = new HashMap<>();
    private String clusterHosts;
    private Process cluster;
    private Process app;
    private String token;

    TwoHosts(Path folder) throws Exception {
        this.folder = folder;
        cloud = start(List.of("unshare", "-rn", "sh", "-c", "echo; exec cat"));
        cloud.inputReader().readLine();
        handset = startIn(cloud, "unshare", "-n", "sh", "-c", "echo; exec cat");
        handset.inputReader().readLine();
        inCloud("""
                ip link set lo up
                echo 0 >/proc/sys/net/ipv6/conf/default/accept_dad
                ip link add uplink type veth peer name radio netns %d
                ip link set uplink up
                for n in 1 2 3; do ip addr add 198.18.0.$n/24 dev uplink; ip addr add 2001:db8::$n/64 dev uplink nodad; done
                """.formatted(handset.pid()));
        onPhone("echo 0 >/proc/sys/net/ipv6/conf/radio/accept_dad; ip link set lo up; ip link set radio up");
        inCloud("nft add table inet way; nft 'add chain inet way in { type filter hook prerouting priority 0; }'");
    }

    /** Lines of a hosts file that give each of the three an address, in which {@code N} stands for its number. */
    static String names(String address) {
        return address.replace("N", "1") + " a.test\n" + address.replace("N", "2") + " b.test\n"
                + address.replace("N", "3") + " c.test\n";
    }

    /** Has {@code init} lay out a cluster on hosts whose names resolve in this way. */
    void startCluster(String hostsFile) throws Exception {
        layOut(hostsFile);
        startOtherNodes();
    }

    /** The same, with nodes that answer at all of their hosts' addresses, though they name only those of this file. */
    void startClusterBoundToBothFamilies(String hostsFile) throws Exception {
        layOut(hostsFile);
        Path file = new ClusterDir(Path.of(dir())).clusterFile();
        Files.writeString(file, Files.readString(file).replaceAll("(?m)^address = .*", "$0\nbind = '::'"));
        startOtherNodes();
    }

    /** As {@link #startCluster}, with a process for each voice node, so that it can be killed. */
    void startClusterWithVoiceNodesApart(String hostsFile) throws Exception {
        layOut(hostsFile);
        for (NodeConfig voice : new ClusterDir(Path.of(dir())).read().nodes(Role.VOICE)) {
            startNode(voice.node().name());
        }
        startOtherNodes();
    }

    void startNode(String name) throws IOException {
        nodesApart.put(name, java(cloud, clusterHosts, Main.class, "node", "--dir", dir(), name));
    }

    void killNode(String name) throws InterruptedException {
        nodesApart.get(name).destroyForcibly().waitFor();
    }

    String relayUrl() throws IOException {
        return new ClusterDir(Path.of(dir())).relayUrl();
    }

    String authorityFile() {
        return dir() + "/ca.pem";
    }

    String token(String participant, Claims.Access access) throws Exception {
        long nowMs = System.currentTimeMillis();
        return new ClusterDir(Path.of(dir()))
                .minter()
                .mint(new Claims(participant, "final", access, nowMs, nowMs + 600_000));
    }

    /** For a program on the phone, to which a mount namespace of its own shows this as /etc/hosts. */
    ProcessBuilder nativeApp(String hostsFile, String program) throws IOException {
        Path hosts = Files.writeString(Files.createTempFile(folder, "hosts", ""), hostsFile);
        return new ProcessBuilder(in(
                handset,
                "unshare",
                "-m",
                "sh",
                "-ec",
                "mount --bind \"$0\" /etc/hosts; exec \"$@\"",
                hosts.toString(),
                program));
    }

    /** The hosts also have 10.9.0.1 to 3. Among themselves they can use only those for UDP and Raft. */
    void startClusterOnAPrivateNetwork(String hostsFile) throws Exception {
        inCloud("for n in 1 2 3; do ip addr add 10.9.0.$n/32 dev lo; done");
        layOut(hostsFile, "a.test=10.9.0.1", "b.test=10.9.0.2", "c.test=10.9.0.3");
        for (NodeConfig node : new ClusterDir(Path.of(dir())).read().nodes()) {
            int port = node.node().address().port();
            inCloud("""
                    nft add rule inet way in iifname lo ip daddr 198.18.0.0/24 udp dport %1$d-%2$d drop
                    nft add rule inet way in iifname lo ip daddr 198.18.0.0/24 tcp dport %3$d-%2$d drop
                    """.formatted(port, port + 4, port + 3));
        }
        startOtherNodes();
    }

    private void layOut(String hostsFile) throws Exception {
        layOut(hostsFile, "a.test", "b.test", "c.test");
    }

    private void layOut(String hostsFile, String a, String b, String c) throws Exception {
        clusterHosts = hostsFile;
        Process init = java(cloud, hostsFile, Main.class, "init", "--cells", "1", "--dir", dir(), a, b, c);
        assertThat(init.waitFor()).isZero();
        // Nodes that serve both families bind all addresses, so hosts that share a namespace need ports of their own.
        Path file = new ClusterDir(Path.of(dir())).clusterFile();
        Files.writeString(file, Files.readString(file).replaceAll("([123])(]?):74", "$1$2:7$1"));
        issueKeys(hostsFile);
    }

    /**
     * Runs a whole cluster on {@code a.test}, which its file names by that name. The host is 198.19.0.1 to the phone and to the
     * operator, by a NAT that has no hairpin. Its own DNS gives it its private address.
     */
    void startClusterBehindNat(String bind) throws Exception {
        inCloud("""
                nft add table ip nat; nft 'add chain ip nat in { type nat hook prerouting priority -100; }'
                nft add rule ip nat in iifname uplink ip daddr 198.19.0.1 dnat to 198.18.0.1
                nft 'add chain inet way early { type filter hook prerouting priority -300; }'
                nft add rule inet way early iifname uplink ip daddr 198.18.0.1 drop
                ip route add default via 198.18.0.9
                """);
        onPhone("ip addr add 198.18.0.9/24 dev radio; ip route add 198.19.0.1 via 198.18.0.1");
        String toml = ClusterFile.of(Layout.compact(1, 3, 100, 7400))
                .toToml()
                .replaceAll("address = .127.0.0.1:(\\d+).", "address = 'a.test:$1'\nbind = '" + bind + "'");
        SafeFiles.writePublic(new ClusterDir(Path.of(dir())).clusterFile(), toml);
        assertThat(java(cloud, "", Main.class, "keys", "issue", "--dir", dir()).waitFor())
                .as("with a name that does not resolve")
                .isEqualTo(2);
        issueKeys(names("198.19.0.N"));
        clusterHosts = names("198.18.0.N");
        startOtherNodes();
    }

    private void issueKeys(String hostsFile) throws Exception {
        assertThat(java(cloud, hostsFile, Main.class, "keys", "issue", "--dir", dir())
                        .waitFor())
                .isZero();
    }

    private void startOtherNodes() throws IOException {
        cluster = java(cloud, clusterHosts, ClusterSide.class, dir(), String.join(",", nodesApart.keySet()));
        token = cluster.inputReader().readLine();
        assertThat(token).startsWith("ey");
    }

    void startApp(String hostsFile) throws IOException {
        app = java(handset, hostsFile, PhoneSide.class, dir(), token);
    }

    /** Puts a {@link BackendSide} in the phone's place, and returns what it prints in the next two minutes. */
    BufferedReader startBackend() throws IOException {
        Process backend = java(handset, "", BackendSide.class);
        assertThat(backend.inputReader().readLine()).isEqualTo("listening");
        CompletableFuture.delayedExecutor(2, TimeUnit.MINUTES).execute(backend.toHandle()::destroy);
        return backend.inputReader();
    }

    /** Runs a command of {@code stagecast} beside the cluster. */
    void operate(String command) throws Exception {
        String[] words = Stream.concat(Stream.of(command.split(" ")), Stream.of("--dir", dir()))
                .toArray(String[]::new);
        assertThat(java(cloud, clusterHosts, Main.class, words).waitFor())
                .as(command)
                .isZero();
    }

    /** Returns once it plays. */
    void startPlayer(String hostsFile) throws IOException {
        app = java(handset, hostsFile, PlayerSide.class, dir(), token);
        assertThat(ask(app, "")).containsOnlyDigits();
    }

    /** Runs one line of commands on the phone, and tells its player and its microphone that the network has changed. */
    int silenceMsThrough(String change) throws IOException {
        int silenceMs = Integer.parseInt(ask(app, change));
        System.out.println("silent for " + silenceMs + " ms");
        return silenceMs;
    }

    /** The network loses what the phone sends that matches, in the words of nftables. */
    void drop(String match) throws Exception {
        inCloud("nft add rule inet way in iifname uplink " + match + " counter drop");
    }

    /** Shows that a cut, named by some words of its match, took effect on a path that the phone used. */
    void assertDropped(String words) throws Exception {
        assertThat(hasDropped(words)).as("the phone has tried %s", words).isTrue();
    }

    /** A client's first door is drawn at random, so an app may never meet a cut. This starts new ones until one has. */
    void startAppThatMeets(String words, String hostsFile) throws Exception {
        startApp(hostsFile);
        assertAppHears(1);
        for (int tries = 0; tries < 12 && !hasDropped(words); tries++) {
            app.destroyForcibly().waitFor();
            startApp(hostsFile);
            assertAppHears(1);
        }
    }

    private boolean hasDropped(String words) throws Exception {
        String script = "nft list chain inet way in | grep -q '" + words + ".* packets [1-9]'";
        return startIn(cloud, "sh", "-c", script).waitFor() == 0;
    }

    void dropUdpToBrokers() throws Exception {
        for (NodeConfig broker : new ClusterDir(Path.of(dir())).read().nodes(Role.BROKER)) {
            drop("ip daddr " + broker.advertisedIp().getHostAddress() + " udp dport "
                    + broker.node().addressOf(Role.BROKER).port());
        }
    }

    /** Both its speaker and its listener must work for that. */
    void assertAppHears(int frames) throws IOException {
        String answer = ask(app, Integer.toString(frames));
        System.out.println(answer);
        assertThat(answer).startsWith("heard");
    }

    void assertAppHearsWithAStandby() throws IOException {
        assertAppHears(1);
        for (int second = 0; second < 15 && ask(cluster, "").equals("0"); second++) {
            assertAppHears(50);
        }
        assertThat(ask(cluster, "")).as("the standbys").isNotEqualTo("0");
    }

    void inCloud(String script) throws Exception {
        run(cloud, script);
    }

    void onPhone(String script) throws Exception {
        run(handset, script);
    }

    /** Puts the IPv4 hosts behind the prefix 2001:db8:64::/96. */
    void startNat64() throws Exception {
        Path settings = Files.writeString(folder.resolve("tayga.conf"), """
                tun-device nat64
                ipv4-addr 198.18.64.1
                prefix 2001:db8:64::/96
                map 198.18.64.9 2001:db8::9
                """);
        inCloud("""
                tayga -c %s --mktun
                ip link set nat64 up; ip route add 198.18.64.0/24 dev nat64; ip route add 2001:db8:64::/96 dev nat64
                echo 1 >/proc/sys/net/ipv4/ip_forward; echo 1 >/proc/sys/net/ipv6/conf/all/forwarding
                """.formatted(settings));
        startIn(cloud, "tayga", "-c", settings.toString(), "--nodetach");
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }

    private String dir() {
        return folder.resolve("cluster").toString();
    }

    private static String ask(Process process, String line) throws IOException {
        process.outputWriter().append(line).append('\n').flush();
        return process.inputReader().readLine();
    }

    private void run(Process host, String script) throws Exception {
        Process shell = startIn(host, "sh", "-ec", "exec 2>&1\n" + script);
        String output = new String(shell.getInputStream().readAllBytes(), UTF_8);
        assertThat(shell.waitFor()).as(output).isZero();
    }

    private Process java(Process host, String hostsFile, Class<?> main, String... args) throws IOException {
        Path hosts = Files.writeString(Files.createTempFile(folder, "hosts", ""), hostsFile);
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:TieredStopAtLevel=1",
                "-Djdk.net.hosts.file=" + hosts,
                "-Djava.net.preferIPv6Addresses=" + hostsFile.startsWith("2001"),
                "-cp",
                System.getProperty("java.class.path"),
                main.getName()));
        command.addAll(List.of(args));
        return startIn(host, command.toArray(String[]::new));
    }

    private Process startIn(Process host, String... command) throws IOException {
        return start(in(host, command));
    }

    private static List<String> in(Process host, String... command) {
        List<String> whole =
                new ArrayList<>(List.of("nsenter", "-t", "" + host.pid(), "-U", "-n", "--preserve-credentials"));
        whole.addAll(List.of(command));
        return whole;
    }

    private Process start(List<String> command) throws IOException {
        return start(new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT));
    }

    /** It ends with the hosts at the latest. */
    Process start(ProcessBuilder builder) throws IOException {
        processes.add(builder.start());
        return processes.getLast();
    }
}
