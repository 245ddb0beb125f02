package com.stagecast.relay.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.Assert.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The cluster that tools/android/run has started, where a caster is speaking in the room "final". */
final class Cluster {
    private Cluster() {}

    static String relayUrl() throws IOException {
        return Files.readString(Path.of("cluster/relay.url")).strip();
    }

    static String stagecast(String words) {
        return shell("release/stagecast " + words);
    }

    static Optional<String> serverOf(String participant) {
        return stagecast("room listeners final")
                .lines()
                .filter(line -> line.contains(participant))
                .flatMap(line -> Pattern.compile("cell-1-\\d").matcher(line).results())
                .map(MatchResult::group)
                .findFirst();
    }

    static String shell(String script) {
        try {
            Process process = new ProcessBuilder("sh", "-ec", script)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
            assertEquals(script + ": " + output, 0, process.waitFor());
            return output;
        } catch (IOException | InterruptedException e) {
            throw new AssertionError(script, e);
        }
    }
}
