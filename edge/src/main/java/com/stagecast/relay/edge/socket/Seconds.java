package com.stagecast.relay.edge.socket;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Calls each socket of one HTTP thread once a second. They are put into groups, each with one timer, and what a
 * group has for the voice server's thread wakes that once. A group is filled before the next is begun, since the first socket
 * that a thread serves after a sleep costs several times what the others do.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a group's timer ends when the group is empty
final class Seconds {
    private static final int GROUPS = 50;

    /** About half a millisecond of each thread. */
    private static final int FULL = 64;

    /** From one group's moment in the second to the next group's. Any number of them are then spread well. */
    private static final int STRIDE = 19;

    private final EventExecutor thread;
    private final Env voice;
    private final long firstNs;
    private final List<List<Ticker>> groups = new ArrayList<>();

    interface Ticker {
        /** Returns false if it needs no more calls. Its errands are run on the voice server's thread. */
        boolean tick(Consumer<Runnable> errands);
    }

    Seconds(EventExecutor thread, Env voice) {
        this.thread = thread;
        this.voice = voice;
        firstNs = thread.ticker().nanoTime();
        for (int i = 0; i < GROUPS; i++) {
            groups.add(new ArrayList<>());
        }
    }

    /** Its first call comes within a second. */
    void add(Ticker ticker) {
        int group = 0;
        for (int next = 1; next < GROUPS && groups.get(group).size() >= FULL; next++) {
            group = groups.get(next).size() < groups.get(group).size() ? next : group;
        }
        groups.get(group).add(ticker);
        if (groups.get(group).size() == 1) {
            await(group);
        }
    }

    private void await(int group) {
        long momentNs = firstNs + Timing.SECOND * group * STRIDE / GROUPS;
        long sinceNs = Math.floorMod(thread.ticker().nanoTime() - momentNs, Timing.SECOND);
        thread.schedule(() -> tick(group), Timing.SECOND - sinceNs, TimeUnit.NANOSECONDS);
    }

    private void tick(int group) {
        List<Runnable> errands = new ArrayList<>();
        Consumer<Runnable> collect = errands::add;
        groups.get(group).removeIf(ticker -> !ticker.tick(collect));
        if (!errands.isEmpty()) {
            voice.post(() -> errands.forEach(Runnable::run));
        }
        if (!groups.get(group).isEmpty()) {
            await(group);
        }
    }
}
