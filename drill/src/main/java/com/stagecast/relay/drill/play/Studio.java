package com.stagecast.relay.drill.play;

import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.programme.Script;
import com.stagecast.relay.drill.record.Envelope;
import com.stagecast.relay.drill.record.Stamp;
import com.stagecast.relay.drill.record.Tally;
import com.stagecast.relay.drill.scenario.Talk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;

/**
 * The speakers of one room. In each slot it decides whether the listeners are owed a frame, which they are from the end
 * of one hand-off to the start of the next, whether or not the holder's SDK manages to send it. It belongs to its crew.
 */
final class Studio {
    private static final int SLOTS_PER_DTX_FRAME = 20;

    /** A speaker who gets the floor starts to talk, whatever the script says, so that the hand-off can be timed. */
    private static final int OPENING_SLOTS = 25;

    private static final long NONE = Long.MIN_VALUE;

    private final Crew crew;
    private final RoomPlan room;
    private final RandomGenerator random;
    private final List<Talker> talkers = new ArrayList<>();
    private final Runnable nextSlot = this::speak;
    private final boolean isStage;
    private final Outbox outbox;
    private Talker holder;

    /** On a stage, the stamps count turns where they would have the grant. */
    private long turn;

    private long grant;
    private int slot;
    private int owedSoFar;
    private int stalledSoFar;
    private boolean changing;
    private boolean finished;
    private long requestedNs = NONE;
    private long offAirSinceNs = NONE;

    Studio(Crew crew, RoomPlan room, int speakers, ObjLongConsumer<String> onFloor) {
        this.crew = crew;
        this.room = room;
        random = crew.stage.scenario.seeds().stream("studio", room.number());
        for (int i = 0; i < speakers; i++) {
            talkers.add(new Talker(crew, room, i, random, onFloor));
        }
        outbox = new Outbox(
                room,
                room.group().messages().speakerPerS(),
                crew.tally.messages,
                crew.stage.scenario.seeds().stream("speakers' messages", room.number()));
        isStage = room.group().turns().onStage();
        holder = talkers.getFirst();
        holder.mustTalkBy(room.opensNs());
    }

    void start() {
        crew.studios.add(this);
        slot = room.script().slotAt(room.opensNs() - Script.WARM_UP_NS);
        crew.at(room.script().captureNs(slot), nextSlot);
    }

    void connect() {
        talkers.forEach(Talker::connect);
    }

    /** Stops owing frames, and runs a task once the last owed one has had time to reach the brokers. */
    void windDown(long keepsSendingNs, Runnable then) {
        recordHandoff();
        changing = true;
        if (isStage || (keepsSendingNs == 0 && room.group().turns().holderTalksOn())) {
            then.run();
            return;
        }
        Talker leaving = holder;
        crew.at(crew.stage.nowNs() + leaving.uplinkNs(), () -> {
            leaving.yieldFloor(keepsSendingNs);
            then.run();
        });
    }

    void onRequested(long atNs) {
        requestedNs = atNs;
    }

    /** The API has acknowledged who holds the floor. */
    void expect(int speaker, long acknowledgedGrant) {
        holder = talkers.get(speaker);
        grant = isStage ? Math.max(grant, acknowledgedGrant) : acknowledgedGrant;
        turn++;
        if (changing) {
            holder.takeFloor();
        }
        changing = false;
    }

    /** Hits the holder of the floor, and undoes that after the fault's time. */
    void inject(Fault fault) {
        holder.suffer(fault);
    }

    void finish() {
        if (!finished) {
            finished = true;
            recordHandoff();
            noteOffAir(false, crew.stage.nowNs());
            crew.studios.remove(this);
            if (crew.stage.ends(room)) {
                talkers.forEach(Talker::close);
            }
        }
    }

    private void speak() {
        if (finished) {
            return;
        }
        Script script = room.script();
        long captureNs = script.captureNs(slot);
        if (stoodStillThrough(captureNs)) {
            stalledSoFar += script.isSpeech(slot) ? 1 : 0;
            noteOffAir(true, captureNs);
            crew.at(script.captureNs(++slot), nextSlot);
            return;
        }
        boolean onAir = !changing && holder.owes(grant, captureNs);
        noteOffAir(!onAir, captureNs);
        boolean owed = onAir && isSpeech(holder);
        owedSoFar += owed ? 1 : 0;
        Talk talk = room.group().talk();
        boolean isMessageDue = captureNs >= outbox.dueNs();
        for (Talker talker : talkers) {
            long under =
                    isStage && (changing || turn == 0 || !talker.equals(holder)) ? 0 : talker.talksUnder(captureNs);
            long stamped = isStage ? turn : under;
            if (under != 0 && isSpeech(talker)) {
                int length = (int) talk.frameBytes().next(random) - (wraps() ? Envelope.BYTES : 0);
                boolean isOwed = owed && talker.equals(holder);
                byte[] stamp = Stamp.speech(script, stamped, slot, owedSoFar, isOwed, length);
                talker.send(wrap(Stamp.withStalled(stamp, stalledSoFar), stamped), under, captureNs);
            } else if (under != 0 && talk.silence() == Talk.Silence.DTX && slot % SLOTS_PER_DTX_FRAME == 0) {
                talker.send(wrap(Stamp.dtx(script, stamped, slot), stamped), under, captureNs);
            }
            if (under != 0 && isMessageDue) {
                talker.sendMessage(outbox, onAir && talker.equals(holder) && (isStage || under == grant), captureNs);
            }
        }
        crew.at(script.captureNs(++slot), nextSlot);
    }

    /** Whether its host stalled for the whole of a slot. Like a frozen device, it then captured nothing, and owes nothing. */
    private boolean stoodStillThrough(long captureNs) {
        long endNs = captureNs + Script.SLOT_NS;
        long nowNs = crew.stage.nowNs();
        return nowNs >= endNs
                && crew.host.stalledNs(captureNs, nowNs) - crew.host.stalledNs(endNs, nowNs) == Script.SLOT_NS;
    }

    private byte[] wrap(byte[] stamp, long under) {
        return wraps() ? Envelope.wrap(under, stamp) : stamp;
    }

    private boolean wraps() {
        return isStage || crew.stage.wrapsStamps;
    }

    private boolean isSpeech(Talker talker) {
        return room.script().isSpeech(slot) || talker.framesUnderGrant() < OPENING_SLOTS;
    }

    private void noteOffAir(boolean offAir, long atNs) {
        if (offAir && offAirSinceNs == NONE) {
            offAirSinceNs = atNs;
        } else if (!offAir && offAirSinceNs != NONE) {
            if (atNs > room.opensNs()) {
                crew.tally.offAir.add(new Tally.OffAir(room.number(), offAirSinceNs, atNs));
            }
            offAirSinceNs = NONE;
        }
    }

    private void recordHandoff() {
        if (requestedNs != NONE) {
            long onAirNs = changing ? Long.MAX_VALUE : holder.firstSentNs(grant);
            long nowNs = crew.stage.nowNs();
            boolean spoke = onAirNs != Long.MAX_VALUE;
            crew.tally.handoffs.add(
                    new Tally.Handoff(room.number(), requestedNs, spoke ? grant : 0, spoke ? onAirNs : nowNs));
            requestedNs = NONE;
        }
    }
}
