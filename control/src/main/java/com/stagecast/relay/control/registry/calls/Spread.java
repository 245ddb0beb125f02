package com.stagecast.relay.control.registry.calls;

import com.stagecast.relay.control.registry.watch.BrokerWatch;
import com.stagecast.relay.control.registry.watch.Voters;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.protocol.wire.Lane;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Holds the answer to a change of a room until the change has left the registry. Before that, losing the registry would
 * leave a new holder unheard, or a new room unknown.
 *
 * <p>It has left once enough of either lane's voters have it, since their votes then tell the brokers. It has also left once
 * the room's brokers have it, since they tell the cells. So no call waits for one dead broker or cell.
 */
public final class Spread {
    private final Catalog catalog;
    private final Voters voters;
    private final BrokerWatch brokers;
    private final Queue<Waiter> waiters = new ArrayDeque<>();

    private record Waiter(Room room, long version, long deadlineNs, Runnable done) {}

    public Spread(Catalog catalog, Voters voters, BrokerWatch brokers) {
        this.catalog = catalog;
        this.voters = voters;
        this.brokers = brokers;
    }

    /** Calls back once this version of the catalog has left the registry, and gives up at the deadline. */
    void await(Room room, long version, long deadlineNs, Runnable done) {
        waiters.add(new Waiter(room, version, deadlineNs, done));
    }

    /** The version that enough of either lane's voters have. */
    long knownToCells() {
        return Math.max(knownTo(Lane.A), knownTo(Lane.B));
    }

    private long knownTo(Lane lane) {
        return catalog.voters(lane).isEmpty() ? 0 : voters.blockedBelow(lane);
    }

    void onProgress() {
        long knownToCells = waiters.isEmpty() ? 0 : knownToCells();
        while (!waiters.isEmpty() && waiters.element().version() <= knownToCells) {
            waiters.remove().done().run();
        }
    }

    /** The brokers' word comes with their pings, so as a rule the cells' is first. */
    void check(long now) {
        waiters.removeIf(waiter -> {
            boolean hasLeft = isKnownToBrokers(waiter);
            if (hasLeft) {
                waiter.done().run();
            }
            return hasLeft || now >= waiter.deadlineNs();
        });
    }

    private boolean isKnownToBrokers(Waiter waiter) {
        boolean hasBroker = false;
        for (Lane lane : Lane.values()) {
            Node broker = catalog.broker(waiter.room(), lane);
            if (broker != null && !brokers.hasReached(broker.name(), waiter.version())) {
                return false;
            }
            hasBroker |= broker != null;
        }
        return hasBroker;
    }
}
