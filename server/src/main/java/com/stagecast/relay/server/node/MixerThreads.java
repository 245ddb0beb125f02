package com.stagecast.relay.server.node;

import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.host.Port;
import com.stagecast.relay.host.linux.Priority;
import com.stagecast.relay.mixer.Mixer;
import com.stagecast.relay.mixer.Mixers;
import com.stagecast.relay.mixer.TrialStage;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads on which a broker's node mixes. There are none until it has a stage, and they do nothing else. */
final class MixerThreads implements Mixers.Host, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MixerThreads.class);

    /** The codec is too slow until it is compiled, and a mixer that waits does not run it. */
    private static final int WARM_UP_BLOCKS = 1000;

    private static final long AGAIN_MS = 250;

    private final Address anyPort;
    private final Health health;
    private final Consumer<Throwable> onFailure;
    private final boolean goFirst;

    /** Starting a thread or opening a socket takes too long for the broker's own. */
    private final ScheduledExecutorService starter = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("mixer-starter").daemon().factory());

    /** How many mixers each has. */
    private final Map<MachineLoop, Integer> loops = new LinkedHashMap<>();

    MixerThreads(Address broker, Health health, Consumer<Throwable> onFailure, boolean goFirst) {
        anyPort = broker.withPort(0);
        this.health = health;
        this.onFailure = onFailure;
        this.goFirst = goFirst;
    }

    @Override
    public Runnable run(Function<Env, Mixer> constructor) {
        Job job = new Job(constructor);
        starter.execute(job::start);
        return () -> starter.execute(job::end);
    }

    @Override
    public void close() {
        starter.shutdownNow();
        starter.close();
        loops.keySet().forEach(MachineLoop::close);
    }

    private Runnable open(Function<Env, Mixer> constructor) throws IOException {
        MachineLoop loop = leastBusy();
        Runnable stop = LoopCalls.call(loop, () -> {
            Port port = loop.open(anyPort);
            try {
                Mixer mixer = constructor.apply(port);
                port.start(mixer);
                return () -> {
                    mixer.close();
                    port.close();
                };
            } catch (RuntimeException e) {
                port.close();
                throw e;
            }
        });
        loops.merge(loop, 1, Integer::sum);
        return () -> {
            loops.merge(loop, -1, Integer::sum);
            loop.post(stop);
        };
    }

    private MachineLoop leastBusy() throws IOException {
        if (!loops.containsValue(0) && loops.size() < Runtime.getRuntime().availableProcessors()) {
            String name = "mixer-" + loops.size();
            MachineLoop loop = MachineLoop.bind(name, anyPort);
            var _ = loop.failure().thenAccept(onFailure);
            loop.start(_ -> new Idle());
            if (goFirst) {
                loop.post(Priority.MIXED::take);
            }
            health.count(name, loop.counters());
            if (loops.isEmpty()) {
                Thread.ofPlatform().name("mixer-warm-up").daemon().start(() -> new TrialStage(2).run(WARM_UP_BLOCKS));
            }
            loops.put(loop, 0);
        }
        return Collections.min(loops.entrySet(), Map.Entry.comparingByValue()).getKey();
    }

    /** One stage's mixer, on the starter's thread. It is tried until it runs, and a failure costs the broker's other rooms nothing. */
    private final class Job {
        private final Function<Env, Mixer> constructor;
        private Runnable stop = () -> {};
        private boolean ended;
        private boolean hasFailed;

        Job(Function<Env, Mixer> constructor) {
            this.constructor = constructor;
        }

        void start() {
            if (ended) {
                return;
            }
            try {
                stop = open(constructor);
            } catch (IOException | RuntimeException e) {
                if (!hasFailed) {
                    LOG.error("a mixer could not start, so its stage depends on the other broker's until it does", e);
                }
                hasFailed = true;
                var _ = starter.schedule(this::start, AGAIN_MS, TimeUnit.MILLISECONDS);
            }
        }

        void end() {
            ended = true;
            stop.run();
        }
    }

    /** Mixers come and go on further ports of the loop. */
    private static final class Idle implements Machine {
        @Override
        public void onDatagram(Address from, Reader datagram) {}

        @Override
        public long onTick() {
            return Long.MAX_VALUE;
        }
    }
}
