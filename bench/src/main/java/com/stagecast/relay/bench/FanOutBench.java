package com.stagecast.relay.bench;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.isolation.Network;
import com.stagecast.relay.drill.rig.real.Thief;
import com.stagecast.relay.drill.scenario.StolenTime;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.secure.Acceptor;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.config.VoiceTuning;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Measures one real voice server behind real brokers and bridges, with every listener checked. */
final class FanOutBench {
    /** A server that falls behind packs more than it was told to, and has then not held at that bundle. */
    private static final int UDP_AND_IP_BYTES = 28;

    private static final double MOST_EXTRA_FRAMES = 1.02;

    static final int SEATED_PER_SECOND = 500;

    /** The server goes on sending to listeners who have vanished for at least this long, and a second more. */
    private static final long SEND_ONLY_NS = Request.LEASE_MS * Timing.MS * 2 / 5;

    /** A server remembers a handshake's number for as long as its cookie is good, whether or not the listener stays. */
    private static final long HANDSHAKES_KEPT_NS = 2 * Acceptor.COOKIE_PERIOD_NS + Timing.SECOND;

    private final Trial trial;
    private final Testbed testbed;

    FanOutBench(Trial trial, Testbed testbed) {
        this.trial = trial;
        this.testbed = testbed;
    }

    String play() throws IOException {
        CrowdPlan plan = trial.crowd();
        if (trial.server().warmsUp()) {
            long startNs = System.nanoTime();
            testbed.awaitWarmth();
            System.err.printf(
                    "The server warmed up in %d s, with %.0f browsers.%n",
                    (System.nanoTime() - startNs) / Timing.SECOND,
                    testbed.scrape(Testbed.SERVER).sum("warm_up_browsers_total"));
        }
        try (Casters casters = new Casters(
                        testbed.network(),
                        trial.socketEach(),
                        trial.rooms(),
                        trial.loadCpus(),
                        testbed.relay(),
                        room -> testbed.token("caster", room, Claims.Access.SPEAKER));
                Crowd crowd = RelayEntrance.crowd(testbed, "seated", trial.listenerThreads(), trial.socketEach());
                Crowd wave = RelayEntrance.crowd(testbed, "wave", Math.min(1, trial.wave()), false);
                Crowd apps =
                        RelayEntrance.apps(testbed, Math.min(1, trial.server().beside()));
                DeafAudience deaf = plan == null ? null : deafAudience()) {
            casters.connect(trial.rooms(), true);
            System.err.println("Seating " + trial.allListeners() + " listeners...");
            if (trial.memory()) {
                return measureMemory(crowd);
            }
            Process bystanders = trial.hasBystanders() ? testbed.startBystanders() : null;
            String rushed = trial.rush() ? new Rush(trial, testbed, crowd, apps).play() : "";
            crowd.join(trial.allListeners(), trial.rooms(), trial.joinsPerSecond());
            if (bystanders != null && bystanders.inputReader().readLine() == null) {
                throw new IOException("the process of the other server's listeners failed");
            }
            if (plan != null && deaf != null) {
                completeSample(crowd, Math.min(trial.listeners(), plan.sample() + plan.sample() / 20));
                deaf.fill();
            }
            System.err.println(
                    "Warming up for " + trial.warmUpS() + " s, then measuring for " + trial.seconds() + " s...");
            if (testbed.scrape(Testbed.SERVER).sum("xdp_fallback_threads") > 0) {
                throw new IOException(
                        "the server does not send through AF_XDP. It needs a kernel that has it, and root or user namespaces");
            }
            Testbed.sleepUntil(System.nanoTime() + trial.warmUpS() * Timing.SECOND);
            if (plan != null && deaf instanceof DeafCrowd natives && plan.fault() != CrowdPlan.Fault.NONE) {
                String report = new FailoverBench(trial, testbed, crowd, natives).measure(plan);
                testbed.killServer(); // a paused one would not answer a request to stop
                return report;
            }
            CompletableFuture<String> waved = CompletableFuture.supplyAsync(() -> joinInAWave(wave));
            String report = trial.server().stolenHost() == 0 ? measure(crowd) : measureWithTimeStolen(crowd);
            report = rushed + waved.join() + report;
            return trial.sendOnly() ? measureSendingAlone(crowd) + report : report;
        }
    }

    private DeafAudience deafAudience() throws IOException {
        return trial.client() == Trial.Client.WHEP ? new DeafPlayers(trial, testbed) : new DeafCrowd(trial, testbed);
    }

    /** The doors choose each real listener's server, so the measured one may have got less than its share. A few may leave it yet. */
    private void completeSample(Crowd crowd, int sample) {
        while (crowd.onMeasuredServer() < sample && crowd.size() < 2 * trial.allListeners()) {
            int size = crowd.size() + sample - crowd.onMeasuredServer();
            if (crowd.join(size, trial.rooms(), trial.joinsPerSecond()) < size) {
                return;
            }
        }
    }

