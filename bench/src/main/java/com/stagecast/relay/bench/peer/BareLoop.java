package com.stagecast.relay.bench.peer;

import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The least that a relay can do: a datagram of one byte subscribes, and a longer one goes to all who have. */
record BareLoop(String program, Address server) implements Peer {
    @Override
    public List<String> command(Path folder) {
        return List.of(program, server.toSocketAddress().getAddress().getHostAddress(), String.valueOf(server.port()));
    }

    @Override
    public void listen(SwarmClient client, Consumer<byte[]> ear) {
        client.start(new Machine() {
            private boolean heard;

            @Override
            public void onDatagram(Address from, Reader datagram) {
                heard = true;
                ear.accept(datagram.raw(datagram.remaining()));
            }

            @Override
            public long onTick() {
                if (heard) {
                    return Long.MAX_VALUE;
                }
                client.send(server, new byte[1], 1);
                return client.nowNs() + Timing.SECOND;
            }
        });
    }

    @Override
    public CompletableFuture<Consumer<byte[]>> speak(SwarmClient client) {
        return CompletableFuture.completedFuture(payload -> client.send(server, payload, payload.length));
    }
}
