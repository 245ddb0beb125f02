package com.stagecast.relay.server.local;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.keys.SafeFiles;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Runs nodes of a cluster as processes on this machine. It finds them again from another process too. */
public final class LocalCluster implements AutoCloseable {
    private static final int STOP_WITHIN_S = 5;
    private static final int POLL_MS = 100;
    private static final int PROBE_TIMEOUT_MS = 2000;

    private final ClusterDir dir;
    private final Map<String, ProcessHandle> processes = new ConcurrentHashMap<>();

    public LocalCluster(ClusterDir dir) {
        this.dir = dir;
    }

    /** Takes charge of the nodes that an earlier process started from this folder and that still run. */
    public static LocalCluster adopt(ClusterDir dir) throws IOException {
        LocalCluster cluster = new LocalCluster(dir);
        if (Files.isDirectory(cluster.runFolder())) {
            try (var files = Files.newDirectoryStream(cluster.runFolder(), "*.pid")) {
                for (Path file : files) {
                    String name = file.getFileName().toString().replaceFirst("\\.pid$", "");
                    cluster.find(name, Files.readString(file).strip())
                            .ifPresent(found -> cluster.processes.put(name, found));
                }
            }
            ProcessHandle.allProcesses().forEach(cluster::adoptIfOurs);
        }
        return cluster;
    }

    /** An {@code up} that is interrupted may have started a node, and not yet written its id. */
    private void adoptIfOurs(ProcessHandle process) {
        List<String> words = process.info().arguments().map(List::of).orElse(List.of());
        int main = words.size() - 3;
        if (main < 0 || !words.get(main).equals(LocalNode.class.getName())) {
            return;
        }
        try {
            // As the process sees it, since a container's folder may have the same path.
            Path folder = Path.of("/proc/" + process.pid() + "/root", words.get(main + 1));
            if (Files.isSameFile(folder, dir.path())) {
                processes.putIfAbsent(words.getLast(), process);
            }
        } catch (IOException | InvalidPathException _) {
            // It has ended, or is another user's.
        }
    }

    /** The main class gets the cluster's folder and the node's name. Its standard error goes to {@link #log}. */
    public Process start(String name, Jvm jvm) throws IOException {
        Files.createDirectories(runFolder());
        Process process = jvm.builder(dir.path().toRealPath().toString(), name)
                .redirectError(ProcessBuilder.Redirect.appendTo(log(name).toFile()))
                .start();
        processes.put(name, process.toHandle());
        SafeFiles.writePublic(pidFile(name), process.pid() + "\n");
        return process;
    }

    public List<String> running() {
        return processes.entrySet().stream()
                .filter(each -> each.getValue().isAlive())
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
    }

    /** The user plus system time that a running node has used, to the kernel's 10 ms. */
    public Duration cpuTime(String name) {
        return Optional.ofNullable(processes.get(name))
                .flatMap(process -> process.info().totalCpuDuration())
                .orElseThrow(() -> new IllegalStateException(name + " is not running; see " + log(name)));
    }

