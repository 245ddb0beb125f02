package com.stagecast.relay.server.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.host.Port;
import com.stagecast.relay.host.linux.Priority;
import com.stagecast.relay.mixer.Job;
import com.stagecast.relay.mixer.LibOpus;
import com.stagecast.relay.mixer.Mixer;
import com.stagecast.relay.mixer.TrialStage;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Reader;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** A process that does nothing but mix. A broker's node starts it, and it ends when its input does. */
public final class MixerMain {
    /** Enough for the compiler. A mixer that waits runs little of that code, and must be quick as soon as it takes over. */
    private static final int WARM_UP_BLOCKS = 300;

    private final MixOrder.Site site;
    private final Trust trust;
    private final List<MachineLoop> loops = new ArrayList<>();
    private final Map<Long, Running> running = new HashMap<>();
    private volatile Set<String> removedNodes = Set.of();
    private volatile Map<Long, String> tokens = Map.of();

    private record Running(MachineLoop loop, Port port, Mixer mixer) {}

    private MixerMain(MixOrder first) {
        site = first.site();
        site.housemates().ifPresent(Housemates::reachDirectly);
        trust = new Trust(first.clusterKeys().getFirst(), node -> removedNodes.contains(node));
    }

    /** Any failure ends the process, and the node then starts another. */
    public static void main(String[] args) throws IOException {
        try {
            LibOpus.load();
        } catch (IllegalStateException missing) {
            System.out.println(missing.getMessage()); // the node logs it
            System.exit(1);
        }
        Thread.ofPlatform().name("mixer-warm-up").daemon().start(() -> new TrialStage(2).run(WARM_UP_BLOCKS));
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, US_ASCII));
        MixerMain mixers = null;
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            MixOrder order = MixOrder.parse(line);
            mixers = mixers == null ? new MixerMain(order) : mixers;
            mixers.follow(order);
            System.out.println(mixers.report().toLine());
        }
    }

    private void follow(MixOrder order) throws IOException {
        trust.replace(order.clusterKeys(), order.revokedKeys());
        removedNodes = Set.copyOf(order.removedNodes());
        Map<Long, String> wanted = order.items().stream()
                .collect(Collectors.toMap(item -> item.job().id(), MixOrder.Item::token));
        for (long id : List.copyOf(running.keySet())) {
            if (!wanted.containsKey(id)) {
                Running ended = Objects.requireNonNull(running.remove(id));
                ended.loop
                        .ask(() -> {
                            ended.mixer.close();
                            ended.port.close();
                            return id;
                        })
                        .join();
            }
        }
        tokens = wanted;
        for (MixOrder.Item item : order.items()) {
            if (!running.containsKey(item.job().id())) {
                running.put(item.job().id(), start(item.job()));
            }
            Running each = Objects.requireNonNull(running.get(item.job().id()));
            each.port.post(() -> each.mixer.setDeposed(item.job().isDeposed()));
        }
    }

    /** It waits for a turn of each thread, so one that is stuck or has ended leaves the node without an answer. */
    private MixReport report() {
        return loops.stream()
                .map(loop -> loop.ask(() -> new MixReport(loop.counters().snapshot())))
                .toList()
                .stream()
                .map(answer -> answer.join())
                .reduce(MixReport.NONE, MixReport::and);
    }

    private Running start(Job job) throws IOException {
        MachineLoop loop = leastBusy();
        return LoopCalls.call(loop, () -> {
            if (site.putsAudioFirst()) {
                (job.isMain() ? Priority.AUDIO : Priority.MIXED).take();
            }
            Port port = loop.open(site.anyPort());
            Mixer mixer = new Mixer(port, job, trust, () -> Objects.requireNonNull(tokens.get(job.id())));
            port.start(mixer);
            return new Running(loop, port, mixer);
        });
    }

    private MachineLoop leastBusy() throws IOException {
        if (loops.stream().allMatch(loop -> mixersOn(loop) > 0)
                && loops.size() < Runtime.getRuntime().availableProcessors()) {
            loops.add(MachineLoop.bind("mixer-" + loops.size(), site.anyPort()));
            loops.getLast().start(_ -> new Idle());
        }
        return loops.stream().min(Comparator.comparingLong(this::mixersOn)).orElseThrow();
    }

    private long mixersOn(MachineLoop loop) {
        return running.values().stream().filter(each -> each.loop.equals(loop)).count();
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
