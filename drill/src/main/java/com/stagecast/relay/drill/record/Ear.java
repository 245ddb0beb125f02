package com.stagecast.relay.drill.record;

import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.programme.Script;
import com.stagecast.relay.drill.record.Tally.Sum;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;

/**
 * Judges one listener's stay in one room as it happens, in constant space, from the drill's stamps and the drill's
 * clock alone. It belongs to the thread that owns its tally.
 */
public final class Ear {
    /** A listener that waited through this much speech outside faults, and left without any, has not just been unlucky. */
    private static final long NEVER_HEARD_NS = 5 * Timing.SECOND;

    private final Programme programme;
    private final Tally tally;
    private final RoomPlan room;
    private final Script script;
    private final FrameCheck check;
    private final Excuses excuses = new Excuses();
    private final boolean cleanLink;
    private final long startNs;
    private final int event;
    private Wait.Kind waitsAs;

    private Who who;
    private CellTally cell;
    private long seatedNs = Long.MAX_VALUE;
    private long onServerSinceNs;

    // The last frame of speech, and where it was played. Before the first, a silence begins at the first seat.
    private int lastSlot = -1;
    private int lastOwed;
    private long lastPlayedNs;
    private Who lastWho;
    private CellTally lastCell;

    private long played;
    private long missed;
    private long lostByLink;

    /** Starts the wait for the first frame. {@code event} is the one that caused this join, or -1. */
    public Ear(
            Programme programme, Tally tally, RoomPlan room, int listener, boolean cleanLink, int event, long nowNs) {
        this.programme = programme;
        this.tally = tally;
        this.room = room;
        this.script = room.script();
        this.check = new FrameCheck(tally, room);
        this.cleanLink = cleanLink;
        this.event = event;
        this.startNs = nowNs;
        waitsAs = event < 0 ? Wait.Kind.JOIN : Wait.Kind.EVENT;
        who = new Who(listener, room.name(), "", "");
        cell = tally.cell("");
        lastWho = who;
        lastCell = cell;
        excuses.restart(nowNs);
    }

    public Excuses excuses() {
        return excuses;
    }

    public Who who() {
        return who;
    }

    public boolean hasHeard() {
        return lastSlot >= 0;
    }

    /** Its wait for a first frame is one for a free seat. */
    public void onOverload() {
        waitsAs = Wait.Kind.OVERLOAD;
    }

    public void onSeated(String server, String cellName, long nowNs) {
        noteCellHeld(nowNs);
        who = new Who(who.listener(), room.name(), server, cellName);
        cell = tally.cell(cellName);
        if (nowNs < seatedNs) {
            seatedNs = nowNs;
            lastWho = who;
            lastCell = cell;
        }
    }

    public void onAudioDatagram(long nowNs) {
        cell.period(programme.periodAt(nowNs)).datagrams++;
        excuses.onAudioDatagram();
    }

    public void onFrame(Frame frame, long nowNs) {
        int period = programme.periodAt(nowNs);
        cell.period(period).frames++;
        int slot = check.check(frame, nowNs, who);
        if (slot == FrameCheck.REJECTED || frame.payload().length == Stamp.DTX_BYTES) {
            return;
        }
        int owed = Stamp.owedSoFar(frame.payload());
        boolean isOwed = Stamp.isOwed(frame.payload());
        if (!hasHeard()) {
            endFirstWait(nowNs, true);
        } else if (owed > lastOwed) {
            closeGap(slot, owed - lastOwed, isOwed, period, nowNs);
        }
        if (isOwed) {
            countPlayed(script.captureNs(slot), period, nowNs);
        }
        excuses.onSpeech(nowNs);
        lastSlot = slot;
        lastOwed = Math.max(lastOwed, owed);
        lastPlayedNs = nowNs;
        if (!lastWho.server().equals(who.server())) {
            lastWho = who;
            lastCell = cell;
        }
    }

    /** Ends the stay. Whatever it was still waiting for counts up to now. */
    public void close(long nowNs) {
        noteCellHeld(nowNs);
        if (!hasHeard()) {
            endFirstWait(nowNs, false);
        }
        long silentSinceNs = hasHeard() ? script.captureNs(lastSlot + 1) : Math.min(seatedNs, nowNs);
        long fromNs = excuses.blamedFromNs(silentSinceNs, nowNs, script);
        if (script.speechNs(fromNs, nowNs - Timing.MAX_AGE_NS) > 0) {
            addWait(Wait.Kind.GAP, lastWho, fromNs, nowNs, 0, false);
        }
        if (!cleanLink) {
            tally.add(Sum.LOSSY_PLAYED, played);
            tally.add(Sum.LOSSY_MISSED, missed);
            tally.add(Sum.LOSSY_LOST_BY_LINK, lostByLink);
        } else if (played > 0 && tally.isWorst(Key.DELIVERED_WORST_LISTENER, share())) {
            String what = "%s missed %d of %d frames".formatted(who, missed, played + missed);
            tally.measure(Key.DELIVERED_WORST_LISTENER, share(), nowNs, what);
        }
    }

