package com.stagecast.relay.drill.record;

import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.drill.programme.Programme;
import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.programme.Script;
import com.stagecast.relay.drill.record.Tally.Sum;
import com.stagecast.relay.drill.scenario.Client;
import com.stagecast.relay.drill.scenario.Key;
import com.stagecast.relay.drill.scenario.Sharing;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Judges one listener's stay in one room as it happens, in constant space, from the drill's stamps and the drill's
 * clock alone. It belongs to the thread that owns its tally.
 */
public final class Ear {
    /** A listener that waited through this much speech outside faults, and left without any, has not just been unlucky. */
    private static final long NEVER_HEARD_NS = 5 * Timing.SECOND;

    /** By then a listener has its standby. */
    private static final long SETTLED_AFTER_NS = 2 * Timing.SECOND;

    private final Programme programme;
    private final Tally tally;
    private final RoomPlan room;
    private final Script script;
    private final FrameCheck check;
    private final OwnLink link = new OwnLink();
    private final OwnHost host;
    private final Concealment concealment;
    private final boolean cleanLink;
    private final long startNs;
    private final int event;
    private @Nullable JoinTrace trace; // until the first frame, and from a search for a server until the next
    private Wait.Kind waitsAs;

    private Who who;
    private CellTally cell;
    private @Nullable ClientTally kind;
    private final @Nullable ClientTally ofMainRooms;
    private @Nullable Dips dips;
    private boolean isStockPlayer;
    private boolean wasRefused;
    private long seatedNs = Long.MAX_VALUE;
    private long onServerSinceNs;

    // The last frame of speech, and where it was played. Before the first, a silence begins at the first seat.
    private int lastSlot = -1;
    private int lastOwed;
    private int lastStalled = -1;
    private long lastGrant;
    private boolean lastWasOwed;
    private long lastPlayedNs;
    private Who lastWho;
    private CellTally lastCell;

    private boolean changedCell;
    private long firstCaptureNs;
    private long playedUnderOverload;
    private long played;
    private long missed;
    private long lostByLink;

    /** Starts the wait for the first frame. {@code event} is the one that caused this join, or -1. */
    public Ear(
            Programme programme,
            Tally tally,
            OwnHost host,
            RoomPlan room,
            int listener,
            boolean cleanLink,
            int event,
            long nowNs) {
        this.programme = programme;
        this.tally = tally;
        this.host = host;
        this.room = room;
        this.script = room.script();
        ofMainRooms = room.group().tier() == Tier.MAIN ? tally.mainRooms : null;
        this.check = new FrameCheck(tally, room);
        this.concealment = new Concealment(programme, tally);
        this.cleanLink = cleanLink;
        this.event = event;
        this.startNs = nowNs;
        trace = new JoinTrace(nowNs);
        waitsAs = event < 0 ? Wait.Kind.JOIN : Wait.Kind.EVENT;
        who = new Who(listener, room.name(), "", "");
        cell = tally.cell("");
        lastWho = who;
        lastCell = cell;
    }

    /** Also counts it with its kind of client. */
    public void uses(Client client) {
        kind = tally.client(client);
        isStockPlayer = client.getsRtp();
    }

    /** It is behind a queue that others share. */
    public void shares(Sharing sharing) {
        dips = new Dips(sharing.dips(), script, tally);
    }

    public OwnLink link() {
        return link;
    }

    OwnHost host() {
        return host;
    }

    public Who who() {
        return who;
    }

    /** Of the last frame of speech. */
    public long lastCaptureNs() {
        return script.captureNs(lastSlot);
    }

    public boolean hasHeard() {
        return lastSlot >= 0;
    }

    /** Whether its own link or device is holding it back, or has only just stopped. */
    public boolean isStalled(long nowNs) {
        excuseDips(nowNs);
        return link.wasStalled(nowNs - Timing.SECOND, nowNs);
    }

    /** Its wait for a first frame is one for a free seat. */
    public void onOverload() {
        waitsAs = Wait.Kind.OVERLOAD;
    }

    public void onRefused(long nowNs) {
        wasRefused = true;
        if (programme.overloads().explainsRefusal(nowNs)) {
            onOverload();
        }
    }

    public void onJoinDatagram(Reader datagram, long unreadNs, long nowNs) {
        if (trace != null) {
            trace.onDatagram(datagram, unreadNs, nowNs);
        }
    }

    /** It has asked a door for a server. */
    public void onSearch() {
        trace = trace == null && hasHeard() ? new JoinTrace(lastPlayedNs) : trace;
    }

    public String trace() {
        return trace == null ? "" : trace.toString();
    }

