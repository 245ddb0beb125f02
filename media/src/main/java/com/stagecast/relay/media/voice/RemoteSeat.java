package com.stagecast.relay.media.voice;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.media.roster.Claim;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.AudioKeys;
import com.stagecast.relay.protocol.listen.Experience;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The seat of a listener who speaks the native protocol, and the server's side of that conversation. */
final class RemoteSeat extends Seat {
    private static final long LEASE_NS = Request.LEASE_MS * Timing.MS;

    private static final long COVER_NS = Request.COVER_MS * Timing.MS;

    /** More than jitter, and than a request waits in a busy socket. */
    private static final long STALE_COVER_NS = 150 * Timing.MS;

    /** In a rush many give up on a join before its welcome arrives, and audio to those only lengthens the rush. */
    private static final long FIRST_LEASE_NS = 2500 * Timing.MS;

    /** A listener may have the server read or send 100 datagrams a second, and a second's worth at once. */
    private static final Allowance.Rate ALLOWANCE = new Allowance.Rate(10 * Timing.MS, Timing.SECOND);

    /** Stands for the server of a listener who has none. No node has this name, so it is never absent. */
    static final String NOBODY = "?";

    final Session session;
    final long tagHigh;
    final long tagLow;

    @Nullable
    Wave wave;

    int indexInWave;
    boolean countedAsStandby;

    private final RemoteListeners server;
    private @Nullable Greeting greeting; // kept until the listener shows that it has arrived
    private long spentUntilNs;
    private long leaseEndNs;
    private long coverEndNs;
    private long staleUntilNs;
    private String behind = NOBODY;
    private Reply.@Nullable Advice toRepeat;
    private boolean drawnForPanel;
    private boolean inDoubt;
    private byte repeats;
    private byte reportSerial;
    private byte keyTurn; // of its newest ticket

    /** When the hello came, and what a repeat of it is told. */
    private record Greeting(long helloNs, Reply answer) {}

    RemoteSeat(RemoteListeners server, Pass pass, Session session, long helloNs) {
        super(server.seats, pass);
        this.server = server;
        this.session = session;
        greeting = new Greeting(helloNs, new Reply.Pending());
        keyTurn = server.seats.renewals.keyTurn();
        tagHigh = server.env.random().nextLong();
        tagLow = server.env.random().nextLong();
    }

    @Override
    Seats seats() {
        return server.seats;
    }

    @Override
    void onJoined(Receipt receipt) {
        long nowNs = server.env.nowNs();
        welcome(seats().renewals.acknowledge(pass(), receipt), advice(server.standbys.assign(claim(), ""), ""), nowNs);
        catchUp(Mark.NONE, Mark.LAST, nowNs);
    }

    /** Takes the name of the listener's server. Without one, or if that is absent, the listener is covered at once. */
    void onStandingBy(String itsServer) {
        long nowNs = server.env.nowNs();
        behind = server.nameOf(itsServer, NOBODY);
        coverEndNs = itsServer.isEmpty() ? nowNs + COVER_NS : 0;
        welcome(null, Reply.Advice.NONE, nowNs);
        if (itsServer.isEmpty()) {
            audience.broadcast.cover(this, Mark.NONE, nowNs);
        } else if (plays()) {
            catchUp(Mark.FIRST, Mark.LAST, nowNs);
        }
        if (plays()) {
            seats().onCover(this);
        }
    }

    /** One whom its server has forgotten is played to for long enough to take a seat here. */
    void onWaveStops(boolean forgotten, long nowNs) {
        coverEndNs = forgotten ? nowNs + 2 * COVER_NS : coverEndNs;
        if (nowNs < coverEndNs) {
            place("", nowNs);
        }
    }

    void onHelloAgain(long nowNs) {
        if (greeting != null && spend(nowNs)) {
            leaseEndNs = Math.min(nowNs + firstLeaseNs(), greeting.helloNs() + LEASE_NS);
            server.send(session, greeting.answer());
        }
    }

    /** Counts a datagram against the listener's allowance, and says whether it was within it. */
    boolean spend(long nowNs) {
        if (ALLOWANCE.isSpent(spentUntilNs, nowNs)) {
            server.env.counters().dropped("over_allowance").increment();
            return false;
        }
        spentUntilNs = ALLOWANCE.spend(spentUntilNs, nowNs);
        return true;
    }

    void onRequest(Address from, Request request, long nowNs) {
        boolean played = plays();
        serve(from, request, nowNs);
        if (plays() ? !played : request instanceof Request.Resend) {
            seats().onCover(this);
        }
    }

