package com.stagecast.relay.bench;

import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;

/** A speaker who never pauses. A frame that goes out late still bears the time at which it was due. */
final class Caster implements Machine {
    static final int FRAMES_PER_SECOND = 50;

    private static final long FRAME_NS = Timing.SECOND / FRAMES_PER_SECOND;

    private static final long SKIP_AFTER_NS = Timing.MAX_AGE_NS / 2;

    private final Env env;
    private final SpeakerMachine speaker;
    private final int room;
    private long dueNs;
    private int number;

    Caster(Env env, Relay relay, String token, int room) {
        this(env, new SpeakerMachine(env, relay, token, SpeakerOptions.DEFAULT, new SpeakerEvents() {}), room);
    }

    Caster(Env env, SpeakerMachine speaker, int room) {
        this.env = env;
        this.room = room;
        this.speaker = speaker;
        dueNs = (env.nowNs() + env.random().nextLong(FRAME_NS)) / Timing.MS * Timing.MS;
    }

    static void start(Swarm swarm, Relay relay, String token, int room) {
        swarm.post(() -> {
            SwarmClient client = swarm.open();
            client.start(new Caster(client, relay, token, room));
        });
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        speaker.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        for (; dueNs <= env.nowNs(); dueNs += FRAME_NS, number++) {
            // A thread that has fallen behind would never catch up if it sent all that it owes.
            if (env.nowNs() - dueNs < SKIP_AFTER_NS) {
                speaker.send(Payload.of(room, number, dueNs), (int) (FRAME_NS / 1000), dueNs);
            }
        }
        return Math.min(dueNs, speaker.onTick());
    }
}
