package com.stagecast.relay.drill.scenario;

import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.Stall;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * One machine's replay of a trace of stolen time: when each of its cores stands still. The trace has 120 shared virtual machines
 * of 8 cores for 90 s of a show. For each second it says how many cores were stolen and how many idle, and how late the latest
 * thread of top priority woke. It does not say how long each stall was, so the lengths are drawn, such that the longest is
 * that second's latest wake-up.
 *
 * @param host the machine of the trace, from 1
 * @param firstSecond where in the trace the replay begins. It goes round at the end
 */
public record StolenTime(int host, int firstSecond, long seed, long forNs) {
    public static final int HOSTS = 120;
    public static final int SECONDS = 90;
    public static final int CORES = 8;

    /** The longest of a second's several hundred exponential stalls is about this many times their mean. */
    private static final double LONGEST_TO_MEAN = 6.5;

    private static final List<Second> TRACE = readTrace();

    /** A line of the trace. */
    public record Second(double stolenCores, double idleCores, long latestWakeNs) {
        /** A core is only robbed while it has work, so this is the share of the time that the threads asked for. */
        public double stolenShare() {
            return stolenCores / (CORES - idleCores);
        }
    }

    /** What the trace has for this second of the replay. */
    public Second second(long second) {
        return TRACE.get((host - 1) * SECONDS + (int) ((firstSecond + second) % SECONDS));
    }

    /** In order and apart, counted from the start of the replay. Any number names a core, and each has its own stalls. */
    public Stream<Stall> stalls(int core) {
        return LongStream.range(0, Math.ceilDiv(forNs, Timing.SECOND))
                .mapToObj(second -> stalls(core, second))
                .flatMap(List::stream)
                .takeWhile(stall -> stall.toNs() <= forNs);
    }

    private List<Stall> stalls(int core, long second) {
        Second measured = second(second);
        long longestNs = measured.latestWakeNs();
        Seeds seeds = new Seeds(seed + host);
        RandomGenerator random = seeds.stream("core " + core, second);
        boolean hasLongest = seeds.stream("longest", second).nextInt(CORES) == core % CORES;

        List<Long> lengthsNs = new ArrayList<>(hasLongest ? List.of(longestNs) : List.of());
        long stolenNs = hasLongest ? longestNs : 0;
        long wantedNs = (long) (measured.stolenShare() * Timing.SECOND);
        while (stolenNs < wantedNs) {
            long drawnNs = (long) (random.nextExponential() * longestNs / LONGEST_TO_MEAN);
            long lengthNs = Math.min(Math.min(drawnNs + 1, longestNs), wantedNs - stolenNs);
            lengthsNs.add(random.nextInt(lengthsNs.size() + 1), lengthNs);
            stolenNs += lengthNs;
        }

        long[] ranBeforeNs = random.longs(lengthsNs.size(), 0, Timing.SECOND - stolenNs)
                .sorted()
                .toArray();
        List<Stall> stalls = new ArrayList<>();
        long shiftNs = second * Timing.SECOND;
        for (int i = 0; i < ranBeforeNs.length; i++) {
            stalls.add(new Stall(0, lengthsNs.get(i)).laterBy(shiftNs + ranBeforeNs[i]));
            shiftNs += lengthsNs.get(i);
        }
        return stalls;
    }

    /** The columns are host, second, stolen_cores, idle_cores and latest_wake_ms, and the lines are in order. */
    private static List<Second> readTrace() {
        try (BufferedReader in = new BufferedReader(new InputStreamReader(
                new GZIPInputStream(Objects.requireNonNull(StolenTime.class.getResourceAsStream("stolen-time.csv.gz"))),
                StandardCharsets.US_ASCII))) {
            return in.lines()
                    .skip(1)
                    .map(line -> line.split(",", -1))
                    .map(fields -> new Second(
                            Double.parseDouble(fields[2]),
                            Double.parseDouble(fields[3]),
                            Long.parseLong(fields[4]) * Timing.MS))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
