package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A listener's sessions: with its server and its standby, and for a moment with the server that it has just left or the
 * standby that it is about to have.
 */
final class Lines {
    static final int PLACES = 4;

    /** A server that was left for another may be ahead of it, so it plays on until the other has surely caught up. */
    private static final long OVERLAP_NS = 600 * Timing.MS;

    /** After this long without an answer from its standby, a listener asks its server for another. */
    private static final long STANDBY_SILENT_NS = 1500 * Timing.MS;

    /** A member of the server's panel reports a change of this much at once. */
    private static final int NEWS_MS = 25;

    final Reports reports;
    private final Gate gate;
    private @Nullable Line server;
    private @Nullable Line standby;
    private @Nullable Line nextStandby;
    private Reply.@Nullable Neighbour spare;
    private boolean nextIsSpare;
    private long nextReadyNs;
    private long spareTriedNs;
    private @Nullable Line former;
    private @Nullable Line lapsed;
    private @Nullable Address left;
    private long formerUntilNs;
    private String failed = "";
    private int askedRepeats;
    private boolean onPanel;
    private int reportedMs;

    Lines(Gate gate) {
        this.gate = gate;
        reports = new Reports(gate);
    }

    @Nullable
    Line server() {
        return server;
    }

    @Nullable
    Line standby() {
        return standby;
    }

    /** The standby that is being dialled, or else the one that there is. */
    @Nullable
    Line newestStandby() {
        return nextStandby != null && !nextIsSpare ? nextStandby : standby;
    }

