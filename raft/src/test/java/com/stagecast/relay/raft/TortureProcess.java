package com.stagecast.relay.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.raft.net.Member;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** One life of a {@link TortureMember}, seen from outside. */
final class TortureProcess {
    private final Process process;
    private final PrintWriter orders;
    private final BlockingQueue<String> answers = new LinkedBlockingQueue<>();

    /** @param onAck takes a line and its place in the ledger, counted from 1 */
    TortureProcess(
            Path disk, String life, boolean gated, String name, List<Member> seeds, BiConsumer<String, Integer> onAck)
            throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:ActiveProcessorCount=2",
                "-cp",
                System.getProperty("java.class.path"),
                TortureMember.class.getName(),
                disk.toString(),
                life,
                Boolean.toString(gated),
                name));
        seeds.forEach(member -> command.add(member.name() + "=" + member.address()));
        process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.appendTo(
                        disk.resolveSibling(name + ".log").toFile()))
                .start();
        orders = new PrintWriter(process.outputWriter(UTF_8), true);
        Thread.ofPlatform()
                .daemon()
                .start(() -> process.inputReader(UTF_8).lines().forEach(line -> {
                    String[] words = line.split(" ", -1);
                    if (words[0].equals("answer")) {
                        answers.add(words[1]);
                    } else if (words[0].equals("ack") && line.endsWith(" .")) {
                        onAck.accept(words[1], Integer.parseInt(words[2]));
                    }
                }));
    }

    void tell(String order) {
        orders.println(order);
    }

    String ask(String question) {
        tell(question);
        try {
            String answer = answers.poll(1, TimeUnit.MINUTES);
            if (answer == null) {
                throw new AssertionError("no answer to " + question + " from " + process);
            }
            return answer;
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    /** A signal only asks: threads work on, and rename files, until each has had a core or left its system call. */
    void pause() throws IOException {
        signal("STOP");
        TestGroup.await("every thread to stop", this::isStopped);
    }

    void resume() throws IOException {
        signal("CONT");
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

    private void signal(String signal) throws IOException {
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
                .start()
                .onExit()
                .join();
    }

    /** Leaves the pipe open, so that acknowledgements still in it are counted. */
    void kill() {
        process.toHandle().destroyForcibly();
        process.onExit().join();
    }
}