    private void noteCellHeld(long nowNs) {
        if (!who.cell().isEmpty()) {
            tally.reigns(room.number()).onCellHeld(who.cell(), new Reigns.Span(onServerSinceNs, nowNs));
        }
        onServerSinceNs = nowNs;
    }

    private double share() {
        return (double) played / (played + missed);
    }

    private void closeGap(int slot, int owedSince, boolean isOwed, int period, long nowNs) {
        long silenceNs = Math.max(0, slot - lastSlot - owedSince) * Script.SLOT_NS;
        long gapNs = Math.max(0, nowNs - lastPlayedNs - silenceNs - excuses.excusedNs(nowNs));
        if (excuses.hasAddressChanged()) {
            tally.measure(Key.ADDRESS_CHANGE_GAP_MS, gapNs / 1e6, nowNs, lastWho);
            return;
        }
        Period ending = lastCell.period(period);
        if (ending.isLongest(gapNs, cleanLink)) {
            ending.add(new Period.Gap(gapNs, script.captureNs(lastSlot), lastPlayedNs, nowNs, lastWho, cleanLink));
        }
        // What a link loses in a silence may be beacons, and what it loses in a fault is not in the share.
        if (excuses.lostFrames() > 0 && silenceNs == 0 && programme.faultyNs(lastPlayedNs, nowNs) == 0) {
            lostByLink += excuses.lostFrames();
        }
        int skipped = owedSince - (isOwed ? 1 : 0);
        if (skipped > 0 && !excuses.wasStalled(script.captureNs(lastSlot), nowNs)) {
            countMissed(skipped, ending, script.captureNs(lastSlot), nowNs);
        }
    }

    private void countMissed(int frames, Period ending, long fromNs, long nowNs) {
        // A fault can take the frames that were on their way when it began.
        long faultyNs = programme.faultyNs(fromNs, nowNs);
        long inFaults = faultyNs == 0 ? 0 : Math.min(frames, (faultyNs + Timing.MAX_AGE_NS) / Script.SLOT_NS);
        missed += frames - inFaults;
        if (cleanLink) {
            lastCell.missed += frames - inFaults;
            ending.missedInFaults += inFaults;
        }
    }

    private void countPlayed(long captureNs, int period, long nowNs) {
        if (excuses.wasStalled(captureNs, nowNs)) {
            return;
        }
        boolean calm = programme.faultyNs(captureNs, nowNs) == 0;
        played += calm ? 1 : 0;
        if (cleanLink) {
            long latencyNs = Math.max(0, nowNs - captureNs);
            cell.period(period).latency.recordValue(latencyNs);
            if (calm) {
                cell.latency.recordValue(latencyNs);
            }
        }
    }

    private void endFirstWait(long nowNs, boolean heard) {
        if (heard && who.server().isEmpty()) {
            tally.count(Key.HALF_JOINS, nowNs, who + " played audio, though its join was not acknowledged");
        }
        Wait.Kind kind = waitsAs;
        boolean neverHeard =
                !heard && script.speechNs(startNs, nowNs) - programme.faultyNs(startNs, nowNs) >= NEVER_HEARD_NS;
        if (kind == Wait.Kind.OVERLOAD) {
            tally.overloadEndedNs = Math.max(tally.overloadEndedNs, nowNs);
        } else if (neverHeard) {
            tally.add(Sum.NEVER_HEARD, 1);
        } else if (kind == Wait.Kind.JOIN && (!cleanLink || programme.faultyNs(startNs, nowNs) > 0)) {
            kind = Wait.Kind.JOIN_IN_FAULT;
        }
        long fromNs = Math.min(nowNs, startNs + excuses.excusedNs(nowNs));
        addWait(kind, who, fromNs, nowNs, Math.max(0, Math.min(seatedNs, nowNs) - fromNs), heard);
    }

    private void addWait(Wait.Kind kind, Who waiter, long fromNs, long toNs, long unseatedNs, boolean heard) {
        long speechNs = script.speechNs(fromNs, toNs);
        long cleanPlayed = cleanLink ? played : -1;
        tally.waits.add(new Wait(
                kind, event, room.number(), waiter, fromNs, toNs, speechNs, unseatedNs, heard, cleanPlayed, 1, false));
    }
}
