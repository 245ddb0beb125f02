package com.stagecast.relay.protocol.env;

import com.stagecast.relay.protocol.wire.Timing;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Says which of a role's threads runs a {@link Machine}'s next turn. Each machine has a thread of its own, but a hypervisor
 * may stop that thread's core while others idle. So any thread of the role that is awake runs a turn that is overdue, as a
 * <i>helper</i>. One thread at a time holds the lock, so the machine notices nothing, and nobody ever waits for it.
 *
 * <p>Most of a busy machine's time goes to the kernel's sending. A thread does that after it has unlocked, so a stall there
 * holds up only the datagrams of one turn, as a network might. See journal/decisions/helping-a-stalled-thread.md.
 */
public final class TurnLock {
    /** Longer than a thread takes to wake, or to send a turn's datagrams. */
    private static final long OVERDUE_NS = 2 * Timing.MS;

    /** Helpers do not watch a machine's sockets, so they run it this often while its own thread is away. */
    private static final long POLL_NS = 5 * Timing.MS;

    /** Longer than a listener takes to report a delay. */
    private static final long DELAY_MEMORY_NS = Timing.SECOND;

    private static final long NEVER = Long.MAX_VALUE / 2;

    private final AtomicBoolean locked = new AtomicBoolean();
    private final AtomicLong taskNs = new AtomicLong(NEVER);
    private volatile boolean ownerAway;
    private volatile long dueNs;
    private volatile long unlockedNs;
    private volatile long sentNs;
    private volatile long worstDelayNs;
    private volatile long worstDelayedAtNs;

    public TurnLock(long nowNs) {
        dueNs = nowNs;
        unlockedNs = nowNs;
    }

    /** For the machine's own thread. It needs no more help, even if a helper is still in a turn. */
    public boolean tryLockAsOwner() {
        ownerAway = false;
        return tryLock();
    }

    /** For another thread, which gets the lock only if the turn is overdue. */
    public boolean tryLockAsHelper(long nowNs) {
        long wantedNs = wantedNs();
        if (nowNs < (ownerAway ? Math.min(wantedNs, unlockedNs + POLL_NS) : wantedNs + OVERDUE_NS) || !tryLock()) {
            return false;
        }
        ownerAway = true;
        return true;
    }

    /** For any thread, whether or not a turn is due. */
    public boolean tryLock() {
        if (locked.get() || !locked.compareAndSet(false, true)) {
            return false;
        }
        taskNs.set(NEVER);
        return true;
    }

    /** Ends a turn. The next is due at once if it has left tasks or datagrams. */
    public void unlock(long nowNs, long nextDueNs) {
        dueNs = Math.min(Math.max(nextDueNs, nowNs), NEVER);
        unlockedNs = nowNs;
        locked.set(false);
    }

    /** The datagrams of a turn have left. Of two threads that say so at once, one's delay may be forgotten. */
    public void onSent(long turnEndNs, long nowNs) {
        sentNs = nowNs;
        if (nowNs - turnEndNs >= sendDelayNs(nowNs)) {
            worstDelayNs = nowNs - turnEndNs;
            worstDelayedAtNs = nowNs;
        }
    }

    /** See {@link Env#sendDelayNs}. */
    public long sendDelayNs(long nowNs) {
        return nowNs - worstDelayedAtNs < DELAY_MEMORY_NS ? worstDelayNs : 0;
    }

    /** A task has been queued for the machine. */
    public void onTask(long nowNs) {
        taskNs.compareAndSet(NEVER, nowNs);
    }

    public boolean isLocked() {
        return locked.get();
    }

    /** What the last turn asked for. */
    public long dueNs() {
        return dueNs;
    }

    /** Until when the other threads may sleep. While its own thread is about, they look only when they wake anyway. */
    public long helpAtNs(long nowNs) {
        if (!ownerAway) {
            return Long.MAX_VALUE;
        }
        return isLocked() ? nowNs + POLL_NS : Math.min(wantedNs(), unlockedNs + POLL_NS);
    }

    /** For the holder: how long the machine had nothing to do before this turn. To be late for a timer is not to idle. */
    public long idledNs(long turnStartNs) {
        return Math.max(0, Math.min(turnStartNs, dueNs) - Math.max(unlockedNs, sentNs));
    }

    private long wantedNs() {
        return Math.min(dueNs, taskNs.get());
    }
}
