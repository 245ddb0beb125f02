package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A listener's sessions: with its server and its standby, and for a moment with the server that it has just left or the
 * standby that it is about to have.
 */
final class Lines {
    /** From this round trip on, a {@linkplain Warnings warning} can come too late for the last of a holder's frames that can be played. */
    private static final long FAR_RTT_NS = 160 * Timing.MS;

    static final int PLACES = 4;

    /** A server that was left for another may be ahead of it, so it plays on until the other has surely caught up. */
    private static final long OVERLAP_NS = 600 * Timing.MS;

    /** After this long without an answer from its standby, a listener asks its server for another. */
    private static final long STANDBY_SILENT_NS = 1500 * Timing.MS;

    /** A listener whom its server has asked for news reports a change of this much at once. */
    private static final int NEWS_MS = 25;

    /** After a standby and a spare have refused, the next would too, and is asked for only with the usual ping. */
    private static final int PROMPT_REFUSALS = 2;

    final Reports reports;
    final Signaller signaller;
    final Backups backups = new Backups();
    private final Gate gate;
    private @Nullable Line server;
    private @Nullable Line former;
    private @Nullable Line lapsed;
    private @Nullable Address left;
    private long formerUntilNs;
    private int askedRepeats;
    private int refusals; // by standbys, since one last had us
    private boolean onPanel;
    private boolean toldOnlyNews;
    private boolean ticketIgnored;
    private int reportedMs;

    Lines(Gate gate, Signaller signaller) {
        this.signaller = signaller;
        this.gate = gate;
        reports = new Reports(gate);
    }

    @Nullable
    Line server() {
        return server;
    }

    @Nullable
    Line standby() {
        return backups.standby();
    }

    @Nullable
    Line former() {
        return former;
    }

    @Nullable
    Line find(long session) {
        for (int place = 0; place < PLACES; place++) {
            Line line = at(place);
            if (line != null && line.id == session) {
                return line;
            }
        }
        return null;
    }

    /** One of the {@link #PLACES} for a line, the likeliest to send audio first. */
    @Nullable
    Line at(int place) {
        return place == 0 ? server : place == 1 ? standby() : place == 2 ? backups.next() : former;
    }

    /** When the server or the standby, if it is not this line, is next to play. 0 if neither is playing. */
    long promisedByAnotherNs(Line line, long nowNs) {
        return Math.max(
                promisedByNs(line == server ? null : server, nowNs),
                promisedByNs(line == standby() ? null : standby(), nowNs));
    }

    private static long promisedByNs(@Nullable Line line, long nowNs) {
        return line != null && line.heard.isPlaying(nowNs) && line.heard.isSound(nowNs) ? line.heard.promisedByNs() : 0;
    }

    /** Makes a line the server. */
    void sit(Line line, long nowNs) {
        if (server != null) {
            Line.hangUp(former);
            former = server;
            formerUntilNs = nowNs + OVERLAP_NS;
            backups.onFailed(server);
            left = server.address;
        }
        backups.onSeated(line);
        server = line;
        lapsed = null;
        onPanel = false;
        line.pingAfresh();
    }

    /** Forgets a line that its server has ended, or that no longer answers. */
    void drop(Line line) {
        if (line == server) {
            server = null;
        } else if (line == former) {
            former = null;
        } else {
            backups.drop(line);
            refusals = line.keys() == null ? refusals + 1 : 0;
            if (server != null && standby() == null && refusals <= PROMPT_REFUSALS) {
                server.pingSoon();
            }
        }
    }

    /** The last line that lapsed, once there is no other. Its server is the quickest way back after an outage. */
    @Nullable
    Line takeLapsed() {
        Line last = server == null && standby() == null ? lapsed : null;
        lapsed = last == null ? lapsed : null;
        return last;
    }

