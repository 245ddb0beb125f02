package com.stagecast.relay.media.voice.shard;

import com.stagecast.relay.media.voice.delivery.RoomAudio;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.AudioKeys;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.listen.Signals;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One native listener's session: its lease, its address and its requests. What concerns only its audio is done here, and
 * the rest is mailed to its seat. The public methods are those that the hub mails back.
 */
public final class Connection implements Liveness.Listener {
    private static final long LEASE_NS = Request.LEASE_MS * Timing.MS;

    /** A listener who needs its standby at once sends a ping and a request for cover with its hello. */
    private static final int MOST_EARLY_REQUESTS = 4;

    /** A listener's first routine ping comes half a second after its welcome at the soonest. */
    private static final int ROUNDS_TO_SETTLE = 2;

    /** A listener pings every 3 s, and repeats a ping that is not answered. */
    private static final long OVERDUE_NS = 4 * Timing.SECOND;

    private static final Standing[] STANDINGS = Standing.values();

    private final Shared server;
    private final Session session;
    private @Nullable SeatAtHub seat;
    private @Nullable Playback playback;
    private @Nullable Greeting greeting; // kept until the listener shows that it has arrived
    private long leaseEndNs = Long.MAX_VALUE; // until the welcome, the hub bounds the wait
    private byte standing; // fits in padding
    private byte roundsSeated; // counted only until it is watched
    private boolean toldPlays;
    private boolean toldHeard;

    /** When the hello came and its present step began, what a repeat of it is told, and the requests that wait for its answer. */
    private record Greeting(long helloNs, long stepNs, Reply answer, List<Runnable> early) {}

    Connection(Shared server, Session session, long helloNs) {
        this.server = server;
        this.session = session;
        greeting = new Greeting(helloNs, server.env().nowNs(), new Reply.Pending(), new ArrayList<>(0));
        server.counts()[standing]++;
    }

    /** The hub has made it a seat, which is yet to be confirmed. */
    public void onReserved(SeatAtHub itsSeat, RoomAudio audio, int interests) {
        seat = itsSeat;
        playback = new Playback(server, audio, session, interests);
    }

    /** The seat is a join's, and now waits for its room's feed and the directory. */
    public void onChecked() {
        Greeting opened = Objects.requireNonNull(greeting);
        long nowNs = server.env().nowNs();
        countWait("join_wait_us_total:queue", opened.stepNs() - opened.helloNs());
        countWait("join_wait_us_total:token", nowNs - opened.stepNs());
        greeting = new Greeting(opened.helloNs(), nowNs, opened.answer(), opened.early());
    }

    private void countWait(String counter, long ns) {
        server.env().counters().get(counter).add(ns / 1000);
    }

    public void onJoined(Reply.Joined joined, Reply.Advice advice) {
        long nowNs = server.env().nowNs();
        countWait(
                "join_wait_us_total:directory",
                nowNs - Objects.requireNonNull(greeting).stepNs());
        sit();
        welcome(joined, advice, nowNs);
        playback().catchUp(Mark.NONE, Mark.LAST, nowNs);
        playback().greet();
    }

    /** Takes the name of the listener's server. Without one, or if that is absent, the listener is covered at once. */
    public void onStandingBy(String itsServer) {
        long nowNs = server.env().nowNs();
        List<Runnable> early = Objects.requireNonNull(greeting).early();
        become(Standing.STANDING_BY);
        playback().standBy(itsServer, nowNs);
        welcome(null, Reply.Advice.NONE, nowNs);
        if (itsServer.isEmpty()) {
            playback().broadcast().cover(playback(), Mark.NONE, nowNs);
        } else if (playback().plays()) {
            playback().catchUp(Mark.FIRST, Mark.LAST, nowNs);
        }
        if (playback().plays()) {
            tell(SeatAtHub::onCover);
        }
        early.forEach(Runnable::run);
    }

    /**
     * Audio waits until the listener has answered, which costs one that is there a round trip and no frame. A crowd that
     * rejoins would otherwise be sent everything twice, until its first pings had got through the jam.
     */
    public void onContested() {
        holdAudio();
        challenge();
    }

    @Override
    public void holdAudio() {
        playback().doubt(server.env().nowNs());
    }

    @Override
    public void holdStandby() {
        if (standing() == Standing.STANDING_BY && greeting == null) {
            if (playback().plays()) {
                challenge();
            }
            holdAudio();
        }
    }

    @Override
    public void challenge() {
        send(new Reply.Challenge(0));
    }

    @Override
    public void expire() {
        server.env().counters().get("leases_expired_total").increment();
        tell(SeatAtHub::onGone);
    }

    @Override
    public boolean isWatched() {
        return roundsSeated == ROUNDS_TO_SETTLE;
    }

    private void onHeard(boolean mayBePing) {
        if (isWatched()) {
            server.liveness().onHeard(this, mayBePing);
        }
    }

