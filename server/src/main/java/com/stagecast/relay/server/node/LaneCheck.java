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
    private boolean done;

    LaneCheck(Node self, Consumer<Throwable> refuse) {
        this.self = self;
        this.refuse = refuse;
    }

    /** Judges only the first catalog that has caught up and has this node, so that no later change ends a node at work. */
    void look(Catalog catalog) {
        Node known = done || !catalog.hasCaughtUp() ? null : catalog.node(self.name());
        if (known == null) {
            return;
        }
        done = true;
        if (known.lane() != self.lane()) {
            refuse.accept(new IllegalArgumentException("cluster.toml puts " + self.name() + " in lane "
                    + label(self.lane()) + ", but the cluster has it in lane " + label(known.lane())
                    + ". Undo the edit. To change its lane, run 'stagecast cluster remove-node' and then 'add-node'"));
        }
    }

    private static String label(Lane lane) {
        return lane.name().toLowerCase(Locale.ROOT);
    }
}
