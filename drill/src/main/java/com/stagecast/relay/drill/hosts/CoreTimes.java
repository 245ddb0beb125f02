package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.drill.isolation.Cpus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/**
 * What the cores that this process may use have done, in sum, as the kernel counts it.
 *
 * @param diskMs idle while a thread waited for a disk
 * @param stolenMs wanted, and taken by a hypervisor
 */
public record CoreTimes(long busyMs, long idleMs, long diskMs, long stolenMs) {
    private static final int MS_A_TICK = 10;

    /** Since the machine started. */
    public static CoreTimes read() throws IOException {
        return parse(Files.readAllLines(Path.of("/proc/stat")), Cpus.allowed().numbers());
    }

    static CoreTimes parse(List<String> stat, List<Integer> cores) {
        long[] ms = new long[8]; // user, nice, system, idle, iowait, irq, softirq, steal
        for (String line : stat) {
            String[] fields = line.split(" +", ms.length + 2);
            if (fields[0].matches("cpu[0-9]+") && cores.contains(Integer.parseInt(fields[0].substring(3)))) {
                Arrays.setAll(ms, i -> ms[i] + MS_A_TICK * Long.parseLong(fields[i + 1]));
            }
        }
        return new CoreTimes(ms[0] + ms[1] + ms[2] + ms[5] + ms[6], ms[3], ms[4], ms[7]);
    }

    double stolenShare() {
        return (double) stolenMs / Math.max(1, busyMs + idleMs + diskMs + stolenMs);
    }

    public CoreTimes since(CoreTimes earlier) {
        return new CoreTimes(
                busyMs - earlier.busyMs, idleMs - earlier.idleMs, diskMs - earlier.diskMs, stolenMs - earlier.stolenMs);
    }
}
