package com.stagecast.relay.media.voice.remote;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.media.roster.Claim;
import com.stagecast.relay.media.voice.credential.Pass;
import com.stagecast.relay.media.voice.load.Panel;
import com.stagecast.relay.media.voice.seat.Seat;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.AudioKeys;
import com.stagecast.relay.protocol.listen.Experience;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The seat of a listener who speaks the native protocol, and the server's side of that conversation. */
final class RemoteSeat extends Seat {
    private static final long LEASE_NS = Request.LEASE_MS * Timing.MS;

    /** In a rush many give up on a join before its welcome arrives, and audio to those only lengthens the rush. */
    private static final long FIRST_LEASE_NS = 2500 * Timing.MS;

    private final Shared server;
    private final Playback playback;
    private @Nullable Greeting greeting; // kept until the listener shows that it has arrived
    private long leaseEndNs;
    private Reply.@Nullable Advice toRepeat;
    private boolean drawnForPanel;
    private byte reportSerial;
    private byte keyTurn; // of its newest ticket

    /** When the hello came, and what a repeat of it is told. */
    private record Greeting(long helloNs, Reply answer) {}

    RemoteSeat(Shared server, Pass pass, Session session, long helloNs) {
        super(server.seats(), pass);
        this.server = server;
        playback = new Playback(server, this, session);
        greeting = new Greeting(helloNs, new Reply.Pending());
        keyTurn = server.seats().credentials.keyTurn();
    }

    Session session() {
        return playback.session();
    }

    @Override
    protected Owner owner() {
        return server.seats();
    }

    @Override
    protected boolean reportsQueue() {
        return true;
    }

    @Override
    protected void onJoined(Receipt receipt) {
        long nowNs = server.env().nowNs();
        welcome(
                server.seats().credentials.acknowledge(pass(), receipt),
                advice(server.seats().standbys().assign(claim(), ""), ""),
                nowNs);
        playback.catchUp(Mark.NONE, Mark.LAST, nowNs);
    }

    /** Takes the name of the listener's server. Without one, or if that is absent, the listener is covered at once. */
    void onStandingBy(String itsServer) {
        long nowNs = server.env().nowNs();
        playback.standBy(itsServer, nowNs);
        welcome(null, Reply.Advice.NONE, nowNs);
        if (itsServer.isEmpty()) {
            audience.broadcast.cover(playback, Mark.NONE, nowNs);
        } else if (plays()) {
            playback.catchUp(Mark.FIRST, Mark.LAST, nowNs);
        }
        if (plays()) {
            server.seats().onCover(this);
        }
    }

    void onHelloAgain(long nowNs) {
        if (greeting != null && playback.spend(nowNs)) {
            leaseEndNs = Math.min(nowNs + firstLeaseNs(), greeting.helloNs() + LEASE_NS);
            server.replies().send(session(), greeting.answer());
        }
    }

    void onRequest(Address from, Reader message, long nowNs) {
        if (!playback.spend(nowNs)) {
            return;
        }
        Request request = Request.read(message);
        boolean played = plays();
        serve(from, request, nowNs);
        if (plays() ? !played : request instanceof Request.Resend) {
            server.seats().onCover(this);
        }
    }

    private void serve(Address from, Request request, long nowNs) {
        if (request instanceof Request.Leave) {
            server.seats().close(this, null);
        } else if (state() == State.JOINING) {
            server.env().counters().dropped("not_seated").increment();
        } else if (server.stalls().isReadingBacklog(nowNs)) {
            server.env().counters().dropped("waited_out_a_stall").increment();
        } else if (!from.equals(session().peer())) {
            onNewAddress(from, request, nowNs);
        } else {
            playback.onStillThere(request instanceof Request.Proof proof ? proof.after() : Mark.NONE, nowNs);
            switch (request) {
                case Request.Ping ping -> onPing(ping, nowNs);
                case Request.Resend resend -> playback.onResend(resend, nowNs);
                case Request.Cover cover -> playback.onCover(cover, nowNs);
                case Request.Warn warn -> audience.broadcast.warn(playback, warn.after(), nowNs);
                case Request.Rest _ -> playback.endCover(nowNs);
                case Request.Renew _ -> renew();
                case Request.Show show ->
                    server.seats()
                            .renewals
                            .prolong(this, server.seats().credentials.openSealed(show.ticket()));
                case Request.Proof _, Request.Leave _ -> {}
            }
        }
    }

    @Override
    protected void onClosed(@Nullable Reason reason) {
        audience.broadcast.remove(playback);
        server.panel().remove(this);
        server.onClosed().accept(session().id());
        server.addressChecks().forget(session().id());
        if (reason != null) {
            server.replies().sayFarewell(session(), reason);
        }
    }

    /** Hellos can overtake each other, so a session that has only just begun may be the one that its listener counts on. */
    @Override
    protected void onRedialled() {
        if (greeting != null) {
            server.replies().sayFarewell(session(), Reason.UNAVAILABLE);
        }
    }

    /**
     * Audio waits until the listener has answered, which costs one that is there a round trip and no frame. A crowd that
     * rejoins would otherwise be sent everything twice, until its first pings had got through the jam.
     */
    @Override
    public void onContested() {
        if (state() == State.SEATED) {
            server.panel().remove(this);
            playback.doubt(server.env().nowNs());
            server.replies().send(session(), new Reply.Challenge(0));
        }
    }

    /** A listener tries a refused join again, and stops only when its own server ends it. So it is welcomed first. */
    @Override
    public void onOutranked(Receipt receipt) {
        onCommitted(receipt);
        onReplaced();
    }

