package com.stagecast.relay.media.voice;

import com.stagecast.relay.core.Allowance;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.media.roster.Claim;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.AudioKeys;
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

    /** In a rush many give up on a join before its welcome arrives, and audio to those only lengthens the rush. */
    private static final long FIRST_LEASE_NS = 2500 * Timing.MS;

    /** A listener may have the server read or send 100 datagrams a second, and a second's worth at once. */
    private static final Allowance.Rate ALLOWANCE = new Allowance.Rate(10 * Timing.MS, Timing.SECOND);

    /** Requests for cover that come closer together than this get one answer. */
    private static final long SAME_COVER_NS = 20 * Timing.MS;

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
    private int missed;
    private long missedAtNs;
    private long queueReportedNs;
    private boolean wantsRepeats;

    /** When the hello came, and what a repeat of it is told. */
    private record Greeting(long helloNs, Reply answer) {}

    RemoteSeat(RemoteListeners server, Pass pass, Session session, long helloNs) {
        super(server.seats, pass);
        this.server = server;
        this.session = session;
        greeting = new Greeting(helloNs, new Reply.Pending());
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
        welcome(seats().renewals.acknowledge(pass(), receipt), advice(server.standbys.assign(claim(), "")), nowNs);
        catchUp(Mark.NONE, Mark.LAST, nowNs);
    }

    void onStandingBy() {
        welcome(null, null, server.env.nowNs());
    }

    void onHelloAgain(long nowNs) {
        if (greeting != null && spend(nowNs)) {
            leaseEndNs = Math.min(nowNs + FIRST_LEASE_NS, greeting.helloNs() + LEASE_NS);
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
        if (request instanceof Request.Leave) {
            seats().close(this, null);
        } else if (state() == State.JOINING) {
            server.env.counters().dropped("not_seated").increment();
        } else if (server.isReadingBacklog(nowNs)) {
            server.env.counters().dropped("waited_out_a_stall").increment();
        } else if (!from.equals(session.peer())) {
            onNewAddress(from, request);
        } else {
            switch (request) {
                case Request.Ping ping -> onPing(ping, nowNs);
                case Request.Resend resend -> onResend(resend, nowNs);
                case Request.Cover cover -> onCover(cover, nowNs);
                case Request.Rest _ -> {
                    coverEndNs = 0;
                    place(nowNs);
                }
                case Request.Renew _ -> seats().renewals.renew(this, renewed -> server.send(session, renewed));
                case Request.Show show -> seats().renewals.onShown(this, show.ticket());
                case Request.Proof _, Request.Leave _ -> {}
            }
        }
    }

    @Override
    void onClosed(@Nullable Reason reason) {
        audience.broadcast.remove(this);
        server.forget(session, reason);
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
            Reply.Standby advice = advice(server.standbys.replace(claim(), ""));
            if (advice != null) {
                server.send(session, advice);
            }
        }
    }

    private void welcome(Reply.@Nullable Joined joined, Reply.@Nullable Standby advice, long nowNs) {
        leaseEndNs = nowNs + FIRST_LEASE_NS;
        AudioKeys keys = new AudioKeys(audience.broadcast.roomKey, tagHigh, tagLow);
        long helloNs = Objects.requireNonNull(greeting).helloNs();
        greeting = new Greeting(helloNs, new Reply.Welcome(helloNs / 1000, keys, joined, advice));
        server.send(session, greeting.answer());
        place(nowNs);
    }

    private void onPing(Request.Ping ping, long nowNs) {
        onQueueReport(ping.queuedMs(), nowNs);
        greeting = null;
        leaseEndNs = nowNs + LEASE_NS;
        wantsRepeats = ping.wantsRepeats();
        boolean takesOver = ping.wantsSeat() && state() == State.STANDING_BY;
        if (takesOver) {
            seats().takeOver(this);
        }
        place(nowNs);
        Reply.Standby advice = null;
        if (takesOver) {
            advice = advice(server.standbys.replace(claim(), ping.avoid()));
        } else if (state() == State.SEATED) {
            onLossReport(ping.missed(), nowNs);
            advice = advice(server.standbys.onPing(claim(), ping.standby(), ping.avoid(), nowNs));
            if (advice == null && server.standbys.shouldMove(claim())) {
                askToMove(false);
            }
        }
        Mark newest = server.fanOut.isBusy(nowNs) ? Mark.NONE : audience.broadcast.newest();
        server.send(session, new Reply.Pong(ping.askedNs(), nowNs / 1000, newest, advice));
    }

    private void onCover(Request.Cover cover, long nowNs) {
        long coverNs = Request.COVER_MS * Timing.MS;
        boolean plays = wave != null && wave.kind != Wave.Kind.STANDING_BY;
        if (!plays && !server.fanOut.congestion.mayCover(nowNs)) {
            // A second stream for everybody would keep a full network full, and an answer would bring the next request.
            server.env.counters().dropped("cover_while_congested").increment();
        } else if (nowNs - (coverEndNs - coverNs) >= SAME_COVER_NS) {
            if (!plays) {
                server.fanOut.bundling.onCover(nowNs);
            }
            coverEndNs = nowNs + coverNs;
            place(nowNs);
            if (!plays || server.mayCoverAgain(nowNs)) {
                catchUp(cover.after(), Mark.LAST, nowNs);
                server.env.counters().get("covers_total").increment();
            } else {
                server.env.counters().dropped("cover_answered_before").increment();
            }
        }
    }

    private void onQueueReport(int queuedMs, long nowNs) {
        if (nowNs - queueReportedNs >= QueuePoll.REPORT_NS) {
            queueReportedNs = greeting == null ? nowNs : 0; // the first ping is not part of the rhythm
            if (state() == State.SEATED) {
                server.fanOut.congestion.onQueueReport(queuedMs, nowNs);
            }
        }
    }

    private void onLossReport(int missedInAll, long nowNs) {
        long most =
                Math.min(nowNs - missedAtNs, Congestion.MISSED_FOR_NS) * Congestion.MISSED_PER_SECOND / Timing.SECOND;
        long fresh = Math.clamp((long) missedInAll - missed, 0, most);
        if (fresh > 0) {
            missed = missedInAll;
            missedAtNs = nowNs;
            server.fanOut.congestion.onMissed(fresh, nowNs);
        }
    }

    private void onResend(Request.Resend resend, long nowNs) {
        onLossReport(resend.missed(), nowNs);
        if (server.fanOut.isBusy(nowNs)) {
            server.env.counters().dropped("resend_while_busy").increment();
        } else {
            server.env.counters().get("resends_total").increment();
            catchUp(resend.after(), resend.upTo(), nowNs);
        }
    }

    /** Nothing but a challenge goes to an address until it has answered one, however authentic the request. */
    private void onNewAddress(Address from, Request request) {
        if (server.addressChecks.prove(session.id(), from, request)) {
            session.moveTo(from);
            if (wave != null) {
                wave.refresh(this);
            }
            server.env.counters().get("address_changes_total").increment();
        } else {
            server.sendTo(session, from, server.addressChecks.challenge(session.id(), from));
        }
    }

    private void catchUp(Mark after, Mark upTo, long nowNs) {
        spentUntilNs += ALLOWANCE.costNs() * audience.broadcast.catchUp(this, after, upTo, nowNs);
    }

    private void place(long nowNs) {
        Wave before = wave;
        Wave.Kind playing = wantsRepeats ? Wave.Kind.REPEATING : Wave.Kind.PLAYING;
        audience.broadcast.place(
                this, state() == State.SEATED || nowNs < coverEndNs ? playing : Wave.Kind.STANDING_BY, nowNs);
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

    private static Reply.@Nullable Standby advice(@Nullable Node standby) {
        return standby == null ? null : new Reply.Standby(standby.name(), standby.addressOf(Role.VOICE));
    }
}
