package com.stagecast.relay.media.voice;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.media.roster.Claim;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.wire.Reason;
import org.jspecify.annotations.Nullable;

/**
 * One listener's standing with this server, from its join to its end. Only {@link Seats} changes it. A listener has two,
 * counting its standby, and 1 KiB for both besides its token: so a seat holds plain fields, and objects only for what passes.
 */
abstract sealed class Seat implements Claim.Holder permits RemoteSeat, LocalSeat {
    private static final State[] STATES = State.values();
    private static final byte[] NO_TOKEN = {};

    final Audience audience;
    final String participant;
    long generation;

    @Nullable
    Claim claim;

    /** When its newest ticket was issued. A standby lasts as long as that does. */
    long renewedNs;

    /** Rises in each round in which it stands by and plays, and falls in the others. */
    byte roundsPlayed;

    /** How many rounds running its room has been fed, counted only until its date has been made strict. */
    byte roundsFed;

    long issuedAtMs;

    /** Whether the present drain has asked it to move. */
    boolean wasAskedToMove;

    private final long token;
    private byte[] wholeToken = NO_TOKEN; // the proof by which this seat ends an older one in another cell
    private byte state = (byte) State.CLOSED.ordinal(); // fits in padding, where a pointer takes 8 bytes

    enum State {
        /** A seat is reserved while the room's feed and the directory's commit are awaited. */
        JOINING,
        SEATED,
        STANDING_BY,
        CLOSED
    }

    Seat(Seats seats, Pass pass) {
        audience = seats.audiences.acquire(pass.room());
        participant = pass.participant();
        generation = pass.generation();
        issuedAtMs = pass.issuedAtMs();
        token = pass.token();
    }

    final State state() {
        return STATES[state];
    }

    final void setState(State next) {
        state = (byte) next.ordinal();
    }

    final Pass pass() {
        return new Pass(audience.room, participant, generation, issuedAtMs, token);
    }

    /** Keeps a token, if it is the one with which the seat was joined. */
    final void onToken(String shown) {
        if (wholeToken.length == 0 && Receipt.digest(shown) == token) {
            wholeToken = shown.getBytes(UTF_8);
        }
    }

    abstract Seats seats();

    /** Its join is committed. */
    abstract void onJoined(Receipt receipt);

    /** It is closed, and its listener is to be told the reason, if there is one. */
    abstract void onClosed(@Nullable Reason reason);

    /** Another session of its listener is about to take its place. */
    void onRedialled() {}

    /** Its listener should find another seat. */
    abstract void askToMove(boolean leaveCell);

    /** Whether it is being sent audio, though it only stands by. */
    abstract boolean plays();

    /** Whether its listener has just shown that it is there, as far as this server has to ask. */
    abstract boolean isHeard(long nowNs);

    /** Called about twice a second. */
    abstract void tend(long nowNs);

    @Override
    public final Receipt.Stamp stamp() {
        return seats().renewals.receipts.stamp(token);
    }

    @Override
    public final byte[] token() {
        return seats().isTakenUp(this) ? wholeToken : NO_TOKEN;
    }

    @Override
    public final void onCommitted(Receipt receipt) {
        seats().commit(this, receipt);
    }

    @Override
    public final void onRefused(Reason reason) {
        seats().close(this, reason);
    }

    @Override
    public final void onMoved() {
        seats().close(this, null);
    }

    @Override
    public final void onReplaced() {
        seats().close(this, Reason.REPLACED);
    }
}
