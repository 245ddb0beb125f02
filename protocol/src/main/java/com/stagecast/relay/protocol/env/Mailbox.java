package com.stagecast.relay.protocol.env;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Carries tasks to a machine's thread, in order. Unlike {@link Env#post} it never makes the sender wait, and wakes the
 * thread once for a whole batch. Mailboxes take turns, so a full one does not hold up another. The sender bounds it, by
 * its {@link #size}.
 */
public final class Mailbox {
    /** For two parts that share a thread: a task runs at once. */
    public static final Mailbox DIRECT = new Mailbox(null, 0);

    /** As many as the datagrams that a host reads in a turn. */
    private static final int TASKS_PER_TURN = 256;

    /** So that a thread with dozens of full mailboxes still reads its socket within a frame's time. */
    private static final long LONGEST_TURN_NS = 500_000;

    private static final int TASKS_BETWEEN_LOOKS = 64;

    private static final int MAX_OFFERED = 65_536;

    private final @Nullable Env receiver;
    private final int tasksPerTurn;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicInteger size = new AtomicInteger();

    private Mailbox(@Nullable Env receiver, int tasksPerTurn) {
        this.tasksPerTurn = tasksPerTurn;
        this.receiver = receiver;
    }

    public static Mailbox to(Env receiver) {
        return to(receiver, TASKS_PER_TURN);
    }

    /** For tasks that take much longer than a datagram. */
    public static Mailbox to(Env receiver, int tasksPerTurn) {
        return new Mailbox(receiver, tasksPerTurn);
    }

    public boolean isDirect() {
        return receiver == null;
    }

    /** For any thread. */
    public void send(Runnable task) {
        Env to = receiver;
        if (to == null) {
            task.run();
            return;
        }
        tasks.add(task);
        if (size.getAndIncrement() == 0) {
            to.post(() -> drain(to));
        }
    }

    /** The same for a task that may be lost, and is if the receiver has stood still for long. */
    public void offer(Runnable task) {
        if (size() < MAX_OFFERED) {
            send(task);
        }
    }

    /** How many tasks are waiting. */
    public int size() {
        return size.get();
    }

    private void drain(Env env) {
        int batch = Math.min(size.get(), tasksPerTurn);
        long untilNs = env.nowNs() + LONGEST_TURN_NS;
        int taken = 0;
        try {
            while (taken < batch && (taken % TASKS_BETWEEN_LOOKS != TASKS_BETWEEN_LOOKS - 1 || env.nowNs() < untilNs)) {
                taken++;
                tasks.remove().run();
            }
        } finally {
            if (size.addAndGet(-taken) > 0) {
                env.post(() -> drain(env));
            }
        }
    }
}
