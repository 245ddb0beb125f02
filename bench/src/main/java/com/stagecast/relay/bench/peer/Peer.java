package com.stagecast.relay.bench.peer;

import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.env.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Another program that sends one stream to many listeners, to be measured as a voice server is. */
public interface Peer {
    /** The name is {@code mumble}, or the path of a build of tools/fanout/loop.c. */
    static Peer named(String name, Address server, int payloadBytes) {
        return name.equals("mumble") ? new Mumble(server, payloadBytes) : new BareLoop(name, server);
    }

    /** How to run its server, which may keep files in the folder. */
    List<String> command(Path folder) throws IOException;

    /** Has the client hear every payload from now on. Call it on the client's thread. */
    void listen(SwarmClient client, Consumer<byte[]> ear);

    /** Gives a way to speak through the client, for the client's thread. */
    CompletableFuture<Consumer<byte[]>> speak(SwarmClient client);
}
