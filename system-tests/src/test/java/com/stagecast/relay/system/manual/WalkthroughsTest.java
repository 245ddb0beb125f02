package com.stagecast.relay.system.manual;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shell blocks that a newcomer types first, in a folder that looks like a checkout. */
@RealTime
class WalkthroughsTest {
    private static final int NODES = 9;

    /** The sample is so short that a listener which starts beside the speaker would miss a single copy. */
    private static final int COPIES_OF_THE_SAMPLE = 40;

    private static final String STOP_AT_THE_END = """
            trap 'set +e; jobs -p | xargs -r kill; ./stagecast down' EXIT
            """;

    @TempDir
    Path folder;

    private int firstPort;

    /** The launcher is wrapped only to keep the cluster off the default ports, which tests would share. */
    @BeforeEach
    void layOutTheFolder() throws IOException {
        firstPort = FreePorts.forNodes(NODES);
        Path launcher = Files.writeString(
                folder.resolve("stagecast"), """
                #!/bin/sh
                [ "$1" != up ] || set -- "$@" --port %d
                exec '%s' "$@"
                """.formatted(firstPort, Page.ROOT.resolve("stagecast")));
        Files.setPosixFilePermissions(launcher, PosixFilePermissions.fromString("rwx------"));
        Files.createSymbolicLink(folder.resolve("target"), Page.ROOT.resolve("target"));
        try (OutputStream speech = Files.newOutputStream(folder.resolve("YOUR-FILE.opus"))) {
            for (int i = 0; i < COPIES_OF_THE_SAMPLE; i++) {
                Files.copy(Page.ROOT.resolve("recorder/src/test/resources/ogg/opusenc.opus"), speech);
            }
        }
    }

    @Test
    void theReadmesWalkthroughRecordsWhatWasSpoken() throws Exception {
        String output = run(blockThatStartsACluster("README.md") + "wait $!\n");

        assertThat(Files.size(folder.resolve("heard.opus")))
                .as(output)
                .isGreaterThan(Files.size(folder.resolve("YOUR-FILE.opus")) / 10);
    }

    @Test
    void theAppGuidesListenerHearsTheSpeakerAndEndsWithTheRoom() throws Exception {
        Page guide = Page.named("docs/guide-app.md");
        Files.writeString(folder.resolve("Listen.java"), guide.blocks("java").getFirst());

        assertThat(run(String.join("", guide.blocks("sh")) + "wait $!\n"))
                .contains("LISTENING NONE", "ENDED ROOM_ENDED")
                .containsPattern("(?m)^frame \\d+$");
    }

    @Test
    void theApiPagesCallsOpenARoomAndGrantItsFloor() throws Exception {
        String calls = blockThatStartsACluster("docs/api.md").replace(":7402/", ":" + (firstPort + 2) + "/");

        assertThat(run(calls)).contains("\"final\"", "\"caster\"").doesNotContain("\"error\"");
    }

    @Test
    void theStagePagesVoicesAreMixedForListenersAndForEachOther() throws Exception {
        String output = run(blockThatStartsACluster("docs/stage.md"));

        assertThat(Files.size(folder.resolve("everybody.opus"))).as(output).isGreaterThan(1000);
        assertThat(Files.size(folder.resolve("all-but-ann.opus"))).as(output).isGreaterThan(1000);
    }

    private static String blockThatStartsACluster(String page) {
        return Page.named(page).blocks("sh").stream()
                .filter(block -> block.startsWith("./stagecast up"))
                .findFirst()
                .orElseThrow();
    }

    private String run(String script) throws Exception {
        Path log = folder.resolve("output.log");
        ProcessBuilder shell = new ProcessBuilder("bash", "-ec", STOP_AT_THE_END + script)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        Map<String, String> environment = shell.environment();
        environment.remove("STAGECAST_DIR");
        environment.put("STAGECAST_CACHE", "none");
        environment.put("PATH", System.getProperty("java.home") + "/bin:" + environment.get("PATH"));
        int status = shell.start().waitFor();
        String output = Files.readString(log);
        assertThat(status).as(output).isZero();
        return output;
    }
}
