package com.stagecast.relay.host.linux;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

@RealTime
public class PriorityTest {
    private static final int NICE_FIELD_AFTER_NAME = 17;

    @Test
    void raisesOnlyTheCallerAndSaysWhetherItCould() throws Exception {
        int before = nice();
        record Seen(boolean granted, List<Integer> ownAndChild) {}

        Seen seen = onNewThread(() -> new Seen(Priority.AUDIO.take(), List.of(nice(), onNewThread(() -> nice()))));

        assertThat(seen.ownAndChild()).isEqualTo(seen.granted() ? List.of(-15, 0) : List.of(before, before));
        assertThat(nice()).isEqualTo(before);
    }

    public static int nice() throws IOException {
        return nice("thread-self");
    }

    public static int nice(String thread) throws IOException {
        String stat = Files.readString(Path.of("/proc", thread, "stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[NICE_FIELD_AFTER_NAME]);
    }

    static <T> T onNewThread(Callable<T> work) throws Exception {
        FutureTask<T> task = new FutureTask<>(work);
        Thread.ofPlatform().start(task);
        return task.get();
    }
}
