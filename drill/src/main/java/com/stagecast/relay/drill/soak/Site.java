package com.stagecast.relay.drill.soak;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.server.ClusterDir;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** What a soak's clients share: the cluster, the thread that they run on, and their totals. Safe on any thread. */
final class Site implements AutoCloseable {
    private static final long TOKEN_LIFE_MS = TimeUnit.DAYS.toMillis(30);
    private static final int REMEMBERED_WRITES = 200_000;
    private static final int FILLING_CALLS = 128;
    private static final int WRITES_PER_NEW_CALL = 100;

    final Relay relay;
    final Swarm swarm;

    private final Minter minter;
    private final ApiClient api;
    private final AtomicLong names = new AtomicLong();
    private final Map<String, Long> totals = new ConcurrentSkipListMap<>();

    Site(ClusterDir dir) throws IOException {
        minter = dir.minter();
        relay = Relay.resolve(dir.relayUrl());
        String admin = token("soak", "", Claims.Access.ADMIN);
        api = new ApiClient(dir.apiUrls(), () -> admin, dir.authorityFile());
        swarm = Swarm.onLoopback("soak");
    }

    /** A name that is never used again, so that whatever is kept by name shows as growth. */
    String newName(String kind) {
        return kind + "-" + names.incrementAndGet();
    }

    String token(String participant, String room, Claims.Access access) {
        long nowMs = System.currentTimeMillis();
        return minter.mint(new Claims(participant, room, access, nowMs, nowMs + TOKEN_LIFE_MS));
    }

    /**
     * Makes as many writes as the registry remembers, each with an event. Otherwise those bounded memories would fill
     * during the soak, and a leak could hide in their growth.
     */
    void fillRegistry() throws InterruptedException {
        Semaphore calls = new Semaphore(0);
        for (int writes = 0; writes < REMEMBERED_WRITES; writes += 2) {
            // Opening all connections at once would keep cold nodes in TLS handshakes until every call timed out.
            if (writes % WRITES_PER_NEW_CALL == 0 && writes / WRITES_PER_NEW_CALL < FILLING_CALLS) {
                calls.release();
            }
            String room = newName("early");
            calls.acquire();
            api.call("", new Write.CreateRoom(room), _ -> api.call("", new Write.EndRoom(room), _ -> calls.release()));
        }
        calls.acquire(FILLING_CALLS);
    }

    void call(Request<?> request) {
        call(request, () -> {});
    }

    /** Goes on, on the swarm's thread, whatever the answer. */
    void call(Request<?> request, Runnable next) {
        api.call("", request, answer -> {
            count(request instanceof Write ? "api_writes" : "api_reads");
            if (answer instanceof Answer.Failed<?> failed && failed.problem().isRetryable()) {
                count("api_calls_unanswered");
            }
            swarm.post(next);
        });
    }

    /** Runs a task on the swarm's thread. */
    void after(long ms, Runnable task) {
        CompletableFuture.delayedExecutor(ms, TimeUnit.MILLISECONDS, swarm::post)
                .execute(task);
    }

    void every(double ms, Runnable task) {
        repeat(System.nanoTime(), (long) (ms * 1e6), task);
    }

    void count(String total) {
        totals.merge(total, 1L, Long::sum);
    }

    List<Sample> sample(int minute) {
        return totals.entrySet().stream()
                .map(total -> new Sample(minute, Sample.LOAD, total.getKey(), total.getValue()))
                .toList();
    }

    @Override
    public void close() {
        swarm.close();
        api.close();
    }

    private void repeat(long dueNs, long periodNs, Runnable task) {
        after(TimeUnit.NANOSECONDS.toMillis(dueNs - System.nanoTime()), () -> {
            repeat(dueNs + periodNs, periodNs, task);
            task.run();
        });
    }
}
