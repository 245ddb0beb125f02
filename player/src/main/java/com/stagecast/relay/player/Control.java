package com.stagecast.relay.player;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** The thread on which a player or a microphone keeps its state and tells its application. It waits for no backend. */
final class Control {
    private static final long FIRST_RETRY_MS = 500;
    private static final long LONGEST_RETRY_MS = 15_000;
    private static final long LONGEST_FETCH_MS = 15_000;
    private static final long LONGEST_CLOSE_MS = 3000;

    private final ExecutorService tasks;
    private final Consumer<Exception> onFailure;
    private volatile @Nullable Thread fetcher;
    private @Nullable Runnable asking;
    private boolean ended;

    interface Connect {
        void with(String token) throws IOException;
    }

    private static final class OwnThread extends Thread {
        OwnThread(Runnable work, String name) {
            super(work, name);
            setDaemon(true);
        }
    }

    Control(String name, Consumer<Exception> onFailure) {
        this.onFailure = onFailure;
        tasks = new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                work -> new OwnThread(work, name),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    /** For any thread. Nothing runs after the end. */
    void post(Runnable task) {
        tasks.execute(() -> {
            if (!ended) {
                guarded(task);
            }
        });
    }

    static void guarded(Runnable event) {
        try {
            event.run();
        } catch (Exception e) { // Kotlin throws checked ones too
            Logger.getLogger(Control.class.getName()).log(Level.SEVERE, "The application's event threw", e);
        }
    }

    void postFailure(Exception cause) {
        post(() -> onFailure.accept(cause));
    }

    /** Asks until there is a token, in place of any earlier asking. */
    void fetchToken(TokenSource tokens, Runnable onSetback, Connect connect) {
        ask(() -> fetch(tokens, onSetback, connect));
    }

    /** Starts any asking afresh, since its request may hang on a network that is gone. */
    void refetch() {
        if (asking != null) {
            ask(asking);
        }
    }

    private void ask(Runnable work) {
        stopFetching();
        asking = work;
        fetcher = new OwnThread(work, "stagecast-token");
        fetcher.start();
    }

    void stopFetching() {
        asking = null;
        if (fetcher != null) {
            fetcher.interrupt();
            fetcher = null;
        }
    }

    void end() {
        ended = true;
        stopFetching();
        tasks.shutdown();
    }

    /** From an event it does not wait. */
    void awaitEnd() {
        try {
            if (!(Thread.currentThread() instanceof OwnThread)) {
                tasks.awaitTermination(LONGEST_CLOSE_MS, TimeUnit.MILLISECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void fetch(TokenSource tokens, Runnable onSetback, Connect connect) {
        try {
            for (long waitMs = FIRST_RETRY_MS;
                    Thread.currentThread().equals(fetcher);
                    waitMs = Math.min(LONGEST_RETRY_MS, 2 * waitMs)) {
                try {
                    String token = fetchOnce(tokens);
                    postIfStillWanted(() -> {
                        asking = null;
                        connect(connect, token);
                    });
                    return;
                } catch (IOException | TimeoutException e) {
                    postIfStillWanted(onSetback);
                    Thread.sleep(ThreadLocalRandom.current().nextLong(waitMs / 2, waitMs));
                }
            }
        } catch (Exception e) {
            postIfStillWanted(() -> onFailure.accept(e));
        }
    }

    /** On a thread of its own, since a request that was under way when the network changed may never end. */
    private static String fetchOnce(TokenSource tokens) throws Exception {
        FutureTask<String> request = new FutureTask<>(tokens::fetch);
        new OwnThread(request, "stagecast-backend").start();
        try {
            return request.get(LONGEST_FETCH_MS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
            throw asException(Objects.requireNonNull(e.getCause()));
        } finally {
            request.cancel(true);
        }
    }

    /** An application's code throws errors too, as when its native library is missing. */
    static Exception asException(Throwable thrown) {
        return thrown instanceof Exception exception ? exception : new ExecutionException(thrown);
    }

    void connect(Connect connect, String token) {
        try {
            connect.with(token);
        } catch (IOException | RuntimeException e) {
            onFailure.accept(e);
        }
    }

    private void postIfStillWanted(Runnable task) {
        Thread asker = Thread.currentThread();
        post(() -> {
            if (asker.equals(fetcher)) {
                task.run();
            }
        });
    }
}
