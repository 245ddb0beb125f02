package com.stagecast.relay.drill.hosts;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.config.Spelling;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Reads what each thread of this process and of its nodes has run, and has waited for a core, as the kernel counts it. */
final class ThreadMeter {
    private static final int MS_A_TICK = 10;
    private static final int KERNEL_TICKS_FIELD = 12;
    private static final Pattern NUMBERS = Pattern.compile("[-#_ ]*[0-9]+");
    private static final Map<Pattern, String> KINDS = Map.of(
            Pattern.compile("C[12] Compiler.*"), "compilers",
            Pattern.compile("(Z[A-Z]|G1 |GC Thread|VM Thread).*"), "collectors",
            Pattern.compile("voice"), "hubs",
            Pattern.compile("voice-[0-9]+"), "shards");

    private final Supplier<List<Node>> nodes;
    private Map<Path, Use> before = Map.of();

    /** {@code kernelMs} is a part of {@code runMs}, and is only sampled. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Use(long runMs, long waitMs, long kernelMs) {
        static final Use NONE = new Use(0, 0, 0);

        Use plus(Use other) {
            return new Use(runMs + other.runMs, waitMs + other.waitMs, kernelMs + other.kernelMs);
        }

        Use since(Use earlier) {
            return new Use(runMs - earlier.runMs, waitMs - earlier.waitMs, kernelMs - earlier.kernelMs);
        }
    }

    ThreadMeter(Supplier<List<Node>> nodes) {
        this.nodes = nodes;
    }

    /** What was used since the last call, by {@code "ROLE: KIND OF THREAD"}. */
    Map<String, Use> take() {
        Map<String, Use> used = new TreeMap<>();
        Map<Path, Use> now = new HashMap<>();
        add(ProcessHandle.current(), "rig", used, now);
        ProcessHandle.current().children().forEach(child -> {
            String command = read(Path.of("/proc/" + child.pid(), "cmdline"));
            nodes.get().stream()
                    .filter(node -> command.endsWith("\0" + node.name() + "\0"))
                    .forEach(node -> add(child, Spelling.of(node.roles().getFirst()), used, now));
        });
        before = now;
        return used;
    }

    static String kindOf(String thread) {
        return KINDS.entrySet().stream()
                .filter(kind -> kind.getKey().matcher(thread).matches())
                .map(Map.Entry::getValue)
                .findAny()
                .orElseGet(() -> NUMBERS.matcher(thread).replaceAll(""));
    }

    private void add(ProcessHandle process, String owner, Map<String, Use> used, Map<Path, Use> now) {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + process.pid(), "task"))) {
            for (Path thread : threads) {
                Use earlier = before.getOrDefault(thread, Use.NONE);
                now.put(thread, earlier);
                String[] scheduled = read(thread.resolve("schedstat")).split(" ", -1);
                long runMs = scheduled.length < 2 ? 0 : Long.parseLong(scheduled[0]) / Timing.MS;
                String stat = runMs > earlier.runMs ? read(thread.resolve("stat")) : "";
                int nameEnd = stat.lastIndexOf(')');
                if (nameEnd > 0) {
                    String kernelTicks = stat.substring(nameEnd + 2).split(" ", -1)[KERNEL_TICKS_FIELD];
                    Use total = new Use(
                            runMs, Long.parseLong(scheduled[1]) / Timing.MS, MS_A_TICK * Long.parseLong(kernelTicks));
                    now.put(thread, total);
                    String kind = kindOf(stat.substring(stat.indexOf('(') + 1, nameEnd));
                    used.merge(owner + ": " + kind, total.since(earlier), Use::plus);
                }
            }
        } catch (IOException | DirectoryIteratorException ended) {
            // A fault has taken the node.
        }
    }

    /** Empty if the thread or the process has ended. */
    private static String read(Path file) {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException ended) {
            return "";
        }
    }
}
