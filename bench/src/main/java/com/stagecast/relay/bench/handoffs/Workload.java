package com.stagecast.relay.bench.handoffs;

import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * One run of the benchmark.
 *
 * @param talking how many of the rooms have speakers and hand-offs, not counting the final
 * @param otherCpus for every process but the registry's members
 * @param brokerCpus for all of the small rooms' brokers together, during the measurement
 */
public record Workload(
        int rooms,
        int talking,
        int rate,
        int warmUpS,
        int seconds,
        Cpus registryCpus,
        Cpus otherCpus,
        Cpus brokerCpus) {
    static final long FRAME_NS = 20 * Timing.MS;

    private static final int ROOMS_PER_BROKER = 1000;
    private static final int ROOMS_PER_SWARM = 500;

    public Workload {
        if (rooms < 1 || rate < 1 || seconds < 1 || warmUpS < 0) {
            throw new IllegalArgumentException(
                    "--rooms, --rate and --seconds must be at least 1, and --warm-up at least 0");
        }
        if (talking < 1 || talking > rooms) {
            throw new IllegalArgumentException("--talking must be from 1 to --rooms");
        }
    }

    int brokersPerLane() {
        return Math.ceilDiv(talking, ROOMS_PER_BROKER);
    }

    int swarms() {
        return Math.ceilDiv(talking, ROOMS_PER_SWARM);
    }

    long framesPerSecond() {
        return talking * Timing.SECOND / FRAME_NS;
    }
}
