package com.stagecast.relay.system.listen;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.media.bridge.Bridge;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.media.voice.VoiceOptions;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ArchitectureTest keeps locks and log lines out of the same classes. */
class FramePathTest {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** A thread that has a method optimised first makes the string constants of that method's class. */
    private static final int ONE_OFFS = 3;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aFrameCrossesEveryServerWithoutAllocating(int framesPerDatagram) {
        Show show = new Show(1, 1, 1);
        List<Meter> meters = new ArrayList<>();
        for (Role role : List.of(Role.BROKER, Role.BRIDGE, Role.VOICE)) {
            Function<NodeContext, Machine> constructor = switch (role) {
                case BROKER -> context -> new Broker(context, 1);
                case BRIDGE -> Bridge::new;
                default -> context -> new VoiceServer(context, new VoiceOptions(framesPerDatagram));
            };
            show.cluster.nodes(role).stream()
                    .filter(node -> !node.node().spare())
                    .forEach(node -> meters.add(new Meter(node, constructor)));
        }
        show.connectCaster("caster", SpeakerOptions.DEFAULT);
        show.run(3000);
        show.seat(20, 20);
        meters.forEach(Meter::startCounting);
        show.run(6000);

        assertThat(show.mostMissed()).isZero();
        assertThat(meters).allSatisfy(meter -> {
            assertThat(meter.arrivals).as("%s took frames", meter).hasSizeGreaterThan(290);
            assertThat(meter.arrivals)
                    .as("bytes that %s allocated to take a frame", meter)
                    .filteredOn(bytes -> bytes > 0)
                    .hasSizeLessThanOrEqualTo(ONE_OFFS);
            assertThat(meter.departures).as("%s sent frames", meter).hasSizeGreaterThan(90);
            assertThat(meter.departures)
                    .as("bytes that %s allocated to send frames", meter)
                    .filteredOn(bytes -> bytes > 0)
                    .hasSizeLessThanOrEqualTo(ONE_OFFS);
        });
    }

    /** Takes a node's place with a fresh role, and notes what that allocates in each call that moves a frame. */
    private static final class Meter implements Env, Machine {
        final List<Long> arrivals = new ArrayList<>();
        final List<Long> departures = new ArrayList<>();

        private final String name;
        private final SimProcess host;
        private final Counter[] taken;
        private final Counter[] sent;
        private final Machine role;
        private long simulationBytes;

        Meter(SimNode node, Function<NodeContext, Machine> constructor) {
            name = node.node().name();
            host = node.process();
            taken = counters("frames_admitted_total", "frames_received_total:a", "frames_received_total:b");
            sent = counters("frame_datagrams_total", "audio_datagrams_total");
            NodeContext old = node.context();
            role = constructor.apply(new NodeContext(this, old.self(), old.keys(), old.seeds(), old.tokens()));
            host.run(this);
        }

        void startCounting() {
            arrivals.clear();
            departures.clear();
        }

        @Override
        public void onDatagram(Address from, Reader datagram) {
            role.onTick(); // Pings, sweeps and reports that are due do allocate, and are no part of a frame's path.
            measure(taken, arrivals, () -> role.onDatagram(from, datagram));
            measure(sent, departures, role::onTick);
        }

        @Override
        public long onTick() {
            return role.onTick();
        }

        @Override
        public void send(Address to, byte[] datagram, int length) {
            long before = THREADS.getCurrentThreadAllocatedBytes();
            host.send(to, datagram, length);
            simulationBytes += THREADS.getCurrentThreadAllocatedBytes() - before;
        }

        @Override
        public long nowNs() {
            return host.nowNs();
        }

        @Override
        public long wallMs() {
            return host.wallMs();
        }

        @Override
        public Random random() {
            return host.random();
        }

        @Override
        public void post(Runnable task) {
            host.post(task);
        }

        @Override
        public Counters counters() {
            return host.counters();
        }

        @Override
        public String toString() {
            return name;
        }

        private void measure(Counter[] frames, List<Long> notes, Runnable call) {
            long framesBefore = sum(frames);
            long before = THREADS.getCurrentThreadAllocatedBytes() - simulationBytes;
            call.run();
            long bytes = THREADS.getCurrentThreadAllocatedBytes() - simulationBytes - before;
            if (sum(frames) > framesBefore) {
                notes.add(bytes);
            }
        }

        private Counter[] counters(String... names) {
            return Stream.of(names).map(counters()::get).toArray(Counter[]::new);
        }

        private static long sum(Counter[] counters) {
            return Stream.of(counters).mapToLong(Counter::value).sum();
        }
    }
}
