package com.stagecast.relay.server.local;

import com.stagecast.relay.server.node.NodeMain;

/** The main class of a node that {@code up} starts. It outlives the command, so it makes the next start's cache. */
public final class LocalNode {
    private LocalNode() {}

    public static void main(String[] args) {
        StartCache.makeLater(Jvm.LIGHT);
        NodeMain.main(args);
    }
}
