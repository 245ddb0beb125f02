package com.stagecast.relay.drill.cli;

import com.stagecast.relay.cli.OutputFiles;
import com.stagecast.relay.drill.judge.Report;
import com.stagecast.relay.drill.report.Reports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a drill's report goes besides the terminal, as a picocli mixin. */
final class ReportOptions {
    @Option(names = "--report", paramLabel = "OUT.json", description = "Write the report there as JSON.")
    private @Nullable Path json;

    @Option(
            names = "--plot",
            paramLabel = "OUT.html",
            description = "Write a page there with latency and gaps over time, and the faults marked.")
    private @Nullable Path html;

    /** Finds a path that cannot be written before the run, whose report would be lost to it. */
    void check() {
        check(json);
        check(html);
    }

    /** Returns the exit status. */
    int publish(Report report) throws IOException {
        Reports.print(report, System.out);
        return save(report);
    }

    /** The same without the terminal. */
    int save(Report report) throws IOException {
        if (json != null) {
            Reports.writeJson(report, OutputFiles.keepingFormer(json));
        }
        if (html != null) {
            Reports.writeHtml(report, OutputFiles.keepingFormer(html));
        }
        return report.verdict().exitStatus();
    }

    private static void check(@Nullable Path file) {
        if (file == null) {
            return;
        }
        Path folder = file.toAbsolutePath().getParent();
        boolean creatable = folder != null && Files.isDirectory(folder) && Files.isWritable(folder);
        if (Files.isDirectory(file) || !(Files.exists(file) ? Files.isWritable(file) : creatable)) {
            throw new IllegalArgumentException("cannot write " + file + ": it must be a file in a folder that exists");
        }
    }
}
