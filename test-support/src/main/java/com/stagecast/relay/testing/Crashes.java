package com.stagecast.relay.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds, in the logs of a suite's processes, the nodes that died unasked and the bugs that they survived. It keeps each
 * process's standard error open, so a test may delete its cluster's folder and needs no check of its own.
 *
 * <p>A test that throws on purpose puts the word "planted" in the exception's message, or alone on the line before.
 */
final class Crashes {
    private static final Pattern SIGN = Pattern.compile("hit a bug and carries on$|an HTTP handler failed$"
            + "| cannot go on(: |$)|^Terminating due to java.lang.OutOfMemoryError");

    /** A joined server ends itself when the operator removes it. */
    private static final Pattern ASKED_FOR =
            Pattern.compile("planted|has been removed from the cluster|no longer lists it, and .* has been revoked");

    private static final Pattern STACK_LINE = Pattern.compile("\t|Caused by: ");
    private static final int LINES_SHOWN = 12;

    private record Log(Path name, InputStream text) {}

    private final Map<Object, Log> logsByFile = new LinkedHashMap<>();

    /** Where each JVM would leave its report, if it crashed in native code. */
    private final Set<Path> possibleReports = new LinkedHashSet<>();

    void watch(ProcessHandle process) {
        Path proc = Path.of("/proc", Long.toString(process.pid()));
        Path errors = proc.resolve("fd/2");
        try {
            possibleReports.add(
                    Files.readSymbolicLink(proc.resolve("cwd")).resolve("hs_err_pid" + process.pid() + ".log"));
            BasicFileAttributes file = Files.readAttributes(errors, BasicFileAttributes.class);
            if (file.isRegularFile() && !logsByFile.containsKey(file.fileKey())) {
                logsByFile.put(file.fileKey(), new Log(Files.readSymbolicLink(errors), Files.newInputStream(errors)));
            }
        } catch (IOException ended) {
            // A node takes longer than one look to get ready, so this was some short command.
        }
    }

    /** Call it once, when the processes have ended. Nodes that ran inside a test's JVM wrote to the suite's output. */
    List<String> find(String suiteOutput) throws IOException {
        List<String> found = new ArrayList<>(in("the suite's output", suiteOutput));
        for (Log log : logsByFile.values()) {
            try (InputStream text = log.text) {
                found.addAll(in(log.name.toString(), new String(text.readAllBytes(), ISO_8859_1)));
            }
        }
        possibleReports.stream().filter(Files::exists).forEach(report -> found.add("a JVM: see " + report));
        return found;
    }

    private static List<String> in(String name, String log) {
        List<String> lines = log.lines().toList();
        List<String> found = new ArrayList<>();
        for (int first = 0; first < lines.size(); first++) {
            if (SIGN.matcher(lines.get(first)).find()) {
                List<String> entry = withItsException(lines, first);
                boolean announced = first > 0 && lines.get(first - 1).equals("planted");
                if (!announced && entry.stream().noneMatch(ASKED_FOR.asPredicate())) {
                    found.add(name + ":\n" + String.join("\n", entry.subList(0, Math.min(LINES_SHOWN, entry.size()))));
                }
            }
        }
        return found;
    }

    private static List<String> withItsException(List<String> lines, int first) {
        int end = Math.min(first + 2, lines.size());
        while (end < lines.size() && STACK_LINE.matcher(lines.get(end)).lookingAt()) {
            end++;
        }
        return lines.subList(first, end);
    }
}
