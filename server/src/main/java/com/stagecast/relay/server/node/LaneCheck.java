package com.stagecast.relay.server.node;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Lane;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * A broker or a bridge takes its lane from the cluster file, and everybody else takes it from the catalog. If the two differ, it
 * would look well and carry nothing.
 */
final class LaneCheck {
    private final Node self;
    private final Consumer<Throwable> refuse;

    LaneCheck(Node self, Consumer<Throwable> refuse) {
        this.self = self;
        this.refuse = refuse;
    }

    void look(Catalog catalog) {
        Node known = catalog.hasCaughtUp() ? catalog.node(self.name()) : null;
        if (known != null && known.lane() != self.lane()) {
            refuse.accept(
                    new IllegalArgumentException(
                            self.name() + " was started in lane " + label(self.lane())
                                    + ", but the cluster has it in lane " + label(known.lane())
                                    + ". Start it with that lane in cluster.toml. To change its lane, run 'stagecast cluster remove-node' and then 'add-node'"));
        }
    }

    private static String label(Lane lane) {
        return lane.name().toLowerCase(Locale.ROOT);
    }
}
