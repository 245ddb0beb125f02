package com.stagecast.relay.bench;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.host.Port;
import com.stagecast.relay.mixer.Mix;
import com.stagecast.relay.mixer.TrialStage;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.keys.FreshClaims;
import com.stagecast.relay.server.local.FreePorts;
import com.stagecast.relay.server.local.Jvm;
import com.stagecast.relay.server.local.LocalCluster;
import com.stagecast.relay.server.local.ScratchFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Runs stages of four voices on real processes, beside a room with one speaker, and compares what their listeners get. */
public final class StageBench {
    private static final int SILENCE_BYTES = 16;
    private static final String PLAIN = "plain";
    private static final List<String> VOICES = List.of("ann", "bo", "cy", "game");
    private static final List<String> BROKERS = List.of("broker-1", "broker-2");
    private static final Duration RESTART = Duration.ofSeconds(8);
    private static final Duration SETTLE = Duration.ofSeconds(3);

    private final List<byte[]> speech = TrialStage.speech(500);
    private final ClusterDir dir;
    private final ApiClient api;
    private final MachineLoop clients;
    private final Relay relay;

    /** In each stage, {@code hearing} voices are sent the others. */
    public record Plan(int stages, int hearing, Duration length, Cpus brokerCpus, Cpus otherCpus) {}

    private StageBench(ClusterDir dir, ApiClient api, MachineLoop clients) throws IOException {
        this.dir = dir;
        this.api = api;
        this.clients = clients;
        relay = Relay.resolve(dir.relayUrl());
    }

    /** Warms up for the plan's length, measures for as long again, kills the live mixers' processes, and then the other broker. Returns one line of figures. */
    public static String run(Plan plan) throws IOException, InterruptedException {
        InetAddress host = InetAddress.getLoopbackAddress();
        Layout layout = new Layout(FreePorts.forNodes(4), 1000)
                .add(BROKERS.getFirst(), host, "", Lane.A, false, List.of(Role.BROKER))
                .add(BROKERS.getLast(), host, "", Lane.B, false, List.of(Role.BROKER))
                .add(
                        "cell-a",
                        host,
                        "cell",
                        Lane.A,
                        false,
                        List.of(Role.VOICE, Role.BRIDGE, Role.REGISTRY, Role.DIRECTORY))
                .add("cell-b", host, "cell", Lane.B, false, List.of(Role.VOICE, Role.BRIDGE));
        try (ScratchFolder folder = ScratchFolder.create("stagecast-bench")) {
            ClusterDir dir = ClusterDir.create(folder.path(), ClusterFile.of(layout.nodes()));
            String admin = token(dir, "bench", "", Claims.Access.ADMIN);
            try (LocalCluster nodes = new LocalCluster(dir);
                    ApiClient api = new ApiClient(dir.apiUrls(), () -> admin, dir.authorityFile());
                    MachineLoop clients = MachineLoop.bind("clients", Address.of(new InetSocketAddress(host, 0)))) {
                Map<String, Process> processes = new HashMap<>();
                for (Node node : layout.nodes()) {
                    Jvm jvm = Jvm.LOADED.under((node.has(Role.BROKER) ? plan.brokerCpus() : plan.otherCpus()).pin());
                    processes.put(node.name(), nodes.start(node.name(), jvm.owned()));
                }
                nodes.found();
                nodes.awaitReady(Duration.ofMinutes(2));
                return new StageBench(dir, api, clients).measure(plan, processes);
            }
        }
    }

    private String measure(Plan plan, Map<String, Process> processes) throws IOException, InterruptedException {
        call(new Write.CreateRoom(PLAIN));
        call(new Write.GrantFloor(PLAIN, "ann"));
        String caster = token(dir, "ann", PLAIN, Claims.Access.SPEAKER);
        clients.start(env -> new Voice(env, caster, false));
        Fan plain = listen(PLAIN);
        List<Fan> fans = new ArrayList<>();
        for (int i = 0; i < plan.stages(); i++) {
            fans.add(open("stage-" + i, plan.hearing()));
        }
        Thread.sleep(plan.length());
        List<Long> callsMs = new ArrayList<>();
        for (int i = 0; i < 21; i++) {
            callsMs.add(call(stage("stage-" + i % plan.stages(), -1 - i / plan.stages() % 2)));
        }
        plain.take();
        fans.forEach(Fan::take);
        List<ProcessHandle> brokers = BROKERS.stream()
                .map(name -> Objects.requireNonNull(processes.get(name)).toHandle())
                .toList();
        List<ProcessHandle> mixers =
                brokers.stream().flatMap(ProcessHandle::children).toList();
        long brokersNs = -cpuNs(brokers);
        long mixersNs = -cpuNs(mixers);
        Thread.sleep(plan.length());
        brokersNs += cpuNs(brokers);
        mixersNs += cpuNs(mixers);
        Heard direct = plain.take();
        Heard mixed = takeAll(fans);
        ClusterFile file = dir.read();
        String busier = Collections.max(
                BROKERS,
                Comparator.comparingDouble(name -> Scrape.of(file.node(name)).sum("frames_mixed_total")));
        Objects.requireNonNull(processes.get(busier)).children().forEach(ProcessHandle::destroyForcibly);
        Thread.sleep(RESTART);
        long crashGapMs = takeAll(fans).gapMs;
        Objects.requireNonNull(processes.get(BROKERS.get(1 - BROKERS.indexOf(busier))))
                .destroyForcibly();
        Thread.sleep(SETTLE);
        return String.format(
                Locale.ROOT,
                "stages=%d hearing=%d delivered=%.4f added_p50_ms=%d added_p99_ms=%d plain_p99_ms=%d stages_per_core=%.1f mixers_share=%.2f gain_call_ms=%d gap_ms=%d crash_gap_ms=%d failover_gap_ms=%d",
                plan.stages(),
                plan.hearing(),
                mixed.agesMs.size() * (double) Mix.BLOCK_NS / plan.length().toNanos() / plan.stages(),
                mixed.ageMs(50) - direct.ageMs(50),
                mixed.ageMs(99) - direct.ageMs(50),
                direct.ageMs(99),
                plan.stages() * (double) plan.length().toNanos() / (brokersNs + mixersNs),
                mixersNs / (double) (brokersNs + mixersNs),
                callsMs.stream().sorted().toList().get(callsMs.size() / 2),
                mixed.gapMs,
                crashGapMs,
                takeAll(fans).gapMs);
    }

