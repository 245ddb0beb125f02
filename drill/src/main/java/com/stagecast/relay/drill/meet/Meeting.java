package com.stagecast.relay.drill.meet;

import com.stagecast.relay.drill.hosts.Merger;
import com.stagecast.relay.drill.hosts.Plan;
import com.stagecast.relay.drill.judge.Verdict;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The machine at which the others meet. It plays no part itself, and keeps and judges the records of each show. */
public final class Meeting implements Series.Events {
    private static final long TICK_NS = 100 * Timing.MS;
    private static final int PROBLEMS_SHOWN = 10;
    private static final int BACKLOG = 2048;

    private final List<Path> planFolders;
    private final List<Plan> plans;
    private final Path out;
    private final Consumer<String> progress;
    private final ExecutorService judge = Executors.newSingleThreadExecutor();
    private final List<CompletableFuture<Verdict>> verdicts = new ArrayList<>();
    private final long startMs = System.currentTimeMillis();
    private final long startNs = System.nanoTime();

    /** Each round gets a folder in {@code out}, named by its number. */
    public Meeting(List<Path> planFolders, List<Plan> plans, Path out, Consumer<String> progress) throws IOException {
        this.planFolders = planFolders;
        this.plans = plans;
        this.out = Files.createDirectories(out);
        this.progress = progress;
        if (Files.exists(folderOf(1))) {
            throw new IllegalArgumentException(out + " holds the records of another meeting. Name another folder");
        }
    }

    /** Returns when all shows are over and judged. The verdict is a pass only if each show's is. */
    public Verdict hold(InetSocketAddress at, int machines, long patienceMs) throws IOException {
        Series series = new Series(plans, machines, patienceMs, this, nowMs());
        try (ServerSocket door = new ServerSocket(at.getPort(), BACKLOG, at.getAddress())) {
            say("Waiting for " + machines + " machines");
            Thread.ofPlatform().daemon().name("door").start(() -> admit(door, series));
            while (!tick(series)) {
                LockSupport.parkNanos(TICK_NS);
            }
        } finally {
            judge.close();
        }
        List<Verdict> all = verdicts.stream().map(CompletableFuture::join).toList();
        if (all.contains(Verdict.FAILED)) {
            return Verdict.FAILED;
        }
        return all.contains(Verdict.VOID) || !series.failure().isEmpty() ? Verdict.VOID : Verdict.PASSED;
    }

    private synchronized boolean tick(Series series) {
        series.onTick(nowMs());
        return series.isOver();
    }

    private synchronized Notice answer(Series series, CheckIn checkIn) {
        return series.onCheckIn(checkIn, nowMs());
    }

    private void admit(ServerSocket door, Series series) {
        while (!door.isClosed()) {
            try {
                Socket socket = door.accept();
                Thread.startVirtualThread(() -> serve(socket, series));
            } catch (IOException closedOrBusy) {
                LockSupport.parkNanos(TICK_NS);
            }
        }
    }

    private void serve(Socket socket, Series series) {
        try (socket) {
            Messages.write(socket, answer(series, Messages.read(socket, CheckIn.class)));
        } catch (IOException brokenOff) {
            // A machine checks in again, and one that cannot is reported as silent.
        }
    }

    @Override
    public void say(String line) {
        progress.accept("%5.0f s  %s".formatted((nowMs() - startMs) / 1e3, line));
    }

    @Override
    public void onCast(int round, Map<String, String> cast, Map<String, Speed> speeds) {
        keep(
                round,
                "cast.json",
                Messages.JSON
                        .valueToTree(Map.of("hosts", cast, "speeds", speeds))
                        .toPrettyString()
                        .getBytes(StandardCharsets.UTF_8));
    }

    @Override
    public void onRecords(int round, String host, byte[] archive) {
        keep(round, host + Merger.ARCHIVE_SUFFIX, archive);
    }

    @Override
    public void onPlayed(int round, int show) {
        verdicts.add(CompletableFuture.supplyAsync(() -> judge(planFolders.get(show), folderOf(round)), judge));
    }

    /** In a process of its own, since running out of memory here would end the shows that are still to come. */
    private Verdict judge(Path plan, Path folder) {
        Path text = folder.resolve("report.txt");
        try {
            int status = HostProcess.drill(
                            "merge",
                            plan.toString(),
                            folder.toString(),
                            "--report=" + folder.resolve("report.json"),
                            "--plot=" + folder.resolve("report.html"))
                    .redirectOutput(text.toFile())
                    .start()
                    .onExit()
                    .join()
                    .exitValue();
            List<String> lines = Files.readAllLines(text);
            lines.stream()
                    .filter(line -> line.startsWith("- "))
                    .limit(PROBLEMS_SHOWN)
                    .forEach(this::say);
            say("%s; see %s".formatted(lines.isEmpty() ? "No report" : lines.getLast(), text));
            return Stream.of(Verdict.values())
                    .filter(verdict -> verdict.exitStatus() == status)
                    .findAny()
                    .orElse(Verdict.VOID);
        } catch (IOException e) {
            say("VOID: the records in " + folder + " could not be judged: " + e);
            return Verdict.VOID;
        }
    }

    private void keep(int round, String file, byte[] bytes) {
        try {
            Files.write(Files.createDirectories(folderOf(round)).resolve(file), bytes);
        } catch (IOException e) {
            say("cannot keep " + file + ": " + e);
        }
    }

    private Path folderOf(int round) {
        return out.resolve(Integer.toString(round));
    }

    /** A Unix time that never steps. */
    private long nowMs() {
        return startMs + (System.nanoTime() - startNs) / Timing.MS;
    }
}
