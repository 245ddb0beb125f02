package com.stagecast.relay.bench.handoffs;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.stagecast.relay.bench.handoffs.Backend.Window;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.node.BoringSsl;
import com.stagecast.relay.server.node.NodeMain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Measures hand-offs in many talking rooms, and beside them in one final, and checks every answer. */
public final class HandoffBench {
    private static final String FINAL = "final";
    private static final double FINALS_RATE = 0.5;

    /** Listeners are there to check the fencing. One room in this many has two, and so do the final and the busiest rooms. */
    private static final int ROOMS_PER_HEARD_ROOM = 25;

    private static final int BUSIEST_ROOMS = 10;

    private static final int ROOMS_CONNECTING_AT_ONCE = 200;
    private static final long PATIENCE_NS = 60 * Timing.SECOND;
    private static final long LAST_ANSWERS_NS = 10 * Timing.SECOND;
    private static final int CALLS_PER_BACKEND_AND_SECOND = 4000;
    private static final int P99_LIMIT_MS = 900;

    /** A room is silent for a moment in each hand-off. With fewer frames than this, the load was lighter than it claims. */
    private static final double LEAST_FRAMES_ADMITTED = 0.8;

    private final Workload workload;
    private final Venue venue;
    private final Findings findings = new Findings();

    /** Totals since the cluster started. */
    private record Reading(
            long atNs, List<Double> entriesByMember, double frames, long registryCpuNs, long brokerCpuNs) {}

    private HandoffBench(Workload workload, Venue venue) {
        this.workload = workload;
        this.venue = venue;
    }

    /** Runs it in a process that is fit for the load, and returns that one's status. */
    public static int run(Workload workload) throws IOException {
        return Jvm.LOADED
                .with("-Xms1g", "-XX:SoftMaxHeapSize=3g", "-Xmx6g")
                .running(HandoffBench.class)
                .under(workload.otherCpus().pin())
                .owned()
                .run(new ObjectMapper().writeValueAsString(workload));
    }

    public static void main(String[] args) {
        NodeMain.exitWithOwner();
        BoringSsl.install();
        int status = 1;
        try {
            Workload workload = new ObjectMapper().readValue(args[0], Workload.class);
            Venue venue = new Venue(workload);
            Runtime.getRuntime().addShutdownHook(new Thread(venue::close));
            status = new HandoffBench(workload, venue).play() ? 0 : 1;
        } catch (IOException | UncheckedIOException e) {
            System.err.println("stagecast bench: " + e.getMessage());
        }
        System.exit(status);
    }

    /** Returns whether every answer was right. */
    private boolean play() throws IOException {
        System.err.println("Starting the cluster...");
        venue.start();
        System.err.println("Opening " + workload.rooms() + " rooms...");
        venue.callEach(
                workload.rooms() + 1,
                number -> new Write.CreateRoom(nameOf(number), number == 0 ? Tier.MAIN : Tier.STANDARD));
        System.err.println("Connecting the speakers of " + workload.talking() + " rooms...");
        Relay relay = Relay.resolve(venue.dir().relayUrl());
        Swarm finalsClients = Swarm.onLoopback("final");
        List<Turns> rooms = goOnAir(relay, finalsClients);

        System.err.println("Warming up...");
        List<Backend> backends = new ArrayList<>(List.of(new Backend(venue, rooms.subList(0, 1), FINALS_RATE)));
        int count = Math.min(workload.talking(), Math.ceilDiv(workload.rate(), CALLS_PER_BACKEND_AND_SECOND));
        for (int first = 1; first <= count; first++) {
            List<Turns> its = IntStream.iterate(first, number -> number < rooms.size(), number -> number + count)
                    .mapToObj(rooms::get)
                    .toList();
            backends.add(new Backend(venue, its, (double) workload.rate() / count));
        }
        long startNs = System.nanoTime();
        long fromNs = startNs + workload.warmUpS() * Timing.SECOND;
        Window window = new Window(startNs, fromNs, fromNs + workload.seconds() * Timing.SECOND);
        backends.forEach(backend -> backend.start(window));

        awaitUntil(window.fromNs(), () -> false);
        System.err.println("Measuring...");
        Reading before = read();
        venue.keepBrokersTo(workload.brokerCpus());
        Fans fans = new Fans(venue, relay, finalsClients, FINAL);
        do {
            fans.invite();
            LockSupport.parkNanos(Fans.JOIN_EVERY_NS);
        } while (System.nanoTime() < window.untilNs());
        venue.keepBrokersTo(workload.otherCpus());
        Reading after = read();
        awaitUntil(window.untilNs() + LAST_ANSWERS_NS, () -> backends.stream().allMatch(Backend::isAtRest));
        Map<String, Floor> floors = venue.floors();
        Outcomes ofFinal = backends.removeFirst().finish(floors);
        Outcomes ofRest = new Outcomes();
        backends.forEach(backend -> ofRest.add(backend.finish(floors)));
        System.err.println("Dropped since the start: " + venue.drops());
        System.out.println(fans.report());
        System.out.print(report(ofFinal, ofRest, before, after));
        return findings.wrong() + findings.silentHolders() == 0;
    }

