package com.stagecast.relay.testing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;

/** Runs a suite's command, ends whatever that has left running, and fails if any of its processes crashed. */
final class Suite {
    private Suite() {}

    public static void main(String[] command) throws IOException, InterruptedException {
        Descendants descendants = new Descendants();
        Crashes crashes = new Crashes();
        Process process = new ProcessBuilder(command)
                .redirectInput(ProcessBuilder.Redirect.INHERIT)
                .redirectErrorStream(true)
                .start();
        Queue<String> output = new ConcurrentLinkedQueue<>();
        Thread copier = new Thread(() -> process.inputReader(ISO_8859_1).lines().forEach(line -> {
            output.add(line);
            System.out.writeBytes((line + '\n').getBytes(ISO_8859_1));
        }));
        copier.start();
        do {
            descendants.look().forEach(crashes::watch);
        } while (!process.waitFor(1, TimeUnit.SECONDS));
        descendants.end();
        copier.join(TimeUnit.SECONDS.toMillis(10));

        List<String> found = crashes.find(String.join("\n", output));
        found.forEach(crash -> System.out.println("CRASH in " + crash));
        System.exit(found.isEmpty() ? process.exitValue() : 1);
    }
}
