package com.stagecast.relay.bench;

import com.stagecast.relay.drill.isolation.Cpus;
import java.io.IOException;
import java.time.Duration;

/** The clocks and counters of a benchmark at one moment. */
record Reading(long timeNs, long serverNs, long serverIdleNs, long brokerNs, long bridgeNs, long clientsNs) {
    static Reading take(Testbed testbed, Cpus serverCpus) throws IOException {
        return new Reading(
                System.nanoTime(),
                testbed.cpuNs(Testbed.SERVER),
                serverCpus.idleNs(),
                testbed.cpuNs(Testbed.BROKER),
                testbed.cpuNs(Testbed.BRIDGE),
                ProcessHandle.current()
                        .info()
                        .totalCpuDuration()
                        .orElse(Duration.ZERO)
                        .toNanos());
    }

    Reading since(Reading start) {
        return new Reading(
                timeNs - start.timeNs,
                serverNs - start.serverNs,
                serverIdleNs - start.serverIdleNs,
                brokerNs - start.brokerNs,
                bridgeNs - start.bridgeNs,
                clientsNs - start.clientsNs);
    }
}
