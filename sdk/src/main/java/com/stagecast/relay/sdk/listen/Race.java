package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Dials the servers of one ranked list. The best is probed alone. If it refuses, or is silent for a short wait, all the
 * others are probed at once, so any number of dead servers cost that one wait. The first to make an offer gets the hello, and the
 * others are dropped: two hellos would be two joins, and the later would replace the earlier.
 */
final class Race {
    /** Over two seconds of probes. */
    private static final int MOST_SILENT = 12;

    private final Owner owner;
    private final List<Address> waiting = new ArrayList<>();
    private final List<Line> running = new ArrayList<>(1);
    private final List<Line> silent = new ArrayList<>(0); // probes that were given up, the oldest first
    private final Map<Address, Long> barredUntilNs = new HashMap<>();
    private long shortWaitNs;
    private long restingSinceNs;

    /** The search that the race is for. */
    interface Owner {
        Line dial(Address server);

        /** When a server's silence has lasted too long. */
        long giveUpNs(Line line);

        /** A server has been given up for its silence. */
        void onSilent(Line line);

        /** A server is busy for the second time, or the last has no seat. */
        void onOverloaded();
    }

    Race(Owner owner) {
        this.owner = owner;
    }

    /** Replaces the list. Probes that are under way go on, since an offer that is only late is as good as any. */
    void enter(List<Address> servers, long newShortWaitNs, long nowNs) {
        shortWaitNs = newShortWaitNs;
        barredUntilNs.values().removeIf(untilNs -> untilNs <= nowNs);
        waiting.clear();
        waiting.addAll(servers);
        waiting.removeAll(barredUntilNs.keySet());
        running.forEach(line -> waiting.remove(line.address));
        startNext();
    }

    /** Keeps away from a server for as long as it has asked. */
    void bar(Address server, long untilNs) {
        barredUntilNs.put(server, untilNs);
    }

    /** How long to rest before trying again, if all of these servers have asked to be left alone. */
    long restNs(List<Address> servers, long nowNs) {
        long restNs = servers.isEmpty() ? 0 : Budgets.LONGEST_REST_NS;
        for (Address server : servers) {
            restNs = Math.min(restNs, barredUntilNs.getOrDefault(server, nowNs) - nowNs);
        }
        return restNs;
    }

    boolean isOver() {
        return running.isEmpty() && waiting.isEmpty();
    }

    /** Whether every server has been probed, and has been silent for the short wait. */
    boolean isStalled(long nowNs) {
        return waiting.isEmpty() && !running.isEmpty() && nowNs >= overdueNs();
    }

    /** The one server that has been sent a hello. */
    @Nullable
    Line greeted() {
        return !running.isEmpty() && running.get(0).hasSaidHello() ? running.get(0) : null;
    }

    @Nullable
    Line find(long session) {
        for (Line line : running) {
            if (line.id == session) {
                return line;
            }
        }
        return null;
    }

    /**
     * Goes on with a probe that was given up, since its offer has come after all. Otherwise a client whose answers all take
     * longer than its patience would never get in. Null if there is none, or another server has been sent a hello.
     */
    @Nullable
    Line takeBack(long session) {
        for (Line line : silent) {
            if (line.id == session && greeted() == null) {
                silent.remove(line);
                running.add(line);
                return line;
            }
        }
        return null;
    }

    /** Takes an {@code OFFER} or a {@code BUSY} for one of its lines. */
    void onHandshake(Line line, int type, Reader in, long nowNs) {
        int busyBefore = line.busyAnswers();
        line.onHandshake(type, in);
        if (line.hasSaidHello() && running.size() > 1) {
            for (Line other : new ArrayList<>(running)) {
                if (other != line) {
                    drop(other);
                    if (other.busyAnswers() == 0 && nowNs < other.dialedNs + shortWaitNs) {
                        waiting.add(other.address);
                    }
                }
            }
        }
        if (line.busyAnswers() > busyBefore) {
            restingSinceNs = nowNs;
            if (busyBefore > 0) {
                owner.onOverloaded();
            }
        }
    }

    /** The line has been welcomed or refused, so it needs no goodbye. */
    void remove(Line line) {
        running.remove(line);
    }

    /** Hangs up, and forgets the list. */
    void stop() {
        waiting.clear();
        silent.clear();
        while (!running.isEmpty()) {
            drop(running.get(0));
        }
    }

    /** Returns when to call again. */
    long onTick(long nowNs) {
        for (int i = running.size() - 1; i >= 0; i = Math.min(i, running.size()) - 1) {
            review(running.get(i), nowNs);
        }
        if (nowNs >= overdueNs()) {
            while (!waiting.isEmpty()) {
                startNext();
            }
        }
        long dueNs = overdueNs() > nowNs ? overdueNs() : Long.MAX_VALUE;
        for (Line line : running) {
            dueNs = Math.min(Math.min(dueNs, line.onTick()), Math.min(restEndsNs(line), owner.giveUpNs(line)));
        }
        return dueNs;
    }

    private void review(Line line, long nowNs) {
        if (line.isSentAway()) {
            drop(line);
            if (isOver()) {
                owner.onOverloaded();
            } else if (line.hasSaidHello()) {
                waiting.clear(); // The server has filled since its offer, and by now the door knows better.
            }
        } else if (line.hasWaitedInVain(nowNs) || nowNs >= restEndsNs(line)) {
            drop(line);
            waiting.clear(); // by now the door knows better
        } else if (nowNs >= owner.giveUpNs(line)) {
            drop(line);
            if (!line.hasSaidHello()) {
                silent.subList(0, Math.max(0, silent.size() + 1 - MOST_SILENT)).clear();
                silent.add(line);
            }
            owner.onSilent(line);
        }
    }

    private void startNext() {
        if (!waiting.isEmpty()) {
            running.add(owner.dial(waiting.remove(0)));
        }
    }

    private void drop(Line line) {
        running.remove(line);
        Line.hangUp(line);
        if (line.busyAnswers() > 0) {
            bar(line.address, line.busyUntilNs());
        }
    }

    private long restEndsNs(Line line) {
        long endsNs = restingSinceNs + Budgets.LONGEST_REST_NS;
        return line.busyUntilNs() > endsNs && !line.isQueued() ? endsNs : Long.MAX_VALUE;
    }

    /** When all the probes will have gone unanswered for the short wait. Never, if one has had an answer. */
    private long overdueNs() {
        long atNs = Long.MIN_VALUE;
        for (Line line : running) {
            boolean answered = line.hasSaidHello() || line.busyAnswers() > 0;
            atNs = Math.max(atNs, answered ? Long.MAX_VALUE : line.dialedNs + shortWaitNs);
        }
        return atNs;
    }
}
