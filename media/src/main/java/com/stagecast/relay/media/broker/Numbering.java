package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.source.Application;
import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.core.source.SpeakerCheckpoint;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.Timing;
import org.jspecify.annotations.Nullable;

/**
 * A broker's copy of one speaker's {@link Checkpoint}. Each source that takes the air is numbered above it, so a listener's
 * mark never has to go back, and of two applications the one with the higher base is the later, unless its {@link BaseStamp} says otherwise.
 *
 * <p>The registry's log has the lasting copy. A broker reads that before it answers a speaker, and files each change.
 * While the registry is down it counts on from its own copy, and those numbers may be lost with every node that knows
 * them. So a broker that inherits a grant has the registry skip a {@link #BLOCK}, and moves its source above that.
 */
final class Numbering {
    /** More than a speaker uses while the registry is down: it takes over 2,700 changes of source. */
    private static final long BLOCK = 8192 * Checkpoint.STEP;

    /** A registry that has not answered for this long counts as down. */
    private static final long PATIENCE_NS = Timing.SECOND;

    private final long room;
    private final String speaker;
    private final Filing filing;
    private final CellCopies cells;
    private Checkpoint known = Checkpoint.NONE;
    private Checkpoint leftWithCells = Checkpoint.NONE;
    private long leftUnderGrant;

    /** The registry's, or null until it has answered. */
    private @Nullable Checkpoint filed;

    private long askedNs;
    private long tenure = Filing.NO_TENURE;
    private Past past = Past.UNJUDGED;

    /** The end of the block that is being skipped, or 0. */
    private long skipTo;

    /** What the checkpoint says of the sequences that were used before this tenure. */
    private enum Past {
        UNJUDGED,
        MAY_BE_MISSING,
        COVERED
    }

    Numbering(long room, String speaker, Filing filing, CellCopies cells) {
        this.room = room;
        this.speaker = speaker;
        this.filing = filing;
        this.cells = cells;
    }

    Checkpoint known() {
        return known;
    }

    /** The checkpoint outlives grants, so no speaker may take it far into the upper half of the sequences at one stroke. */
    boolean isPlausible(long sequence) {
        return sequence >= 0 && sequence <= Math.max(Frame.MAX_SEQUENCE / 2, known.sequence()) + 2 * BLOCK;
    }

    boolean hasBasesLeft() {
        return known.sequence() < Frame.MAX_SEQUENCE - BLOCK;
    }

    /** The epoch of the room's other broker, or {@link Filing#NO_TENURE} if it has none. */
    long otherTenure() {
        return filing.otherTenure(room);
    }

    /** Whether this broker holds the room's slot. */
    boolean isCarried() {
        return tenure != Filing.NO_TENURE;
    }

    /** Says whether the room's slot has changed hands since the last call. */
    boolean checkTenure() {
        long before = tenure;
        tenure = filing.tenure(room);
        past = tenure == before ? past : Past.UNJUDGED;
        return tenure != before;
    }

    /** Asks for the registry's copy, which may have moved on without this broker. */
    void read(long nowNs) {
        filed = null;
        askedNs = nowNs;
        settle();
    }

    boolean isRead() {
        return filed != null;
    }

    boolean awaitsRegistry(long nowNs) {
        return filed == null && isCarried() && nowNs - askedNs < PATIENCE_NS && filing.expectsAnswers();
    }

    /** One lane's bases are even steps and the other's odd, so two sources never get the same. A step is left clear. */
    long nextBase(long formerBase) {
        long steps = known.sequence() / Checkpoint.STEP + 2;
        long former = formerBase != 0
                ? formerBase
                : BaseStamp.after(known.application().base(), filing.nowS(), filing.trustsClock());
        return (steps + ((steps ^ filing.lane().tag()) & 1)) * Checkpoint.STEP
                + BaseStamp.of(former, !isRead() || !filing.expectsAnswers());
    }

    boolean overrules(long base, long other) {
        return filing.trustsClock() && BaseStamp.overrules(base, other, filing.nowS());
    }

    void add(Checkpoint news) {
        if (!known.includes(news)) {
            known = known.and(news);
            settle();
        }
    }

    /** A source that came while it was on air in the other lane shows by its base how far the sequences have come. */
    void onLive(boolean cameOnAir) {
        if (past == Past.UNJUDGED && isCarried()) {
            past = !cameOnAir && filing.hasInherited(room, speaker) ? Past.MAY_BE_MISSING : Past.COVERED;
            settle();
        }
    }

    boolean mayLackThePast() {
        return past == Past.MAY_BE_MISSING;
    }

    /** Takes the registry's answer. Says whether that completes the skip of a block, which the live source must follow. */
    boolean onFiled(Checkpoint answer) {
        filed = filed == null ? answer : filed.and(answer);
        known = known.includes(answer) ? known : known.and(answer);
        boolean skipped = skipTo != 0 && answer.sequence() >= skipTo;
        if (skipped) {
            skipTo = 0;
            past = Past.COVERED;
        }
        settle();
        return skipped;
    }

    void onAdmitted(FrameHead frame, long source, long base) {
        if (frame.sequence() / Checkpoint.STEP > known.sequence() / Checkpoint.STEP) {
            add(new Checkpoint(frame.sequence(), source, base, Application.NONE));
        }
        if (frame.grant() != leftUnderGrant && filed != null) {
            filed = Checkpoint.NONE; // a restore may have lost it, and only a holder's is sure to be kept
            settle();
        }
        if (frame.grant() != leftUnderGrant || !known.equals(leftWithCells)) {
            leftUnderGrant = frame.grant();
            leftWithCells = known;
            if (!filing.isVoice(
                    room, speaker, frame.grant())) { // the cells keep one copy for a room, which is its mixers'
                cells.leave(room, frame.grant(), known);
            }
        }
    }

    boolean isSettled() {
        return filing.tenure(room) == Filing.NO_TENURE || (filed != null && filed.includes(toFile().checkpoint()));
    }

    /** A block's end is filed before anything is numbered from it, or the next broker would skip to the same place. */
    SpeakerCheckpoint toFile() {
        return new SpeakerCheckpoint(
                room, speaker, known.and(new Checkpoint(skipTo, known.source(), known.base(), Application.NONE)));
    }

    private void settle() {
        if (past == Past.MAY_BE_MISSING && filed != null && skipTo == 0) {
            skipTo = known.sequence() + BLOCK;
        }
        if (isSettled()) {
            filing.forget(this);
        } else {
            filing.send(this);
        }
    }
}
