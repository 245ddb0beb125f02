package com.stagecast.relay.drill.play;

import com.stagecast.relay.drill.programme.RoomPlan;
import com.stagecast.relay.drill.record.Ear;
import com.stagecast.relay.drill.record.HandTally;
import com.stagecast.relay.drill.record.HandTally.End;
import com.stagecast.relay.drill.record.ReactionCheck;
import com.stagecast.relay.drill.record.Reigns;
import com.stagecast.relay.drill.rig.Device;
import com.stagecast.relay.drill.scenario.Signals;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Has one client react and raise its hand, from when it first listens. It belongs to its crew. */
final class Fan {
    private static final long NONE = Long.MIN_VALUE;
    private static final int MOST_TAPS = 3;

    private final Crew crew;
    private final RoomPlan room;
    private final String participant;
    private final Ear ear;
    private final Device device;
    private final ListenerMachine sdk;
    private final Signals plan;
    private final RandomGenerator random;
    private final ReactionCheck reactions;
    private final List<Reigns.Span> stalls = new ArrayList<>();
    private long listensSinceNs = NONE;
    private long raisedNs = NONE;
    private boolean closed;

    Fan(Place place, RoomPlan room, String participant, Ear ear, Device device, ListenerMachine sdk) {
        this.room = room;
        this.participant = participant;
        this.ear = ear;
        this.device = device;
        this.sdk = sdk;
        crew = place.crew;
        plan = room.group().signals();
        random = crew.stage.scenario.seeds().stream("fan " + participant, crew.stage.nowNs());
        reactions = new ReactionCheck(crew.tally, room, ear);
    }

    void onListening(long nowNs) {
        if (listensSinceNs != NONE) {
            return;
        }
        listensSinceNs = nowNs;
        if (plan.reactEveryS().max() > 0) {
            after(partOf(plan.reactEveryS().secondsAsNs(random)), this::keepReacting);
        }
        if (random.nextDouble() < plan.hands().share()) {
            after(partOf(plan.hands().forS().secondsAsNs(random)), this::turnHand);
        }
    }

    void react() {
        if (listensSinceNs != NONE) {
            int name = random.nextInt(ReactionCheck.NAMES.size());
            int taps = 1 + random.nextInt(MOST_TAPS);
            reactions.onSent(name, taps, crew.stage.nowNs());
            sdk.react(ReactionCheck.NAMES.get(name), taps);
            device.wake();
        }
    }

    void onTotals(Map<String, Long> totals) {
        reactions.onTotals(totals, crew.stage.nowNs());
    }

    void onMoved() {
        reactions.onMoved(crew.stage.nowNs());
    }

    void onHandLowered() {
        endHand(End.TOLD);
    }

    void onStall(long fromNs, long untilNs) {
        stalls.add(new Reigns.Span(fromNs, untilNs));
    }

    void close() {
        closed = true;
        long nowNs = crew.stage.nowNs();
        long sinceNs = nowNs - ReactionCheck.COUNTED_WITHIN_NS;
        endHand(End.LEFT);
        stalls.addAll(crew.host.stalls(listensSinceNs == NONE ? nowNs : listensSinceNs, nowNs));
        reactions.close(
                nowNs,
                listensSinceNs != NONE
                        && listensSinceNs <= sinceNs
                        && ear.isUndisturbed()
                        && crew.host.stalledNs(sinceNs, nowNs) == 0);
    }

    /** It stops before the end, so that the last totals can be exact. */
    private void keepReacting() {
        if (crew.stage.nowNs() < room.closesNs() - ReactionCheck.COUNTED_WITHIN_NS) {
            react();
            after(plan.reactEveryS().secondsAsNs(random), this::keepReacting);
        }
    }

    private void turnHand() {
        if (raisedNs == NONE) {
            raisedNs = crew.stage.nowNs();
            sdk.raiseHand();
        } else {
            endHand(End.LOWERED);
            sdk.lowerHand();
        }
        device.wake();
        after(plan.hands().forS().secondsAsNs(random), this::turnHand);
    }

    private void endHand(End end) {
        if (raisedNs != NONE) {
            crew.tally.hands.hands.add(
                    new HandTally.Hand(room.number(), participant, raisedNs, crew.stage.nowNs(), end, stalls));
            raisedNs = NONE;
        }
    }

    private long partOf(long lengthNs) {
        return random.nextLong(lengthNs + 1);
    }

    private void after(long delayNs, Runnable task) {
        crew.at(crew.stage.nowNs() + delayNs, () -> {
            if (!closed) {
                task.run();
            }
        });
    }
}
