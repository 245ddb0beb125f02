package com.stagecast.relay.bench;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Replaces a running cell's voice server, and times its first listener and then a crowd that comes all at once. */
final class StartBench {
    /** A system property: cold or warm, if the crowd is to wait until the server has settled so. */
    static final String SETTLES = "stagecast.settles";

    private static final long SETTLE_NS = 10 * Timing.SECOND;
    private static final int RUNS = 3;
    private static final int THREADS = 2;
    private static final long PATIENCE_NS = 60 * Timing.SECOND;

    /** A listener that finds no server waits ever longer, so the first audio is looked for by ever new ones. */
    private static final long SCOUT_EVERY_NS = 25 * Timing.MS;

    private final Testbed testbed;
    private final List<String> tokens;
    private final String settled = System.getProperty(SETTLES, "");
    private int scouts;

    StartBench(Testbed testbed, int crowd) {
        this.testbed = testbed;
        tokens = IntStream.range(0, crowd)
                .mapToObj(number -> testbed.token("fan-" + number, 0, Claims.Access.LISTENER))
                .toList();
    }

    String play() throws IOException {
        try (Swarm casters = testbed.network().swarm("casters", false)) {
            Caster.start(casters, testbed.relay(), testbed.token("caster", 0, Claims.Access.SPEAKER), 0);
            System.err.println("Warming the rest of the cluster up...");
            gather(System.nanoTime());
            StringBuilder report = new StringBuilder();
            for (int run = 0; run < RUNS; run++) {
                testbed.killServer();
                long startNs = System.nanoTime();
                testbed.restartServer(settled.equals("warm"));
                report.append(gather(startNs));
            }
            return report.toString();
        }
    }

    private String gather(long startNs) throws IOException {
        try (Visitors first = new Visitors(testbed.network().swarm("scouts", false), testbed.relay());
                Crowd crowd = new Crowd(testbed.network(), THREADS, false, this::listen)) {
            while (first.take().waitsUs().getTotalCount() == 0) {
                if (System.nanoTime() - startNs > PATIENCE_NS) {
                    throw new IOException("the voice server gave no audio");
                }
                first.arrive(testbed.token("scout-" + scouts++, 0, Claims.Access.LISTENER));
                Testbed.sleepUntil(System.nanoTime() + SCOUT_EVERY_NS);
            }
            long firstNs = System.nanoTime() - startNs;
            long firstCpuNs = testbed.cpuNs(Testbed.SERVER);
            if (!settled.isEmpty()) {
                Testbed.sleepUntil(startNs + SETTLE_NS);
                testbed.awaitWarmth();
            }
            long crowdNs = System.nanoTime();
            long crowdCpuNs = testbed.cpuNs(Testbed.SERVER);
            int hearing = crowd.stampede(tokens.size());
            return String.format(
                    Locale.ROOT,
                    "first_audio_ms=%d cpu_ms=%d hearing=%d all_hear_ms=%d all_cpu_ms=%d crowd_ms=%d crowd_cpu_ms=%d%n",
                    firstNs / Timing.MS,
                    firstCpuNs / Timing.MS,
                    hearing,
                    (System.nanoTime() - startNs) / Timing.MS,
                    testbed.cpuNs(Testbed.SERVER) / Timing.MS,
                    (System.nanoTime() - crowdNs) / Timing.MS,
                    (testbed.cpuNs(Testbed.SERVER) - crowdCpuNs) / Timing.MS);
        }
    }

    private void listen(int number, int room, Swarm swarm, Ear ear) {
        swarm.post(() -> {
            SwarmClient client = swarm.open();
            client.start(
                    new ListenerMachine(client, testbed.relay(), tokens.get(number), ListenerOptions.DEFAULT, ear));
        });
    }
}
