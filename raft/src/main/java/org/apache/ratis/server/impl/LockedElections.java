package org.apache.ratis.server.impl;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.LeaderElection.ServerInterface;
import org.jspecify.annotations.Nullable;

/**
 * Has an election change the term, the vote and the role only under the server's lock, and only while that election is still
 * on. Ratis's election thread locks a wrapper of the server instead (RATIS-2761), so it races with incoming votes and appends.
 *
 * <p>Ratis also closes a candidate that its configuration does not list. A newcomer is one whenever a slow link keeps it waiting
 * for an election timeout, so a member that is still catching up goes back to following instead.
 */
public final class LockedElections extends RoleInfo {
    private static final Set<String> CHANGES = Set.of("initElection", "changeToLeader", "rejected");

    private final BooleanSupplier isCaughtUp;
    private volatile @Nullable Campaign current;

    private LockedElections(RaftServer.Division division, BooleanSupplier isCaughtUp) {
        super(division.getId());
        this.isCaughtUp = isCaughtUp;
    }

    /** Call it before the server starts. */
    public static void install(RaftServer.Division division, BooleanSupplier isCaughtUp) throws IOException {
        try {
            Field role = RaftServerImpl.class.getDeclaredField("role");
            role.setAccessible(true);
            role.set(division, new LockedElections(division, isCaughtUp));
        } catch (ReflectiveOperationException e) {
            throw new IOException("this version of Ratis cannot be made to lock its elections", e);
        }
    }

    /** Ratis holds the server's lock when it calls this. */
    @Override
    void startLeaderElection(RaftServerImpl server, boolean force) {
        Campaign campaign = new Campaign(server);
        current = campaign;
        campaign.start(force);
    }

    @Override
    CompletableFuture<Void> shutdownLeaderElection() {
        Campaign ended = current;
        current = null;
        LeaderElection election = ended == null ? null : ended.election;
        return election == null ? CompletableFuture.completedFuture(null) : election.shutdown();
    }

    /** Stands between one election and the server. */
    private final class Campaign implements InvocationHandler {
        private final RaftServerImpl server;
        private final ServerInterface unlocked;
        private volatile @Nullable LeaderElection election;

        Campaign(RaftServerImpl server) {
            this.server = server;
            unlocked = ServerInterface.get(server);
        }

        void start(boolean force) {
            var locked = (ServerInterface) Proxy.newProxyInstance(
                    ServerInterface.class.getClassLoader(), new Class<?>[] {ServerInterface.class}, this);
            LeaderElection begun = LeaderElection.newInstance(locked, force);
            election = begun;
            begun.start();
        }

        @Override
        public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
            try {
                if (method.getName().equals("shutdown") && !isCaughtUp.getAsBoolean()) {
                    followAgain();
                    return null;
                }
                if (!CHANGES.contains(method.getName())) {
                    return method.invoke(unlocked, arguments);
                }
                synchronized (server) {
                    if (!equals(current)) {
                        throw new CancellationException("the election is over");
                    }
                    return method.invoke(unlocked, arguments);
                }
            } catch (InvocationTargetException e) {
                throw e.getTargetException();
            }
        }

        private void followAgain() throws IOException {
            synchronized (server) {
                if (equals(current)) {
                    var _ = server.changeToFollowerAndPersistMetadata(
                            unlocked.getCurrentTerm(), false, "not yet a member");
                }
            }
        }
    }
}
