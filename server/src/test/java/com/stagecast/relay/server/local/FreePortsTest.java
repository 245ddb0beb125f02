package com.stagecast.relay.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

@RealTime
class FreePortsTest {
    private static final int DRAWS = 150;

    @Test
    void twoProcessesNeverGetTheSamePortThoughNeitherUsesItYet() throws IOException {
        ProcessBuilder drawer = Jvm.LIGHT.running(Drawer.class).builder();
        List<Process> both = List.of(drawer.start(), drawer.start());
        try {
            IntStream ports = both.stream()
                    .flatMap(process -> process.inputReader(UTF_8).lines().limit(DRAWS))
                    .mapToInt(Integer::parseInt)
                    .flatMap(first -> IntStream.range(first, first + NodeConfig.PORTS));

            assertThat(ports).hasSize(2 * DRAWS * NodeConfig.PORTS).doesNotHaveDuplicates();
        } finally {
            both.forEach(Process::destroyForcibly);
        }
    }

    static final class Drawer {
        static void main(String[] args) throws IOException {
            for (int i = 0; i < DRAWS; i++) {
                System.out.println(FreePorts.forNodes(1));
            }
            System.in.read();
        }
    }
}
