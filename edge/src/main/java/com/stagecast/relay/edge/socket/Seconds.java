package com.stagecast.relay.edge.socket;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Calls each socket of one HTTP thread once a second. They are dealt into a few groups, each with one timer, and what a
 * group has for the voice server's thread wakes that once.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a group's timer ends when the group is empty
final class Seconds {
    private static final int GROUPS = 50;

    private final EventExecutor thread;
    private final Env voice;
    private final List<List<Ticker>> groups = new ArrayList<>();
    private int turn;

    interface Ticker {
        /** Returns false if it needs no more calls. Its errands are run on the voice server's thread. */
        boolean tick(Consumer<Runnable> errands);
    }

    Seconds(EventExecutor thread, Env voice) {
        this.thread = thread;
        this.voice = voice;
        for (int i = 0; i < GROUPS; i++) {
            groups.add(new ArrayList<>());
        }
    }

    /** Its first call comes within a second. */
    void add(Ticker ticker) {
        turn = (turn + 1) % GROUPS;
        groups.get(turn).add(ticker);
        if (groups.get(turn).size() == 1) {
            await(turn);
        }
    }

    private void await(int group) {
        long sinceNs = Math.floorMod(thread.ticker().nanoTime() - group * Timing.SECOND / GROUPS, Timing.SECOND);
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
