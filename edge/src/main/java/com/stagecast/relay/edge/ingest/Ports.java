package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import java.io.IOException;
import java.util.function.Consumer;

/** Opens further UDP sockets on the voice server's thread. */
public interface Ports {
    /** Port 0 takes any free port. */
    Opened open(int port) throws IOException;

    /** A socket, on which {@code start} runs a machine until {@code close}. */
    record Opened(Env env, Consumer<Machine> start, Runnable close) {}
}