    /** Hellos can overtake each other, so a session that has only just begun may be the one that its listener counts on. */
    public void onRedialled() {
        if (greeting != null) {
            server.replies().sayFarewell(session, Reason.UNAVAILABLE);
        }
    }

    /** A client of 0.3.0 does not know the question. */
    public void survey() {
        if (playback().readsCompact()) {
            send(new Reply.Survey());
        }
    }

    public void send(Reply reply) {
        server.replies().send(session, reply);
    }

    /** The last that the hub sends. The reason is null if the listener has gone, and need not be told. */
    public void close(@Nullable Reason reason) {
        become(Standing.CLOSED);
        if (isWatched()) {
            roundsSeated = 0;
            server.liveness().forget(this);
        }
        if (playback != null) {
            playback.close();
        }
        server.onClosed().accept(session.id());
        server.addressChecks().forget(session.id());
        if (reason != null) {
            server.replies().sayFarewell(session, reason);
        }
    }

    Session session() {
        return session;
    }

    Standing standing() {
        return STANDINGS[standing];
    }

    /** See {@link com.stagecast.relay.media.voice.seat.Rota#Rota}. */
    int peek() {
        return playback != null && playback.plays() ? 1 : 0;
    }

    void onHelloAgain(long nowNs) {
        if (greeting != null && (playback == null || playback.spend(nowNs))) {
            if (standing() != Standing.JOINING) {
                leaseEndNs = Math.min(nowNs + firstLeaseNs(), greeting.helloNs() + LEASE_NS);
            }
            send(greeting.answer());
        }
    }

    void onRequest(Address from, Reader message, long nowNs) {
        if (standing() != Standing.JOINING) {
            if (playback().spend(nowNs)) {
                onRequest(from, Request.read(message), nowNs);
            }
            return;
        }
        Request request = Request.read(message);
        List<Runnable> early = Objects.requireNonNull(greeting).early();
        if (request instanceof Request.Leave && seat != null) {
            tell(SeatAtHub::onGone);
        } else if (early.size() < MOST_EARLY_REQUESTS) {
            early.add(() -> onRequest(from, request, nowNs)); // Only a standby's are ever served.
        } else {
            server.env().counters().dropped("not_seated").increment();
        }
    }

    private void onRequest(Address from, Request request, long nowNs) {
        if (!(request instanceof Request.Leave)) {
            onHeard(request instanceof Request.Ping);
        } else if (isWatched()) {
            server.liveness().onGoodbye();
        }
        boolean played = playback().plays();
        serve(from, request, nowNs);
        if (standing() == Standing.STANDING_BY) {
            if (playback().plays() ? !played : request instanceof Request.Resend) {
                tell(SeatAtHub::onCover);
            }
            tellOfPlaying(nowNs);
        }
    }

    /** It may have been a ping. A listener who lost its seat for that would cost a busy server a whole join. */
    void onUnopened(Address from, long arrivedNs) {
        if (greeting == null && from.equals(session.peer())) {
            leaseEndNs = Math.max(leaseEndNs, arrivedNs + LEASE_NS);
            playback().onStillThere(Mark.NONE, server.env().nowNs());
            onHeard(true);
        }
    }

    /** Called about twice a second. */
    void tend(long nowNs) {
        if (nowNs >= leaseEndNs) {
            expire();
        } else if (standing() == Standing.STANDING_BY) {
            playback().place(nowNs);
            tellOfPlaying(nowNs);
        } else if (greeting == null && standing() == Standing.SEATED) {
            playback().endRound(nowNs - (leaseEndNs - LEASE_NS) >= OVERDUE_NS, nowNs);
            if (!isWatched() && ++roundsSeated == ROUNDS_TO_SETTLE) {
                server.liveness().watch();
            }
        }
    }

    private void serve(Address from, Request request, long nowNs) {
        if (request instanceof Request.Leave) {
            tell(SeatAtHub::onGone);
        } else if (!from.equals(session.peer())) {
            onNewAddress(from, request, nowNs);
        } else {
            playback().onStillThere(request instanceof Request.Proof proof ? proof.after() : Mark.NONE, nowNs);
            switch (request) {
                case Request.Ping ping -> onPing(ping, nowNs);
                case Request.Resend resend -> playback().onResend(resend, nowNs);
                case Request.ResendMessages resend -> playback().onWanted(resend.wanted(), nowNs);
                case Request.Cover cover -> {
                    onMark(cover.after());
                    playback().onCover(cover, nowNs);
                }
                case Request.Warn warn -> playback().broadcast().warn(playback(), warn.after(), nowNs);
                case Request.Behind _ -> playback().onBehind(nowNs);
                case Request.Rest _ -> playback().endCover(nowNs);
                case Request.WhoSpeaks _ -> tell(SeatAtHub::onWhoSpeaks);
                case Request.Renew _ -> tell(SeatAtHub::onRenew);
                case Request.Report report -> tell(atHub -> atHub.onReport(report.quality()));
                case Request.Show show -> tell(atHub -> atHub.onShow(show.ticket()));
                case Request.Proof proof -> onMark(proof.after());
                case Request.Leave _ -> {}
            }
        }
    }

