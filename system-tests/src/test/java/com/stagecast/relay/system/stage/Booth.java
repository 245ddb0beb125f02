package com.stagecast.relay.system.stage;

import static com.stagecast.relay.protocol.wire.Timing.MS;

import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import io.github.jaredmdobson.concentus.OpusException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A simulated cluster with one room, casters who each sound a tone, and a listener. */
final class Booth implements ListenerEvents {
    static final String ROOM = "final";

    final SimCluster cluster;
    final Tape heard;
    final List<Caster> casters = new ArrayList<>();
    List<String> talking = List.of();
    SpeakerState speakerState;
    private final Map<Address, LongSupplier> delaysNs = new HashMap<>();
    private final Set<Address> deaf = new HashSet<>();
    private final SimProcess phone;
    private final Map<Address, Long> fromClientsNs = new HashMap<>();
    private final Map<Address, Map<Address, Long>> fromCasterNs = new HashMap<>();

    final class Caster implements SpeakerEvents {
        final SimProcess device = cluster.client();
        final Tape others = new Tape(cluster.world());
        final List<Long> grants = new ArrayList<>();
        IntSupplier hz;
        int level = 6000;
        long periodNs = 20 * MS;
        long ageNs;
        boolean pauses;
        private final Encoder encoder = new Encoder();
        final SpeakerMachine machine;
        private final boolean hears;
        private long count;
        private long blocks;

        Caster(String name, int tone) throws OpusException {
            this(name, tone, SpeakerOptions.DEFAULT, false);
        }

        Caster(String name, int tone, SpeakerOptions options, boolean hears) throws OpusException {
            this.hears = hears;
            casters.add(this);
            hz = () -> tone;
            machine = device.run(new SpeakerMachine(
                    device, cluster.relay(), cluster.token(name, ROOM, Claims.Access.SPEAKER), options, this));
            if (tone != 0) {
                talk();
            }
        }

        /** A negative delay loses the datagram. */
        void setUplinkNs(LongSupplier delayNs) {
            delaysNs.put(device.address(), delayNs);
        }

        void placeIn(String region) {
            fromCasterNs.put(device.address(), distancesFrom(region));
        }

        private void talk() {
            short[] block = Encoder.newBlock();
            int tone = hz.getAsInt();
            for (int i = 0; i < block.length; i++) {
                block[i] = (short) (level * Math.sin(2 * Math.PI * tone * i / 48_000));
            }
            long captureNs = device.nowNs() - ageNs;
            long mediaUs = ++blocks * 20_000;
            if (!pauses || blocks % 20 == 0) { // as an encoder does that stops sending in a silence
                long number = ++count;
                device.post(() -> machine.send(number, mediaUs, encoder.encode(block), 20_000, captureNs));
            }
            cluster.world().after(periodNs, this::talk);
        }

        @Override
        public boolean wantsOtherVoices() {
            return hears;
        }

        @Override
        public void onOtherVoices(Frame frame) {
            others.add(frame, device.nowNs());
        }

        @Override
        public void onFloor(long grant) {
            grants.add(grant);
        }
    }

    Booth(long seed) throws OpusException {
        this(Scale.of(1, 3, 100), seed);
    }

    Booth(Scale scale, long seed) throws OpusException {
        cluster = SimCluster.start(scale, seed);
        heard = new Tape(cluster.world());
        cluster.world().setNetwork((from, to, _, arrive) -> {
            long delayNs = delaysNs.getOrDefault(from, () -> MS / 4).getAsLong();
            if (delayNs >= 0 && (!deaf.contains(to) || deaf.contains(from))) {
                arrive.accept(delayNs + Math.max(distanceNs(from, to), distanceNs(to, from)));
            }
        });
        cluster.ok(new Write.CreateRoom(ROOM));
        phone = cluster.client();
        phone.run(new ListenerMachine(
                phone,
                cluster.relay(),
                cluster.token("fan", ROOM, Claims.Access.LISTENER),
                ListenerOptions.DEFAULT,
                this));
    }

    /** From now on these hear only each other. */
    void deafen(Set<Address> host) {
        deaf.addAll(host);
    }

    void placeClientsIn(String region) {
        fromClientsNs.putAll(distancesFrom(region));
    }

    private Map<Address, Long> distancesFrom(String region) {
        return cluster.layout().nodes().stream()
                .collect(Collectors.toMap(
                        node -> node.address().withPort(0),
                        node -> cluster.layout().scale().oneWayNs(region, node.region())));
    }

    private long distanceNs(Address client, Address server) {
        return fromClientsNs.containsKey(client.withPort(0))
                ? 0
                : fromCasterNs.getOrDefault(client, fromClientsNs).getOrDefault(server.withPort(0), 0L);
    }

    RoomInfo stage(String... names) {
        return stage(Stream.of(names).map(StageVoice::new).toArray(StageVoice[]::new));
    }

    RoomInfo stage(StageVoice... voices) {
        return cluster.ok(new Write.SetStage(ROOM, List.of(voices)));
    }

    Read.SpeakerPage speakers() {
        return cluster.ok(new Read.ListSpeakers(ROOM, "", 100));
    }

    Read.Speaker speaker(String name) {
        return speakers().speakers().stream()
                .filter(each -> each.participant().equals(name))
                .findFirst()
                .orElseThrow();
    }

    /** The waiting mixer's lane is slower from now on, and at the given time the two brokers' machines lose each other. */
    void cutMixersApart(long cutAtNs, int slowerMs) {
        cutMixersApart(
                cutAtNs,
                slowerMs,
                cluster.nodes(Role.BRIDGE).stream()
                        .map(bridge -> bridge.node().addressOf(Role.BRIDGE))
                        .collect(Collectors.toSet()));
    }

    /** The same, with that lane slower only on its way to these. */
    void cutMixersApart(long cutAtNs, int slowerMs, Set<Address> slowTo) {
        SimNode live = liveMixer();
        SimNode waiting = waitingMixer();
        Address slowBroker = waiting.node().addressOf(Role.BROKER);
        Set<Address> here = Set.of(
                live.node().addressOf(Role.BROKER), live.mixers().getFirst().address());
        Set<Address> there = Set.of(slowBroker, waiting.mixers().getFirst().address());
        cluster.world().setNetwork((from, to, _, arrive) -> {
            boolean crosses =
                    (here.contains(from) && there.contains(to)) || (there.contains(from) && here.contains(to));
            if (!crosses || now() < cutAtNs) {
                arrive.accept(MS / 10 + (from.equals(slowBroker) && slowTo.contains(to) ? slowerMs * MS : 0));
            }
        });
    }

    SimNode waitingMixer() {
        return cluster.node(speaker(Names.STAGE).sources().getLast().node());
    }

    SimNode liveMixer() {
        return cluster.node(speaker(Names.STAGE).sources().getFirst().node());
    }

    List<String> takeovers() {
        return cluster.ok(new Read.ListEvents(ROOM, 0, 1000)).events().stream()
                .filter(event -> event.type() == Event.Type.BACKUP_TOOK_OVER)
                .map(Event::participant)
                .toList();
    }

    long mixers() {
        return cluster.nodes(Role.BROKER).stream()
                .mapToLong(node -> node.mixers().size())
                .sum();
    }

    long now() {
        return cluster.world().nowNs();
    }

    void run(long ms) {
        cluster.world().runFor(ms * MS);
    }

    @Override
    public void onFrame(Frame frame) {
        heard.add(frame, phone.nowNs());
    }

    @Override
    public void onTalking(List<String> participants) {
        talking = participants;
    }

    @Override
    public void onSpeaker(SpeakerState state) {
        speakerState = state;
    }
}