    private void serve(Address from, Request request, long nowNs) {
        if (request instanceof Request.Leave) {
            seats().close(this, null);
        } else if (state() == State.JOINING) {
            server.env.counters().dropped("not_seated").increment();
        } else if (server.isReadingBacklog(nowNs)) {
            server.env.counters().dropped("waited_out_a_stall").increment();
        } else if (!from.equals(session.peer())) {
            onNewAddress(from, request, nowNs);
        } else {
            if (inDoubt) {
                onStillThere(request instanceof Request.Proof proof ? proof.after() : Mark.NONE, nowNs);
            }
            switch (request) {
                case Request.Ping ping -> onPing(ping, nowNs);
                case Request.Resend resend -> onResend(resend, nowNs);
                case Request.Cover cover -> onCover(cover, nowNs);
                case Request.Rest _ -> {
                    coverEndNs = 0;
                    place(nowNs);
                }
                case Request.Renew renew -> {
                    onToken(renew.token());
                    renew();
                }
                case Request.Show show -> seats().renewals.onShown(this, show.ticket());
                case Request.Proof _, Request.Leave _ -> {}
            }
        }
    }

    @Override
    void onClosed(@Nullable Reason reason) {
        audience.broadcast.remove(this);
        server.panel.remove(this);
        server.forget(session, reason);
    }

    /** Hellos can overtake each other, so a session that has only just begun may be the one that its listener counts on. */
    @Override
    void onRedialled() {
        if (greeting != null) {
            server.sayFarewell(session, Reason.UNAVAILABLE);
        }
    }

    /**
     * Audio waits until the listener has answered, which costs one that is there a round trip and no frame. A crowd that
     * rejoins would otherwise be sent everything twice, until its first pings had got through the jam.
     */
    @Override
    public void onContested() {
        if (state() == State.SEATED) {
            inDoubt = true;
            server.panel.remove(this);
            place(server.env.nowNs());
            server.send(session, new Reply.Challenge(0));
        }
    }

    @Override
    void askToMove(boolean leaveCell) {
        server.send(session, new Reply.Move(leaveCell));
    }

    @Override
    void tend(long nowNs) {
        if (nowNs >= leaseEndNs) {
            server.env.counters().get("leases_expired_total").increment();
            seats().close(this, null);
        } else if (state() == State.STANDING_BY) {
            place(nowNs);
        } else {
            drawnForPanel |= server.panel.draws(seats().reporters());
            Node standby = server.standbys.replace(claim(), nowNs);
            Reply.Advice advice = standby == null ? null : advice(standby, "");
            // A listener cannot tell that its standby has restarted, so nothing else would make up for a lost word.
            Reply.Advice word = advice != null ? advice : toRepeat;
            toRepeat = advice;
            if (word != null) {
                server.send(session, word);
            }
        }
    }

    private void welcome(Reply.@Nullable Joined joined, Reply.Advice advice, long nowNs) {
        leaseEndNs = nowNs + firstLeaseNs();
        AudioKeys keys = new AudioKeys(audience.broadcast.roomKey, tagHigh, tagLow);
        long helloNs = Objects.requireNonNull(greeting).helloNs();
        greeting = new Greeting(helloNs, new Reply.Welcome(helloNs / 1000, keys, joined, advice));
        server.send(session, greeting.answer());
        place(nowNs);
    }

    /** A standby sends nothing, so it waits as long as the listener takes it to. */
    private long firstLeaseNs() {
        return state() == State.STANDING_BY ? LEASE_NS : FIRST_LEASE_NS;
    }

    private void onPing(Request.Ping ping, long nowNs) {
        if (greeting != null && !mayPrecedeWelcome(ping, greeting, nowNs)) {
            greeting = null;
            seats().takeUp(this);
            if (state() == State.CLOSED) {
                return;
            }
        }
        leaseEndNs = nowNs + LEASE_NS;
        repeats = (byte) ping.repeats();
        Experience report = ping.experience();
        if (report != null && (byte) report.serial() != reportSerial && !participant.equals(CanaryState.PARTICIPANT)) {
            reportSerial = (byte) report.serial();
            server.experiences.add(report);
        }
        behind = ping.wantsSeat() ? NOBODY : server.nameOf(ping.other(), NOBODY);
        if (ping.wantsSeat() && state() == State.STANDING_BY) {
            seats().takeOver(this);
        }
        place(nowNs);
        Reply.Advice advice = Reply.Advice.NONE;
        if (state() == State.SEATED) {
            advice = advice(server.standbys.onPing(claim(), ping.other(), ping.avoid(), nowNs), ping.avoid());
            if (advice.standby() == null && server.standbys.shouldMove(claim())) {
                askToMove(false);
            }
        } else if (plays()) { // its own server cannot replace a spare that it has used
            advice = new Reply.Advice(null, introduce(server.standbys.spare(audience.room, behind, "")));
        }
        Panel.Report strain =
                new Panel.Report(session.peer(), ping.strainMs(), ping.askedNs(), nowNs, server.onTimeNs(nowNs));
        boolean onPanel = state() == State.SEATED
                && !participant.equals(CanaryState.PARTICIPANT) // it is inside the network that the others share
                && server.panel.onReport(this, drawnForPanel, strain);
        drawnForPanel = false;
        server.send(session, new Reply.Pong(ping.askedNs(), nowNs / 1000, onPanel, advice));
        if (keyTurn != seats().renewals.keyTurn()) {
            renew();
        }
    }

