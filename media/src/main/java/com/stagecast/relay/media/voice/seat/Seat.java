package com.stagecast.relay.media.voice.seat;

import com.stagecast.relay.media.roster.Claim;
import com.stagecast.relay.media.voice.credential.Pass;
import com.stagecast.relay.media.voice.room.Audience;
import com.stagecast.relay.protocol.door.Receipt;
import com.stagecast.relay.protocol.wire.Reason;
import org.jspecify.annotations.Nullable;

/**
 * One listener's standing with this server, from its join to its end. Only its {@link Owner} changes it. A listener has two,
 * counting its standby, and 1 KiB for both besides its token: so a seat holds plain fields, and objects only for what passes.
 */
public abstract class Seat implements Claim.Holder {
    private static final int ROUNDS_TO_HAVE_STOOD_BY = 3;

    /** A standby whose seat has been freed must have been taken by then, before the seat can be given away. */
    private static final int ROUNDS_TO_TAKE = 3;

    private static final State[] STATES = State.values();

    public final Audience audience;
    public final String participant;
    long generation;

    public @Nullable Claim claim;

    /** When its newest ticket was issued. A standby lasts as long as that does. */
    public long renewedNs;

    /** Rises in each round in which it stands by and plays, and falls in the others. */
    byte roundsPlayed;

    private byte roundsStoodBy;

    /** How many rounds running its room has been fed, counted only until its date has been made strict. */
    byte roundsFed;

    long issuedAtMs;

    /** How many rounds ago its listener last pinged, counted only until that is overdue. */
    byte roundsSincePing;

    /** In how many rounds the present drain has asked it to move, counted only until it should have. */
    byte roundsAsked;

    /** Whether its edge has found that audio reaches it late or not at all. */
    boolean strained;

    /** For how many more rounds its ticket may have another seat too. */
    byte roundsUnproven;

    @Nullable
    SignalAccount account;

    private final long token;
    private byte state = (byte) State.CLOSED.ordinal(); // fits in padding, where a pointer takes 8 bytes

    public enum State {
        /** A seat is reserved while the room's feed and the directory's commit are awaited. */
        JOINING,
        SEATED,
        STANDING_BY,
        CLOSED
    }

    /** Takes a seat through its states. */
    public interface Owner {
        /** Keeps the room subscribed until the seat is closed. */
        Audience acquire(long room);

        Receipt.Stamp stamp(long token);

        void commit(Seat seat, Receipt receipt);

        /** Its ticket is in use at another server too. */
        void closeAsDuplicate(Seat seat);

        /** Frees all that a seat holds. The reason is null if its listener has gone, and need not be told. */
        void close(Seat seat, @Nullable Reason reason);
    }

    protected Seat(Owner owner, Pass pass) {
        audience = owner.acquire(pass.room());
        participant = pass.participant();
        generation = pass.generation();
        issuedAtMs = pass.issuedAtMs();
        token = pass.token();
    }

    public final State state() {
        return STATES[state];
    }

    final void setState(State next) {
        state = (byte) next.ordinal();
    }

    public final Pass pass() {
        return new Pass(audience.room, participant, generation, issuedAtMs, token);
    }

    protected abstract Owner owner();

    /** Whether its listener can say how long its audio is queued. An edge's listeners cannot. */
    protected abstract boolean reportsQueue();

    /** Its join is committed. */
    protected abstract void onJoined(Receipt receipt);

    /** It is closed, and its listener is to be told the reason, if there is one. */
    protected abstract void onClosed(@Nullable Reason reason);

    /** Another session of its listener is about to take its place. */
    protected void onRedialled() {}

    /** Its listener is asked what it has got, for the {@link Survey}. */
    protected void askForReport() {}

    /** Its listener needs a fresh receipt to keep its seat in another cell. An edge renews those of its own listeners. */
    protected void renewForMove() {}

    /** Its listener should find another seat. */
    protected abstract void askToMove(boolean leaveCell);

    /** Whether it is being sent audio, though it only stands by. */
    protected abstract boolean plays();

    /** Whether its listener has just shown that it is there, as far as this server has to ask. */
    protected abstract boolean isHeard(long nowNs);

    /** Called about twice a second. */
    protected abstract void tend(long nowNs);

    @Override
    public final Receipt.Stamp stamp() {
        return owner().stamp(token);
    }

    @Override
    public final void onCommitted(Receipt receipt) {
        owner().commit(this, receipt);
    }

    @Override
    public final void onRefused(Reason reason) {
        owner().close(this, reason);
    }

    @Override
    public final void onMoved() {
        owner().closeAsDuplicate(this);
    }

    @Override
    public final void onGivenAway() {
        owner().close(this, Reason.OVERLOADED);
    }

    @Override
    public final void onReplaced() {
        owner().close(this, Reason.REPLACED);
    }

    /** Says whether it may go on standing by. */
    boolean onRoundAsStandby() {
        roundsStoodBy = (byte) Math.min(ROUNDS_TO_HAVE_STOOD_BY, roundsStoodBy + 1);
        return roundsStoodBy != 0 || claim != null;
    }

    /** Its listener has left a seat of a capped room, which may go to somebody else. */
    void onSeatFreed() {
        roundsStoodBy = -ROUNDS_TO_TAKE;
    }

    void claimByTicket(Claim made) {
        claim = made;
        if (roundsStoodBy == ROUNDS_TO_HAVE_STOOD_BY) {
            made.onStoodBy();
        }
    }
}
