package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A slot's life: held, then deposed while its barrier runs, then held by its nominee, or vacant until it is filled. */
final class SlotRules {
    private final Catalog catalog;
    private final CatalogFeed feed;
    private final Fences fences;

    SlotRules(Catalog catalog, CatalogFeed feed, Fences fences) {
        this.catalog = catalog;
        this.feed = feed;
        this.fences = fences;
    }

    void addVacant(Lane lane) {
        feed.publish(new Slot(catalog.slots().size() + 1, lane, "", catalog.version() + 1, ""));
    }

    void addMain(int id, String broker) {
        Node node = catalog.node(broker);
        if (id == catalog.slots().size() + 1 && node != null && node.has(Role.BROKER)) {
            feed.publish(new Slot(id, node.lane(), broker, catalog.version() + 1, "", Tier.MAIN));
        }
    }

    void depose(int id, long epoch) {
        Slot slot = catalog.slot(id);
        if (slot == null || slot.epoch() != epoch || slot.broker().isEmpty()) {
            return;
        }
        if (!slot.deposed().isEmpty()) {
            feed.publish(slot.with("", epoch, slot.deposed())); // a nominee has forwarded nothing
        } else {
            long version = catalog.version() + 1;
            fences.add(new Fence(version, 0, "", List.of(id), false));
            feed.publish(slot.with("", version, slot.broker()));
        }
    }

    void deposeEverywhere(String broker) {
        catalog.slots().stream()
                .filter(slot -> slot.broker().equals(broker))
                .toList()
                .forEach(slot -> depose(slot.id(), slot.epoch()));
    }

    void pass(Fence fence) {
        Slot slot = catalog.slot(fence.slots().getFirst());
        if (slot != null) {
            long epoch = slot.broker().isEmpty() ? slot.epoch() : catalog.version() + 1;
            feed.publish(slot.with(slot.broker(), epoch, ""));
        }
    }

    void nominate(int id, long epoch, String broker) {
        Slot slot = openTo(broker, id, epoch);
        if (slot != null && !slot.deposed().isEmpty()) {
            feed.publish(slot.with(broker, epoch, slot.deposed()));
        }
    }

    void fill(int id, long epoch, String broker) {
        Slot slot = openTo(broker, id, epoch);
        if (slot != null && slot.deposed().isEmpty()) {
            feed.publish(slot.with(broker, catalog.version() + 1, ""));
        }
    }

    /** The slot, if it is in that epoch, names no broker, and could be given to this one. */
    private @Nullable Slot openTo(String broker, int id, long epoch) {
        Slot slot = catalog.slot(id);
        Node node = catalog.node(broker);
        boolean isOpen = slot != null
                && slot.epoch() == epoch
                && slot.broker().isEmpty()
                && node != null
                && node.has(Role.BROKER)
                && node.lane() == slot.lane();
        return isOpen ? slot : null;
    }
}