    private Fan open(String room, int hearing) throws IOException {
        call(new Write.CreateRoom(room));
        call(stage(room, 0));
        for (String name : VOICES) {
            String token = token(dir, name, room, Claims.Access.SPEAKER);
            start(env -> new Voice(env, token, VOICES.indexOf(name) < hearing));
        }
        return listen(room);
    }

    private Fan listen(String room) throws IOException {
        Fan fan = new Fan();
        String token = token(dir, "fan", room, Claims.Access.LISTENER);
        start(env -> new ListenerMachine(env, relay, token, ListenerOptions.DEFAULT, fan));
        return fan;
    }

    private void start(Function<Env, Machine> constructor) {
        clients.post(() -> {
            try {
                Port port = clients.open(clients.address().withPort(0));
                port.start(constructor.apply(port));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Returns how many milliseconds it took. */
    private long call(Write<RoomInfo> write) throws IOException {
        long startNs = System.nanoTime();
        if (api.call(write) instanceof Answer.Failed<RoomInfo> failed) {
            throw new IOException(failed.message());
        }
        return (System.nanoTime() - startNs) / Timing.MS;
    }

    private static Write.SetStage stage(String room, int gainDb) {
        return new Write.SetStage(
                room,
                VOICES.stream().map(name -> new StageVoice(name, gainDb, false)).toList());
    }

    private static String token(ClusterDir dir, String name, String room, Claims.Access access) throws IOException {
        return dir.minter().mint(FreshClaims.of(name, room, access, Duration.ofDays(1)));
    }

    private static long cpuNs(List<ProcessHandle> processes) {
        return processes.stream()
                .mapToLong(each -> each.info().totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }

    private static Heard takeAll(List<Fan> fans) {
        List<Heard> each = fans.stream().map(Fan::take).toList();
        return new Heard(
                each.stream().flatMap(heard -> heard.agesMs.stream()).toList(),
                each.stream().mapToLong(Heard::gapMs).max().orElseThrow());
    }

    private record Heard(List<Long> agesMs, long gapMs) {
        long ageMs(int percentile) {
            return agesMs.stream()
                    .sorted()
                    .skip(agesMs.size() * (long) percentile / 100)
                    .findFirst()
                    .orElse(Timing.MAX_AGE_NS / Timing.MS);
        }
    }

    private static final class Fan implements ListenerEvents {
        private final List<Long> agesMs = new ArrayList<>();
        private long heardNs = System.nanoTime();
        private long gapNs;

        @Override
        public synchronized void onFrame(Frame frame) {
            if (frame.payload().length <= SILENCE_BYTES) { // a new mixer's first frames do not end a gap
                return;
            }
            long nowNs = System.nanoTime();
            agesMs.add((nowNs - frame.captureNs()) / Timing.MS);
            gapNs = Math.max(gapNs, nowNs - heardNs);
            heardNs = nowNs;
        }

        /** What it has heard since the last call. */
        synchronized Heard take() {
            Heard heard = new Heard(List.copyOf(agesMs), Math.max(gapNs, System.nanoTime() - heardNs) / Timing.MS);
            agesMs.clear();
            gapNs = 0;
            return heard;
        }
    }

    private final class Voice implements Machine, SpeakerEvents {
        private final Env env;
        private final boolean hears;
        private final SpeakerMachine speaker;
        private long dueNs;
        private int next;

        Voice(Env env, String token, boolean hears) {
            this.env = env;
            this.hears = hears;
            speaker = new SpeakerMachine(env, relay, token, SpeakerOptions.DEFAULT, this);
            dueNs = env.nowNs() + env.random().nextLong(Mix.BLOCK_NS);
            next = env.random().nextInt(speech.size());
        }

        @Override
        public boolean wantsOtherVoices() {
            return hears;
        }

        @Override
        public void onDatagram(Address from, Reader datagram) {
            speaker.onDatagram(from, datagram);
        }

        @Override
        public long onTick() {
            for (; dueNs <= env.nowNs(); dueNs += Mix.BLOCK_NS) {
                speaker.send(speech.get(next++ % speech.size()), (int) (Mix.BLOCK_NS / 1000), dueNs);
            }
            return Math.min(dueNs, speaker.onTick());
        }
    }
}
