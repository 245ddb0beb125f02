package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.cli.OutputFiles;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.access.AccessNetwork;
import com.stagecast.relay.drill.access.Atlas;
import com.stagecast.relay.drill.hosts.HostClock.Reading;
import com.stagecast.relay.drill.hosts.HostList.Host;
import com.stagecast.relay.drill.play.Player;
import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.Span;
import com.stagecast.relay.drill.rig.real.Director;
import com.stagecast.relay.drill.rig.real.Disks;
import com.stagecast.relay.drill.rig.real.Premises;
import com.stagecast.relay.drill.rig.real.ProcessFleet;
import com.stagecast.relay.drill.rig.real.RealRig;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.keys.SafeFiles;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Runs one host's part of a {@link Plan}, from starting its nodes to writing its record. */
public final class HostRun implements Premises {
    /** The clock is set this long before the start, which leaves time to open the clients' threads. */
    private static final long SET_CLOCK_NS = -2 * Timing.SECOND;

    /** Over a round trip this short, nothing is assumed about its two directions. */
    private static final long SHORT_TRIP_NS = 2 * Timing.MS;

    /** How long it waits at the end for a reading with a short round trip. */
    private static final long LAST_READING_NS = 6 * Timing.SECOND;

    /** A slow host can need minutes to warm up. It plays half warm, since the whole cluster would wait for it. */
    private static final long WARM_UP_NS = 60 * Timing.SECOND;

    private static final long POLL_NS = 100 * Timing.MS;
    private static final int SPARE_FILES = 1500;
    private static final int LOG_TAIL_BYTES = 16 << 10;

    private final Plan plan;
    private final Host self;
    private final long startMs;
    private final ClusterDir dir;
    private final List<Node> firstNodes;
    private final Map<String, Address> ips = new HashMap<>();
    private final Director director = new Director();
    private @Nullable Cues cues;
    private boolean hasPlayed;

    /**
     * Prepares a run.
     *
     * @param startMs the Unix time at which it starts, the same on every host. In a run on cue it only names the run
     * @param work where the nodes keep their data, each run in a folder of its own
     */
    public HostRun(Path planFolder, String host, long startMs, Path work) throws IOException {
        plan = Plan.read(planFolder);
        self = plan.hosts().host(host);
        this.startMs = startMs;
        for (Host each : plan.hosts().hosts()) {
            try {
                ips.put(each.name(), Address.of(new InetSocketAddress(InetAddress.getByName(each.address()), 0)));
            } catch (UnknownHostException e) {
                throw new IllegalArgumentException(host + " cannot resolve " + each.address(), e);
            }
        }
        firstNodes = plan.layout(this::ip).nodes();
        requireEnoughFiles();
        dir = new ClusterDir(Files.createDirectories(work).toAbsolutePath().resolve(host + "-" + startMs));
        if (!dir.exists()) {
            Disks.copy(HostSecrets.of(planFolder, host).path().toRealPath(), dir.path());
            Disks.sync(dir.path());
        }
    }

    /** As {@link #run}, but it starts and ends when the {@link Cues} say. */
    public void runOnCue(InputStream in, Path out, Consumer<String> progress) throws IOException {
        cues = new Cues(
                in,
                () -> director.at(Long.MIN_VALUE / 2, () -> {
                    if (!hasPlayed) {
                        throw new IllegalStateException("the show was called off");
                    }
                }));
        run(out, progress);
    }

    /** Returns when the drill is over everywhere, with this host's files in {@code out}. */
    public void run(Path out, Consumer<String> progress) throws IOException {
        boolean returning = dir.exists();
        if (cues == null && !returning && System.currentTimeMillis() > startMs + SET_CLOCK_NS / Timing.MS) {
            throw new IllegalArgumentException("the start is past, or too near for the nodes to come up");
        }
        Files.createDirectories(out);
        Collector.takePrecedence();
        long zeroNs = System.nanoTime() + (startMs - System.currentTimeMillis()) * Timing.MS;
        director.setZero(zeroNs);
        Layout layout = plan.layout(this::ip);
        ProcessFleet fleet = new ProcessFleet(plan.scenario(), layout, this);
        RealRig.Parts parts = new RealRig.Parts(
                layout, fleet, dir, apiUrls(layout), plan.scenario().seed());
        try (HostClock clock =
                        new HostClock(clockOf(self), clockOf(plan.allotment().director()), runId());
                AccessNetwork access = openAccessNetwork();
                HostRig rig = new HostRig(plan, self, parts, director)) {
            layout.nodes().forEach(fleet::start);
            if (cues == null) {
                clock.startAt(zeroNs);
                progress.accept("%s has started its nodes, %.1f s before the start"
                        .formatted(self.name(), -director.nowNs() / 1e9));
            } else {
                awaitReady(rig, clock, progress);
                awaitStart(cues, clock);
            }
            (returning ? serve() : play(rig, clock, access, out, progress)).write(out);
            hasPlayed = true;
            progress.accept(Cues.PLAYED);
            // Other hosts may still need this one's nodes, or its clock.
            while (director.nowNs() < plan.endNs() && (cues == null || !cues.hasEnded())) {
                pause();
            }
        } finally {
            keepLogs(layout.nodes(), fleet, out);
        }
        Disks.remove(dir.path());
    }

