package com.stagecast.relay.sim;

import com.stagecast.relay.protocol.env.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a large {@link World}, which run side by side. They take steps no longer than the quickest datagram, so none can
 * affect another within a step. Between steps their mail is delivered in a fixed order, and the directing world runs alone. The
 * same seed therefore gives the same run on any number of cores.
 */
public final class Islands {
    private static final int CORES = Runtime.getRuntime().availableProcessors();
    private static final int TASKS_PER_THREAD = 8;
    private static final Executor HELPERS = Executors.newFixedThreadPool(CORES, work -> {
        Thread thread = new Thread(work, "islands");
        thread.setDaemon(true);
        return thread;
    });

    private final World director;
    private final long stepNs;
    private final Function<Address, @Nullable World> islandAt;
    private final List<Shore> shores = new ArrayList<>();
    private final ThreadLocal<World> running;

    private record Mail(World to, long atNs, Runnable action) {}

    /** One island's way to the others. */
    final class Shore {
        private final World island = director.island(this);
        private final List<Mail> unsent = new ArrayList<>();

        @Nullable
        World islandAt(Address address) {
            return islandAt.apply(address);
        }

        void send(World to, long atNs, Runnable action) {
            unsent.add(new Mail(to, atNs, action));
        }

        private void runUntil(long endNs) {
            running.set(island);
            try {
                island.runEvents(() -> false, endNs);
            } finally {
                running.set(director);
            }
        }
    }

    Islands(World director, long stepNs, Function<Address, @Nullable World> islandAt) {
        this.director = director;
        this.stepNs = stepNs;
        this.islandAt = islandAt;
        running = ThreadLocal.withInitial(() -> director);
    }

    /** A new island. Only its own processes and the directing world may use it. */
    public World add() {
        shores.add(new Shore());
        return shores.get(shores.size() - 1).island;
    }

    World running() {
        return running.get();
    }

    /** Runs every island for one step, but not past the limit, and returns the time that they have reached. */
    long step(long fromNs, long limitNs) {
        long endNs = Math.min(fromNs + stepNs, limitNs);
        List<Runnable> busy = new ArrayList<>();
        for (Shore shore : shores) {
            if (shore.island.hasEventBy(endNs)) {
                busy.add(() -> shore.runUntil(endNs));
            } else {
                shore.island.runEvents(() -> false, endNs);
            }
        }
        runAll(busy);
        for (Shore shore : shores) {
            shore.unsent.forEach(mail -> mail.to().at(mail.atNs(), mail.action()));
            shore.unsent.clear();
        }
        return endNs;
    }

    /** This thread works too, and waits for no helper that has yet to wake. */
    private void runAll(List<Runnable> tasks) {
        Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
        List<CompletableFuture<Void>> results = tasks.stream()
                .map(task -> CompletableFuture.runAsync(task, waiting::add))
                .toList();
        Runnable work = () -> {
            for (Runnable task = waiting.poll(); task != null; task = waiting.poll()) {
                task.run();
            }
        };
        for (int i = 1; i < Math.min(CORES, tasks.size() / TASKS_PER_THREAD); i++) {
            HELPERS.execute(work);
        }
        work.run();
        results.forEach(CompletableFuture::join);
    }
}
