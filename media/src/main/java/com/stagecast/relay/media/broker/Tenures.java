package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The slots for which a broker may forward. One that is deposed goes on for as long as the frames that it has already
 * forwarded can be played, and has its last frames expire with those. The barrier waits for that moment in any case, and
 * meanwhile the rooms still have two lanes.
 */
final class Tenures {
    private final String self;
    private final Int2ObjectMap<Tenure> bySlot = new Int2ObjectOpenHashMap<>();

    /** This broker's last time in one slot. */
    static final class Tenure {
        final long epoch;
        private long playableUntilNs = Long.MIN_VALUE;

        private Tenure(long epoch) {
            this.epoch = epoch;
        }

        void onAdmitted(long expiresNs) {
            playableUntilNs = Math.max(playableUntilNs, expiresNs);
        }
    }

    Tenures(String self) {
        this.self = self;
    }

    /** Returns the tenure under which the frame may go on, if there is one, and cuts the frame's life to its end. */
    @Nullable
    Tenure admit(Slot slot, FrameBuffer frame, long nowNs) {
        Tenure tenure = bySlot.get(slot.id());
        if (slot.isHeldBy(self)) {
            if (tenure == null || tenure.epoch != slot.epoch()) {
                tenure = new Tenure(slot.epoch());
                bySlot.put(slot.id(), tenure);
            }
            return tenure;
        }
        if (tenure == null || !slot.deposed().equals(self) || nowNs >= tenure.playableUntilNs) {
            return null;
        }
        frame.expireBy(tenure.playableUntilNs);
        return tenure;
    }
}