    private void awaitReady(HostRig rig, HostClock clock, Consumer<String> progress) throws IOException {
        List<String> told = List.of();
        long warmByNs = Long.MAX_VALUE;
        while (true) {
            List<String> crashes = rig.crashes();
            if (!crashes.isEmpty()) {
                throw new IOException(crashes.getFirst());
            }
            List<String> awaited = rig.unready();
            if (awaited.isEmpty() && rig.hasColdNodes()) {
                warmByNs = Math.min(warmByNs, director.nowNs() + WARM_UP_NS);
                awaited = director.nowNs() < warmByNs ? List.of("the end of this host's warm-up") : awaited;
            }
            awaited = awaited.isEmpty() && !clock.isHeard() ? List.of("the reference clock") : awaited;
            if (awaited.isEmpty()) {
                progress.accept(Cues.READY);
                return;
            } else if (!awaited.equals(told)) {
                told = awaited;
                progress.accept("lacks %d: %s"
                        .formatted(told.size(), String.join(", ", told.subList(0, Math.min(8, told.size())))));
            }
            director.runUntil(director.nowNs() + 3 * POLL_NS);
        }
    }

    /** The reference takes the start from its cue, and the others from its clock. */
    private void awaitStart(Cues given, HostClock clock) {
        Reading reading = null;
        for (; reading == null; reading = clock.best()) {
            pause();
            if (given.hasStarted()) {
                clock.startAt(System.nanoTime() + Cues.START_IN_NS);
            }
        }
        director.setZero(reading.zeroNs());
    }

    private void pause() {
        director.runUntil(director.nowNs() + POLL_NS);
    }

    private @Nullable AccessNetwork openAccessNetwork() throws IOException {
        HostList list = plan.hosts();
        if (list.trunkBytes() == 0) {
            return null;
        }
        Atlas atlas = new Atlas(list.hosts().stream()
                .map(host -> ip(host).withPort(list.firstPort() + 1))
                .toList());
        // Hosts on loopback addresses are one machine, on which only one could have a port for all addresses.
        int clientPort = clockOf(self).getAddress().isLoopbackAddress() ? 0 : list.firstPort() + 2;
        return new AccessNetwork(
                atlas,
                list.hosts().indexOf(self),
                clientPort,
                self.listenerThreads(),
                list.trunkBytes(),
                list.trunkWaitMs() * Timing.MS,
                runId(),
                director::nowNs);
    }

    private HostLog play(
            HostRig rig, HostClock clock, @Nullable AccessNetwork access, Path out, Consumer<String> progress)
            throws IOException {
        // An old reading has drifted, however short its round trip was.
        director.runUntil(SET_CLOCK_NS - 5 * Timing.SECOND);
        if (cues == null) {
            clock.forget();
        }
        director.runUntil(Math.max(SET_CLOCK_NS, director.nowNs() + Timing.SECOND / 2));
        Reading first = clock.best();
        if (first == null) {
            throw new IOException(
                    "the reference clock on " + plan.allotment().director().name()
                            + " does not answer; it must run the same plan with the same start");
        }
        ClockKeeper keeper = new ClockKeeper(director, first, this::errorNs);
        long leadNs = Player.leadNs(plan.scenario());
        long overNs = leadNs + plan.scenario().runNs();
        clock.forget();
        keepClock(clock, keeper, overNs);
        HostMeter meter;
        List<Span> stalls;
        try (StallWatch watch = new StallWatch(director::nowNs)) {
            meter = new HostMeter(rig, rig.open(ip(self), access, watch), access, watch);
            if (cues == null) {
                rig.requireReady();
            }
            long periodNs = new Programme(plan.scenario()).periodNs();
            for (long atNs = leadNs; atNs <= overNs; atNs += periodNs) {
                director.at(atNs, meter::sample);
            }
            Player.play(plan.scenario(), rig, progress)
                    .write(OutputFiles.keepingFormer(out.resolve(self.name() + HostLog.RECORD_SUFFIX)));
            stalls = watch.stalls().stream()
                    .filter(stall -> stall.toNs() > leadNs && stall.fromNs() < overNs)
                    .toList();
        }
        clock.forget();
        long untilNs = Math.min(director.nowNs() + LAST_READING_NS, plan.endNs() - Timing.SECOND / 2);
        while (director.nowNs() < untilNs && !isGood(clock.best())) {
            pause();
        }
        // A host that stays cut off has no clients, so its earlier readings are all that matters.
        long errorNs = keeper.errorNs(clock.best());
        return new HostLog(
                self.name(), startMs, runId(), errorNs, clock.silences(first.zeroNs()), stalls, meter.samples(), true);
    }

