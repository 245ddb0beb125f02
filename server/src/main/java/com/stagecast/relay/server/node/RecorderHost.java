package com.stagecast.relay.server.node;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.recorder.Recorder;
import com.stagecast.relay.recorder.spool.Spool;
import com.stagecast.relay.recorder.spool.SpoolDisk;
import com.stagecast.relay.recorder.spool.SpoolFolder;
import com.stagecast.relay.recorder.store.Store;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.StoreSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lends a {@link Recorder} its disk, the store and the threads that wait for them, and logs what goes wrong there. */
final class RecorderHost implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RecorderHost.class);
    private static final long SHIPS_WITHIN_S = 10;

    private final SpoolDisk disk;
    private final Store store;
    private final ExecutorService threads = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("recorder-io").daemon().factory());

    private volatile Consumer<Runnable> leave = Runnable::run;

    RecorderHost(ClusterDir dir, String node) throws IOException {
        disk = new SpoolFolder(dir.data(node).resolve("spool"));
        store = dir.read().recordings().orElse(StoreSettings.LOCAL).open(dir.path());
    }

    Recorder start(NodeContext context) {
        Recorder recorder = new Recorder(context, disk, store, threads, Spool.MAX_UNWRITTEN_BYTES);
        threads.execute(() -> logTrouble(recorder));
        leave = done -> context.env().post(() -> recorder.leave(done));
        return recorder;
    }

    /** Returns once the store has all that the recorder has, since its disk may never be seen again, or when the time is up. */
    void shipAll() {
        CompletableFuture<Boolean> shipped = new CompletableFuture<>();
        leave.accept(() -> shipped.complete(true));
        if (shipped.completeOnTimeout(false, SHIPS_WITHIN_S, TimeUnit.SECONDS).join()) {
            LOG.info("the recorder stops, and the store has all of its frames");
        } else {
            LOG.warn("the recorder stops with frames that the store lacks. Start it again on the same disk");
        }
    }

    /** It does not wait, since a recorder may be ended at any moment. */
    @Override
    public void close() {
        threads.shutdownNow();
    }

    private static void logTrouble(Recorder recorder) {
        try {
            for (String last = ""; ; Thread.sleep(Duration.ofSeconds(last.isEmpty() ? 1 : 10))) {
                String trouble = recorder.trouble();
                if (!trouble.isEmpty()) {
                    LOG.warn("the recorder goes on trying, but {}", trouble);
                } else if (!last.isEmpty()) {
                    LOG.info("the recorder has met no failure since");
                }
                last = trouble;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
