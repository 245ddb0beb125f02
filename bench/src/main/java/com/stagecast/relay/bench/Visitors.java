package com.stagecast.relay.bench;

import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/** One thread of real SDK listeners, each of which leaves when it hears a frame or runs out of patience. */
final class Visitors implements AutoCloseable {
    private static final long PATIENCE_NS = 5 * Timing.SECOND;

    private final Swarm swarm;
    private final Relay relay;
    private Histogram waitsUs = new Histogram(2);
    private long arrived;
    private long untold;
    private long seatedHeardNs;
    private long seatedGapNs;

    /**
     * @param arrived how many the thread really started
     * @param waitsUs how long those who heard had waited
     * @param untold how many gave up without having been told that the server is overloaded
     * @param seatedGapNs the longest that the listener who stays went without a frame
     * @param lagNs the longest that the thread fell behind
     */
    record Heard(long arrived, Histogram waitsUs, long untold, long seatedGapNs, long lagNs) {}

    /** Somebody who is about to come, with a saved resumption or the empty string. */
    record Guest(String token, String saved, Consumer<ListenerMachine> onHeard) {}

    Visitors(Swarm swarm, Relay relay) {
        this.swarm = swarm;
        this.relay = relay;
    }

    /** Seats the one listener who stays, to show what the others' joins do to its audio. */
    void seat(String token) {
        swarm.post(() -> {
            SwarmClient client = swarm.open();
            seatedHeardNs = client.nowNs();
            client.start(new ListenerMachine(client, relay, token, ListenerOptions.DEFAULT, _ -> {
                seatedGapNs = Math.max(seatedGapNs, client.nowNs() - seatedHeardNs);
                seatedHeardNs = client.nowNs();
            }));
        });
    }

    void arrive(String token) {
        arrive(new Guest(token, "", _ -> {}));
    }

    void arrive(Guest guest) {
        swarm.post(() -> {
            arrived++;
            SwarmClient client = swarm.open();
            client.start(new Visitor(client, guest));
        });
    }

    /** What has happened since the last call. */
    Heard take() {
        return swarm.ask(() -> {
                    Heard heard = new Heard(
                            arrived,
                            waitsUs,
                            untold,
                            Math.max(seatedGapNs, swarm.nowNs() - seatedHeardNs),
                            swarm.takeWorstLagNs());
                    arrived = 0;
                    untold = 0;
                    seatedGapNs = 0;
                    waitsUs = new Histogram(2);
                    return heard;
                })
                .join();
    }

    @Override
    public void close() {
        swarm.close();
    }

    private final class Visitor implements Machine, ListenerEvents {
        private final SwarmClient client;
        private final ListenerMachine listener;
        private final Guest guest;
        private final long startedNs;
        private boolean heard;
        private boolean told;

        Visitor(SwarmClient client, Guest guest) {
            this.guest = guest;
            this.client = client;
            startedNs = client.nowNs();
            listener = new ListenerMachine(
                    client, relay, guest.token(), ListenerOptions.DEFAULT.restoring(guest.saved()), this);
        }

        @Override
        public void onFrame(Frame frame) {
            if (!heard) {
                heard = true;
                waitsUs.recordValue((client.nowNs() - startedNs) / 1000);
            }
        }

        @Override
        public void onState(ListenerState state, Cause cause) {
            told |= cause == Cause.OVERLOADED;
        }

        @Override
        public void onDatagram(Address from, Reader datagram) {
            listener.onDatagram(from, datagram);
        }

        @Override
        public long onTick() {
            if (!heard && client.nowNs() < startedNs + PATIENCE_NS) {
                return Math.min(listener.onTick(), startedNs + PATIENCE_NS);
            }
            untold += heard || told ? 0 : 1;
            if (heard) {
                guest.onHeard().accept(listener);
            }
            listener.leave();
            client.close();
            return Long.MAX_VALUE;
        }
    }
}
