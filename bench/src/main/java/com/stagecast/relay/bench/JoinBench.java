package com.stagecast.relay.bench;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * Offers one real voice server joins at fixed rates, whether or not it keeps up. Each listener starts from the URL and
 * a token, and leaves once it has heard a frame, so the server's time goes to joins and leaves alone.
 */
final class JoinBench {
    private static final long STEP_NS = 5 * Timing.MS;
    private static final int THREADS = 12;

    /** Participants are used again in turn, long after their last visit. */
    private static final int PARTICIPANTS = 300_000;

    /** With resumptions, this many are between two visits, so that each has left before it returns. */
    private static final int AWAY = 200;

    private final Trial trial;
    private final Testbed testbed;
    private final List<String> tokens;
    private final List<Visitors> sections = new ArrayList<>();
    private final Queue<Visitors.Guest> returning = new LinkedBlockingQueue<>();
    private long started;
    private long restored;

    JoinBench(Trial trial, Testbed testbed) {
        this.trial = trial;
        this.testbed = testbed;
        long offered =
                trial.joins().rates().stream().mapToLong(rate -> rate).sum() * (trial.warmUpS() + trial.seconds());
        tokens = IntStream.range(0, (int) Math.min(PARTICIPANTS, offered))
                .parallel()
                .mapToObj(number -> testbed.token("visitor-" + number, 0, Claims.Access.LISTENER))
                .toList();
    }

    String play() throws IOException {
        try (Swarm casters = testbed.network().swarm("casters", false)) {
            String token = testbed.token("caster", 0, Claims.Access.SPEAKER);
            Caster.start(casters, testbed.relay(), token, 0);
            for (int i = 0; i < Math.min(THREADS, trial.loadCpus().count()); i++) {
                sections.add(new Visitors(testbed.network().swarm("listeners-" + i, false), testbed.relay()));
                sections.getLast().seat(testbed.token("seated-" + i, 0, Claims.Access.LISTENER));
            }
            StringBuilder report = new StringBuilder();
            for (int rate : trial.joins().rates()) {
                System.err.println("Offering " + rate + " joins a second...");
                report.append(measure(rate));
            }
            return report.toString();
        } finally {
            sections.forEach(Visitors::close);
        }
    }

    private String measure(int rate) throws IOException {
        offer(rate, trial.warmUpS());
        sections.forEach(Visitors::take);
        double receivedBefore = received();
        restored = 0;
        Reading start = Reading.take(testbed, trial.serverCpus());
        offer(rate, trial.seconds());
        Reading spent = Reading.take(testbed, trial.serverCpus()).since(start);
        double received = received() - receivedBefore;
        Histogram waitsUs = new Histogram(2);
        long arrived = 0;
        long untold = 0;
        long seatedGapNs = 0;
        long lagNs = 0;
        for (Visitors section : sections) {
            Visitors.Heard heard = section.take();
            arrived += heard.arrived();
            untold += heard.untold();
            waitsUs.add(heard.waitsUs());
            seatedGapNs = Math.max(seatedGapNs, heard.seatedGapNs());
            lagNs = Math.max(lagNs, heard.lagNs());
        }
        return String.format(
                Locale.ROOT,
                "offered_per_s=%d arrived_per_s=%.0f joins_per_s=%.0f gave_up_untold=%d"
                        + " first_audio_p50_ms=%.0f first_audio_p99_ms=%.0f server_cores=%.2f"
                        + " cpu_us_per_join=%.0f server_heap_mib=%.1f datagrams_per_offer=%.1f"
                        + " seated_gap_ms=%d listener_lag_ms=%d resumed_share=%.2f%n",
                rate,
                arrived * 1e9 / spent.timeNs(),
                waitsUs.getTotalCount() * 1e9 / spent.timeNs(),
                untold,
                waitsUs.getValueAtPercentile(50) / 1e3,
                waitsUs.getValueAtPercentile(99) / 1e3,
                (double) spent.serverNs() / spent.timeNs(),
                spent.serverNs() / 1e3 / waitsUs.getTotalCount(),
                testbed.liveHeapBytes(Testbed.SERVER) / (double) (1 << 20),
                received * 1e9 / spent.timeNs() / rate,
                seatedGapNs / Timing.MS,
                lagNs / Timing.MS,
                (double) restored / rate / trial.seconds());
    }

    private double received() {
        return testbed.scrape(Testbed.SERVER).sum("udp_received_total");
    }

    private void offer(int rate, int seconds) {
        long fromNs = System.nanoTime();
        long before = started;
        for (long elapsedNs = STEP_NS; elapsedNs <= seconds * Timing.SECOND; elapsedNs += STEP_NS) {
            Testbed.sleepUntil(fromNs + elapsedNs);
            for (; started < before + rate * elapsedNs / Timing.SECOND; started++) {
                sections.get((int) (started % sections.size())).arrive(nextGuest());
            }
        }
    }

    private Visitors.Guest nextGuest() {
        Visitors.Guest back = returning.size() > AWAY ? returning.poll() : null;
        restored += back == null ? 0 : 1;
        return back != null ? back : guest(tokens.get((int) (started % tokens.size())), "");
    }

    private Visitors.Guest guest(String token, String saved) {
        return new Visitors.Guest(token, saved, listener -> {
            if (trial.joins().resume()) {
                returning.add(guest(token, listener.resumption()));
            }
        });
    }
}