    /** The first tenth pay for what any server with listeners has, such as loaded classes. */
    private String measureMemory(Crowd crowd) throws IOException {
        Held few = heldWith(crowd, Math.ceilDiv(trial.allListeners(), 10));
        Held all = heldWith(crowd, trial.allListeners());
        return String.format(
                Locale.ROOT,
                "listeners=%.0f standbys=%.0f live_heap_mib=%.1f heap_bytes_per_listener=%.0f%n",
                all.listeners(),
                all.standbys(),
                all.bytes() / 0x1p20,
                (all.bytes() - few.bytes()) / (all.listeners() - few.listeners()));
    }

    private record Held(double listeners, double standbys, double bytes) {}

    private Held heldWith(Crowd crowd, int listeners) throws IOException {
        crowd.join(listeners, trial.rooms(), trial.joinsPerSecond());
        Testbed.sleepUntil(System.nanoTime() + HANDSHAKES_KEPT_NS);
        Scrape scrape = testbed.scrape(Testbed.SERVER);
        return new Held(
                scrape.sum("listeners"), scrape.sum("standbys"), (double) testbed.liveHeapBytes(Testbed.SERVER));
    }

    private String joinInAWave(Crowd wave) {
        if (trial.wave() == 0) {
            return "";
        }
        long startNs = System.nanoTime() + Timing.SECOND;
        Testbed.sleepUntil(startNs);
        int joined = wave.join(trial.wave(), trial.rooms(), 1_000_000);
        return String.format(Locale.ROOT, "wave_joined=%d wave_s=%.1f%n", joined, (System.nanoTime() - startNs) / 1e9);
    }

    /** Each run draws other stalls for the same seconds of the trace. */
    private String measureWithTimeStolen(Crowd crowd) throws IOException {
        long startNs = System.nanoTime();
        StolenTime time = new StolenTime(trial.server().stolenHost(), 0, startNs, Long.MAX_VALUE / 2);
        double byStandbys = -sumOfAll("standby_deliveries_total");
        crowd.watch(new Victims(testbed));
        List<String> troubles = new CopyOnWriteArrayList<>();
        String report;
        try (Thief _ = new Thief(testbed.server(), new Thief.Plan(time, 0, startNs), troubles::add)) {
            report = measure(crowd);
            byStandbys += sumOfAll("standby_deliveries_total");
        }
        if (!troubles.isEmpty()) {
            throw new IOException(troubles.getFirst());
        }
        double frames = (System.nanoTime() - startNs) / 1e9 * Caster.FRAMES_PER_SECOND * trial.listeners();
        return String.format(
                        Locale.ROOT,
                        "worst_gap_ms=%d standby_share=%.4f stall_seed=%d%n",
                        crowd.worstGapNs(Ear::isWatched) / Timing.MS,
                        byStandbys / frames,
                        time.seed())
                + report;
    }

    private double sumOfAll(String metric) {
        return testbed.servers().stream()
                .mapToDouble(server -> testbed.scrape(server.name()).sum(metric))
                .sum();
    }

    private String measure(Crowd crowd) throws IOException {
        Scrape before = testbed.scrape(Testbed.SERVER);
        Network.Count droppedBefore = testbed.network().droppedAudio();
        long fromNs = System.nanoTime() + Timing.SECOND / 2;
        long untilNs = fromNs + trial.seconds() * Timing.SECOND;
        crowd.count(fromNs, untilNs);
        Testbed.sleepUntil(fromNs);
        ThreadTimes threadsBefore = ThreadTimes.of(testbed.server().pid());
        Reading spent = spentBetween(fromNs, untilNs);
        String threads = ThreadTimes.of(testbed.server().pid()).describeSince(threadsBefore, spent.timeNs());
        Testbed.sleepUntil(untilNs + Timing.MAX_AGE_NS);
        Scrape after = testbed.scrape(Testbed.SERVER);
        double dropped = testbed.network().droppedAudio().perSecondSince(droppedBefore) * trial.seconds();
        return threads
                + report(
                        crowd,
                        dropped == 0 ? 0 : Math.round(dropped * framesInEach(before, after)),
                        spent,
                        before,
                        after);
    }

    /** A crowd's datagrams are counted where they are dropped, but only the server knows how many frames they held. */
    private double framesInEach(Scrape before, Scrape after) {
        if (trial.client() == Trial.Client.WHEP) {
            return framesPerDatagram(0, before, after);
        }
        return perSecond("deliveries_total", before, after)
                / (perSecond("audio_datagrams_total", before, after) + perSecond("beacons_total", before, after));
    }

