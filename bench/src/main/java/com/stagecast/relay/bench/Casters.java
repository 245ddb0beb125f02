package com.stagecast.relay.bench;

import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.drill.isolation.Network;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;

/** The floor holders of many rooms, on as many threads as they need. */
final class Casters implements AutoCloseable {
    /** A caster sends 120 datagrams a second, and on loopback its thread also pays for their delivery. */
    private static final int EACH_THREAD = 750;

    /** Key exchanges run on the casters' threads, where too many at once would hold up the others' frames. */
    private static final int CONNECTING_EACH_THREAD = 32;

    private static final long STALLED_AFTER_NS = 15 * Timing.SECOND;

    private final List<Swarm> swarms = new ArrayList<>();
    private final Relay relay;
    private final IntFunction<String> tokens;
    private final Set<Integer> onAir = ConcurrentHashMap.newKeySet();
    private int started;

    interface Manner {
        Machine of(Env env, SpeakerMachine speaker, int number);
    }

    /** Each room's token comes from {@code tokens}. */
    Casters(Network network, boolean socketEach, int rooms, Cpus cpus, Relay relay, IntFunction<String> tokens)
            throws IOException {
        this.relay = relay;
        this.tokens = tokens;
        int threads = Math.clamp(Math.ceilDiv(rooms, EACH_THREAD), 1, Math.max(1, cpus.count() * 2 / 3));
        for (int i = 0; i < threads; i++) {
            swarms.add(network.swarm("casters-" + i, socketEach));
        }
    }

    /** Connects the holders of the next rooms, and returns once each has been told that it has the floor. */
    void connect(int rooms, boolean talking) throws IOException {
        connect(rooms, (env, speaker, room) -> talking ? new Caster(env, speaker, room) : speaker);
    }

    /** The same for speakers who each behave in their own way. */
    void connect(int rooms, Manner manner) throws IOException {
        int total = started + rooms;
        long progressNs = System.nanoTime();
        for (int ready = onAir.size(); ready < total; ready = onAir.size()) {
            while (started < Math.min(total, ready + CONNECTING_EACH_THREAD * swarms.size())) {
                start(started++, manner);
            }
            Testbed.sleepUntil(System.nanoTime() + 2 * Timing.MS);
            progressNs = onAir.size() > ready ? System.nanoTime() : progressNs;
            if (System.nanoTime() - progressNs > STALLED_AFTER_NS) {
                throw new IOException("only " + ready + " of " + total + " speakers got on air: try fewer rooms");
            }
        }
    }

    /** The furthest that a thread has fallen behind since the last call, which is no fault of the relay's. */
    long takeLagNs() {
        return swarms.stream().mapToLong(Swarm::takeWorstLagNs).reduce(0, Math::max);
    }

    @Override
    public void close() {
        swarms.forEach(Swarm::close);
    }

    private void start(int room, Manner manner) {
        String token = tokens.apply(room);
        SpeakerEvents events = new SpeakerEvents() {
            @Override
            public void onFloor(long grant) {
                onAir.add(room);
            }
        };
        Swarm swarm = swarms.get(room % swarms.size());
        swarm.post(() -> {
            SwarmClient client = swarm.open();
            SpeakerMachine speaker = new SpeakerMachine(client, relay, token, SpeakerOptions.DEFAULT, events);
            client.start(manner.of(client, speaker, room));
        });
    }
}
