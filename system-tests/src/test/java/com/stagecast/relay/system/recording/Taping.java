package com.stagecast.relay.system.recording;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static com.stagecast.relay.protocol.wire.Timing.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RecordingInfo;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimStorage;
import com.stagecast.relay.recorder.assembly.RecordingIndex;
import com.stagecast.relay.recorder.ogg.OpusReader;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.system.Backups;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A simulated cluster with recorders, and speakers whose every frame bears the true time of its capture. */
final class Taping {
    static final String ROOM = "final";

    private static final int OPUS_20_MS = 0x78;
    private static final int FRAME_BYTES = 80;

    final SimCluster cluster;
    final SimStorage storage = new SimStorage();
    final List<Node> recorders = new ArrayList<>();
    /** The capture times of all frames that were sent. */
    final List<Long> sent = new ArrayList<>();

    /** Offers a frame every 20 ms while it talks. */
    final class Caster implements SpeakerEvents {
        final SimProcess device = cluster.client();
        final SpeakerMachine machine;
        boolean talking = true;
        /** Its frames are too old to send, as those that reach an edge after a stall are. */
        boolean isStalled;
        /** By how much its dates are too early, as a slow link makes them. */
        long misdatedNs;

        Caster(String room, String name) {
            this(room, name, SpeakerOptions.DEFAULT);
        }

        Caster(String room, String name, SpeakerOptions options) {
            machine = device.run(new SpeakerMachine(
                    device, cluster.relay(), cluster.token(name, room, Claims.Access.SPEAKER), options, this));
            talk();
        }

        private void talk() {
            if (talking) {
                say(0);
            }
            cluster.world().after(20 * MS, this::talk);
        }

        /** Offers a frame that was captured this long ago. */
        void say(long ageNs) {
            long capturedNs = cluster.world().nowNs() - ageNs;
            byte[] payload = ByteBuffer.allocate(FRAME_BYTES)
                    .put((byte) OPUS_20_MS)
                    .putLong(capturedNs)
                    .array();
            device.post(() -> {
                if (isStalled) {
                    machine.skipExpired();
                    sent.add(capturedNs);
                } else if (machine.send(payload, 20_000, device.nowNs() - ageNs - misdatedNs) != null) {
                    sent.add(capturedNs);
                }
            });
        }
    }

    /** A spoken frame in a file: when it was captured, and where it starts. */
    record Placed(long capturedNs, long startUs) {}

    Taping(long seed, int recorderCount) {
        this(seed, recorderCount, Scale.of(2, 2, 100));
    }

    Taping(long seed, int recorderCount, Scale scale) {
        cluster = SimCluster.start(scale, seed);
        for (int i = 0; i < recorderCount; i++) {
            Node recorder = cluster.layout().addRecorder("cell-" + (i % 2 + 1));
            cluster.node(recorder.name()).setStorage(storage);
            cluster.ok(new Write.PutNode(recorder));
            recorders.add(recorder);
            start(i);
        }
        run(2 * SECOND);
    }

    /** Creates the room with a recording, and has Ann talk in it. */
    Caster open() {
        cluster.ok(new Write.CreateRoom(ROOM).withRecording(true));
        return giveFloor(ROOM, "ann");
    }

    Caster giveFloor(String room, String name) {
        cluster.ok(new Write.GrantFloor(room, name));
        return new Caster(room, name);
    }

    /** The caster falls silent, and a moment later the room ends. */
    void end(Caster last) {
        last.talking = false;
        run(SECOND / 2);
        cluster.ok(new Write.EndRoom(ROOM));
    }

    void start(int recorder) {
        cluster.fleet().start(recorders.get(recorder));
    }

    void kill(int recorder) {
        cluster.fleet().kill(recorders.get(recorder));
    }

    void fillDisks(boolean full) {
        recorders.forEach(recorder -> storage.diskOf(recorder.name()).setFull(full));
    }

    void run(long ns) {
        cluster.world().runFor(ns);
    }

    byte[] backUp() throws IOException {
        return Backups.take(cluster);
    }

    void restore(byte[] backup) throws IOException {
        Backups.restore(cluster, backup);
    }

    /** What the store holds, apart from the finished recording's markers, of which exactly one must be its ending. */
    List<String> keysButForMarkers() {
        List<String> keys = new ArrayList<>(storage.objects().keySet());
        List<String> markers =
                keys.stream().filter(key -> key.startsWith(".finished/")).toList();
        assertThat(markers)
                .filteredOn(key -> !key.endsWith(".contents"))
                .singleElement()
                .asString()
                .endsWith(".ending");
        keys.removeAll(markers);
        return keys;
    }

    RecordingInfo newest() {
        return cluster.ok(new Read.ListRecordings("", 0, 1)).recordings().getFirst();
    }

    RecordingInfo await(RecordingInfo.State state) {
        for (int tries = 0; tries < 30 && newest().state() != state; tries++) {
            run(SECOND / 2);
        }
        assertThat(newest()).extracting(RecordingInfo::state).isEqualTo(state);
        return newest();
    }

    List<RecordingInfo> announced() {
        return cluster.ok(new Read.ListEvents("", 0, 1000)).events().stream()
                .filter(event -> event.type() == Event.Type.RECORDING_FINISHED)
                .map(Event::recording)
                .toList();
    }

    /** Waits for the final file, and checks that it has every frame that was sent, says so, and is all that remains. */
    RecordingInfo assertWhole() throws IOException {
        RecordingInfo info = await(RecordingInfo.State.FINISHED);
        assertThat(captures(info)).isNotEmpty().isEqualTo(sent);
        assertThat(info.file().whole()).as("%s", indexOf(info)).isTrue();
        run(3 * SECOND);
        assertThat(storage.objects().keySet()).noneMatch(key -> key.startsWith(".pieces"));
        return info;
    }

    RecordingIndex indexOf(RecordingInfo info) throws IOException {
        return RecordingIndex.parse(storage.objects().get(info.file().index()));
    }

    List<Long> captures(RecordingInfo info) throws IOException {
        return framesOf(info).stream().map(Placed::capturedNs).toList();
    }

    List<Placed> framesOf(RecordingInfo info) throws IOException {
        OpusReader file = new OpusReader(
                new ByteArrayInputStream(storage.objects().get(info.file().audio())));
        List<Placed> frames = new ArrayList<>();
        for (OpusReader.Packet packet = file.next(); packet != null; packet = file.next()) {
            if (packet.bytes().length == FRAME_BYTES) {
                frames.add(new Placed(ByteBuffer.wrap(packet.bytes()).getLong(1), packet.startUs()));
            }
        }
        return frames;
    }
}
