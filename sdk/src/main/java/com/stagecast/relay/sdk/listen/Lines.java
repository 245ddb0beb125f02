package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.time.Jitter;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/** A listener's sessions: with its server, with its standby, and for a moment with the server that it has just left. */
final class Lines {
    /** A server that was left for another may be ahead of it, so it plays on until the other has surely caught up. */
    private static final long OVERLAP_NS = 600 * Timing.MS;

    private static final long STANDBY_DEAD_AFTER_NS = 1500 * Timing.MS;
    private static final long ASK_FOR_STANDBY_NS = 500 * Timing.MS;

    private final Env env;
    private final Gate gate;
    private @Nullable Line server;
    private @Nullable Line standby;
    private @Nullable Line former;
    private long formerUntilNs;
    private String failed = "";
    private boolean askedForRepeats;

    Lines(Env env, Gate gate) {
        this.env = env;
        this.gate = gate;
    }

    @Nullable
    Line server() {
        return server;
    }

    @Nullable
    Line standby() {
        return standby;
    }

    @Nullable
    Line former() {
        return former;
    }

    @Nullable
    Line find(long session) {
        if (server != null && server.id == session) {
            return server;
        } else if (standby != null && standby.id == session) {
            return standby;
        }
        return former != null && former.id == session ? former : null;
    }

    /** When the server or the standby, whichever this line is not, is next to play. 0 if it is not playing. */
    long promisedByAnotherNs(Line line, long nowNs) {
        Line other = line == server ? standby : server;
        return other != null && other.isPlaying(nowNs) && other.isSound(nowNs) ? other.promisedByNs() : 0;
    }

    /** Makes a line the server. The listener has no standby until that names one. */
    void sit(Line line, long nowNs) {
        if (server != null) {
            hangUp(former);
            former = server;
            formerUntilNs = nowNs + OVERLAP_NS;
            failed = server.server();
        }
        if (standby == line) {
            line.onTakeOver();
        } else {
            hangUp(standby);
        }
        standby = null;
        server = line;
        line.pingAfresh();
    }

    void standBy(@Nullable Line line) {
        hangUp(standby);
        standby = line;
    }

    /** Forgets a line that its server has ended, or that no longer answers. */
    void drop(Line line, long nowNs) {
        if (line == server) {
            server = null;
        } else if (line == former) {
            former = null;
        } else if (line == standby) {
            standby = null;
            failed = line.server();
            if (server != null) {
                server.pingBy(nowNs + Jitter.below(env, ASK_FOR_STANDBY_NS));
            }
        }
    }

    /** One server has seen us at a new address, so the other must be shown it too. */
    void onNewAddress(Line challenger) {
        Line other = challenger == server ? standby : server;
        if (other != null) {
            other.pingBy(0);
        }
    }

    /** Voids what is known of every server's clock, and asks again. */
    void onSleep(long nowNs) {
        for (Line line : new Line[] {server, standby, former}) {
            if (line != null) {
                line.clock.forget(nowNs);
                line.pingAfresh();
            }
        }
    }

    void hangUpAll() {
        hangUp(server);
        hangUp(standby);
        hangUp(former);
        server = null;
        standby = null;
        former = null;
    }

    /** Renews the leases, and returns when to call again. */
    long onTick(long nowNs) {
        boolean wantsRepeats = gate.wantsRepeats(nowNs);
        long deadAfterNs = (gate.isLossy(nowNs) ? 3 : 1) * STANDBY_DEAD_AFTER_NS + 2 * gate.jam.waitNs(nowNs);
        if (former != null && nowNs >= formerUntilNs) {
            hangUp(former);
            former = null;
        }
        if (standby != null && (standby.hasWaitedInVain(nowNs) || standby.unansweredNs(nowNs) >= deadAfterNs)) {
            hangUp(standby);
            drop(standby, nowNs);
        }
        if (server != null && nowNs - server.heardNs() >= Request.LEASE_MS * Timing.MS) {
            drop(server, nowNs);
        }
        if (server != null && wantsRepeats != askedForRepeats) {
            askedForRepeats = wantsRepeats;
            server.pingAfresh();
        }
        long dueNs = former == null ? Long.MAX_VALUE : formerUntilNs;
        if (server != null) {
            if (server.isPingDue(nowNs)) {
                String name = standby == null ? "" : standby.server();
                boolean covered = promisedByAnotherNs(server, nowNs) != 0 && !gate.isLossy(nowNs);
                server.ping(
                        new Request.Ping(
                                nowNs, true, wantsRepeats, name, failed, queuedMs(server, nowNs), server.missed()),
                        !covered,
                        nowNs);
            }
            dueNs = Math.min(dueNs, server.onTick());
        }
        if (standby != null) {
            if (standby.isPingDue(nowNs)) {
                standby.ping(new Request.Ping(nowNs, false, wantsRepeats, "", "", 0, 0), true, nowNs);
            }
            dueNs = Math.min(dueNs, standby.onTick());
        }
        return dueNs;
    }

    /** One who joined during a jam has never seen the path any quicker, but knows that it is too slow. */
    private int queuedMs(Line line, long nowNs) {
        return Math.max(line.queue.ms(), gate.jam.isOn(nowNs) ? (int) (Jam.SLOW_NS / Timing.MS) : 0);
    }

    private static void hangUp(@Nullable Line line) {
        if (line != null) {
            line.send(new Request.Leave());
        }
    }
}
