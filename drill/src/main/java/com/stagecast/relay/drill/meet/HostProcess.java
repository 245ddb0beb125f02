package com.stagecast.relay.drill.meet;

import com.stagecast.relay.drill.hosts.Cues;
import com.stagecast.relay.drill.hosts.HostList.Host;
import com.stagecast.relay.drill.hosts.Plan;
import com.stagecast.relay.drill.meet.CheckIn.State;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/** One part in one show: a {@code drill host} that follows {@link Cues}, in a fresh JVM that can be ended if it hangs. */
final class HostProcess {
    private static final int END_WITHIN_S = 10;
    private static final int LONGEST_DETAIL = 300;

    private final Plan plan;
    private final String host;
    private final Path out;
    private final Process process;
    private final Thread reader;
    private volatile State state = State.STARTING;
    private volatile String detail = "";
    private @Nullable Long startedNs;

    HostProcess(Path planFolder, Plan plan, Notice notice, String address, Path work) throws IOException {
        this.plan = plan;
        StringBuilder names = new StringBuilder();
        String own = "";
        for (Host each : plan.hosts().hosts()) {
            String at = notice.cast().getOrDefault(each.name(), "");
            names.append(InetAddress.ofLiteral(at).getHostAddress() + " " + each.address() + "\n");
            own = at.equals(address) ? each.name() : own;
        }
        host = own;
        Path folder = work.toAbsolutePath().resolve("stagecast-" + notice.runMs() + "-" + host);
        out = Files.createDirectories(folder.resolve("out"));
        // Certificates name the plan's hosts, so the drill and its nodes must resolve those names to today's machines.
        Path hostsFile = Files.writeString(folder.resolve("hosts"), names + Files.readString(Path.of("/etc/hosts")));
        ProcessBuilder builder = drill(
                "host", planFolder.toString(), host, "--cued=" + notice.runMs(), "--out=" + out, "--work=" + folder);
        builder.environment()
                .merge(
                        "JAVA_TOOL_OPTIONS",
                        "\"-Djdk.net.hosts.file=" + hostsFile + "\"",
                        (given, ours) -> given + " " + ours);
        process = builder.start();
        reader = Thread.ofPlatform().daemon().name("host-output").start(this::read);
    }

    /** A subcommand of {@code drill}, through the launcher that started this process. */
    static ProcessBuilder drill(String... arguments) {
        ProcessBuilder builder = new ProcessBuilder(
                Path.of(System.getProperty("stagecast.home"), "stagecast").toString(), "drill");
        builder.command().addAll(List.of(arguments));
        return builder.redirectErrorStream(true);
    }

    State state() {
        return state;
    }

    /** The last thing that it said. */
    String detail() {
        return detail;
    }

    /** Until its show has ended at the latest, or 0 if that has not started. */
    long timeLeftNs() {
        return startedNs == null ? 0 : Math.max(0, startedNs + Cues.START_IN_NS + plan.endNs() - System.nanoTime());
    }

    void start() {
        if (startedNs == null) {
            startedNs = System.nanoTime();
            try {
                process.getOutputStream().write(Cues.START);
                process.getOutputStream().flush();
            } catch (IOException ended) {
                // Its state says so.
            }
        }
    }

    /** Stops it, and returns its files as a zip archive. */
    byte[] end() throws IOException {
        stop();
        ByteArrayOutputStream archive = new ByteArrayOutputStream();
        try (ZipOutputStream zip = new ZipOutputStream(archive);
                DirectoryStream<Path> files = Files.newDirectoryStream(out)) {
            for (Path file : files) {
                zip.putNextEntry(new ZipEntry(file.getFileName().toString()));
                Files.copy(file, zip);
            }
        }
        return archive.toByteArray();
    }

    /** Its nodes end with it. */
    void stop() {
        try {
            process.getOutputStream().close();
        } catch (IOException ended) {
            // So much the better.
        }
        try {
            if (!reader.join(Duration.ofSeconds(END_WITHIN_S))) {
                process.toHandle().destroyForcibly();
                reader.join(Duration.ofSeconds(1));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void read() {
        try (BufferedReader lines = process.inputReader(StandardCharsets.UTF_8);
                PrintStream log = new PrintStream(out.resolve(host + ".txt").toFile(), StandardCharsets.UTF_8)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                log.println(line);
                if (line.equals(Cues.READY) || line.equals(Cues.PLAYED)) {
                    state = line.equals(Cues.READY) ? State.READY : State.PLAYED;
                    detail = "";
                } else if (!line.startsWith("\t") && !line.startsWith("Picked up ")) {
                    detail = line.substring(0, Math.min(line.length(), LONGEST_DETAIL))
                            .strip();
                }
            }
            String lastWords = detail;
            detail = "exit status " + process.onExit().join().exitValue() + " after: " + lastWords;
        } catch (IOException e) {
            detail = e.toString();
        }
        if (state != State.PLAYED) {
            state = State.ENDED;
        }
    }

    @Override
    public String toString() {
        return "%s in %s, with its files in %s".formatted(host, plan.scenario().name(), out);
    }
}
