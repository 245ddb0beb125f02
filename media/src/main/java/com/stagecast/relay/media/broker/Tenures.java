package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Moves;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The slots for which a broker may forward. One that is deposed goes on for as long as the frames that it has already
 * forwarded can be played, and has its last frames expire with those. The barrier waits for that moment in any case, and
 * meanwhile the rooms still have two lanes.
 */
final class Tenures {
    private final String self;
    private final Lane lane;
    private final Catalog catalog;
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

    Tenures(Node self, Catalog catalog) {
        this.self = self.name();
        this.lane = self.lane();
        this.catalog = catalog;
    }

    /** Returns the tenure under which a frame may go on, if there is one, and cuts the frame's life to its end. */
    @Nullable
    Tenure admit(Room room, FrameBuffer frame, long nowNs) {
        Slot slot = catalog.slot(room, lane);
        Slot left = catalog.slotLeftBy(room, lane);
        if (slot == null || left == null) {
            return slot == null ? null : admit(slot, frame, nowNs);
        } else if (slot.isHeldBy(self)) {
            return admit(slot, frame, nowNs);
        }
        Moves moves = room.moves();
        // A fence does not ask this broker for a promise, and its log of a recording has ended.
        boolean carriesOn = moves.step() != Moves.Step.NEW
                && left.isHeldBy(self)
                && Math.max(left.epoch(), slot.epoch()) < moves.since()
                && !room.notice().isGiven()
                && room.options().recording() == 0;
        return carriesOn ? admit(left, frame, nowNs) : null;
    }

    /** The epoch that a room's frames bear. */
    long epochOf(Room room, Tenure tenure) {
        long epoch = catalog.slotLeftBy(room, lane) == null
                ? tenure.epoch
                : Objects.requireNonNull(catalog.slot(room.slot(lane))).epoch();
        return epoch + room.moves().shift(lane);
    }

    private @Nullable Tenure admit(Slot slot, FrameBuffer frame, long nowNs) {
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
