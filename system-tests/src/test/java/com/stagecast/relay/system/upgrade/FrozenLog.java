package com.stagecast.relay.system.upgrade;

import static com.stagecast.relay.protocol.wire.Timing.SECOND;

import com.stagecast.relay.control.directory.Directory;
import com.stagecast.relay.control.ops.StageVoice;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.control.registry.state.RegistryState;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimStorage;
import com.stagecast.relay.drill.rig.sim.Snapshots;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A replica group's log of a short show. Each line has an entry, its result and the fingerprint after it. The last has the snapshot, and the
 * fingerprint of a member that has restored it.
 */
enum FrozenLog {
    REGISTRY(Role.REGISTRY),
    DIRECTORY(Role.DIRECTORY);

    private static final HexFormat HEX = HexFormat.of();
    private static final Scale SCALE = Scale.of(2, 2, 10);

    private final Role role;

    FrozenLog(Role role) {
        this.role = role;
    }

    List<String> freeze() {
        return replay(show().nodes(role).getFirst().committed());
    }

    /** What this build makes of the entries in these lines. */
    List<String> thaw(List<String> lines) {
        return replay(lines.subList(0, lines.size() - 1).stream()
                .map(line -> HEX.parseHex(line.split("\t", -1)[0]))
                .toList());
    }

    private List<String> replay(List<byte[]> entries) {
        List<String> lines = new ArrayList<>();
        ReplicatedState state = blank();
        for (byte[] entry : entries) {
            lines.add(HEX.formatHex(entry) + "\t" + HEX.formatHex(state.apply(entry)) + "\t" + fingerprint(state));
        }
        byte[] snapshot = Snapshots.bytesOf(state.snapshot());
        ReplicatedState restored = blank();
        Snapshots.restore(restored, snapshot);
        lines.add(HEX.formatHex(snapshot) + "\t" + fingerprint(restored));
        return lines;
    }

    private static String fingerprint(ReplicatedState state) {
        CRC32C checksum = new CRC32C();
        checksum.update(Snapshots.bytesOf(state.summary()));
        return HEX.toHexDigits((int) checksum.getValue());
    }

    private ReplicatedState blank() {
        if (role == Role.DIRECTORY) {
            return new Directory();
        }
        SimCluster idle = new SimCluster(SCALE, 1);
        Node self = idle.nodes(role).getFirst().node();
        Keyring keys = new Keyring(Provision.of(Credentials.KEY, self));
        NodeContext context = new NodeContext(idle.client(), self, keys, List.of(self), (_, _) -> null);
        return new RegistryState(context, new Mesh(context, role), RegistryState.Observer.NONE);
    }

    /** It leaves a row in as many tables as it can. */
    private static SimCluster show() {
        SimCluster cluster = SimCluster.start(SCALE, 1);
        SimStorage storage = new SimStorage();
        for (String cell : List.of("cell-1", "cell-2")) {
            Node recorder = cluster.layout().addRecorder(cell);
            cluster.ok(new Write.PutNode(recorder));
            cluster.node(recorder.name()).setStorage(storage);
            cluster.fleet().start(recorder);
        }
        cluster.world().runFor(2 * SECOND);
        cluster.ok(new Write.PutWebhook("hook", "https://backend.example/hook"));
        for (String room : List.of("match", "talk", "over")) {
            cluster.ok(new Write.CreateRoom(room).withRecording(true));
            cluster.ok(new Write.GrantFloor(room, "ann"));
            SimProcess studio = cluster.client();
            String token = cluster.token("ann", room, Claims.Access.SPEAKER);
            studio.run(
                    new SpeakerMachine(studio, cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {}));
            for (int i = 0; i < 4; i++) {
                SimProcess phone = cluster.client();
                String fans = cluster.token("fan-" + i, room, Claims.Access.LISTENER);
                phone.run(new ListenerMachine(phone, cluster.relay(), fans, ListenerOptions.DEFAULT, _ -> {}));
            }
        }
        cluster.world().runFor(2 * SECOND);
        cluster.ok(new Write.SetStage("talk", List.of(new StageVoice("ann"), new StageVoice("bob", -3, true))));
        cluster.ok(new Write.RemoveParticipant("match", "fan-0"));
        cluster.ok(new Write.AssignCells("talk", List.of("cell-1")));
        cluster.ok(new Write.EndRoom("over"));
        cluster.ok(new Write.Drain(Write.Target.NODE, "cell-2-voice-1", 60_000));
        cluster.fleet().kill(cluster.node("broker-a1").node());
        cluster.world().runFor(16 * SECOND);
        cluster.call("pending", new Write.RevokeFloor("match"), _ -> {});
        cluster.world().runFor(SECOND / 200);
        return cluster;
    }
}
