package com.stagecast.relay.drill.rig.real;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.server.ClusterDir;
import java.io.IOException;
import java.util.List;

/** Where a drill's nodes live on this machine, and which of them do. */
public interface Premises {
    ClusterDir dir();

    boolean isHere(Node node);

    /** Whether other hosts run the rest. */
    boolean isSpread();

    /** Brings the cluster file and the keys into line with these nodes. */
    void describe(List<Node> nodes) throws IOException;
}
