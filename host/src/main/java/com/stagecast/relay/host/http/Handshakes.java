package com.stagecast.relay.host.http;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.FairQueue;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The threads that sign and exchange keys for one port's TLS, which would otherwise hold up its sockets' audio. Hosts
 * take turns. The newest hello goes first, since in a long queue the oldest would give up just after being served.
 */
final class Handshakes {
    private static final long SWEEP_NS = Timing.SECOND;

    /** While hellos are held back one is answered this often, since it may be a speaker's. */
    private static final long TRICKLE_NS = 25 * Timing.MS;

    private static final long NAP_NS = 5 * Timing.MS;

    private final FairQueue<Turn> hellos = new FairQueue<>();
    private final FairQueue<Runnable> laterSteps = new FairQueue<>();
    private final ThreadPoolExecutor pool;
    private BooleanSupplier isHeld = () -> false;
    private long answeredNs = System.nanoTime() - TRICKLE_NS;
    private boolean helloIsNext;
    private long sweptNs = System.nanoTime();

    /** A hello's place in the queue. Once it is cancelled it keeps nothing of its connection. */
    static final class Turn {
        private final AtomicReference<@Nullable Runnable> work;

        private Turn(Runnable work) {
            this.work = new AtomicReference<>(work);
        }

        /** Says whether it was still waiting. */
        boolean cancel() {
            return work.getAndSet(null) != null;
        }
    }

    Handshakes(int threads, Runnable onEachThread) {
        ThreadFactory named = new DefaultThreadFactory("tls", true);
        // A task serves until nothing waits, so one that waits for each thread is enough.
        pool = new ThreadPoolExecutor(
                threads,
                threads,
                10,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(threads),
                work -> named.newThread(() -> {
                    onEachThread.run();
                    work.run();
                }),
                new ThreadPoolExecutor.DiscardPolicy());
        pool.allowCoreThreadTimeOut(true);
    }

    synchronized void holdHellosWhile(BooleanSupplier condition) {
        isHeld = condition;
    }

    /** Queues the answer to a hello. The port's limit on connections bounds how many wait. */
    Turn begin(Address host, Runnable answer) {
        Turn turn = new Turn(answer);
        hellos.add(host, turn);
        pool.execute(this::serve);
        return turn;
    }

    /** For the rest of a handshake that has begun, which under TLS 1.2 has a second key exchange. */
    Executor of(Address host) {
        return step -> {
            laterSteps.add(host, step);
            pool.execute(this::serve);
        };
    }

    private void serve() {
        for (Runnable work = next(); work != null; work = next()) {
            work.run();
        }
    }

    /** The two kinds take turns, so that neither can keep the other out. */
    private synchronized @Nullable Runnable next() {
        if (System.nanoTime() - sweptNs > SWEEP_NS) {
            sweptNs = System.nanoTime();
            hellos.removeOldest(turn -> turn.work.get() == null);
        }
        helloIsNext = !helloIsNext;
        boolean holds = isHeld.getAsBoolean() && System.nanoTime() - answeredNs < TRICKLE_NS;
        while (!holds && (helloIsNext || laterSteps.isEmpty()) && !hellos.isEmpty()) {
            Runnable answer = hellos.newest().work.getAndSet(null);
            if (answer != null) {
                answeredNs = System.nanoTime();
                return answer;
            }
        }
        if (laterSteps.isEmpty()) {
            return hellos.isEmpty() ? null : () -> LockSupport.parkNanos(NAP_NS);
        }
        return laterSteps.next();
    }
}