    /** Whether a standby has left the ticket unanswered since the last call. */
    boolean takeTicketIgnored() {
        boolean ignored = ticketIgnored;
        ticketIgnored = false;
        return ignored;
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

    /** Of the server, the standby and the spare, in that order. */
    List<Address> bestAddresses() {
        Line standby = standby();
        return Stream.of(
                        server == null ? null : server.address,
                        standby == null ? null : standby.address,
                        backups.spareAddress())
                .filter(Objects::nonNull)
                .distinct()
                .collect(Collectors.toList());
    }

    /** If its slow answers have begun a {@link Ration}, a prompt one from the standby ends that. */
    void onServerAnswered(boolean isOnPanel, long nowNs) {
        onPanel = isOnPanel;
        Line standby = standby();
        if (standby != null && standby.rttNs() < Jam.SLOW_NS && gate.jam.ration.waitNs(nowNs) > 0) {
            standby.pingSoon();
        }
    }

    /** Whether the server wants to hear at once what its audio has just shown. */
    boolean hasNews() {
        return onPanel && server != null && Math.abs(strainMs(server) - reportedMs) >= NEWS_MS + reportedMs / 8;
    }

    /** One server has seen us at a new address, so the other must be shown it too. A handshake cannot follow. */
    void onNewAddress(Line challenger) {
        Line dialled = backups.newest();
        if (challenger == server && dialled != null && dialled.keys() == null) {
            Line.hangUp(dialled);
            drop(dialled);
        }
        Line other = challenger == server ? standby() : server;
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

    /** The application has had the thread meanwhile. What was promised for that time may be waiting in the socket. */
    void onUnread(long sinceNs, long nowNs) {
        for (int place = 0; place < PLACES; place++) {
            Line line = at(place);
            if (line != null && line.heard.isSound(sinceNs) && !line.heard.isSound(nowNs)) {
                line.heard.excuseUntil(line.heard.promisedByNs() + nowNs - sinceNs, nowNs);
            }
        }
    }

    /** Before a goodbye. Nothing repeats it. */
    void flushSignals(long nowNs) {
        if (server != null && signaller.hasNewsFor(server)) {
            server.send(new Request.Ping(
                    nowNs, true, askedRepeats | Request.COMPACT, "", "", 0, null, signaller.forPing(server, nowNs)));
        }
    }

    void hangUpAll() {
        backups.hangUpAll();
        Line.hangUp(server);
        Line.hangUp(former);
        server = null;
        former = null;
    }

    /** Renews the leases, and returns when to call again. */
    long onTick(long nowNs) {
        // Until the new server has answered, the listener may be on the list by the former's claim alone.
        if (former != null && nowNs >= formerUntilNs && (server == null || server.unansweredNs(nowNs) == 0)) {
            Line.hangUp(former);
            former = null;
        }
        dropIfDead(backups.next(), nowNs);
        dropIfDead(standby(), nowNs);
        dropIfDead(server, nowNs);
        long dueNs = former == null || nowNs >= formerUntilNs ? Long.MAX_VALUE : formerUntilNs;
        int repeats = gate.repeats.lags();
        if (server != null) {
            dueNs = Math.min(dueNs, tendServer(server, repeats, nowNs));
        }
        dueNs = Math.min(dueNs, tendStandby(standby(), repeats, nowNs));
        return Math.min(dueNs, tendStandby(backups.next(), repeats, nowNs));
    }

    private long tendStandby(@Nullable Line line, int repeats, long nowNs) {
        if (line == null) {
            return Long.MAX_VALUE;
        }
        refusals = line.keys() == null ? refusals : 0;
        if (line.isPingDue(nowNs)) {
            String behind = server == null ? "" : server.server();
            int far = line.clock.bestRttNs() > FAR_RTT_NS ? Request.FAR : 0;
            line.ping(
                    new Request.Ping(nowNs, false, repeats | far | Request.COMPACT, behind, "", 0),
                    Line.Urgency.USUAL,
                    nowNs);
        }
        return line.onTick();
    }

    private long tendServer(Line line, int repeats, long nowNs) {
        Line newest = backups.newest();
        if (newest != null && newest.unansweredNs(nowNs) >= STANDBY_SILENT_NS + 2 * gate.jam.waitNs(nowNs)) {
            if (backups.onFailed(newest)) {
                ticketIgnored |= newest.hasSaidHello() && newest.keys() == null;
                line.pingSoon();
            }
            newest = null;
        }
        long signalsNs = signaller.onTick(line, nowNs);
        boolean wantsMore = Integer.bitCount(repeats) > Integer.bitCount(askedRepeats);
        boolean isOnlyNews = hasNews() && !wantsMore && (toldOnlyNews || !line.owesAnswer(nowNs));
        if (wantsMore || hasNews()) {
            line.pingAfresh();
        }
        if (line.isPingDue(nowNs)) {
            reportedMs = strainMs(line);
            askedRepeats = repeats;
            toldOnlyNews = isOnlyNews;
            String name = newest == null ? "" : newest.server();
            boolean covered = !line.heard.isSound(nowNs) && promisedByAnotherNs(line, nowNs) != 0;
            // News of a queue is not repeated into it. News of loss alone has to get through that loss.
            Line.Urgency urgency = covered || (isOnlyNews && reportedMs != Request.MOST_STRAIN_FROM_LOSS_MS)
                    ? Line.Urgency.LOW
                    : Line.Urgency.USUAL;
            line.ping(
                    new Request.Ping(
                            nowNs,
                            true,
                            repeats | Request.COMPACT,
                            name,
                            backups.failed(),
                            reportedMs,
                            reports.forPing(nowNs),
                            signaller.forPing(line, nowNs)),
                    urgency,
                    nowNs);
        }
        return Math.min(signalsNs, line.onTick());
    }

    private void dropIfDead(@Nullable Line line, long nowNs) {
        if (line != null && (line.hasLapsed(nowNs) || line.hasWaitedInVain(nowNs))) {
            Line.hangUp(line);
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
}
