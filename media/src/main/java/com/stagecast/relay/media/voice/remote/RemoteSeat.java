package com.stagecast.relay.media.voice.remote;

import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.directory.CanaryState;
import com.stagecast.relay.media.roster.Claim;
import com.stagecast.relay.media.voice.credential.Pass;
import com.stagecast.relay.media.voice.room.Outlet;
import com.stagecast.relay.media.voice.seat.Seat;
import com.stagecast.relay.media.voice.shard.Connection;
import com.stagecast.relay.media.voice.shard.SeatAtHub;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.Experience;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.QualityReport;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.listen.Signals;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The seat of a listener who speaks the native protocol. Its {@link Connection} may be on another thread. */
final class RemoteSeat extends Seat implements SeatAtHub {
    private static final int NAMES_PER_MS = 20;

    final Outlet outlet;

    private final Shared server;
    private final Connection connection;
    private Address address;
    private Reply.@Nullable Advice toRepeat;
    private boolean knowsStandby; // its last ping named the one that it is to have
    private boolean plays;
    private boolean isHeard;
    private final byte interests;
    private byte reportSerial;
    private byte keyTurn; // of its newest ticket

    RemoteSeat(Shared server, Pass pass, Connection connection, Address address, Takes takes, int interests) {
        super(server.seats(), pass);
        outlet = server.seats().audiences.take(audience, takes);
        this.interests = (byte) interests;
        audience.messages.ask(interests);
        this.server = server;
        this.connection = connection;
        this.address = address;
        keyTurn = server.seats().credentials.keyTurn();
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
        Reply.Joined joined = server.seats().credentials.acknowledge(pass(), receipt);
        Reply.Advice advice = advice(server.seats().standbys().assign(claim(), ""), "");
        mail(() -> connection.onJoined(joined, advice));
    }

    @Override
    protected void onClosed(@Nullable Reason reason) {
        mail(() -> connection.close(reason));
        outlet.releaseAudio(server.way().mirrors());
        server.seats().audiences.leave(outlet);
        audience.messages.unask(interests);
    }

    @Override
    protected void onRedialled() {
        mail(connection::onRedialled);
    }

    @Override
    public void onContested() {
        if (state() == State.SEATED) {
            mail(connection::onContested);
        }
    }

    /** A listener tries a refused join again, and stops only when its own server ends it. So it is welcomed first. */
    @Override
    public void onOutranked(Receipt receipt) {
        onCommitted(receipt);
        onReplaced();
    }

    @Override
    protected void renewForMove() {
        onRenew();
    }

    @Override
    protected void askToMove(boolean leaveCell) {
        send(new Reply.Move(leaveCell));
    }

    @Override
    protected void tend(long nowNs) {
        if (state() == State.SEATED) {
            server.seats().table.awaitPing(this);
            Node standby = server.seats().standbys().replace(claim(), nowNs);
            Reply.Advice advice = standby == null ? null : advice(standby, "");
            // A listener cannot tell that its standby has restarted, so nothing else would make up for a lost word.
            Reply.Advice word = advice != null ? advice : toRepeat;
            toRepeat = advice;
            if (word != null) {
                knowsStandby = false;
                send(word);
            } else if (knowsStandby && server.seats().standbys().trySendAway(claim())) {
                askToMove(false);
            }
        }
    }

    @Override
    protected boolean isHeard(long nowNs) {
        return isHeard;
    }

    @Override
    protected boolean plays() {
        return plays;
    }

    @Override
    public void onWelcomed() {
        server.seats().takeUp(this);
    }

    @Override
    public void onPing(Request.Ping ping, long nowNs, boolean onPanel) {
        if (state() == State.CLOSED) {
            return;
        }
        server.seats().table.onPing(this);
        boolean isCanary = participant.equals(CanaryState.PARTICIPANT);
        Experience report = ping.experience();
        if (report != null && (byte) report.serial() != reportSerial && !isCanary) {
            reportSerial = (byte) report.serial();
            server.experiences().add(report);
        }
        if (ping.wantsSeat() && state() == State.STANDING_BY) {
            server.seats().takeOver(this);
        }
        Reply.Advice advice = Reply.Advice.NONE;
        if (state() == State.SEATED) {
            advice = advice(server.seats().standbys().onPing(claim(), ping.other(), ping.avoid(), nowNs), ping.avoid());
            knowsStandby = advice.standby() == null;
            if (knowsStandby && server.seats().standbys().shouldMove(claim())) {
                askToMove(false);
            }
        } else if (plays) { // its own server cannot replace a spare that it has used
            advice =
                    new Reply.Advice(null, introduce(server.seats().standbys().spare(audience.room, ping.other(), "")));
        }
        Signals signals = ping.signals();
        send(new Reply.Pong(
                ping.askedNs(),
                nowNs / 1000,
                onPanel,
                advice,
                signals == null ? null : server.seats().signals.take(this, signals)));
        if (keyTurn != server.seats().credentials.keyTurn()) {
            onRenew();
        }
    }

    @Override
    public void onFirstSignals(Signals signals) {
        server.seats().signals.take(this, signals);
    }

    @Override
    public void onCover() {
        server.seats().onCover(this);
    }

    @Override
    public void onPlaying(boolean itPlays, boolean itIsHeard) {
        plays = itPlays;
        isHeard = itIsHeard;
    }

    @Override
    public void onAddress(Address proved) {
        address = proved;
    }

    @Override
    public void onRenew() {
        server.seats().renewals.renew(this, renewed -> {
            keyTurn = server.seats().credentials.keyTurn();
            send(renewed);
        });
    }

    @Override
    public void onStuck(Mark mark) {
        audience.onListenersMark(mark);
    }

    @Override
    public void onWhoSpeaks() {
        if (state() == State.SEATED || state() == State.STANDING_BY) {
            Floor floor = audience.heardFloor != null
                    ? audience.heardFloor
                    : server.seats().floorOf(audience.room);
            send(new Reply.Speaker(floor.grant(), floor.speaker(), audience.users() / NAMES_PER_MS));
        }
    }

    @Override
    protected void askForReport() {
        mail(connection::survey);
    }

    @Override
    public void onReport(QualityReport report) {
        server.seats().survey.onReport(this, report);
    }

    @Override
    public void onShow(byte[] ticket) {
        server.seats().renewals.prolong(this, server.seats().credentials.openSealed(ticket));
    }

    @Override
    public void onGone() {
        server.seats().close(this, null);
    }

    private void send(Reply reply) {
        mail(() -> connection.send(reply));
    }

    private void mail(Runnable forConnection) {
        server.way().replies().send(forConnection);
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
                        other.addressFor(address, Role.VOICE),
                        server.seats().standbys().voucher(other, address));
    }
}
