package com.stagecast.relay.drill.rig.real;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.fault.Status;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.scenario.Scenario;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs one real broker, of a cluster whose other nodes never start. */
@Timeout(180)
@RealTime
class ProcessFleetTest {
    private static final Scenario SCENARIO = Scenario.parse("""
            name = "one"
            scale = { run_s = 1, cells = 1, voice_servers_per_cell = 2, seats_per_server = 1 }
            rooms = [{ id = "match", listeners = 1 }]
            """);

    @Test
    void aNodeAnswersInEachOfItsLivesAndOnlyAnUnaskedDeathIsACrash(@TempDir Path folder) throws Exception {
        try (ProcessFleet fleet = fleet(folder)) {
            Node broker = startBroker(fleet);
            fleet.kill(broker);
            assertThat(fleet.status(List.of(broker), "")).isEmpty();

            startBroker(fleet);
            await(() -> fleet.status(List.of(broker), "")
                    .getOrDefault(broker.name(), Status.UNKNOWN)
                    .counters()
                    .containsKey("broker.links_up"));
            assertThat(fleet.crashes()).isEmpty();

            process(folder, broker.name()).destroyForcibly();
            await(() -> !fleet.crashes().isEmpty());
            assertThat(fleet.crashes()).singleElement().asString().startsWith(broker.name() + " died unasked");
        }
    }

    @Test
    void aPausedNodeDiesWithADrillThatIsKilled(@TempDir Path folder) throws Exception {
        Process drill =
                Jvm.LIGHT.running(PausingDrill.class).builder(folder.toString()).start();
        try {
            ProcessHandle node =
                    process(folder, drill.inputReader(StandardCharsets.UTF_8).readLine());
            await(() -> state(node).equals("T"));

            drill.destroyForcibly();
            await(() -> List.of("", "Z").contains(state(node)));
            assertThat(state(node)).isNotEqualTo("T");
        } finally {
            drill.destroyForcibly();
        }
    }

    /** Starts a broker, pauses it, prints its name and waits for its input to end. */
    static final class PausingDrill {
        private PausingDrill() {}

        static void main(String[] args) throws Exception {
            try (ProcessFleet fleet = fleet(Path.of(args[0]))) {
                Node broker = startBroker(fleet);
                fleet.pause(broker);
                System.out.println(broker.name());
                System.in.readAllBytes();
            }
        }
    }

    private static ProcessFleet fleet(Path folder) throws IOException {
        AtomicInteger port = new AtomicInteger(FreePorts.forNodes(16));
        Layout layout = new Layout(
                SCENARIO.scale(),
                (_, cell, rank, region) -> Layout.Site.shared(
                        cell, rank, region, Address.ipv4(0x7f000001, port.getAndAdd(NodeConfig.PORTS))));
        return new ProcessFleet(SCENARIO, layout, new LocalRig.Alone(new ClusterDir(folder)));
    }

    private static Node startBroker(ProcessFleet fleet) throws InterruptedException {
        Node broker = fleet.nodes().stream()
                .filter(node -> node.has(Role.BROKER))
                .findFirst()
                .orElseThrow();
        fleet.start(broker);
        await(() -> fleet.isRunning(broker));
        return broker;
    }

    private static ProcessHandle process(Path folder, String node) throws IOException {
        long pid = Long.parseLong(
                Files.readString(folder.resolve("run/" + node + ".pid")).strip());
        return ProcessHandle.of(pid).orElseThrow();
    }

    /** The kernel's letter for it, or nothing once it is gone. */
    private static String state(ProcessHandle process) {
        try {
            String stat = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
            return stat.substring(stat.lastIndexOf(')') + 2).substring(0, 1);
        } catch (IOException gone) {
            return "";
        }
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(20);
        }
    }
}
