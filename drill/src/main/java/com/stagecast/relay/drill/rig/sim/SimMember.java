package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.level.TooOldException;
import com.stagecast.relay.core.log.Fellows;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.log.ReplicatedLog.Outcome;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.drill.fault.Fleet.DiskAction;
import com.stagecast.relay.drill.rig.sim.seam.Log;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.World;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One member of a {@link SimGroup}: its disk, and what its present life believes. */
final class SimMember {
    private static final long GIVE_UP_ON_LEADER_NS = Timing.SECOND;
    private static final int MAX_IN_FLIGHT = 1024;
    private static final Disk EMPTY = new Disk(0, new byte[0]);

    private final World world;
    private final SimGroup group;
    private final Node node;
    private Disk disk = EMPTY;
    private Disk copy = EMPTY;
    private int stored;
    private boolean votes;
    private @Nullable Life life;
    private boolean namesHistory;

    /** A snapshot, and how many entries went into it. */
    private record Disk(int index, byte[] snapshot) {}

    /** A command that awaits its outcome. */
    static final class Submission {
        final byte[] command;
        final Consumer<Outcome> done;

        /** Its place in the log, once it is committed. */
        int index = -1;

        Submission(byte[] command, Consumer<Outcome> done) {
            this.command = command;
            this.done = done;
        }
    }

    SimMember(World world, SimGroup group, Node node) {
        this.world = world;
        this.group = group;
        this.node = node;
    }

    Node node() {
        return node;
    }

    SimGroup group() {
        return group;
    }

    int stored() {
        return stored;
    }

    /** A member cannot tell whether its disk is old, so it has no vote until it has heard a leader or everybody. */
    boolean votes() {
        return votes;
    }

    /** Whether it has left the group because its build lacks a level. */
    boolean isAway() {
        return life != null && (life.isAside || life.unreadableLevel > 0);
    }

    void regainVote() {
        votes = true;
    }

    void nameHistory() {
        namesHistory = true;
    }

    /** @param aheadNs how far the thread is ahead of the world, which must not learn of a command before its time */
    ReplicatedLog open(Env env, ReplicatedState state, LongSupplier aheadNs) {
        Life born = new Life(env, state, aheadNs);
        Disk found = disk;
        env.post(() -> born.restore(found));
        life = born;
        return born;
    }

    void die() {
        life = null;
        votes = false;
        group.resign(this);
    }

    void disk(DiskAction action) {
        switch (action) {
            case COPY -> copy = disk;
            case ROLL_BACK, WIPE -> {
                disk = action == DiskAction.WIPE ? EMPTY : copy;
                stored = disk.index;
            }
            case LOSE_UNSYNCED -> {} // An entry counts as stored only once it is synced.
        }
    }

    void install(int index, byte[] snapshot) {
        disk = copy = new Disk(index, snapshot);
        stored = index;
    }

    /** The leader's heartbeat, with how much is committed. */
    void hear(SimMember leader, int committed, long afterNs) {
        stored = committed;
        votes = true;
        Life current = life;
        if (current == null) {
            return;
        }
        current.heardNs = world.nowNs();
        if (current.applied < committed || current.leader != leader) {
            Disk offered = leader.disk;
            world.after(afterNs, () -> current.env.post(() -> current.follow(leader, committed, offered)));
        }
    }

    /** Starts a new term, in which nothing of an earlier one is answered. */
    void abandon() {
        Life current = life;
        if (current != null) {
            current.leader = null;
            current.giveUp();
        }
    }

    void checkTimeout() {
        if (life != null && life.leader != null && world.nowNs() - life.heardNs > GIVE_UP_ON_LEADER_NS) {
            group.resign(this);
            abandon();
        }
    }

    private final class Life implements ReplicatedLog, Fellows {
        private final Env env;
        private final ReplicatedState state;
        private final LongSupplier aheadNs;
        private final Deque<Submission> waiting = new ArrayDeque<>();
        private @Nullable SimMember leader;
        private Supplier<byte[]> report = () -> new byte[0];
        private long heardNs;
        private int applied;
        private int snapshotAt;
        private boolean isAside;
        private int unreadableLevel;

        Life(Env env, ReplicatedState state, LongSupplier aheadNs) {
            this.aheadNs = aheadNs;
            this.env = env;
            this.state = state;
            planSnapshot();
        }

