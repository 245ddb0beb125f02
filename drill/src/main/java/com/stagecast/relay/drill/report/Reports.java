package com.stagecast.relay.drill.report;

import com.stagecast.relay.drill.judge.Report;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A report in each of its forms. */
public final class Reports {
    private Reports() {}

    /** For a terminal: every measured value beside its limit, and then the verdict. */
    public static void print(Report report, PrintStream out) {
        out.print(Text.byKey(report));
    }

    /** For a terminal: each promise with its measured values, and then the verdict. */
    public static void printPromises(Report report, PrintStream out) {
        out.print(Text.byPromise(report));
    }

    public static void writeJson(Report report, Path file) throws IOException {
        Files.writeString(file, Json.of(report).toPrettyString() + "\n");
    }

    /** One page that needs nothing else, with latency and gaps over time and the faults marked. */
    public static void writeHtml(Report report, Path file) throws IOException {
        Files.writeString(file, Page.of(report));
    }
}
