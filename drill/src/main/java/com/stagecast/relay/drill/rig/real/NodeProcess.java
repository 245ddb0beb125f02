package com.stagecast.relay.drill.rig.real;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.drill.fault.Status;
import com.stagecast.relay.drill.rig.Usage;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.BufferedReader;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One life of a {@link DrillNode}, as the drill that started it sees it. */
final class NodeProcess {
    private final Process process;
    private final Map<Long, CompletableFuture<Status>> questions = new ConcurrentHashMap<>();
    private volatile Status latest = Status.UNKNOWN;
    private volatile boolean started;
    private volatile boolean killed;
    private boolean paused;
    private @Nullable Thief thief;

    /** {@code diedUnasked} is told why, on another thread. */
    NodeProcess(Process process, Consumer<String> diedUnasked) {
        this.process = process;
        Thread.ofPlatform().daemon().name("replies-" + process.pid()).start(() -> {
            String end = readReplies();
            if (!killed) {
                diedUnasked.accept(end);
            }
        });
    }

    boolean isStarted() {
        return started;
    }

    /** Whether it would answer a question at once. */
    boolean answers() {
        return started && !paused && process.isAlive();
    }

    /** A stopped process reads nothing and its pipe would fill, so it must be told again when it resumes. */
    void tell(Order order) {
        if (paused) {
            return;
        }
        try {
            BufferedWriter out = process.outputWriter(UTF_8);
            out.write(Order.write(order) + "\n");
            out.flush();
        } catch (IOException died) {
            // The reader of its replies reports that.
        }
    }

    CompletableFuture<Status> ask(Order order) {
        CompletableFuture<Status> answer = new CompletableFuture<>();
        questions.put(order.id(), answer);
        tell(order);
        return answer;
    }

    void setPaused(boolean stop) {
        paused = stop;
        (stop ? Signal.STOP : Signal.CONTINUE).send(process);
    }

    /** In place of any earlier plan. */
    void rob(Thief.Plan plan, Consumer<String> onTrouble) {
        if (thief != null) {
            thief.close();
        }
        thief = new Thief(process, plan, onTrouble);
    }

    /** After a pause, its threads go on using the disk until each has had a core or left its system call. */
    void awaitStandstill() {
        while (paused && process.isAlive() && !isStopped()) {
            LockSupport.parkNanos(Timing.MS);
        }
    }

    private boolean isStopped() {
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(Path.of("/proc/" + process.pid() + "/task"))) {
            for (Path thread : threads) {
                if (!Files.readString(thread.resolve("stat")).contains(") T ")) {
                    return false;
                }
            }
            return true;
        } catch (IOException aThreadEnded) {
            return false;
        }
    }

    /** Returns at once; {@link #awaitExit} says when its ports and files are free. */
    void kill() {
        killed = true;
        Signal.KILL.send(process);
    }

    void awaitExit() {
        process.onExit().join();
    }

    Usage usage() {
        return new Usage(
                latest.counters(),
                process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos());
    }

    private String readReplies() {
        try (BufferedReader in = process.inputReader(UTF_8)) {
            for (String line = in.readLine(); line != null; line = in.readLine()) {
                if (!line.startsWith("{")) {
                    continue; // The JVM writes its own warnings here.
                }
                Order.Reply reply = Order.read(line, Order.Reply.class);
                latest = reply.status();
                started = true;
                CompletableFuture<Status> question = questions.remove(reply.id());
                if (question != null) {
                    question.complete(reply.status());
                }
            }
            return "exit status " + process.onExit().join().exitValue();
        } catch (IOException e) {
            return e.toString();
        }
    }
}
