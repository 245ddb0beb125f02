package com.stagecast.relay.bench.handoffs;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.swarm.Swarm;
import com.stagecast.relay.drill.swarm.SwarmClient;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.Seating;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Listeners who join the final one by one during the measurement, and stay. They time their joins and count the frames that they miss. */
final class Fans {
    static final long JOIN_EVERY_NS = 100 * Timing.MS;

    private final Venue venue;
    private final Relay relay;
    private final Swarm swarm;
    private final String room;
    private int invited;

    // These are the swarm's.
    private final Histogram joinsMs = new Histogram(3);
    private long lostFrames;
    private long longestSilenceNs;

    Fans(Venue venue, Relay relay, Swarm swarm, String room) {
        this.venue = venue;
        this.relay = relay;
        this.swarm = swarm;
        this.room = room;
    }

    void invite() {
        String token = venue.token("fan-" + invited, room, Claims.Access.LISTENER);
        ListenerOptions options = ListenerOptions.DEFAULT.preferring(Venue.cell(invited++ % Venue.CELLS));
        swarm.post(() -> {
            SwarmClient client = swarm.open();
            client.start(new ListenerMachine(client, relay, token, options, new Fan()));
        });
    }

    String report() {
        return swarm.ask(() ->
                        "final_join_p50_ms=%d final_join_max_ms=%d final_unseated=%d final_frames_lost=%d final_silence_ms=%d"
                                .formatted(
                                        joinsMs.getValueAtPercentile(50),
                                        joinsMs.getMaxValue(),
                                        invited - joinsMs.getTotalCount(),
                                        lostFrames,
                                        longestSilenceNs / Timing.MS))
                .join();
    }

    private final class Fan implements ListenerEvents {
        private final long cameNs = System.nanoTime();
        private boolean wasSeated;
        private long heardNs;
        private @Nullable Frame last;

        @Override
        public void onSeated(Seating seating) {
            if (!wasSeated) {
                wasSeated = true;
                joinsMs.recordValue((System.nanoTime() - cameNs) / Timing.MS);
            }
        }

        @Override
        public void onFrame(Frame frame) {
            if (last != null && last.grant() == frame.grant()) {
                lostFrames += frame.sequence() - last.sequence() - 1;
            }
            long nowNs = System.nanoTime();
            longestSilenceNs = Math.max(longestSilenceNs, last == null ? 0 : nowNs - heardNs);
            heardNs = nowNs;
            last = frame;
        }
    }
}
