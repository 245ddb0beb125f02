package com.stagecast.relay.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.mixer.Job;
import com.stagecast.relay.mixer.Mixers;
import com.stagecast.relay.mixer.Supervisor;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.server.local.Jvm;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The child processes in which a broker's node mixes, so that a packet which crashes libopus takes no lane down. */
final class MixerProcesses implements Mixers.Host, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MixerProcesses.class);

    /** The supervisor's. The broker's own thread must not wait for anything that a process does. */
    private final ScheduledThreadPoolExecutor thread = new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("mixer-supervisor").daemon().factory(), new ThreadPoolExecutor.DiscardPolicy());

    private final List<Child> children = new ArrayList<>();
    private final ProcessBuilder builder;
    private final MixOrder.Site site;
    private final Keyring keyring;
    private final Counters counters;
    private final Supervisor supervisor;
    private MixReport ofEnded = MixReport.NONE;

    MixerProcesses(Path data, MixOrder.Site site, Keyring keyring, Counters counters, boolean startsSpare) {
        this.site = site;
        this.keyring = keyring;
        this.counters = counters;
        builder = Jvm.LIGHT
                .with("-Xmx256m", "-XX:-CreateCoredumpOnCrash", "-XX:ErrorFile=" + data.resolve("mixer-crash.log"))
                .running(MixerMain.class)
                .builder()
                .redirectError(ProcessBuilder.Redirect.INHERIT);
        // Those are the node's, and may ask for a large heap or a port.
        builder.environment().keySet().removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"));
        supervisor = new Supervisor(this::start, counters, startsSpare);
        var _ = thread.scheduleWithFixedDelay(
                () -> run(this::look), Supervisor.LOOK_EVERY_NS, Supervisor.LOOK_EVERY_NS, TimeUnit.NANOSECONDS);
    }

    @Override
    public void mix(List<Job> jobs) {
        thread.execute(() -> run(() -> supervisor.mix(jobs)));
    }

    @Override
    public boolean isStarting() {
        return supervisor.isStarting();
    }

    @Override
    public void close() {
        thread.close();
        supervisor.close();
    }

    /** An executor would hide the exception, and look no more. */
    private static void run(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            LOG.error("the mixers' supervisor hit a bug and carries on", e);
        }
    }

    private Child start() {
        children.add(new Child());
        return children.getLast();
    }

    private void look() {
        supervisor.look();
        for (Child child : List.copyOf(children)) {
            if (!child.isAlive) {
                children.remove(child);
                ofEnded = ofEnded.and(child.report.totals());
            }
        }
        MixReport all = children.stream().map(child -> child.report).reduce(ofEnded, MixReport::and);
        all.values().forEach((name, value) -> counters.get(name).set(value));
    }

    /** One process, and the thread that starts it, gives it each order and waits for the answer. */
    private final class Child implements Supervisor.Worker {
        /** Only the newest order matters. */
        private final BlockingQueue<List<Job>> next = new ArrayBlockingQueue<>(1);

        private final CompletableFuture<Void> killed = new CompletableFuture<>();
        private volatile List<Job> jobs = List.of();
        private volatile MixReport report = MixReport.NONE;
        private final AtomicLong answers = new AtomicLong();
        private volatile boolean isAlive = true;

        Child() {
            Thread.ofPlatform().name("mixer-process").daemon().start(this::run);
        }

        @Override
        public void mix(List<Job> wanted) {
            jobs = wanted;
            next.clear();
            next.add(wanted);
        }

        @Override
        public long answers() {
            return answers.get();
        }

        @Override
        public boolean isAlive() {
            return isAlive;
        }

        @Override
        public void kill() {
            killed.complete(null);
            mix(jobs); // wakes the thread
        }

        private void run() {
            try {
                Process process = builder.start();
                var _ = killed.thenRun(process.toHandle()::destroyForcibly);
                LOG.info("started the mixers' process {}", process.pid());
                converse(process);
                process.toHandle().destroyForcibly();
                int status = process.waitFor();
                if (!killed.isDone() || (!jobs.isEmpty() && !thread.isShutdown())) {
                    LOG.warn(
                            "the mixers' process {} {}. Until it is replaced, these rooms have only their other mixer: {}",
                            process.pid(),
                            killed.isDone() ? "stood still, and was killed" : "ended with status " + status,
                            jobs.stream().map(Job::room).toList());
                }
            } catch (IOException | InterruptedException e) {
                LOG.warn("cannot start a process for mixers: {}", e.toString());
            } finally {
                isAlive = false;
            }
        }

        /** Returns when the process has closed its output. A PrintWriter keeps quiet about a closed input, so its last words are read. */
        private void converse(Process process) throws IOException, InterruptedException {
            try (PrintWriter orders = new PrintWriter(process.getOutputStream(), true, US_ASCII);
                    BufferedReader lines = process.inputReader(US_ASCII)) {
                orders.println(MixOrder.of(site, keyring, next.take()).toLine());
                for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                    Optional<MixReport> answer = MixReport.parse(line);
                    if (answer.isPresent()) {
                        report = answer.get();
                        answers.incrementAndGet();
                        orders.println(MixOrder.of(site, keyring, next.take()).toLine());
                    } else if (!line.equals("#")) {
                        LOG.warn("the mixers' process {} says: {}", process.pid(), line);
                    }
                }
            }
        }
    }
}