    /** A listener who needs its standby at once pings it with the hello, and may yet lose the welcome. */
    private boolean mayPrecedeWelcome(Request.Ping ping, Greeting sent, long nowNs) {
        return state() == State.STANDING_BY && !ping.wantsSeat() && nowNs - sent.helloNs() < FIRST_LEASE_NS;
    }

    private void renew() {
        seats().renewals.renew(this, renewed -> {
            keyTurn = seats().renewals.keyTurn();
            server.send(session, renewed);
        });
    }

    /** A request that a stalled link has held back is followed by its server's audio, which was held back too. So are those behind it. */
    private void onCover(Request.Cover cover, long nowNs) {
        if (cover.arrivesUs() != 0 && cover.arrivesUs() < (nowNs - STALE_COVER_NS) / 1000) {
            staleUntilNs = nowNs + STALE_COVER_NS / 2;
        }
        if (nowNs < staleUntilNs) {
            server.env.counters().dropped("stale_cover").increment();
        } else {
            cover(cover.after(), nowNs);
        }
    }

    /** To a listener who is already being played to, it is only a renewal, so a crowd that asks costs little. */
    private void cover(Mark after, long nowNs) {
        if (plays()) {
            coverEndNs = nowNs + COVER_NS;
        } else if (server.pace.isBusy()) {
            // The cell would have noticed a death. Overload explains the listener's doubt, and a second stream would
            // make it worse.
            server.env.counters().dropped("cover_while_busy").increment();
        } else {
            coverEndNs = nowNs + COVER_NS;
            place(nowNs);
            spentUntilNs += ALLOWANCE.costNs() * audience.broadcast.cover(this, after, nowNs);
            server.env.counters().get("covers_total").increment();
        }
    }

    private void onResend(Request.Resend resend, long nowNs) {
        if (server.pace.isBusy()) {
            server.env.counters().dropped("resend_while_busy").increment();
        } else {
            server.env.counters().get("resends_total").increment();
            catchUp(resend.after(), resend.upTo(), nowNs);
        }
    }

    /** Nothing but a challenge goes to an address until it has answered one, however authentic the request. */
    private void onNewAddress(Address from, Request request, long nowNs) {
        if (server.addressChecks.prove(session.id(), from, request)) {
            session.moveTo(from);
            if (inDoubt) {
                onStillThere(Mark.NONE, nowNs);
            }
            if (wave != null) {
                wave.refresh(this);
            }
            server.env.counters().get("address_changes_total").increment();
            Mark after = ((Request.Proof) request).after();
            if (!after.equals(Mark.NONE)) {
                if (plays()) {
                    catchUp(after, Mark.LAST, nowNs);
                } else {
                    cover(after, nowNs);
                }
            }
        } else {
            server.sendTo(session, from, server.addressChecks.challenge(session.id(), from));
        }
    }

    private void onStillThere(Mark after, long nowNs) {
        inDoubt = false;
        place(nowNs);
        if (!after.equals(Mark.NONE)) {
            catchUp(after, Mark.LAST, nowNs);
        }
    }

    private void catchUp(Mark after, Mark upTo, long nowNs) {
        spentUntilNs += ALLOWANCE.costNs() * audience.broadcast.catchUp(this, after, upTo, nowNs);
    }

    @Override
    boolean isHeard(long nowNs) {
        return leaseEndNs - nowNs > LEASE_NS - Timing.SECOND;
    }

    @Override
    boolean plays() {
        return wave != null && wave.plays;
    }

    private void place(long nowNs) {
        boolean playsUnasked = wave != null && wave.plays && wave.standsBy();
        place((state() == State.SEATED && !inDoubt) || (nowNs < coverEndNs && !playsUnasked) ? "" : behind, nowNs);
    }

    private void place(String waitingFor, long nowNs) {
        Wave before = wave;
        audience.broadcast.place(this, repeats, waitingFor, nowNs);
        if (wave != null) {
            wave.recount(this);
        }
        if (wave != before) {
            seats().audiences.wake(audience, nowNs);
        }
    }

    private Claim claim() {
        return Objects.requireNonNull(claim);
    }

    private Reply.Advice advice(@Nullable Node newStandby, String avoid) {
        return new Reply.Advice(introduce(newStandby), introduce(server.standbys.spare(claim(), avoid)));
    }

    private Reply.@Nullable Neighbour introduce(@Nullable Node other) {
        return other == null
                ? null
                : new Reply.Neighbour(
                        other.name(), other.addressOf(Role.VOICE), server.standbys.voucher(other, session.peer()));
    }
}
