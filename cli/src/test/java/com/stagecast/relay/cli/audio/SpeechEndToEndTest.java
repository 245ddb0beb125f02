package com.stagecast.relay.cli.audio;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.recorder.ogg.OpusReader;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands as an operator types them, against a cluster of real processes. */
@RealTime
class SpeechEndToEndTest {
    private static final Path SPEECH = Path.of("../recorder/src/test/resources/ogg/pause.opus");

    @TempDir
    Path root;

    @AfterEach
    void stopCluster() {
        run("down");
    }

    @Test
    @Timeout(600)
    void speechCrossesAClusterWhoseRegistryWasRestored() throws Exception {
        run("up", "--recorders", "0", "--cells", 1, "--port", FreePorts.forNodes(5));
        run("room", "create", "final");
        run("floor", "grant", "final", "caster");
        run("records", "backup", root.resolve("backup"));
        run("room", "create", "regretted");
        run("down");
        run("records", "restore", "--node", "core-2", root.resolve("backup"));
        run("up");
        assertThat(run("records", "status")).contains("core-1,core-2,core-3");
        assertThat(run("room", "list")).contains("final").doesNotContain("regretted", "caster");
        run("floor", "grant", "final", "caster");

        Path heard = root.resolve("heard.opus");
        CompletableFuture<String> listening = CompletableFuture.supplyAsync(
                () -> run("listen", "--room", "final", "--out", heard), Thread::startVirtualThread);
        while (!Files.exists(heard) && !listening.isDone()) {
            Thread.sleep(20);
        }
        run("speak", "--room", "final", SPEECH);
        run("room", "end", "final");
        listening.join();

        // A busy machine may drop frames as too old, so this asks only that what came is what was spoken, in order.
        List<String> speech = speechIn(heard);
        assertThat(speech).isNotEmpty();
        assertThat(speechIn(SPEECH)).containsSubsequence(speech);
    }

    /** The packets that are longer than any filling. */
    private static List<String> speechIn(Path file) throws IOException {
        List<String> packets = new ArrayList<>();
        try (InputStream in = Files.newInputStream(file)) {
            OpusReader reader = new OpusReader(in);
            for (OpusReader.Packet packet = reader.next(); packet != null; packet = reader.next()) {
                if (packet.bytes().length > 3) {
                    packets.add(HexFormat.of().formatHex(packet.bytes()));
                }
            }
        }
        return packets;
    }

    private String run(Object... words) {
        return new Operator(root.resolve("cluster")).run(words);
    }
}