    private String report(Crowd crowd, long toTheDeaf, Reading spent, Scrape before, Scrape after) {
        Crowd.Heard heard = crowd.heard();
        double frames = (double) trial.seconds() * Caster.FRAMES_PER_SECOND;
        long deliveries = heard.latencyUs().getTotalCount() + toTheDeaf;
        double delivered = heard.played() / (frames * Math.max(crowd.size(), trial.allListeners()));
        double served = deliveries / frames;
        double bundle = framesPerDatagram(deliveries, before, after);
        boolean bundledAsAsked = trial.framesPerDatagram() == VoiceTuning.AUTO
                || bundle <= MOST_EXTRA_FRAMES * trial.framesPerDatagram();
        boolean servesAll = trial.crowd() == null
                ? served >= Crowd.HELD_SHARE * trial.listeners()
                : after.sum("listeners") >= Crowd.HELD_SHARE * trial.listeners()
                        && deliveries >= (frames - bundle) * trial.listeners(); // the count may cut a round short
        double coresBusyNs = (double) trial.serverCpus().count() * spent.timeNs() - spent.serverIdleNs();
        return String.format(
                        Locale.ROOT,
                        "listeners=%d served=%.0f standbys=%.0f rooms=%d seconds=%d transport=%s network=%s%n",
                        trial.listeners(),
                        served,
                        after.sum("standbys") + after.sum("whep_standing_by"),
                        trial.rooms(),
                        trial.seconds(),
                        trial.xdp() ? "xdp" : "udp",
                        trial.veth() ? "veth" : "loopback")
                + String.format(
                        Locale.ROOT,
                        "delivered=%.5f delivered_worst_listener=%.4f wrong=%d p50_ms=%.1f max_ms=%.1f%n",
                        delivered,
                        heard.fewest() / frames,
                        heard.wrong(),
                        heard.latencyUs().getValueAtPercentile(50) / 1e3,
                        heard.latencyUs().getMaxValue() / 1e3)
                + String.format(
                        Locale.ROOT,
                        "server_cores=%.2f cores_busy_us_per_delivery=%.2f listener_cpu_us_per_delivery=%.2f listener_lag_ms=%d%n",
                        (double) spent.serverNs() / spent.timeNs(),
                        coresBusyNs / 1e3 / deliveries,
                        spent.clientsNs() / 1e3 / heard.played(),
                        heard.lagNs() / Timing.MS)
                + String.format(
                        Locale.ROOT,
                        "broker_cpu_us_per_frame=%.1f bridge_cpu_us_per_frame=%.1f%n",
                        spent.brokerNs() / 1e3 / (frames * trial.rooms()),
                        spent.bridgeNs() / 1e3 / (frames * trial.rooms()))
                + String.format(
                        Locale.ROOT,
                        "held=%b p99_ms=%.1f frames_per_datagram=%.2f cpu_us_per_delivery=%.3f bytes_per_frame=%.1f%n",
                        heard.holds(delivered) && bundledAsAsked && servesAll,
                        heard.p99Ms(),
                        bundle,
                        spent.serverNs() / 1e3 / deliveries,
                        bytesPerDatagram(before, after) / bundle);
    }

    /** Of audio over IPv4, with the beacons' bytes shared out. Not a number for browsers. */
    private static double bytesPerDatagram(Scrape before, Scrape after) {
        double datagrams = perSecond("audio_datagrams_total", before, after);
        double headers = UDP_AND_IP_BYTES * (datagrams + perSecond("beacons_total", before, after));
        return (perSecond("audio_bytes_total", before, after) + headers) / datagrams;
    }

    /** Played frames leave out repeats, but also a wave's listeners, so then the server's own count must do. */
    private double framesPerDatagram(long played, Scrape before, Scrape after) {
        if (trial.client() == Trial.Client.WHEP) {
            return perSecond("whep_deliveries_total", before, after) / perSecond("whep_packets_total", before, after);
        }
        if (trial.client() == Trial.Client.WEBSOCKET) {
            return perSecond("socket_deliveries_total", before, after)
                    / perSecond("socket_writes_total", before, after);
        }
        double frames =
                trial.wave() > 0 ? perSecond("deliveries_total", before, after) : (double) played / trial.seconds();
        return frames / perSecond("audio_datagrams_total", before, after);
    }

    /** Nothing arrives, so nothing can be checked, and this one figure goes by the server's own count. */
    private String measureSendingAlone(Crowd crowd) throws IOException {
        crowd.close();
        testbed.network().dropListenersDatagrams();
        Testbed.sleepUntil(System.nanoTime() + Timing.SECOND); // until AF_XDP has looked the neighbour up again
        Scrape before = testbed.scrape(Testbed.SERVER);
        long fromNs = System.nanoTime();
        Reading spent = spentBetween(fromNs, fromNs + SEND_ONLY_NS);
        double datagrams = perSecond("audio_datagrams_total", before, testbed.scrape(Testbed.SERVER))
                * spent.timeNs()
                / Timing.SECOND;
        return String.format(Locale.ROOT, "send_only_cpu_us_per_datagram=%.3f%n", spent.serverNs() / 1e3 / datagrams);
    }

    private Reading spentBetween(long fromNs, long untilNs) throws IOException {
        Testbed.sleepUntil(fromNs);
        Reading start = Reading.take(testbed, trial.serverCpus());
        Testbed.sleepUntil(untilNs);
        return Reading.take(testbed, trial.serverCpus()).since(start);
    }

    private static double perSecond(String metric, Scrape before, Scrape after) {
        return 1000 * (after.sum(metric) - before.sum(metric)) / (after.sum("uptime_ms") - before.sum("uptime_ms"));
    }
}
