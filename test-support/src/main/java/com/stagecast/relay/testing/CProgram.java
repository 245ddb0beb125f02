package com.stagecast.relay.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The programs that {@code ./stagecast test clib} builds on the C library. Only that suite runs tests with this tag. */
public final class CProgram {
    public static final String TAG = "clib";

    private CProgram() {}

    /** The build is {@code release}, as users make it, or clang's {@code sanitized}. */
    public static String path(String build, String name) {
        Path program = Path.of("../target/clib-test", build, name).toAbsolutePath();
        if (!Files.isExecutable(program)) {
            throw new IllegalStateException(program + " is missing. ./stagecast test clib builds it");
        }
        return program.toString();
    }

    /**
     * Returns all that it prints, and then its exit status unless that is 0. It runs with no network but its own loopback, because a
     * faulty translation can send to garbled addresses.
     */
    public static String run(String build, String name, String argument) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        "unshare",
                        "-rn",
                        "sh",
                        "-ec",
                        "PATH=$PATH:/usr/sbin; ip link set lo up; exec \"$0\" \"$1\"",
                        path(build, name),
                        argument)
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        return process.waitFor() == 0 ? output : output + "exit status " + process.exitValue();
    }
}
