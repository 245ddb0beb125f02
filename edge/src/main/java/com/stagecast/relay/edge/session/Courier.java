package com.stagecast.relay.edge.session;

import com.stagecast.relay.host.send.LoadMeter;
import com.stagecast.relay.media.voice.load.ThreadPace;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Mailbox;
import java.util.concurrent.Executor;

/**
 * A thread that does a wave's work for each listener, so that the voice server's own thread only has to time the waves.
 * It tells the server's controller what that work costs there, and how long it waits. Call it on the voice server's thread.
 */
public final class Courier {
    /** A thread that spends less on audio is not late because of it, and larger bundles or fewer listeners would not help. */
    private static final double SLIGHT_LOAD = 0.25;

    private final Env env;
    private final double leastLoad;
    private final Executor thread;
    private final Mailbox back;
    private final ThreadPace pace;
    private long windowNs;
    private long busyNs;
    private double load;

    /** {@code env} is the voice server's, and {@code thread} runs its tasks in order. */
    public Courier(Env env, Executor thread, ThreadPace pace) {
        this(env, thread, pace, 0);
    }

    /** For a thread that has much else to do. Its waits count as the server's only while audio keeps it busy. */
    public static Courier besideOtherWork(Env env, Executor thread, ThreadPace pace) {
        return new Courier(env, thread, pace, SLIGHT_LOAD);
    }

    private Courier(Env env, Executor thread, ThreadPace pace, double leastLoad) {
        this.leastLoad = leastLoad;
        this.env = env;
        this.thread = thread;
        this.pace = pace;
        back = Mailbox.to(env);
        windowNs = env.nowNs();
    }

    /** Has the other thread do the work, and then runs {@code done} on this one, even if the work has thrown. */
    public void carry(Runnable work, Runnable done) {
        long givenNs = env.nowNs();
        thread.execute(() -> {
            long begunNs = env.nowNs();
            try {
                work.run();
            } finally {
                long endedNs = env.nowNs();
                back.send(() -> {
                    measure(givenNs, begunNs, endedNs);
                    done.run();
                });
            }
        });
    }

    /** Changes something that belongs to the other thread, after all the work that it was given before. */
    public void tell(Runnable change) {
        thread.execute(change);
    }

    /** Gives the voice server another turn, for a wave that was queued after its last. */
    public void wakeServer() {
        inNextTurn(() -> {});
    }

    /** Called as a wave is sent, it runs the task once the datagrams of the voice server's present turn have left. */
    public void inNextTurn(Runnable task) {
        back.send(task);
    }

    private void measure(long givenNs, long begunNs, long endedNs) {
        busyNs += endedNs - begunNs;
        if (endedNs - windowNs >= LoadMeter.WINDOW_NS) {
            load = (double) busyNs / (endedNs - windowNs);
            windowNs = endedNs;
            busyNs = 0;
        }
        pace.onReport(load, load >= leastLoad ? endedNs - givenNs : 0);
    }
}