    @Override
    protected void askToMove(boolean leaveCell) {
        server.replies().send(session(), new Reply.Move(leaveCell));
    }

    @Override
    protected void tend(long nowNs) {
        if (nowNs >= leaseEndNs) {
            server.env().counters().get("leases_expired_total").increment();
            server.seats().close(this, null);
        } else if (state() == State.STANDING_BY) {
            playback.place(nowNs);
        } else {
            drawnForPanel |= server.panel().draws(server.seats().table.reporters());
            Node standby = server.seats().standbys().replace(claim(), nowNs);
            Reply.Advice advice = standby == null ? null : advice(standby, "");
            // A listener cannot tell that its standby has restarted, so nothing else would make up for a lost word.
            Reply.Advice word = advice != null ? advice : toRepeat;
            toRepeat = advice;
            if (word != null) {
                server.replies().send(session(), word);
            }
        }
    }

    private void welcome(Reply.@Nullable Joined joined, Reply.Advice advice, long nowNs) {
        leaseEndNs = nowNs + firstLeaseNs();
        AudioKeys keys = playback.keys(audience.broadcast.roomKey);
        long helloNs = Objects.requireNonNull(greeting).helloNs();
        greeting = new Greeting(helloNs, new Reply.Welcome(helloNs / 1000, keys, joined, advice));
        server.replies().send(session(), greeting.answer());
        playback.place(nowNs);
    }

    /** A standby sends nothing, so it waits as long as the listener takes it to. */
    private long firstLeaseNs() {
        return state() == State.STANDING_BY ? LEASE_NS : FIRST_LEASE_NS;
    }

    private void onPing(Request.Ping ping, long nowNs) {
        if (greeting != null && !mayPrecedeWelcome(ping, greeting, nowNs)) {
            greeting = null;
            server.seats().takeUp(this);
            if (state() == State.CLOSED) {
                return;
            }
        }
        leaseEndNs = nowNs + LEASE_NS;
        Experience report = ping.experience();
        if (report != null && (byte) report.serial() != reportSerial && !participant.equals(CanaryState.PARTICIPANT)) {
            reportSerial = (byte) report.serial();
            server.experiences().add(report);
        }
        playback.onPing(ping);
        if (ping.wantsSeat() && state() == State.STANDING_BY) {
            server.seats().takeOver(this);
        }
        playback.place(nowNs);
        Reply.Advice advice = Reply.Advice.NONE;
        if (state() == State.SEATED) {
            advice = advice(server.seats().standbys().onPing(claim(), ping.other(), ping.avoid(), nowNs), ping.avoid());
            if (advice.standby() == null && server.seats().standbys().shouldMove(claim())) {
                askToMove(false);
            }
        } else if (plays()) { // its own server cannot replace a spare that it has used
            advice = new Reply.Advice(
                    null, introduce(server.seats().standbys().spare(audience.room, playback.behind(), "")));
        }
        Panel.Report strain = new Panel.Report(
                session().peer(),
                ping.strainMs(),
                ping.askedNs(),
                nowNs,
                server.stalls().onTimeNs(nowNs));
        boolean onPanel = state() == State.SEATED
                && !participant.equals(CanaryState.PARTICIPANT) // it is inside the network that the others share
                && server.panel().onReport(this, drawnForPanel, strain);
        drawnForPanel = false;
        server.replies().send(session(), new Reply.Pong(ping.askedNs(), nowNs / 1000, onPanel, advice));
        if (keyTurn != server.seats().credentials.keyTurn()) {
            renew();
        }
    }

    /** A listener who needs its standby at once pings it with the hello, and may yet lose the welcome. */
    private boolean mayPrecedeWelcome(Request.Ping ping, Greeting sent, long nowNs) {
        return state() == State.STANDING_BY && !ping.wantsSeat() && nowNs - sent.helloNs() < FIRST_LEASE_NS;
    }

    private void renew() {
        server.seats().renewals.renew(this, renewed -> {
            keyTurn = server.seats().credentials.keyTurn();
            server.replies().send(session(), renewed);
        });
    }

    /** Nothing but a challenge goes to an address until it has answered one, however authentic the request. */
    private void onNewAddress(Address from, Request request, long nowNs) {
        if (server.addressChecks().prove(session().id(), from, request)) {
            playback.moveTo(from);
            playback.onStillThere(Mark.NONE, nowNs);
            server.env().counters().get("address_changes_total").increment();
            Mark after = ((Request.Proof) request).after();
            if (!after.equals(Mark.NONE)) {
                if (plays()) {
                    playback.catchUp(after, Mark.LAST, nowNs);
                } else {
                    playback.cover(after, nowNs);
                }
            }
        } else {
            server.replies()
                    .sendTo(
                            session(),
                            from,
                            server.addressChecks().challenge(session().id(), from));
        }
    }

    @Override
    protected boolean isHeard(long nowNs) {
        return leaseEndNs - nowNs > LEASE_NS - Timing.SECOND;
    }

    @Override
    protected boolean plays() {
        return playback.plays();
    }

    private Claim claim() {
        return Objects.requireNonNull(claim);
    }

    private Reply.Advice advice(@Nullable Node newStandby, String avoid) {
        return new Reply.Advice(
                introduce(newStandby), introduce(server.seats().standbys().spare(claim(), avoid)));
    }

    private Reply.@Nullable Neighbour introduce(@Nullable Node other) {
        return other == null
                ? null
                : new Reply.Neighbour(
                        other.name(),
                        other.addressFor(session().peer(), Role.VOICE),
                        server.seats().standbys().voucher(other, session().peer()));
    }
}
