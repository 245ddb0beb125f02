package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.drill.web.WhepPlayer;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.edge.webrtc.WebRtcPort;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A simulated cell in which two casters never stop talking, and one WHEP player listens. */
final class Show implements Client {
    static final String ROOM = "final";

    private static final DtlsIdentity IDENTITY = new DtlsIdentity();

    final SimCluster cluster;
    final SimEdges edges;
    final Node owner;
    final Node standby;
    final SimProcess phone;
    final WhepPlayer player;
    final List<Packet> packets = new ArrayList<>();
    Session session;
    boolean ended;

    private String answer;

    /** Times are the world's. */
    record Packet(Address from, long index, int timestamp, long captureNs, long arrivalNs, boolean accepted) {}

    Show(long seed) throws Exception {
        cluster = SimCluster.start(Scale.of(1, 3, 100), seed);
        edges = new SimEdges(cluster);
        cluster.ok(new Write.CreateRoom(ROOM));
        talk("ana");
        talk("ben");
        cluster.ok(new Write.GrantFloor(ROOM, "ana"));

        owner = cluster.nodes(Role.VOICE).getFirst().node();
        call("fan", seed);

        phone = cluster.client();
        player = phone.run(new WhepPlayer(
                edges.client(phone),
                IDENTITY,
                seed,
                answer,
                (from, index, header, payload, accepted) -> packets.add(new Packet(
                        from,
                        index,
                        header.timestamp(),
                        ByteBuffer.wrap(payload).getLong(),
                        cluster.world().nowNs(),
                        accepted))));
        standby = cluster.nodes(Role.VOICE).stream()
                .map(SimNode::node)
                .filter(node -> portOf(node).equals(player.candidates().get(1)))
                .findFirst()
                .orElseThrow();
        edges.shakeHandsUntil(() -> player.isSecured() && session.status().hasStandby());
        run(1000);
        assertThat(packets).isNotEmpty();
    }

    /** Offers to the owner, and makes the session that it opens the current one. */
    void call(String participant, long seed) throws Exception {
        answer = null;
        String token = cluster.token(participant, ROOM, Claims.Access.LISTENER);
        edges.on(owner).play(token, new Description(WhepPlayer.offer(IDENTITY, seed)), this);
        assertThat(cluster.world().runUntil(() -> answer != null, Timing.SECOND))
                .isTrue();
    }

    static Address portOf(Node node) {
        return WebRtcPort.of(node.address());
    }

    void run(long durationMs) {
        cluster.world().runFor(durationMs * Timing.MS);
    }

    long counter(Node node, String name) {
        return cluster.node(node.name()).counter(name);
    }

    /** What a jitter buffer passes on: the first accepted copy of each moment, put back in order. */
    List<Packet> played() {
        Map<Long, Packet> byCapture = new TreeMap<>();
        packets.stream().filter(Packet::accepted).forEach(packet -> byCapture.putIfAbsent(packet.captureNs(), packet));
        return List.copyOf(byCapture.values());
    }

    /** The longest wait between two played packets, or since the last. */
    long gapMs() {
        List<Packet> played = played();
        long longestNs = cluster.world().nowNs() - played.getLast().arrivalNs();
        for (int i = 1; i < played.size(); i++) {
            longestNs = Math.max(
                    longestNs, played.get(i).arrivalNs() - played.get(i - 1).arrivalNs());
        }
        return longestNs / Timing.MS;
    }

    void assertSafe() {
        assertThat(packets).extracting(Packet::index).as("SRTP indexes").doesNotHaveDuplicates();
        assertThat(packets).allMatch(packet -> packet.arrivalNs() - packet.captureNs() < Timing.MAX_AGE_NS + Timing.MS);
        assertThat(played()).extracting(Packet::timestamp).isSorted();
    }

    @Override
    public void onOpened(Session opened, String text) {
        session = opened;
        answer = text;
    }

    @Override
    public void onEnded(Reason reason, int retryMs) {
        ended = true;
    }

    private void talk(String name) {
        SimProcess process = cluster.client();
        String token = cluster.token(name, ROOM, Claims.Access.SPEAKER);
        sendFrames(
                process,
                process.run(new SpeakerMachine(
                        process, cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {})));
    }

    private void sendFrames(SimProcess process, SpeakerMachine speaker) {
        byte[] payload = ByteBuffer.allocate(8).putLong(cluster.world().nowNs()).array();
        process.post(() -> speaker.send(payload, 20_000, process.nowNs()));
        cluster.world().after(20 * Timing.MS, () -> sendFrames(process, speaker));
    }
}
