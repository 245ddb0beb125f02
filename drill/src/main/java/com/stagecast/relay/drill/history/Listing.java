package com.stagecast.relay.drill.history;

import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.rig.Admin.Assignment;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Seating;
import org.jspecify.annotations.Nullable;

/**
 * Checks the reads of one listener's assignment against what the listener was told. A listing needs a live voice server
 * to claim it, so after a fault or a move it may lapse for a while. With neither, one wrong read is a violation.
 */
public final class Listing {
    /** How long a listing may take to come right, not counting faults. */
    public static final long SETTLES_NS = 10 * Timing.SECOND;

    public static final long READ_EVERY_NS = 2 * Timing.SECOND;

    private static final long NEVER = Long.MAX_VALUE;

    private final String who;
    private final Programme programme;
    private final Tally tally;
    private @Nullable Seating first;
    private long listedGeneration;
    private long wrongSinceNs = NEVER;
    private long turnNs = NEVER;
    private boolean moved;
    private boolean stoodStill;
    private boolean wasKept;
    private boolean reported;

    public Listing(String who, Programme programme, Tally tally) {
        this.who = who;
        this.programme = programme;
        this.tally = tally;
    }

    /** Takes a read that began and ended while the listener sat at {@code told}; {@code troubled} if its own link is bad. */
    public void onRead(Seating told, boolean troubled, @Nullable Assignment read, long nowNs) {
        first = first == null ? told : first;
        moved |= troubled || !told.equals(first);
        if (read != null && read.silentCells().contains(told.cell())) {
            return; // The answer is the best that other cells have, such as a seat that the listener has left.
        }
        tally.add(Tally.Sum.ASSIGNMENTS_CHECKED, 1);
        boolean kept = read != null
                && read.generation() >= told.generation()
                && read.cell().equals(told.cell());
        if (kept && read != null && read.isListed()) {
            listedGeneration = told.generation();
            wrongSinceNs = NEVER;
            return;
        }
        wrongSinceNs = Math.min(wrongSinceNs, nowNs);
        wasKept = kept;
        // A newer assignment may be the listener's own, whose acknowledgement is still on its way.
        boolean newer = read != null && read.isListed() && read.generation() > told.generation();
        boolean undisturbed = !moved && !newer && !(stoodStill && kept) && programme.faultyNs(0, nowNs) == 0;
        long wrongForNs = nowNs - wrongSinceNs - programme.faultyNs(wrongSinceNs, nowNs);
        if (!reported && (undisturbed || wrongForNs >= SETTLES_NS)) {
            reported = true;
            Key key = listedGeneration == told.generation() && !kept ? Key.LOST_ACKS : Key.HALF_JOINS;
            tally.count(key, wrongSinceNs, who + " was told " + told + ", but the directory has " + describe(read));
        }
    }

    /** Takes a read from {@link #SETTLES_NS} after the listener gave up on a join that was never acknowledged. */
    public void onReadOfAbandoned(@Nullable Assignment read, long gaveUpNs, long nowNs) {
        if (read != null && read.isListed() && programme.faultyNs(gaveUpNs, nowNs) == 0) {
            tally.count(Key.HALF_JOINS, nowNs, who + " gave up its join 10 s ago, but the directory has " + read);
        }
    }

    /**
     * Takes the time before each read and each answer, which are never far apart unless the drill itself has stood still. Its
     * listener was then silent, and may have lost its seat without knowing it yet. That excuses an assignment that is
     * unlisted, and none that is gone.
     */
    public void onTurn(long nowNs) {
        if (turnNs != NEVER && nowNs - turnNs > 2 * READ_EVERY_NS) {
            stoodStill = true;
            wrongSinceNs = wasKept ? NEVER : wrongSinceNs;
        }
        turnNs = nowNs;
    }

    /** The listener knows that it has no seat just now, so no listing is owed. */
    public void onUnseated() {
        moved |= first != null;
        wrongSinceNs = NEVER;
    }

    public boolean isInDoubt() {
        return wrongSinceNs != NEVER && !reported;
    }

    private static String describe(@Nullable Assignment read) {
        return read == null ? "nothing" : read.toString();
    }
}