        @Override
        public void submit(byte[] command, Consumer<Outcome> done) {
            if (!isLeader() || waiting.size() >= MAX_IN_FLIGHT) {
                env.post(() -> done.accept(new Outcome.Refused()));
                return;
            }
            Submission submission = new Submission(command.clone(), done);
            waiting.add(submission);
            if (aheadNs.getAsLong() == 0) {
                group.propose(SimMember.this, submission);
            } else {
                world.after(aheadNs.getAsLong(), () -> {
                    if (life == this && waiting.contains(submission)) {
                        group.propose(SimMember.this, submission);
                    }
                });
            }
        }

        /**
         * A real member names its history in each ping, which undoes what a flood or a bad build has made up in its name. Nothing restores a
         * simulated group, so no other member has anything to say.
         */
        @Override
        public long historyStart() {
            return namesHistory ? 0 : NO_HISTORY;
        }

        @Override
        public boolean isLeader() {
            return leader == SimMember.this;
        }

        @Override
        public @Nullable String leader() {
            return leader == null ? null : leader.node.name();
        }

        @Override
        public void standAside(boolean aside) {
            if (aside && !isAside) {
                leave();
            }
            isAside = aside;
        }

        @Override
        public int unreadableLevel() {
            return unreadableLevel;
        }

        private void leave() {
            group.resign(SimMember.this);
            abandon();
        }

        private void stopAt(int level) {
            unreadableLevel = level;
            leave();
        }

        @Override
        public Fellows fellows() {
            return this;
        }

        @Override
        public void answerWith(Supplier<byte[]> newReport) {
            report = newReport;
        }

        @Override
        public void poll(BiConsumer<String, byte[]> onReport) {
            group.toFellows(SimMember.this, (fellow, backNs) -> {
                Life asked = fellow.life;
                if (asked != null) {
                    asked.env.post(() -> {
                        byte[] answer = asked.report.get();
                        world.after(backNs, () -> env.post(() -> onReport.accept(fellow.node.name(), answer)));
                    });
                }
            });
        }

        @Override
        public void handOver(List<String> heirs) {
            group.handOver(SimMember.this, heirs);
        }

        void follow(SimMember newLeader, int committed, Disk offered) {
            if (newLeader != SimMember.this) {
                giveUp();
                if (offered.index > applied + 2) {
                    restore(offered);
                    disk = offered;
                }
            }
            try {
                while (applied < committed && !isAway()) {
                    applyNext();
                }
            } catch (TooOldException e) {
                stopAt(e.level());
            } catch (Log.TooOld e) {
                stopAt(e.level);
            }
            leader = isAway() ? null : newLeader;
        }

        private void applyNext() {
            int index = applied++;
            byte[] result = state.apply(group.entry(index));
            group.check(node, index, result);
            group.checkState(node, index, state);
            if (applied >= snapshotAt) {
                takeSnapshot();
            }
            if (!waiting.isEmpty() && waiting.element().index == index) {
                waiting.remove().done.accept(new Outcome.Applied(result));
            }
        }

        void giveUp() {
            while (!waiting.isEmpty()) {
                Submission lost = waiting.remove();
                env.post(() -> lost.done.accept(new Outcome.Unknown()));
            }
        }

        /** It is written out later, as another thread would, which shows up a snapshot that shares live state. */
        private void takeSnapshot() {
            ReplicatedState.Snapshot snapshot = state.snapshot();
            int index = applied;
            planSnapshot();
            world.after(world.random().nextLong(200 * Timing.MS), () -> {
                if (life == this && index > disk.index) {
                    disk = new Disk(index, Snapshots.bytesOf(snapshot));
                }
            });
        }

        /** Far more often than in production, so that short runs restore from snapshots too. */
        private void planSnapshot() {
            snapshotAt = applied + 1 + world.random().nextInt(12 + applied / 2);
        }

        void restore(Disk from) {
            if (from.index > applied && unreadableLevel == 0) {
                try {
                    Snapshots.restore(state, from.snapshot);
                } catch (TooOldException e) {
                    stopAt(e.level());
                } catch (Log.TooOld e) {
                    stopAt(e.level);
                }
                applied = from.index;
            }
        }
    }
}
