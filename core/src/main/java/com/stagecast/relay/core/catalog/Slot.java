package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * A place for one broker in one lane. Rooms name slots, so replacing a broker changes one record.
 *
 * @param broker who holds it, or is to once the deposed broker's barrier has passed; empty while it is vacant
 * @param epoch the catalog version at which it last changed hands
 * @param deposed the last holder while it may still be heard, or empty once the barrier has passed
 * @param tier a main slot carries only main rooms, and a standard one any
 */
public record Slot(int id, Lane lane, String broker, long epoch, String deposed, Tier tier) implements Entry {
    public Slot(int id, Lane lane, String broker, long epoch, String deposed) {
        this(id, lane, broker, epoch, deposed, Tier.STANDARD);
    }

    public Slot with(String newBroker, long newEpoch, String newDeposed) {
        return new Slot(id, lane, newBroker, newEpoch, newDeposed, tier);
    }

    public boolean isMain() {
        return tier == Tier.MAIN;
    }

    /** Who may be forwarding for it, or empty. */
    public String lastHolder() {
        return deposed.isEmpty() ? broker : deposed;
    }

    /** Whether all who held it at that version of the catalog have since been through a barrier. */
    public boolean isPast(long version) {
        return deposed.isEmpty() && (broker.isEmpty() || epoch > version);
    }

    public boolean isHeldBy(String name) {
        return broker.equals(name) && deposed.isEmpty();
    }

    void write(Writer out) {
        out.varint(id).choice(lane).text(broker).varint(epoch).text(deposed);
    }

    static Slot read(Reader in, Tier tier) {
        return new Slot(in.count(), in.choice(Lane.values()), in.text(), in.varint(), in.text(), tier);
    }
}