    private void onMark(Mark mark) {
        if (playback().broadcast().isKeptOutBy(mark)) {
            tell(atHub -> atHub.onStuck(mark));
        }
    }

    private void onPing(Request.Ping ping, long nowNs) {
        if (greeting != null && !mayPrecedeWelcome(ping, greeting, nowNs)) {
            greeting = null;
            Signals signals = ping.signals();
            if (signals != null) {
                tell(atHub -> atHub.onFirstSignals(signals));
            }
            tell(SeatAtHub::onWelcomed);
            if (standing() == Standing.CLOSED) {
                return;
            }
        }
        leaseEndNs = nowNs + LEASE_NS;
        playback().onPing(ping);
        boolean wasSeated = standing() == Standing.SEATED;
        if (ping.wantsSeat()) {
            sit(); // Its place was reserved, so the hub will agree.
        }
        boolean isOnlyNews = wasSeated && playback().budget.onReport(ping, nowNs);
        playback().place(nowNs);
        if (isOnlyNews) {
            server.liveness().onNews();
        }
        boolean onPanel = playback().budget.wantsNews(nowNs);
        if (!playback().budget.tryAnswer(isOnlyNews, nowNs)) {
            return;
        } else if (isOnlyNews
                && ping.experience() == null
                && ping.signals() == null
                && !ping.other().isEmpty()
                && ping.avoid().isEmpty()) {
            send(new Reply.Pong(
                    ping.askedNs(), nowNs / 1000, onPanel, Reply.Advice.NONE)); // It has nothing for the hub.
            return;
        } else if (standing() == Standing.STANDING_BY && !playback().plays() && ping.experience() == null) {
            send(new Reply.Pong(ping.askedNs(), nowNs / 1000, false, Reply.Advice.NONE));
            return;
        }
        tellOfPlaying(nowNs);
        tell(atHub -> atHub.onPing(ping, nowNs, onPanel));
    }

    /** A listener who needs its standby at once pings it with the hello, and may yet lose the welcome. */
    private boolean mayPrecedeWelcome(Request.Ping ping, Greeting sent, long nowNs) {
        return standing() == Standing.STANDING_BY
                && !ping.wantsSeat()
                && nowNs - sent.helloNs() < Budgets.FIRST_LEASE_NS;
    }

    /** Nothing but a challenge goes to an address until it has answered one, however authentic the request. */
    private void onNewAddress(Address from, Request request, long nowNs) {
        if (!server.addressChecks().prove(session.id(), from, request)) {
            server.replies().sendTo(session, from, server.addressChecks().challenge(session.id(), from));
            return;
        }
        playback().moveTo(from);
        playback().budget.onMoved();
        playback().onStillThere(Mark.NONE, nowNs);
        tell(atHub -> atHub.onAddress(from));
        server.env().counters().get("address_changes_total").increment();
        Mark after = ((Request.Proof) request).after();
        if (after.equals(Mark.NONE)) {
            return;
        } else if (playback().plays()) {
            playback().catchUp(after, Mark.LAST, nowNs);
        } else {
            playback().cover(after, nowNs);
        }
    }

    private void welcome(Reply.@Nullable Joined joined, Reply.Advice advice, long nowNs) {
        leaseEndNs = nowNs + firstLeaseNs();
        AudioKeys keys = playback().keys(playback().broadcast().roomKey);
        long helloNs = Objects.requireNonNull(greeting).helloNs();
        greeting = new Greeting(helloNs, nowNs, new Reply.Welcome(helloNs / 1000, keys, joined, advice), List.of());
        send(greeting.answer());
        playback().place(nowNs);
    }

    /** A standby sends nothing, so it waits as long as the listener takes it to. */
    private long firstLeaseNs() {
        return standing() == Standing.STANDING_BY ? LEASE_NS : Budgets.FIRST_LEASE_NS;
    }

    private void sit() {
        playback().seat(standing() == Standing.JOINING);
        become(Standing.SEATED);
    }

    private void become(Standing next) {
        server.counts()[standing]--;
        standing = (byte) next.ordinal();
        server.counts()[standing]++;
    }

    private void tellOfPlaying(long nowNs) {
        boolean plays = standing() == Standing.STANDING_BY && playback().plays();
        boolean isHeard = plays && leaseEndNs - nowNs > LEASE_NS - Timing.SECOND;
        if (plays != toldPlays || isHeard != toldHeard) {
            toldPlays = plays;
            toldHeard = isHeard;
            tell(atHub -> atHub.onPlaying(plays, isHeard));
        }
    }

    private void tell(Consumer<SeatAtHub> news) {
        SeatAtHub to = Objects.requireNonNull(seat);
        server.toHub().send(() -> news.accept(to));
    }

    private Playback playback() {
        return Objects.requireNonNull(playback);
    }
}
