package com.stagecast.relay.raft;

import static com.stagecast.relay.raft.Internals.field;

import java.io.IOException;
import java.lang.reflect.Method;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.LockedElections;
import org.apache.ratis.util.LifeCycle;

/**
 * Ratis keeps a member out of elections until a leader has called it, unless both the old and the new list of members have
 * it. So a change of members that has lost its leader could never end. Raft itself counts such a member's vote, and the gate
 * says when it may be cast. Ratis has no call for this, so it does what a leader's first append would.
 */
final class Enfranchisement {
    private Enfranchisement() {}

    static void grant(RaftServer.Division division) throws IOException {
        if (division.getInfo().getLifeCycleState() != LifeCycle.State.STARTING) {
            return;
        }
        try {
            Object role = field(division, "role");
            Method follow = LockedElections.class
                    .getSuperclass()
                    .getDeclaredMethod("startFollowerState", division.getClass(), Object.class);
            follow.setAccessible(true);
            synchronized (division) {
                LifeCycle life = (LifeCycle) field(division, "lifeCycle");
                if (life.compareAndTransition(LifeCycle.State.STARTING, LifeCycle.State.RUNNING)) {
                    follow.invoke(role, division, "a change of members has no leader");
                }
            }
        } catch (ReflectiveOperationException e) {
            throw new IOException("this version of Ratis cannot be made to vote", e);
        }
    }
}
