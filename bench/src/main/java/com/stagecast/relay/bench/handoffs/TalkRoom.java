package com.stagecast.relay.bench.handoffs;

import com.stagecast.relay.bench.Payload;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;

/**
 * A room with two connected speakers who take turns. Whoever believes that they have the floor sends frames. Its clients
 * share one swarm, so their listeners' frames can be judged in one order.
 */
final class TalkRoom {
    private final int number;
    private final String name;
    private final Findings findings;
    private final AtomicLongArray spokenGrants = new AtomicLongArray(2);
    private final AtomicInteger deafListeners = new AtomicInteger();

    /** The highest grant that the API has answered or any listener has played. No lower one may be played after that. */
    private final AtomicLong fencedBelow = new AtomicLong();

    TalkRoom(int number, String name, Findings findings) {
        this.number = number;
        this.name = name;
        this.findings = findings;
    }

    static String speakerOf(int turn) {
        return "speaker-" + turn % 2;
    }

    String name() {
        return name;
    }

    void connect(Venue venue, Relay relay, Swarm swarm, int listeners) {
        for (int i = 0; i < 2; i++) {
            int seat = i;
            String token = venue.token(speakerOf(seat), name, Claims.Access.SPEAKER);
            start(swarm, env -> new Voice(env, relay, token, seat));
        }
        deafListeners.set(listeners);
        for (int i = 0; i < listeners; i++) {
            String token = venue.token("listener-" + i, name, Claims.Access.LISTENER);
            ListenerOptions options = ListenerOptions.DEFAULT.preferring(Venue.cell((number + i) % Venue.CELLS));
            start(swarm, env -> new ListenerMachine(env, relay, token, options, new Listener()));
        }
    }

    /** Whether this turn's speaker has sent a frame under this grant, and every listener has got in. */
    boolean isOnAir(int turn, long grant) {
        return spokenGrants.get(turn % 2) == grant && deafListeners.get() == 0;
    }

    void onAnswered(long grant) {
        fencedBelow.accumulateAndGet(grant, Math::max);
    }

    private static void start(Swarm swarm, Function<Env, Machine> machine) {
        swarm.post(() -> {
            SwarmClient client = swarm.open();
            client.start(machine.apply(client));
        });
    }

    private final class Listener implements ListenerEvents {
        private boolean hears;

        @Override
        public void onFrame(Frame frame) {
            findings.onPlayed();
            if (!hears) {
                hears = true;
                deafListeners.decrementAndGet();
            }
            if (!Payload.isIntact(ByteBuffer.wrap(frame.payload()), number)) {
                findings.onWrong(name + " played a frame that none of its speakers sent");
            } else if (frame.grant() < fencedBelow.getAndAccumulate(frame.grant(), Math::max)) {
                findings.onWrong(name + " played a frame of the fenced grant " + frame.grant());
            }
        }
    }

    private final class Voice implements Machine {
        private final Env env;
        private final SpeakerMachine speaker;
        private final int seat;
        private long dueNs;
        private int sent;

        Voice(Env env, Relay relay, String token, int seat) {
            this.env = env;
            this.seat = seat;
            speaker = new SpeakerMachine(env, relay, token, SpeakerOptions.DEFAULT, new SpeakerEvents() {});
        }

        @Override
        public void onDatagram(Address from, Reader datagram) {
            if (speaker.grant() == 0) {
                dueNs = env.nowNs();
            }
            speaker.onDatagram(from, datagram);
        }

        @Override
        public long onTick() {
            if (speaker.grant() == 0) {
                return speaker.onTick();
            }
            // After a stall of the load's own, frames that have expired would only prolong it.
            for (dueNs = Math.max(dueNs, env.nowNs() - Timing.MAX_AGE_NS);
                    dueNs <= env.nowNs();
                    dueNs += Workload.FRAME_NS) {
                Frame frame = speaker.send(Payload.of(number, sent++, dueNs), (int) (Workload.FRAME_NS / 1000), dueNs);
                if (frame != null) {
                    spokenGrants.lazySet(seat, frame.grant());
                }
            }
            return Math.min(dueNs, speaker.onTick());
        }
    }
}