    private void keepClock(HostClock clock, ClockKeeper keeper, long untilNs) {
        director.at(director.nowNs() + ClockKeeper.INTERVAL_NS, () -> {
            if (director.nowNs() < untilNs) {
                if (keeper.offer(clock.best())) {
                    clock.forget();
                }
                keepClock(clock, keeper, untilNs);
            }
        });
    }

    /** After a power cut the host has lost its part of the play, but its nodes must come back. */
    private HostLog serve() {
        Span outage = new Span(0, director.nowNs());
        return new HostLog(self.name(), startMs, runId(), 0, List.of(outage), List.of(), List.of(), false);
    }

    private static boolean isGood(@Nullable Reading reading) {
        return reading != null && reading.roundTripNs() <= SHORT_TRIP_NS;
    }

    private long errorNs(Reading reading) {
        long tripNs = reading.roundTripNs();
        return Math.max(Math.min(tripNs, SHORT_TRIP_NS), (long)
                        (tripNs * plan.hosts().asymmetry()))
                / 2;
    }

    @Override
    public ClusterDir dir() {
        return dir;
    }

    @Override
    public boolean isHere(Node node) {
        return node.machine().equals(self.name());
    }

    @Override
    public boolean isSpread() {
        return true;
    }

    @Override
    public NodeConfig configOf(Node node) {
        return HostSecrets.config(node, plan.hosts().host(node.machine()));
    }

    /** A replacement takes over the cores of the server that it replaces. */
    @Override
    public long sharing(List<Node> nodes, Predicate<Node> kind) {
        return Premises.super.sharing(firstNodes, kind);
    }

    @Override
    public void describe(List<Node> nodes) throws IOException {
        int cores = self.takes(HostList.Duty.LISTENERS) ? self.cores() / 2 : self.cores();
        ClusterFile file = clusterFile(nodes, plan.framesPerDatagram(), cores);
        SafeFiles.writePublic(dir.clusterFile(), file.toToml());
    }

    /**
     * By the address as the host list writes it, which is what the certificates name. A client stays with the first that
     * answers, so the hosts begin at different ones, as a backend's servers should.
     */
    private List<URI> apiUrls(Layout layout) {
        List<Node> members = new ArrayList<>(layout.nodes(Role.REGISTRY, ""));
        Collections.rotate(members, plan.hosts().hosts().indexOf(self));
        return members.stream()
                .map(node -> {
                    String host = plan.hosts().host(node.machine()).address();
                    int port = NodeConfig.of(node)
                            .addressOf(NodeConfig.Service.API)
                            .port();
                    return URI.create("https://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + port);
                })
                .toList();
    }

    private void requireEnoughFiles() {
        // In a rejoin a browser has its old connections and its new ones.
        double each = (plan.hosts().trunkBytes() > 0 ? 0 : 1)
                + 2 * plan.scenario().habits().clients().sockets();
        long needed = (long) (each * plan.listeners().getOrDefault(self.name(), 0L)) + SPARE_FILES;
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                && system.getMaxFileDescriptorCount() < needed) {
            throw new IllegalArgumentException("%s needs %d open files for its listeners, and may have %d (ulimit -Hn)"
                    .formatted(self.name(), needed, system.getMaxFileDescriptorCount()));
        }
    }

    private static void keepLogs(List<Node> nodes, ProcessFleet fleet, Path out) throws IOException {
        for (Node node : nodes) {
            if (Files.exists(fleet.log(node))) {
                byte[] log = Files.readAllBytes(fleet.log(node));
                Files.write(
                        OutputFiles.keepingFormer(out.resolve(node.name() + ".log")),
                        Arrays.copyOfRange(log, Math.max(0, log.length - LOG_TAIL_BYTES), log.length));
            }
        }
    }

    private long runId() {
        return plan.runId(startMs);
    }

    private InetSocketAddress clockOf(Host host) {
        return ip(host).withPort(plan.hosts().firstPort()).toSocketAddress();
    }

    private Address ip(Host host) {
        return Objects.requireNonNull(ips.get(host.name()));
    }
}
