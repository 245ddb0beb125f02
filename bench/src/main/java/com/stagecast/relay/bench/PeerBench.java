package com.stagecast.relay.bench;

import com.stagecast.relay.bench.peer.Peer;
import com.stagecast.relay.drill.isolation.Network;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.ScratchFolder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Measures a {@link Peer} as {@link FanOutBench} does a voice server: the same core, network, sockets and checks. */
final class PeerBench {
    private static final long START_WITHIN_NS = 20 * Timing.SECOND;
    private static final long SEND_ONLY_NS = 3 * Timing.SECOND;

    private final Trial trial;
    private final Network network;
    private final Address address;
    private final Peer peer;

    /** Until everybody has joined, few frames are spoken, which leaves the server its core for the joins. */
    private volatile long frameNs = Timing.SECOND / 2;

    private record Spent(long timeNs, long serverNs, long idleNs, long sent) {}

    PeerBench(Trial trial, Network network) throws IOException {
        this.trial = trial;
        this.network = network;
        address = Address.of(new InetSocketAddress(network.serverIp(), FreePorts.forNodes(1)));
        peer = Peer.named(trial.peer(), address, Payload.BYTES);
    }

    String play() throws IOException {
        try (ScratchFolder folder = ScratchFolder.create("stagecast-bench")) {
            Process server = start(folder.path());
            try (Swarm casters = network.swarm("casters", true);
                    Crowd crowd = new Crowd(network, trial.listenerThreads(), true, this::listen)) {
                SwarmClient caster = casters.ask(casters::open).join();
                Consumer<byte[]> voice = peer.speak(caster).join();
                caster.post(() -> caster.start(new Metronome(voice)));
                System.err.println("Seating " + trial.listeners() + " listeners...");
                crowd.join(trial.listeners(), 1, FanOutBench.SEATED_PER_SECOND);
                frameNs = Timing.SECOND / Caster.FRAMES_PER_SECOND;
                Testbed.sleepUntil(System.nanoTime() + trial.warmUpS() * Timing.SECOND);
                String report = measure(server, crowd);
                return trial.sendOnly() ? measureSendingAlone(server, crowd) + report : report;
            } finally {
                server.destroyForcibly().onExit().join();
            }
        }
    }

    private void listen(int number, int room, Swarm swarm, Ear ear) {
        swarm.post(() -> {
            ear.onCalling(true);
            peer.listen(swarm.open(), ear::onPayload);
        });
    }

    private Process start(Path folder) throws IOException {
        List<String> command = new ArrayList<>(network.enterServer());
        command.addAll(trial.serverCpus().pin());
        command.addAll(peer.command(folder));
        Path log = folder.resolve("log");
        Process server = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        Runtime.getRuntime().addShutdownHook(new Thread(server::destroyForcibly));
        long untilNs = System.nanoTime() + START_WITHIN_NS;
        while (server.isAlive() && !isBound(server) && System.nanoTime() < untilNs) {
            Testbed.sleepUntil(System.nanoTime() + 100 * Timing.MS);
        }
        if (!server.isAlive() || System.nanoTime() >= untilNs) {
            server.destroyForcibly();
            throw new IOException(
                    trial.peer() + " did not start: " + Files.readString(log).strip());
        }
        Testbed.sleepUntil(System.nanoTime() + Timing.SECOND); // Mumble binds before it has made its certificate
        return server;
    }

    private boolean isBound(Process server) {
        try {
            return Files.readString(netFile(server, "udp")).contains(":%04X ".formatted(address.port()));
        } catch (IOException ended) {
            return false;
        }
    }

    private String measure(Process server, Crowd crowd) throws IOException {
        long fromNs = System.nanoTime() + Timing.SECOND / 2;
        long untilNs = fromNs + trial.seconds() * Timing.SECOND;
        crowd.count(fromNs, untilNs);
        Spent spent = spentBetween(server, fromNs, untilNs);
        Testbed.sleepUntil(untilNs + Timing.MAX_AGE_NS);
        Crowd.Heard heard = crowd.heard();
        double delivered = (double) heard.played() / trial.seconds() / Caster.FRAMES_PER_SECOND / trial.listeners();
        return String.format(
                Locale.ROOT,
                "listeners=%d delivered=%.5f wrong=%d cores_busy_us_per_delivery=%.2f%n"
                        + "held=%b p99_ms=%.1f frames_per_datagram=1.00 cpu_us_per_delivery=%.3f%n",
                trial.listeners(),
                delivered,
                heard.wrong(),
                ((double) trial.serverCpus().count() * spent.timeNs() - spent.idleNs()) / 1e3 / heard.played(),
                heard.holds(delivered),
                heard.p99Ms(),
                spent.serverNs() / 1e3 / heard.played());
    }

    /** Nothing arrives, so this goes by what the server's interface counts. */
    private String measureSendingAlone(Process server, Crowd crowd) throws IOException {
        crowd.close();
        network.dropListenersDatagrams();
        long fromNs = System.nanoTime() + Timing.SECOND;
        Spent spent = spentBetween(server, fromNs, fromNs + SEND_ONLY_NS);
        return String.format(
                Locale.ROOT, "send_only_cpu_us_per_datagram=%.3f%n", spent.serverNs() / 1e3 / spent.sent());
    }

    private Spent spentBetween(Process server, long fromNs, long untilNs) throws IOException {
        Spent start = spentBy(server, fromNs);
        Spent end = spentBy(server, untilNs);
        return new Spent(
                end.timeNs - start.timeNs,
                end.serverNs - start.serverNs,
                end.idleNs - start.idleNs,
                end.sent - start.sent);
    }

    private Spent spentBy(Process server, long timeNs) throws IOException {
        Testbed.sleepUntil(timeNs);
        long sent = Files.readAllLines(netFile(server, "dev")).stream()
                .map(line -> line.strip().split(":? +", -1))
                .filter(fields -> fields[0].equals(Network.SERVER_INTERFACE))
                .mapToLong(fields -> Long.parseLong(fields[10]))
                .sum();
        long cpuNs = server.info().totalCpuDuration().orElseThrow().toNanos();
        return new Spent(System.nanoTime(), cpuNs, trial.serverCpus().idleNs(), sent);
    }

    private static Path netFile(Process server, String name) {
        return Path.of("/proc", String.valueOf(server.pid()), "net", name);
    }

    private final class Metronome implements Machine {
        private final Consumer<byte[]> voice;
        private long dueNs = System.nanoTime() / Timing.MS * Timing.MS;
        private int number;

        Metronome(Consumer<byte[]> voice) {
            this.voice = voice;
        }

        @Override
        public void onDatagram(Address from, Reader datagram) {}

        @Override
        public long onTick() {
            for (; dueNs <= System.nanoTime(); dueNs += frameNs) {
                voice.accept(Payload.of(0, number++, dueNs));
            }
            return dueNs;
        }
    }
}