    /** A running node's resident memory, with pages that it shares counted in proportion. */
    public long residentBytes(String name) throws IOException {
        String pid = Files.readString(pidFile(name)).strip();
        return Files.readAllLines(Path.of("/proc", pid, "smaps_rollup")).stream()
                .filter(line -> line.startsWith("Pss:"))
                .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("[^0-9]", "")))
                .sum();
    }

    /** What a running node's heap holds after a full collection. It needs a JDK's {@code jcmd}, and pauses the node. */
    public long liveHeapBytes(String name) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        Process asked = new ProcessBuilder(jcmd, Files.readString(pidFile(name)).strip(), "GC.class_histogram")
                .redirectErrorStream(true)
                .start();
        String answer = new String(asked.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        if (!answer.contains("\nTotal ")) {
            throw new IOException("jcmd cannot measure the heap of " + name + ": " + answer);
        }
        return Long.parseLong(answer.substring(answer.lastIndexOf(' ') + 1));
    }

    public Path log(String name) {
        return runFolder().resolve(name + ".log");
    }

    /** Whether a node was started from this folder, and has ended though nobody stopped the cluster. */
    public boolean hasEnded(String name) {
        return Files.exists(pidFile(name)) && !running().contains(name);
    }

    /** The last line of a node's log, and where to read more. */
    public String lastWords(String name) throws IOException {
        String log = Files.exists(log(name)) ? new String(Files.readAllBytes(log(name)), StandardCharsets.UTF_8) : "";
        return log.lines().reduce("", (earlier, later) -> later) + " (see " + log(name) + ")";
    }

    /** Begins the catalog of a new cluster whose nodes have been started. */
    public void found() throws IOException {
        Founding.found(dir, this::requireAllAlive);
    }

    /** Waits for the nodes that were started here. Throws, with the cause, if one exits or the time runs out. */
    public void awaitReady(Duration timeout) throws IOException {
        awaitReady(timeout, List.of());
    }

    /** The same, without waiting for the named nodes. */
    public void awaitReady(Duration timeout, Collection<String> except) throws IOException {
        long startNs = System.nanoTime();
        for (NodeConfig node : dir.read().nodes()) {
            if (processes.containsKey(node.name()) && !except.contains(node.name())) {
                awaitAny(List.of(node), startNs, timeout);
            }
        }
    }

    /** Returns the first of these nodes to be ready, or throws as {@link #awaitReady} does. */
    public NodeConfig awaitAny(List<NodeConfig> nodes, Duration timeout) throws IOException {
        return awaitAny(nodes, System.nanoTime(), timeout);
    }

    private NodeConfig awaitAny(List<NodeConfig> nodes, long startNs, Duration timeout) throws IOException {
        while (true) {
            requireAllAlive();
            for (NodeConfig node : nodes) {
                String state = probe(node, "/readyz").strip();
                if (state.equals("ok")) {
                    return node;
                }
                if (System.nanoTime() - startNs > timeout.toNanos()) {
                    throw new IOException(node.name() + " was not ready after " + timeout.toSeconds() + " s ("
                            + state.replace("\n", "; ") + "); see " + log(node.name()));
                }
            }
            pause();
        }
    }

    /** What a node's metrics port answers, or the reason why it does not. */
    public static String probe(NodeConfig node, String path) {
        InetSocketAddress bound = node.bindOf(NodeConfig.Service.METRICS);
        InetAddress ip = bound.getAddress().isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : bound.getAddress();
        return probe(Address.of(new InetSocketAddress(ip, bound.getPort())), path);
    }

    /** The same for a node on any host. */
    public static String probe(Address metrics, String path) {
        URI uri = URI.create("http://" + metrics + path);
        try {
            HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(PROBE_TIMEOUT_MS);
            connection.setReadTimeout(PROBE_TIMEOUT_MS);
            try (InputStream body =
                    connection.getResponseCode() == 200 ? connection.getInputStream() : connection.getErrorStream()) {
                return body == null ? "no answer" : new String(body.readAllBytes(), StandardCharsets.UTF_8);
            }
        } catch (IOException e) {
            return "no answer: " + e.getMessage();
        }
    }

    /** Asks every node to stop, kills those that have not after a few seconds, and waits until all are gone. */
    @Override
    public void close() throws IOException {
        Collection<ProcessHandle> all = List.copyOf(processes.values());
        all.forEach(ProcessHandle::destroy);
        awaitExit(all);
        all.forEach(ProcessHandle::destroyForcibly);
        awaitExit(all);
        for (String name : processes.keySet()) {
            Files.deleteIfExists(pidFile(name));
        }
        processes.clear();
    }

    private static void awaitExit(Collection<ProcessHandle> all) {
        CompletableFuture.allOf(all.stream().map(ProcessHandle::onExit).toArray(CompletableFuture[]::new))
                .completeOnTimeout(null, STOP_WITHIN_S, TimeUnit.SECONDS)
                .join();
    }

    /** Process ids are reused, so one counts only while its arguments still name this folder and this node. */
    private Optional<ProcessHandle> find(String name, String pid) throws IOException {
        String ending = dir.path().toRealPath() + " " + name;
        return Optional.of(pid)
                .filter(text -> text.matches("[0-9]{1,9}"))
                .flatMap(text -> ProcessHandle.of(Long.parseLong(text)))
                .filter(process -> process.info().commandLine().orElse("").endsWith(ending));
    }

    private void requireAllAlive() throws IOException {
        for (Map.Entry<String, ProcessHandle> each : processes.entrySet()) {
            if (!each.getValue().isAlive()) {
                throw new IOException(each.getKey() + " exited: " + lastWords(each.getKey()));
            }
        }
    }

    private static void pause() throws InterruptedIOException {
        try {
            Thread.sleep(POLL_MS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while waiting for the cluster");
        }
    }

    private Path runFolder() {
        return dir.path().resolve("run");
    }

    private Path pidFile(String name) {
        return runFolder().resolve(name + ".pid");
    }
}