    /** Whether {@link #onJoinDatagram} is of use. */
    public boolean isTraced() {
        return trace != null;
    }

    public void onSeated(String server, String cellName, long nowNs) {
        noteCellHeld(nowNs);
        if (trace != null) {
            trace.onSeated(nowNs);
        }
        changedCell |= !who.cell().isEmpty() && !who.cell().equals(cellName);
        who = new Who(who.listener(), room.name(), server, cellName);
        cell = tally.cell(cellName);
        if (nowNs < seatedNs) {
            seatedNs = nowNs;
            if (programme.overloads().isThrottled(nowNs)) {
                tally.count(Key.JOINS_WHILE_THROTTLED, nowNs, who + " was given a seat");
            }
            lastWho = who;
            lastCell = cell;
        }
    }

    public void onAudioDatagram(long nowNs) {
        cell.period(programme.periodAt(nowNs)).datagrams++;
        link.onAudioDatagram();
    }

    /** Whether it is on a clean link, and has had no stall, new address or new cell. */
    public boolean isUndisturbed() {
        return cleanLink && !changedCell && link.disturbedNs() == Long.MIN_VALUE;
    }

    /** Its playout buffer had to conceal this much before the frame that comes next. */
    public void onConcealed(long concealedNs, long nowNs) {
        long excusedNs = Math.min(concealedNs, host.measure(lastPlayedNs, nowNs, this::speechAtRiskNs));
        concealment.add(concealedNs - excusedNs, lastPlayedNs, nowNs, who, isUndisturbed());
    }

    public void onFrame(Frame frame, long nowNs) {
        onFrame(frame, nowNs, 0);
    }

    /**
     * A WHEP player has no clock to drop a frame by, so age and fencing are promised to it only as a frame leaves its
     * server. That was no later than when its packet reached the drill, {@code heldNs} ago.
     */
    public void onFrame(Frame frame, long nowNs, long heldNs) {
        int period = programme.periodAt(nowNs);
        cell.period(period).frames++;
        int slot = check.check(frame, isStockPlayer ? nowNs - heldNs : nowNs, who);
        if (slot == FrameCheck.REJECTED || frame.payload().length == Stamp.DTX_BYTES) {
            return;
        }
        noteHostsStalls(nowNs);
        int owed = Stamp.owedSoFar(frame.payload());
        boolean isOwed = Stamp.isOwed(frame.payload());
        endSilenceInDips(nowNs);
        // The speaker's host may be this one, so the time that both can have stood still is excused once.
        long speakersNs = takeSpeakersStallNs(frame, slot);
        long bothNs = speakersNs == 0 ? 0 : Math.min(speakersNs, host.stalledNs(script.captureNs(lastSlot), nowNs));
        if (speakersNs > bothNs) {
            tally.add(Sum.EXCUSED_LISTENER_MS, (speakersNs - bothNs) / Timing.MS);
        }
        if (hasHeard() && (frame.grant() != lastGrant || (talksOn() && !(isOwed && lastWasOwed)))) {
            closeHandoffGap(slot, speakersNs - bothNs, period, nowNs);
        }
        if (!hasHeard()) {
            firstCaptureNs = script.captureNs(slot);
            endFirstWait(nowNs, true);
            if (kind != null) {
                kind.listeners++;
            }
            if (ofMainRooms != null) {
                ofMainRooms.listeners++;
            }
        } else if (owed > lastOwed) {
            closeGap(slot, owed - lastOwed, isOwed, bothNs, period, nowNs);
        }
        if (trace != null) {
            int fault = programme.faultNear(lastPlayedNs, nowNs);
            if (fault >= 0) {
                trace.end(tally, Incident.idOfFault(fault), nowNs);
            }
            trace = null;
        }
        if (isOwed) {
            countPlayed(script.captureNs(slot), period, nowNs);
        }
        link.onSpeech(script.captureNs(slot), nowNs);
        lastSlot = slot;
        lastGrant = frame.grant();
        lastWasOwed = isOwed;
        lastOwed = Math.max(lastOwed, owed);
        lastPlayedNs = nowNs;
        if (!lastWho.server().equals(who.server())) {
            lastWho = who;
            lastCell = cell;
        }
    }

