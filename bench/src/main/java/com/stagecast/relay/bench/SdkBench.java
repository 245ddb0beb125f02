package com.stagecast.relay.bench;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerStats;
import com.stagecast.relay.sim.SimProcess;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;

/**
 * What a frame costs the SDK alone. Real listeners hear a real cluster in virtual time, and only the time inside them is
 * counted, on the real clock: pings and timers included, sockets and the kernel not.
 */
public final class SdkBench {
    private static final String ROOM = "bench";
    private static final long SETTLE_NS = 10 * Timing.SECOND;

    /** At this load a voice server bundles three frames, and is not yet full. */
    private static final double BUNDLING_LOAD = 0.8;

    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private final List<ListenerMachine> listeners = new ArrayList<>();
    private final SimCluster cluster;
    private long spentNs;
    private long allocatedBytes;

    /** One stretch of listening. */
    public record Cost(long frames, double framesPerDatagram, double usPerFrame, double bytesPerFrame) {
        @Override
        public String toString() {
            return String.format(
                    Locale.ROOT,
                    "frames=%d frames_per_datagram=%.2f us_per_frame=%.2f garbage_bytes_per_frame=%.0f",
                    frames,
                    framesPerDatagram,
                    usPerFrame,
                    bytesPerFrame);
        }
    }

    /** Returns when the listeners have their seats and standbys. */
    public SdkBench(int listenerCount, boolean bundled) {
        cluster = SimCluster.start(Scale.of(1, 2, 2 * listenerCount + 2), 1);
        cluster.ok(new Write.CreateRoom(ROOM));
        cluster.ok(new Write.GrantFloor(ROOM, "caster"));
        SimProcess studio = cluster.client();
        studio.run(new Caster(studio, cluster.relay(), cluster.token("caster", ROOM, Claims.Access.SPEAKER), 0));
        for (int i = 0; i < listenerCount; i++) {
            SimProcess phone = cluster.client();
            String token = cluster.token("listener-" + i, ROOM, Claims.Access.LISTENER);
            listeners.add(
                    new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, new ListenerEvents() {
                        @Override
                        public void onFrame(Frame frame) {}
                    }));
            phone.run(new Metered(listeners.getLast()));
        }
        cluster.world().runFor(SETTLE_NS);
        cluster.nodes(Role.VOICE).forEach(server -> server.process().setLoad(bundled ? BUNDLING_LOAD : 0));
        cluster.world().runFor(SETTLE_NS);
    }

    /** Plays about this many frames, over all listeners. */
    public Cost play(long frames) {
        long framesBefore = sum(ListenerStats::played);
        long datagramsBefore = sum(ListenerStats::datagrams);
        spentNs = 0;
        allocatedBytes = 0;
        long seconds = Math.ceilDiv(frames, (long) Caster.FRAMES_PER_SECOND * listeners.size());
        cluster.world().runFor(seconds * Timing.SECOND);
        long played = sum(ListenerStats::played) - framesBefore;
        double datagrams = (double) (sum(ListenerStats::datagrams) - datagramsBefore);
        return new Cost(played, played / datagrams, spentNs / 1e3 / played, (double) allocatedBytes / played);
    }

    private long sum(ToLongFunction<ListenerStats> figure) {
        return listeners.stream().map(ListenerMachine::stats).mapToLong(figure).sum();
    }

    private final class Metered implements Machine {
        private final Machine listener;

        Metered(Machine listener) {
            this.listener = listener;
        }

        @Override
        public void onDatagram(Address from, Reader datagram) {
            start();
            listener.onDatagram(from, datagram);
            stop();
        }

        @Override
        public long onTick() {
            start();
            long dueNs = listener.onTick();
            stop();
            return dueNs;
        }

        private void start() {
            allocatedBytes -= threads.getCurrentThreadAllocatedBytes();
            spentNs -= System.nanoTime();
        }

        private void stop() {
            spentNs += System.nanoTime();
            allocatedBytes += threads.getCurrentThreadAllocatedBytes();
        }
    }
}
