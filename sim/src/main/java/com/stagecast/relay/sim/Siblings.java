package com.stagecast.relay.sim;

import com.stagecast.relay.protocol.env.TurnLock;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;

/**
 * The threads of one process on cores that stall. As real ones do, they run each other's overdue turns, by the same
 * {@link TurnLock}, and send a turn's datagrams after they have given that up. Without stalls nobody needs help, and each
 * {@link SimProcess} runs itself.
 */
final class Siblings {
    /** As a real loop's load is measured, and the longest that its thread sleeps. */
    private static final long WINDOW_NS = 120 * Timing.MS;

    /** Of what a datagram costs to send, one part in this many is spent in the turn, to tag and copy it. */
    static final int PARTS_OF_A_SEND = 16;

    /** What a real thread holds back at most. */
    static final int MOST_HELD_BACK = 320;

    private final World world;
    private final List<Member> all = new ArrayList<>();

    private Siblings(World world) {
        this.world = world;
    }

    /** In the order of the processes, whose own cores these are. */
    static List<Member> of(World world, List<SimProcess> processes, List<Core> cores) {
        Siblings siblings = new Siblings(world);
        for (int i = 0; i < processes.size(); i++) {
            siblings.all.add(siblings.new Member(processes.get(i), cores.get(i)));
        }
        return siblings.all;
    }

    /** A machine, and its own thread. All times are the world's. */
    final class Member {
        private final SimProcess process;
        private final Core core;
        private final TurnLock lock = new TurnLock(world.nowNs());
        private boolean awake;
        private boolean wanted;
        private long alarmNs = Long.MAX_VALUE;
        private long windowStartNs = world.nowNs();
        private long idleNs;
        private double load;

        private Member(SimProcess process, Core core) {
            this.process = process;
            this.core = core;
        }

        double load() {
            return load;
        }

        long sendDelayNs() {
            return lock.sendDelayNs(world.nowNs());
        }

        /** Only its own thread hears of a datagram. */
        void onInput(boolean isTask) {
            if (isTask) {
                lock.onTask(world.nowNs());
            }
            wake();
        }

        private void wake() {
            wanted = true;
            if (!awake) {
                awake = true;
                alarmNs = Long.MAX_VALUE;
                onCore(this::runOwn);
            }
        }

        /** Goes on once the work so far is done, and the core runs. */
        private void onCore(Runnable next) {
            world.after(core.aheadNs(), () -> {
                if (core.aheadNs() > 0) {
                    onCore(next);
                } else {
                    next.run();
                }
            });
        }

        private void runOwn() {
            wanted = false;
            if (process.isRunnable() && lock.tryLockAsOwner()) {
                runTurnOf(this, () -> help(0));
            } else {
                help(0);
            }
        }

        private void help(int from) {
            for (int i = from; i < all.size() && process.isRunnable(); i++) {
                Member other = all.get(i);
                int next = i + 1;
                if (!other.equals(this) && other.process.isRunnable() && other.lock.tryLockAsHelper(world.nowNs())) {
                    process.counters().get("loop_helped_turns_total").increment();
                    runTurnOf(other, () -> help(next));
                    return;
                }
            }
            sleep();
        }

        private void runTurnOf(Member member, Runnable then) {
            member.measure();
            SimProcess.Turn turn = member.process.takeTurnOn(core);
            onCore(() -> {
                member.lock.unlock(world.nowNs(), Math.min(turn.dueNs(), world.nowNs() + WINDOW_NS));
                if (!member.equals(this)) {
                    member.setAlarm(member.process.hasInput() ? world.nowNs() : member.lock.dueNs());
                }
                long turnEndNs = world.nowNs();
                member.process.sendOn(core, turn.datagrams());
                onCore(() -> {
                    member.lock.onSent(turnEndNs, world.nowNs());
                    then.run();
                });
            });
        }

        private void measure() {
            long nowNs = world.nowNs();
            idleNs += lock.idledNs(nowNs);
            if (nowNs - windowStartNs >= WINDOW_NS) {
                load = Math.max(0, 1 - (double) idleNs / (nowNs - windowStartNs));
                windowStartNs = nowNs;
                idleNs = 0;
            }
        }

        /** A helper that is in its turn sets the alarm afterwards. */
        private void sleep() {
            awake = false;
            if (!process.isRunnable()) {
                return;
            }
            long untilNs = lock.isLocked() ? Long.MAX_VALUE : wanted ? world.nowNs() : lock.dueNs();
            for (Member other : all) {
                if (!other.equals(this) && other.process.isRunnable()) {
                    untilNs = Math.min(untilNs, other.lock.helpAtNs(world.nowNs()));
                }
            }
            setAlarm(untilNs);
        }

        private void setAlarm(long atNs) {
            if (!awake && atNs < alarmNs) {
                alarmNs = atNs;
                world.after(Math.max(0, atNs - world.nowNs()) + SimProcess.TIMER_SLACK_NS, () -> {
                    if (alarmNs == atNs) {
                        wake();
                    }
                });
            }
        }
    }
}