    /** Ends the stay. Whatever it was still waiting for counts up to now. */
    public void close(long nowNs) {
        noteHostsStalls(nowNs);
        endSilenceInDips(nowNs);
        noteCellHeld(nowNs);
        if (!hasHeard()) {
            endFirstWait(nowNs, false);
        }
        closeLastSilence(nowNs);
        if (hasHeard()) {
            concealment.close(nowNs, who, isUndisturbed());
            long dueNs = Math.max(nowNs - Timing.MAX_AGE_NS, script.captureNs(lastSlot + 1));
            long owedNs = programme.overloads().speechNs(script, firstCaptureNs, dueNs);
            tally.add(Sum.OVERLOAD_OWED, Math.max(playedUnderOverload, owedNs / Script.SLOT_NS));
            tally.add(Sum.OVERLOAD_PLAYED, playedUnderOverload);
            if (dips != null) {
                dips.close(firstCaptureNs, dueNs);
            }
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

    /** They are taken off a silence, but unlike its own stalls they change nothing that is asked of it afterwards. */
    private void noteHostsStalls(long nowNs) {
        host.addTo(link, hasHeard() ? lastPlayedNs : startNs, nowNs);
    }

    /** The speech that the speaker's host stood still through since the last frame. It sent none of that. */
    private long takeSpeakersStallNs(Frame frame, int slot) {
        if (slot == lastSlot + 1 && lastStalled >= 0) {
            return 0;
        }
        int before = lastStalled;
        lastStalled = Stamp.stalledSoFar(script, frame.grant(), frame.payload());
        return before < 0 ? 0 : Math.max(0, Math.min(lastStalled - before, slot - lastSlot - 1)) * Script.SLOT_NS;
    }

    private void excuseDips(long nowNs) {
        if (dips != null) {
            dips.excuse(link, nowNs);
        }
    }

    private void endSilenceInDips(long nowNs) {
        excuseDips(nowNs);
        if (dips != null && hasHeard()) {
            dips.onSilence(lastPlayedNs, nowNs, who);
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

    /**
     * The speech that its own link kept from it is taken off the start, and so are the two round trips in which a new
     * address is proved.
     */
    private void closeLastSilence(long nowNs) {
        long sinceNs = hasHeard() ? script.captureNs(lastSlot + 1) : Math.min(seatedNs, nowNs);
        long ownNs = link.outageInSpeechNs(sinceNs, nowNs, script, 0);
        ownNs += 2 * link.roundTripNs() * link.addressChangesNs(nowNs).size();
        ownNs = Math.min(ownNs, script.speechNs(sinceNs, nowNs));
        long fromNs = sinceNs;
        for (long leftNs = ownNs; leftNs > 0; leftNs = ownNs - script.speechNs(sinceNs, fromNs)) {
            fromNs += Math.max(leftNs, Timing.MS);
        }
        if (script.speechNs(fromNs, nowNs - Timing.MAX_AGE_NS) > 0) {
            addWait(Wait.Kind.GAP, lastWho, fromNs, nowNs, 0, false);
        }
    }

    /** Of the silence since its last frame. */
    private Situation situation(long nowNs) {
        long sinceNs = hasHeard() ? lastPlayedNs : startNs;
        boolean stalled = link.wasStalled(hasHeard() ? script.captureNs(lastSlot) : startNs, nowNs);
        if (programme.isSecondLoss(sinceNs, nowNs)) {
            return stalled ? Situation.SECOND_LOSS_AFTER_STALL : Situation.SECOND_LOSS;
        } else if (stalled) {
            return Situation.AFTER_STALL;
        }
        boolean settled = cleanLink && Math.max(seatedNs, link.disturbedNs()) <= sinceNs - SETTLED_AFTER_NS;
        return settled ? Situation.SETTLED : Situation.ORDINARY;
    }

    private long ownLinkNs(long fromNs, long toNs, long silenceNs) {
        return silenceNs == 0
                ? link.outageNs(fromNs, toNs)
                : link.outageInSpeechNs(fromNs, toNs, script, lastPlayedNs - script.captureNs(lastSlot));
    }

    /** A further change before the listener hears again starts the clock anew. */
    private void closeAddressChange(List<Long> changesNs, long silenceNs, long nowNs) {
        long fromNs = lastPlayedNs;
        for (int next = 1; next <= changesNs.size(); next++) {
            long toNs = next < changesNs.size() ? Math.max(fromNs, changesNs.get(next)) : nowNs;
            long gapNs = Math.max(0, toNs - fromNs - silenceNs - ownLinkNs(fromNs, toNs, silenceNs));
            tally.measure(Key.ADDRESS_CHANGE_GAP_MS, gapNs / 1e6, toNs, lastWho);
            if (cleanLink && programme.faultyNs(fromNs, toNs) == 0 && situation(nowNs) != Situation.AFTER_STALL) {
                tally.measure(
                        Key.ADDRESS_CHANGE_EXTRA_MS, Math.max(0, gapNs - 2 * link.roundTripNs()) / 1e6, toNs, lastWho);
            }
            fromNs = toNs;
        }
    }

    private boolean talksOn() {
        return room.group().turns().holderTalksOn();
    }

    /** No frame is owed in a hand-off, so the script says which part of a silence was a pause. */
    private void closeHandoffGap(int slot, long speakersStallNs, int period, long nowNs) {
        long fromNs = script.captureNs(lastSlot + 1);
        long toNs = Math.max(fromNs, script.captureNs(slot));
        long pausesNs = toNs - fromNs - script.speechNs(fromNs, toNs);
        if (isUndisturbed()) {
            long excusedNs = speakersStallNs + ownLinkNs(lastPlayedNs, nowNs, pausesNs);
            long gapNs = Math.max(0, nowNs - lastPlayedNs - pausesNs - excusedNs);
            long heardNs = script.captureNs(lastSlot);
            if (ofMainRooms != null) {
                ofMainRooms.longestHandoffGapNs = Math.max(ofMainRooms.longestHandoffGapNs, gapNs);
            }
            lastCell.period(period)
                    .addHandoff(
                            new Period.Gap(gapNs, 0, heardNs, lastPlayedNs, nowNs, lastWho, situation(nowNs), true));
        }
    }

    /** @param excusedAlreadyNs of its host's stalls, the part in which nothing was owed because the speaker's stalled too */
    private void closeGap(int slot, int owedSince, boolean isOwed, long excusedAlreadyNs, int period, long nowNs) {
        long silenceNs = Math.max(0, slot - lastSlot - owedSince) * Script.SLOT_NS;
        long asHeardNs = Math.max(0, nowNs - lastPlayedNs - silenceNs);
        long ownNs = Math.clamp(ownLinkNs(lastPlayedNs, nowNs, silenceNs) - excusedAlreadyNs, 0, asHeardNs);
        tally.measure(Key.GAP_MS_AS_HEARD, asHeardNs / 1e6, nowNs, lastWho);
        if (ownNs > 0) {
            tally.measure(Key.OWN_LINK_MS, ownNs / 1e6, nowNs, lastWho);
        }
        List<Long> changesNs = link.addressChangesNs(nowNs);
        if (!changesNs.isEmpty()) {
            closeAddressChange(changesNs, silenceNs, nowNs);
            return;
        }
        Period ending = lastCell.period(period);
        Situation situation = situation(nowNs);
        long gapNs = asHeardNs - ownNs;
        int fault = gapNs > Timing.MAX_AGE_NS ? programme.faultNear(lastPlayedNs, nowNs) : -1;
        if (fault >= 0) {
            tally.singleWaits("a gap over 400 ms in " + Incident.idOfFault(fault))
                    .recordValue(gapNs);
        }
        if (!cleanLink) {
            tally.measure(Key.OUTAGE_EXTRA_MS, Math.max(0, gapNs - link.roundTripNs()) / 1e6, nowNs, lastWho);
        }
        if (kind != null) {
            kind.longestGapNs = Math.max(kind.longestGapNs, gapNs);
        }
        if (ofMainRooms != null && !changedCell) {
            ofMainRooms.longestGapNs = Math.max(ofMainRooms.longestGapNs, gapNs);
        }
        if (ending.isLongest(gapNs, situation, cleanLink)) {
            ending.add(new Period.Gap(
                    gapNs, ownNs, script.captureNs(lastSlot), lastPlayedNs, nowNs, lastWho, situation, cleanLink));
        }
        // What a link loses in a silence may be beacons, and what it loses in a fault is not in the share.
        if (link.lostFrames() > 0 && silenceNs == 0 && programme.faultyNs(lastPlayedNs, nowNs) == 0) {
            lostByLink += link.lostFrames();
        }
        int skipped = owedSince - (isOwed ? 1 : 0);
        if (skipped > 0) {
            long excusedNs = host.measure(script.captureNs(lastSlot), nowNs, this::speechAtRiskNs);
            skipped -= (int) Math.ceilDiv(Math.max(0, excusedNs - excusedAlreadyNs), Script.SLOT_NS);
        }
        if (skipped > 0 && !link.wasStalled(script.captureNs(lastSlot), nowNs)) {
            ending.missedBySettled += situation == Situation.SETTLED ? skipped : 0;
            countMissed(skipped, ending, script.captureNs(lastSlot), nowNs);
        }
    }

    /** A stall of the host can cost only speech that was on its way then, and no more than its own length. */
    private long speechAtRiskNs(long fromNs, long toNs) {
        return Math.min(toNs - fromNs, script.speechNs(fromNs - Timing.MAX_AGE_NS, toNs));
    }

    private void countMissed(int frames, Period ending, long fromNs, long nowNs) {
        // A fault can take the frames that were on their way when it began.
        long faultyNs = programme.faultyNs(fromNs, nowNs);
        long inFaults = faultyNs == 0 ? 0 : Math.min(frames, (faultyNs + Timing.MAX_AGE_NS) / Script.SLOT_NS);
        missed += frames - inFaults;
        if (cleanLink) {
            lastCell.missed += frames - inFaults;
            ending.missedInFaults += inFaults;
            if (kind != null) {
                kind.missed += frames - inFaults;
            }
            if (ofMainRooms != null) {
                ofMainRooms.missed += frames - inFaults;
            }
        }
    }

    private void countPlayed(long captureNs, int period, long nowNs) {
        playedUnderOverload += programme.overloads().covers(captureNs) ? 1 : 0;
        if (dips != null) {
            dips.onPlayed(captureNs);
        }
        if (link.wasStalled(captureNs, nowNs)) {
            return;
        }
        boolean calm = programme.faultyNs(captureNs, nowNs) == 0;
        played += calm ? 1 : 0;
        if (cleanLink) {
            long latencyNs = Math.max(0, nowNs - captureNs - host.stalledNs(captureNs, nowNs));
            cell.period(period).latency.recordValue(latencyNs);
            if (calm) {
                cell.latency.recordValue(latencyNs);
            }
            if (calm && kind != null) {
                kind.latency.recordValue(latencyNs);
            }
            if (calm && ofMainRooms != null) {
                ofMainRooms.latency.recordValue(latencyNs);
            }
        }
    }

    private void endFirstWait(long nowNs, boolean heard) {
        if (heard && who.server().isEmpty()) {
            tally.count(Key.HALF_JOINS, nowNs, who + " played audio, though its join was not acknowledged");
        }
        Wait.Kind kind = waitsAs;
        // Bursts are no excuse here: counted in packets, they last the longer, the less a client sends.
        long stalledNs = Math.max(
                link.stalledNs(startNs, nowNs, this::calmSpeechNs), host.measure(startNs, nowNs, this::calmSpeechNs));
        boolean neverHeard = !heard && calmSpeechNs(startNs, nowNs) - stalledNs >= NEVER_HEARD_NS;
        if (kind == Wait.Kind.OVERLOAD || (wasRefused && programme.overloads().hasBegun(nowNs))) {
            tally.overloadEndedNs = Math.max(tally.overloadEndedNs, nowNs);
        }
        if (neverHeard && kind != Wait.Kind.OVERLOAD) {
            tally.add(Sum.NEVER_HEARD, 1);
            String what = "%s began to join at %.3f s, and its own link was out for %d ms; in ms from then: %s"
                    .formatted(who, startNs / 1e9, link.outageNs(startNs, nowNs) / Timing.MS, trace);
            tally.neverHeard = new Finding(1, nowNs, what);
        } else if (kind == Wait.Kind.JOIN && (!cleanLink || programme.faultyNs(startNs, nowNs) > 0)) {
            kind = Wait.Kind.JOIN_IN_FAULT;
        }
        long fromNs = Math.min(nowNs, startNs + link.outageNs(startNs, nowNs));
        addWait(kind, who, fromNs, nowNs, Math.max(0, Math.min(seatedNs, nowNs) - fromNs), heard);
        if (heard && event >= 0 && trace != null) {
            trace.end(tally, Incident.idOfEvent(event), nowNs);
        }
        trace = null;
    }

    private long calmSpeechNs(long fromNs, long toNs) {
        return Math.max(0, script.speechNs(fromNs, toNs) - programme.faultyNs(fromNs, toNs));
    }

    private void addWait(Wait.Kind kind, Who waiter, long fromNs, long toNs, long unseatedNs, boolean heard) {
        long speechNs = script.speechNs(fromNs, toNs);
        if (kind != Wait.Kind.GAP) {
            String name = event < 0 ? "a first frame" : "a first frame in " + Incident.idOfEvent(event);
            tally.singleWaits(name).recordValue(Math.max(speechNs, unseatedNs));
        }
        long cleanPlayed = cleanLink ? played : -1;
        tally.waits.add(new Wait(
                kind,
                situation(toNs),
                event,
                room.number(),
                waiter,
                fromNs,
                toNs,
                speechNs,
                unseatedNs,
                heard,
                cleanPlayed,
                1,
                false,
                trace()));
    }
}
