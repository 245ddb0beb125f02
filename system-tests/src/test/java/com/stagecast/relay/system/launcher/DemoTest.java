package com.stagecast.relay.system.launcher;

import com.stagecast.relay.system.launcher.Launcher.Command;
import com.stagecast.relay.testing.RealTime;
import com.stagecast.relay.testing.Window;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@RealTime
@Tag("demo")
class DemoTest {
    /** The demo's first report of progress comes this long after its timed part began. */
    private static final long FIRST_PROGRESS_MS = 5000;

    /** As in scenarios/demo.toml. */
    private static final long RUN_MS = 26_000;

    @AutoClose
    private final Launcher launcher = new Launcher();

    @Test
    @Timeout(value = Window.TIMEOUT_MINUTES, unit = TimeUnit.MINUTES)
    void theDemoKeepsEveryPromise(@TempDir Path root) throws Exception {
        DrillOutcome outcome = Window.measure("the demo", window -> {
            Path folder = Files.createTempDirectory(root, "try");
            Command demo = launcher.start(folder, "demo --report report.json");
            while (demo.process().isAlive() && !Files.readString(demo.log()).contains("listeners seated")) {
                Thread.sleep(20);
            }
            long startMs = System.currentTimeMillis() - FIRST_PROGRESS_MS;
            window.set(startMs, startMs + RUN_MS);
            return DrillOutcome.of(demo, folder.resolve("report.json"), window);
        });

        outcome.assertPassed();
    }
}
