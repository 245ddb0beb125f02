package com.stagecast.relay.drill.judge;

import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Budgets;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Judges one room whose stage is heard as tracks, from the calls that were made, what each voice said and what each listener played.
 * It knows nothing of the relay's grants and sequences, and all its times are on one true clock.
 */
public final class Voices {
    /** A broker that has not heard of a gain or a mute goes on for one lease. */
    private static final long SPREADS_IN_NS = Timing.BROKER_LEASE_NS + Timing.MAX_AGE_NS + 100 * Timing.MS;

    /** For so long after its last word a voice may keep one of the places. */
    private static final long KEEPS_PLACE_NS = Timing.SECOND;

    private static final long NEVER = Long.MAX_VALUE;

    private final LongSupplier clock;
    private final Map<String, Speaker> speakers = new LinkedHashMap<>();
    private final Set<String> violations = new LinkedHashSet<>();
    private final List<Ear> ears = new ArrayList<>();
    private long crowdedNs = Long.MIN_VALUE;
    private long longestGapNs;
    private long frames;

    /** Whether the stage or a lone holder has the floor, and what has been heard since a call moved it from the one to the other. */
    private boolean isStage = true;

    private boolean isOnlyChange;
    private boolean wasSuccessorHeard;

    private static final class Speaker {
        /** The settings with which it may be heard, and until when. */
        final Map<StageVoice, Long> allowedUntilNs = new HashMap<>();

        boolean mayHold;
        long owedFromNs = NEVER;
        long talksFromNs = NEVER;
        long talkedNs = Long.MIN_VALUE / 2;
    }

    /** One listener. */
    public final class Ear {
        private final Map<String, Long> saidNs = new HashMap<>();
        private final Map<String, Long> heardNs = new HashMap<>();

        /** It has played a voice's frame, which was captured at the given time. */
        public void onTrack(String name, int gainDb, long capturedNs) {
            long untilNs = speaker(name).allowedUntilNs.getOrDefault(new StageVoice(name, gainDb, false), 0L);
            require(clock.getAsLong() < untilNs, name + " was heard off the stage, muted, or at the wrong gain");
            onFrame(name, true, capturedNs);
        }

        public void onLoneFrame(String name, long capturedNs) {
            require(speaker(name).mayHold, name + " was heard alone without the floor");
            onFrame(name, false, capturedNs);
        }

        private void onFrame(String name, boolean isTrack, long capturedNs) {
            long nowNs = clock.getAsLong();
            frames++;
            require(nowNs - capturedNs < Timing.MAX_AGE_NS, name + " was played too late");
            // A frame that the hand-off refused under one grant may be said again under the next.
            Long last = saidNs.put(name + isTrack, capturedNs);
            require(last == null || capturedNs > last, name + " was played twice or out of order");
            wasSuccessorHeard |= isTrack == isStage;
            require(!isOnlyChange || !wasSuccessorHeard || isTrack == isStage, name + " was heard after its successor");
            heardNs.put(name, nowNs);
        }
    }

    public Voices(LongSupplier clock) {
        this.clock = clock;
    }

    public Ear newEar() {
        ears.add(new Ear());
        return ears.getLast();
    }

    public void onTalking(String name, boolean talks) {
        speaker(name).talksFromNs = talks ? Math.min(speaker(name).talksFromNs, clock.getAsLong()) : NEVER;
    }

    /**
     * A call has been made that sets this stage, or if that is empty gives the floor to the holder.
     *
     * @param isAlone whether no other call is open
     */
    public void onCall(List<StageVoice> stage, String holder, boolean isAlone) {
        isOnlyChange = isAlone;
        wasSuccessorHeard = false;
        isStage = !stage.isEmpty();
        Set<String> audible = new HashSet<>();
        for (StageVoice voice : stage) {
            speaker(voice.participant()).allowedUntilNs.put(voice, NEVER);
            if (!voice.muted()) {
                audible.add(voice.participant());
            }
        }
        if (!isStage) {
            speaker(holder).mayHold = true;
        }
        speakers.forEach(
                (name, each) -> each.owedFromNs = audible.contains(name) && !each.mayHold ? each.owedFromNs : NEVER);
    }

    /** The same call has been answered, and no other is open. */
    public void onAnswer(List<StageVoice> stage, String holder) {
        long nowNs = clock.getAsLong();
        speakers.forEach((name, each) -> {
            StageVoice now = stage.stream()
                    .filter(voice -> voice.participant().equals(name))
                    .findAny()
                    .orElse(null);
            each.allowedUntilNs.replaceAll((setting, untilNs) ->
                    setting.equals(now) ? NEVER : Math.min(untilNs, now == null ? nowNs : nowNs + SPREADS_IN_NS));
            each.mayHold = stage.isEmpty() && name.equals(holder);
            if (each.mayHold || (now != null && !now.muted())) {
                each.owedFromNs = Math.min(each.owedFromNs, nowNs + SPREADS_IN_NS);
            }
        });
    }

    /** Call it every frame or so. Each voice that talks is owed to every listener, unless more talk than there are places. */
    public void look() {
        long nowNs = clock.getAsLong();
        speakers.values().forEach(each -> each.talkedNs = each.talksFromNs == NEVER ? each.talkedNs : nowNs);
        long rivals = speakers.values().stream()
                .filter(each -> nowNs - each.talkedNs < KEEPS_PLACE_NS
                        && each.allowedUntilNs.values().stream().anyMatch(untilNs -> untilNs > nowNs - KEEPS_PLACE_NS))
                .count();
        crowdedNs = rivals > Track.LOUDEST ? nowNs : crowdedNs;
        speakers.forEach((name, each) -> {
            long fromNs = Math.max(Math.max(each.owedFromNs, each.talksFromNs), crowdedNs);
            for (Ear ear : ears) {
                long gapNs = nowNs - Math.max(fromNs, ear.heardNs.getOrDefault(name, 0L));
                longestGapNs = Math.max(longestGapNs, gapNs);
                require(gapNs <= Budgets.GAP_NS, name + " was missing for over 500 ms");
            }
        });
    }

    /** Those since the last call. */
    public List<String> takeViolations() {
        List<String> taken = List.copyOf(violations);
        violations.clear();
        return taken;
    }

    public long longestGapMs() {
        return longestGapNs / Timing.MS;
    }

    public long frames() {
        return frames;
    }

    private Speaker speaker(String name) {
        return speakers.computeIfAbsent(name, _ -> new Speaker());
    }

    private void require(boolean holds, String violation) {
        if (!holds && violations.stream().noneMatch(each -> each.startsWith(violation))) {
            violations.add(violation + " at " + clock.getAsLong() / Timing.MS + " ms");
        }
    }
}
