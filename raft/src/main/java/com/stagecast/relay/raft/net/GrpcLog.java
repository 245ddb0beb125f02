package com.stagecast.relay.raft.net;

import java.util.logging.Level;
import java.util.logging.Logger;

/** gRPC bypasses SLF4J, and reports each peer that is down with a stack trace. */
public final class GrpcLog {
    /** Held, because a logger that is collected forgets its level. */
    private static final Logger LOGGER = Logger.getLogger("org.apache.ratis.thirdparty");

    private GrpcLog() {}

    public static void silence() {
        LOGGER.setLevel(Level.SEVERE);
    }
}