    @Nullable
    Line nextStandby() {
        return nextStandby;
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
        } else if (nextStandby != null && nextStandby.id == session) {
            return nextStandby;
        }
        return former != null && former.id == session ? former : null;
    }

    /** One of the {@link #PLACES} for a line, the likeliest to send audio first. */
    @Nullable
    Line at(int place) {
        return place == 0 ? server : place == 1 ? standby : place == 2 ? nextStandby : former;
    }

    /** When the server or the standby, whichever this line is not, is next to play. 0 if it is not playing. */
    long promisedByAnotherNs(Line line, long nowNs) {
        Line other = line == server ? standby : server;
        return other != null && other.heard.isPlaying(nowNs) && other.heard.isSound(nowNs)
                ? other.heard.promisedByNs()
                : 0;
    }

    /** Makes a line the server. If it was the standby, the next takes its place. */
    void sit(Line line, long nowNs) {
        if (server != null) {
            hangUp(former);
            former = server;
            formerUntilNs = nowNs + OVERLAP_NS;
            failed = server.server();
            left = server.address;
        }
        if (standby != line) {
            hangUp(standby);
            hangUp(nextStandby);
            nextStandby = null;
            spare = null;
        }
        standby = nextStandby;
        nextStandby = null;
        if (standby != null) {
            spare = nextIsSpare ? null : spare;
            standby.pingAfresh(); // it stands by for another server now
        }
        server = line;
        lapsed = null;
        onPanel = false;
        line.pingAfresh();
    }

    /** Takes a line that has been dialled, or has answered. The standby that there is stays until {@link #settle} says. */
    void standBy(Line line, boolean isSpare, long nowNs) {
        failed = line.keys() != null ? "" : failed;
        if (line == standby) {
            return;
        } else if (line != nextStandby) {
            hangUp(nextStandby);
            nextStandby = line;
            nextIsSpare = isSpare;
        }
        nextReadyNs = line.keys() != null ? nowNs : Long.MAX_VALUE;
        // One server keeps only one session.
        if (standby == null
                || (!nextIsSpare && (standby.keys() == null || standby.server().equals(line.server())))) {
            promote();
        }
    }

    /**
     * Lets the next standby replace one that is not playing. While the server is silent, both are asked and the first to
     * play stays. A spare that was dialled for nothing is left.
     */
    void settle(boolean hearsServer, long nowNs) {
        if (nextStandby == null || standby == null || standby.heard.isSound(nowNs)) {
            return;
        }
        boolean plays = nextStandby.heard.isSound(nowNs);
        if (!hearsServer && !plays && nowNs - Timing.MAX_AGE_NS < nextReadyNs) {
            nextStandby.hurry(nowNs);
        } else if (nextStandby.keys() == null) {
            return;
        } else if (nextIsSpare && hearsServer && !nextStandby.isUnasked() && !standby.isInDoubt(nowNs)) {
            hangUp(nextStandby);
            nextStandby = null;
        } else {
            promote();
        }
    }

    private void promote() {
        if (nextIsSpare && standby != null) {
            failed = standby.server();
            spare = null;
        }
        hangUp(standby);
        standby = nextStandby;
        nextStandby = null;
    }

    boolean isTryingSpare() {
        return nextStandby != null && nextIsSpare;
    }

    void setSpare(Reply.@Nullable Neighbour named) {
        spare = named;
    }

    /**
     * When to dial the spare: at once without a standby, and otherwise as late in a silence as its audio can still come
     * in time.
     */
    long spareAtNs(long nowNs) {
        if (spare == null || server == null || isTryingSpare() || spare.name().equals(server.server())) {
            return Long.MAX_VALUE;
        } else if (standby == null) {
            return 0;
        }
        long atNs = lastToPlay(server).heard.lastChanceNs();
        boolean isNew = !spare.name().equals(standby.server());
        return isNew && !gate.jam.isOn(nowNs) && atNs > spareTriedNs ? atNs : Long.MAX_VALUE;
    }

    /** It is tried once in a silence, and stays the spare until it is the standby. */
    Reply.@Nullable Neighbour trySpare(long nowNs) {
        Reply.Neighbour tried = spare;
        spare = standby == null ? null : spare;
        spareTriedNs = nowNs;
        return tried;
    }

    /**
     * The server whose absence is to start a spare, or none if it is to play at once. On an unsteady link a silence is
     * usually the link's, and the standby has been asked already.
     */
    String behindForSpare(Line seated, long nowNs) {
        Line last = lastToPlay(seated);
        return standby == null || (last.heard.isUnsteady() && !standby.isInDoubt(nowNs)) ? last.server() : "";
    }

    private Line lastToPlay(Line seated) {
        return standby != null && standby.heard.lastChanceNs() > seated.heard.lastChanceNs() ? standby : seated;
    }

    /** Forgets a line that its server has ended, or that no longer answers. */
    void drop(Line line) {
        if (line == server) {
            server = null;
        } else if (line == former) {
            former = null;
        } else if (line == nextStandby) {
            nextStandby = null;
        } else if (line == standby) {
            standby = nextStandby;
            nextStandby = null;
            failed = line.server();
            if (server != null && standby == null) {
                server.pingSoon();
            }
        }
    }

    /** The last line that lapsed, once there is no other. Its server is the quickest way back after an outage. */
    @Nullable
    Line takeLapsed() {
        Line last = server == null && standby == null ? lapsed : null;
        lapsed = last == null ? lapsed : null;
        return last;
    }

    /** Of the servers that the listener has, and the one that it left last. */
    List<Address> addresses() {
        List<Address> all = new ArrayList<>();
        forEach(line -> all.add(line.address));
        if (left != null) {
            all.add(left);
        }
        return all;
    }

    void setOnPanel(boolean isOnPanel) {
        onPanel = isOnPanel;
    }

    /** Whether the server wants to hear at once what its audio has just shown. */
    boolean hasNews() {
        return onPanel && server != null && Math.abs(strainMs(server) - reportedMs) >= NEWS_MS + reportedMs / 8;
    }

    /** One server has seen us at a new address, so the other must be shown it too. */
    void onNewAddress(Line challenger) {
        Line other = challenger == server ? standby : server;
        if (other != null) {
            other.pingSoon();
        }
    }

    /** Voids what is known of every server's clock, and asks again. */
    void onSleep(long nowNs) {
        forEach(line -> {
            line.clock.forget(nowNs);
            line.pingAfresh();
        });
    }

    void hangUpAll() {
        forEach(Lines::hangUp);
        server = null;
        standby = null;
        nextStandby = null;
        former = null;
    }

    /** Renews the leases, and returns when to call again. */
    long onTick(long nowNs) {
        if (former != null && nowNs >= formerUntilNs) {
            hangUp(former);
            former = null;
        }
        dropIfDead(nextStandby, nowNs);
        dropIfDead(standby, nowNs);
        dropIfDead(server, nowNs);
        long dueNs = former == null ? Long.MAX_VALUE : formerUntilNs;
        int repeats = gate.repeats.lags();
        if (server != null) {
            dueNs = Math.min(dueNs, tendServer(server, repeats, nowNs));
        }
        if (standby != null) {
            if (standby.isPingDue(nowNs)) {
                String behind = server == null ? "" : server.server();
                standby.ping(new Request.Ping(nowNs, false, repeats, behind, "", 0), Line.Urgency.USUAL, nowNs);
            }
            dueNs = Math.min(dueNs, standby.onTick());
        }
        return nextStandby == null ? dueNs : Math.min(dueNs, nextStandby.onTick());
    }

    private long tendServer(Line line, int repeats, long nowNs) {
        Line newest = newestStandby();
        if (newest != null && newest.unansweredNs(nowNs) >= STANDBY_SILENT_NS + 2 * gate.jam.waitNs(nowNs)) {
            if (!failed.equals(newest.server())) {
                failed = newest.server();
                line.pingSoon();
            }
            newest = null;
        }
        boolean wantsMore = Integer.bitCount(repeats) > Integer.bitCount(askedRepeats);
        if (wantsMore || hasNews()) {
            line.pingAfresh();
        }
        if (line.isPingDue(nowNs)) {
            reportedMs = strainMs(line);
            askedRepeats = repeats;
            String name = newest == null ? "" : newest.server();
            boolean covered = !line.heard.isSound(nowNs) && promisedByAnotherNs(line, nowNs) != 0;
            Line.Urgency urgency = onPanel && line.heard.isLosing() && line.heard.isPlaying(nowNs)
                    ? Line.Urgency.NEWS
                    : covered ? Line.Urgency.COVERED : Line.Urgency.USUAL;
            line.ping(
                    new Request.Ping(nowNs, true, repeats, name, failed, reportedMs, reports.forPing(nowNs)),
                    urgency,
                    nowNs);
        }
        return line.onTick();
    }

    private void dropIfDead(@Nullable Line line, long nowNs) {
        if (line != null && (line.hasLapsed(nowNs) || line.hasWaitedInVain(nowNs))) {
            hangUp(line);
            lapsed = line == server || server == null ? line : lapsed;
            drop(line);
        }
    }

    /** One who joined during a jam has never seen the path any quicker, but knows that it is too slow. */
    private int strainMs(Line line) {
        return Math.max(line.heard.strainMs(), gate.isJammed() ? (int) (Jam.SLOW_NS / Timing.MS) : 0);
    }

    private void forEach(Consumer<Line> action) {
        for (int place = 0; place < PLACES; place++) {
            Line line = at(place);
            if (line != null) {
                action.accept(line);
            }
        }
    }

    private static void hangUp(@Nullable Line line) {
        if (line != null) {
            line.send(new Request.Leave());
        }
    }
}
