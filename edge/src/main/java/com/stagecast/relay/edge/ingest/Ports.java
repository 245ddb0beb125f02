package com.stagecast.relay.edge.ingest;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;

/** Opens further UDP sockets on the voice server's thread. */
public interface Ports {
    /** Port 0 takes any free port. */
    Opened open(int port) throws IOException;

    /**
     * A socket, on which {@code start} runs a machine until {@code close}.
     *
     * @param onShards the same socket on each shard's thread, only to send from. Just the WebRTC port has any
     */
    record Opened(Env env, Consumer<Machine> start, Runnable close, List<Env> onShards) {}
}
