package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;

/** A slot's life: held, then deposed while its barrier runs, then vacant, then held again. No step is skipped. */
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

    void depose(int id, long epoch) {
        Slot slot = catalog.slot(id);
        if (slot != null && slot.epoch() == epoch && !slot.broker().isEmpty()) {
            long version = catalog.version() + 1;
            fences.add(new Fence(version, 0, "", List.of(id), false));
            feed.publish(new Slot(id, slot.lane(), "", version, slot.broker()));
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
            feed.publish(new Slot(slot.id(), slot.lane(), "", slot.epoch(), ""));
        }
    }

    void fill(int id, long epoch, String broker) {
        Slot slot = catalog.slot(id);
        Node node = catalog.node(broker);
        if (slot != null
                && slot.epoch() == epoch
                && slot.broker().isEmpty()
                && slot.deposed().isEmpty()
                && node != null
                && node.has(Role.BROKER)
                && node.lane() == slot.lane()) {
            feed.publish(new Slot(id, slot.lane(), broker, catalog.version() + 1, ""));
        }
    }
}