    /** The final comes first, and then the other talking rooms from the busiest down. */
    private List<Turns> goOnAir(Relay relay, Swarm finalsClients) throws IOException {
        List<RoomInfo> granted = venue.callEach(
                workload.talking() + 1, number -> new Write.GrantFloor(nameOf(number), TalkRoom.speakerOf(0)));
        List<Swarm> swarms = new ArrayList<>();
        while (swarms.size() < workload.swarms()) {
            swarms.add(Swarm.onLoopback("speakers-" + swarms.size()));
        }
        List<Turns> rooms = new ArrayList<>();
        for (RoomInfo info : granted) {
            int number = rooms.size();
            if (number >= ROOMS_CONNECTING_AT_ONCE) {
                requireOnAir(rooms.get(number - ROOMS_CONNECTING_AT_ONCE));
            }
            TalkRoom room = new TalkRoom(number, info.name(), findings);
            room.connect(
                    venue,
                    relay,
                    number == 0 ? finalsClients : swarms.get(number % swarms.size()),
                    listenersOf(number));
            rooms.add(new Turns(room, info.floor().grant(), findings));
        }
        for (Turns room : rooms) {
            requireOnAir(room);
        }
        return rooms;
    }

    private Reading read() {
        return new Reading(
                System.nanoTime(),
                venue.metric(Role.REGISTRY, "registry_log_entries_total"),
                venue.metric(Role.BROKER, "frames_admitted_total").stream().reduce(0.0, Double::sum),
                venue.cpuNs(Role.REGISTRY),
                venue.cpuNs(Role.BROKER));
    }

    private String report(Outcomes ofFinal, Outcomes ofRest, Reading before, Reading after) {
        double spanNs = (double) (after.atNs() - before.atNs());
        double framesPerS = (after.frames() - before.frames()) / Lane.values().length * Timing.SECOND / spanNs;
        long leaders = IntStream.range(0, after.entriesByMember().size())
                .filter(member -> after.entriesByMember().get(member)
                        > before.entriesByMember().get(member))
                .count();
        long p99Ms = ofRest.tookMs.getValueAtPercentile(99);
        boolean held = findings.wrong() + findings.silentHolders() + ofFinal.missed() + ofRest.missed() == 0
                && p99Ms < P99_LIMIT_MS
                && leaders == 1
                && framesPerS >= LEAST_FRAMES_ADMITTED * workload.framesPerSecond();
        return String.format(
                Locale.ROOT,
                "final_p50_ms=%d final_max_ms=%d final_missed=%d frames_admitted_per_s=%.0f frames_checked=%d"
                        + " registry_cores=%.2f broker_cores=%.2f%n"
                        + "rooms=%d talking=%d offered_per_s=%d held=%s completed_per_s=%d p50_ms=%d p99_ms=%d max_ms=%d"
                        + " refused=%d failed=%d unsent=%d silent_holders=%d wrong=%d leaders=%d%n",
                ofFinal.tookMs.getValueAtPercentile(50),
                ofFinal.tookMs.getMaxValue(),
                ofFinal.missed(),
                framesPerS,
                findings.played(),
                (after.registryCpuNs() - before.registryCpuNs()) / spanNs,
                (after.brokerCpuNs() - before.brokerCpuNs()) / spanNs,
                workload.rooms(),
                workload.talking(),
                workload.rate(),
                held,
                Math.round((double) ofRest.tookMs.getTotalCount() / workload.seconds()),
                ofRest.tookMs.getValueAtPercentile(50),
                p99Ms,
                ofRest.tookMs.getMaxValue(),
                ofRest.refused,
                ofRest.failed,
                ofRest.unsent,
                findings.silentHolders(),
                findings.wrong(),
                leaders);
    }

    private static String nameOf(int number) {
        return number == 0 ? FINAL : "room-" + Integer.toHexString(number * 0x9E3779B1);
    }

    private static int listenersOf(int number) {
        return number <= BUSIEST_ROOMS || number % ROOMS_PER_HEARD_ROOM == 0 ? 2 : 0;
    }

    private static void requireOnAir(Turns room) throws IOException {
        if (!awaitUntil(System.nanoTime() + PATIENCE_NS, room::isReady)) {
            throw new IOException(
                    "the clients of " + room.nextGrant().room() + " did not get in. Try fewer --talking rooms");
        }
    }

    private static boolean awaitUntil(long deadlineNs, BooleanSupplier condition) {
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() >= deadlineNs) {
                return false;
            }
            LockSupport.parkNanos(5 * Timing.MS);
        }
        return true;
    }
}
