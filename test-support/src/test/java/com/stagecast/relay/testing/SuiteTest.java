package com.stagecast.relay.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@RealTime
class SuiteTest {
    /** Logs to a file, which it deletes once the suite's JVM has opened it. Only the test knows the file's other name. */
    private static final String NODE =
            "exec 2>node.log; until ls -l /proc/$PPID/fd | grep -q node.log; do sleep 0.1; done; rm node.log; ";

    private record Outcome(int status, String output) {}

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ERROR Loop - voice hit a bug and carries on",
                "java.io.IOException: core-1 cannot go on: a thread ended",
                "Terminating due to java.lang.OutOfMemoryError: Java heap space"
            })
    void failsASuiteThatPassedThoughANodeCrashed(String lastWords) throws Exception {
        Outcome outcome = run(NODE + "echo '" + lastWords + "' >&2");

        assertThat(outcome.status).isOne();
        assertThat(outcome.output).contains("CRASH in ", "node.log", lastWords);
    }

    @Test
    void findsABugOfANodeThatRanInsideATest() throws Exception {
        assertThat(run("echo 'voice hit a bug and carries on' >&2").status).isOne();
    }

    @Test
    void keepsTheStatusOfASuiteWhoseOnlyBugWasPlanted() throws Exception {
        Outcome outcome = run(NODE + "printf 'voice cannot go on\\nError: every tick fails\\n\\tat Loop\\n"
                + "Caused by: planted\\n' >&2; echo done; exit 3");

        assertThat(outcome.status).isEqualTo(3);
        assertThat(outcome.output.lines().filter(line -> !line.matches("Stalls of a core.*|.* may not run chrt .*")))
                .containsExactly("done");
    }

    @Test
    void recordsAStallBeforeItSaysThatItsListIsComplete() throws Exception {
        Outcome outcome = run("""
                [ "$STAGECAST_STALLS" ] || exit 9
                recorder=$(grep -l 'Stall[R]ecorder' $(sed 's|[0-9][0-9]*|/proc/&/cmdline|g' /proc/$PPID/task/*/children) | cut -d/ -f3)
                kill -STOP $recorder; sleep 0.3; during=$(date +%s%3N); sleep 0.3; kill -CONT $recorder
                until [ $(cat $STAGECAST_STALLS.until) -ge $during ]; do sleep 0.01; done
                while read from to core; do [ $from -le $during ] && [ $during -le $to ] && exit 0; done <$STAGECAST_STALLS
                exit 1
                """);

        assumeTrue(outcome.status != 9, outcome.output);
        assertThat(outcome.status).as(outcome.output).isZero();
        assertThat(outcome.output).contains("Stalls of a core: ");
    }

    private Outcome run(String script) throws Exception {
        Path otherName = Files.createLink(folder.resolve("same-file"), Files.createFile(folder.resolve("node.log")));
        Process jvm = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--class-path=" + System.getProperty("java.class.path"),
                        Suite.class.getName(),
                        "sh",
                        "-c",
                        script)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);
        Outcome outcome = new Outcome(jvm.waitFor(), output);
        Files.write(otherName, new byte[0]); // The suite that runs this test may have opened that log too.
        return outcome;
    }
}
