package com.stagecast.relay.drill.isolation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A set of cores. */
public record Cpus(List<Integer> numbers) {
    private static final long NS_PER_TICK = 10_000_000;

    /** Reads a list as {@code taskset} does, such as {@code 0,2-5}. */
    public static Cpus parse(String list) {
        if (!list.matches("[0-9]{1,4}(-[0-9]{1,4})?(,[0-9]{1,4}(-[0-9]{1,4})?)*")) {
            throw new IllegalArgumentException("'" + list + "' is not a list of cores such as 0,2-5");
        }
        List<Integer> numbers = new ArrayList<>();
        for (String range : list.split(",", -1)) {
            String[] ends = range.split("-", -1);
            IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                    .forEach(numbers::add);
        }
        return new Cpus(numbers.stream().distinct().toList());
    }

    /** Those that this process may run on. */
    public static Cpus allowed() throws IOException {
        String key = "Cpus_allowed_list:";
        return parse(Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(key))
                .findFirst()
                .orElseThrow()
                .substring(key.length())
                .strip());
    }

    public Cpus without(Cpus other) {
        return new Cpus(numbers.stream()
                .filter(number -> !other.numbers.contains(number))
                .toList());
    }

    public int count() {
        return numbers.size();
    }

    /** A command that runs the rest of its line on these cores. */
    public List<String> pin() {
        return List.of("taskset", "-c", toString());
    }

    /** Moves every thread of a running process to these cores. */
    public void confine(Process process) throws IOException {
        Process taskset = new ProcessBuilder(
                        "taskset", "--all-tasks", "--pid", "--cpu-list", toString(), "" + process.pid())
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        taskset.onExit().join();
    }

    /** Their idle time since boot. The kernel measures that, whereas it only samples busy time, in step with frames. */
    public long idleNs() throws IOException {
        long ticks = 0;
        for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
            String[] fields = line.split(" +", -1);
            if (fields[0].matches("cpu[0-9]+") && numbers.contains(Integer.parseInt(fields[0].substring(3)))) {
                ticks += Long.parseLong(fields[4]) + Long.parseLong(fields[5]);
            }
        }
        return ticks * NS_PER_TICK;
    }

    @Override
    public String toString() {
        return numbers.stream().map(String::valueOf).collect(Collectors.joining(","));
    }
}
