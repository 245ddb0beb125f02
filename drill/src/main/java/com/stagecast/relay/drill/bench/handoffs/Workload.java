package com.stagecast.relay.drill.bench.handoffs;

import com.stagecast.relay.drill.isolation.Cpus;

/**
 * One run of the benchmark.
 *
 * @param talking how many of the rooms have speakers and hand-offs, not counting the final
 * @param otherCpus for every process but the registry's members
 */
public record Workload(
        int rooms, int talking, int rate, int warmUpS, int seconds, int frameMs, Cpus registryCpus, Cpus otherCpus) {
    private static final int FRAMES_PER_BROKER_AND_SECOND = 50_000;
    private static final int FRAMES_PER_SWARM_AND_SECOND = 30_000;

    public Workload {
        if (rooms < 1 || rate < 1 || seconds < 1 || warmUpS < 0) {
            throw new IllegalArgumentException(
                    "--rooms, --rate and --seconds must be at least 1, and --warm-up at least 0");
        }
        if (talking < 1 || talking > rooms) {
            throw new IllegalArgumentException("--talking must be from 1 to --rooms");
        }
        if (frameMs < 10 || frameMs > 120) {
            throw new IllegalArgumentException("--frame-ms must be from 10 to 120");
        }
    }

    int brokersPerLane() {
        return Math.ceilDiv(framesPerSecond(), FRAMES_PER_BROKER_AND_SECOND);
    }

    int swarms() {
        return Math.ceilDiv(framesPerSecond(), FRAMES_PER_SWARM_AND_SECOND);
    }

    int framesPerSecond() {
        return Math.toIntExact(talking * 1000L / frameMs);
    }
}
