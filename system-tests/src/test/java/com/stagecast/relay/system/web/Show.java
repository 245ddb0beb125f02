package com.stagecast.relay.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.rtp.OpusFrames;
import com.stagecast.relay.edge.rtp.Red;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Resources;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.edge.session.SessionName;
import com.stagecast.relay.edge.webrtc.WebRtcPort;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.server.browser.WhepPlayer;
import com.stagecast.relay.sim.SimProcess;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** A simulated cell in which two casters never stop talking, and one WHEP player listens. */
final class Show implements Client {
    static final String ROOM = "final";

    /** How many frames come while the roll call finds a server absent. Its standby cannot know whether they were sent. */
    static final int DOUBTFUL_FRAMES = 3;

    static final Address CALLER = Address.ipv4(0x0b000001, 1);

    private static final int OPUS_TOC = 0x78;
    private static final DtlsIdentity IDENTITY = new DtlsIdentity();

    final SimCluster cluster;
    final SimEdges edges;
    final Node owner;
    final Node standby;
    final SimProcess phone;
    final WhepPlayer player;
    final List<Packet> packets = new ArrayList<>();
    Session session;
    Resources.Resource resource;
    boolean ended;

    BooleanSupplier losesAudio = () -> false;
    private final String offerLines;
    private int sessions;
    String answer;

    /** Times are the world's, and the capture is the first frame's. The speakers are their initials. */
    record Packet(
            Address from,
            long index,
            int timestamp,
            long captureNs,
            long arrivalNs,
            boolean accepted,
            int frames,
            String speakers) {}

    Show(long seed) throws Exception {
        this(seed, 0, "");
    }

    /** The lines are added to the player's offer. */
    Show(long seed, int framesPerDatagram, String offerLines) throws Exception {
        this(seed, new Servers(List.of(), framesPerDatagram, 0), offerLines);
    }

    Show(long seed, Servers servers, String offerLines) throws Exception {
        this(seed, Scale.of(1, 3, 100).with(servers), offerLines);
    }

    Show(long seed, Scale scale, String offerLines) throws Exception {
        this.offerLines = offerLines;
        cluster = SimCluster.start(scale, seed);
        edges = new SimEdges(cluster);
        cluster.ok(new Write.CreateRoom(ROOM));
        talk("ana");
        talk("ben");
        cluster.ok(new Write.GrantFloor(ROOM, "ana"));

        owner = cluster.nodes(Role.VOICE).getFirst().node();
        call("fan", seed);

        phone = cluster.client();
        player = new WhepPlayer(phone, IDENTITY, seed, answer, this::onPacket);
        phone.run(new Machine() {
            @Override
            public void onDatagram(Address from, Reader datagram) {
                boolean isAudio = datagram.array()[0] < 0 && !RtpHeader.isRtcp(datagram);
                if (!isAudio || !losesAudio.getAsBoolean()) {
                    player.onDatagram(from, datagram);
                }
            }

            @Override
            public long onTick() {
                return player.onTick();
            }
        });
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
        edges.on(owner).play(CALLER, token, new Description(WhepPlayer.offer(IDENTITY, seed) + offerLines), this);
        assertThat(cluster.world().runUntil(() -> answer != null, Timing.SECOND))
                .isTrue();
    }

    /** Returns when each of its packets came. */
    List<Long> addPlayerThatReachesOnlyTheOwner() throws Exception {
        call("plain", 99);
        List<Long> heardNs = new ArrayList<>();
        SimProcess device = cluster.client();
        String oneAddress = answer.replaceAll("a=candidate:2 .*\r\n", "");
        WhepPlayer plain = device.run(new WhepPlayer(
                device,
                IDENTITY,
                99,
                oneAddress,
                (_, _, _, _, _) -> heardNs.add(cluster.world().nowNs())));
        edges.shakeHandsUntil(() -> plain.isSecured() && !heardNs.isEmpty());
        return heardNs;
    }

    /** The fan leaves, and another takes over the list of packets. Returns as soon as that one has its keys. */
    void replacePlayer() throws Exception {
        session.close();
        run(1000);
        packets.clear();
        call("next", 98);
        SimProcess device = cluster.client();
        WhepPlayer next = device.run(new WhepPlayer(device, IDENTITY, 98, answer, this::onPacket));
        edges.shakeHandsUntil(next::isSecured);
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

    long reportsOpened() {
        return phone.counters().get("rtcp_reports_total:received").value();
    }

    /** What a jitter buffer passes on: the first accepted copy of each moment, put back in order. */
    List<Packet> played() {
        Map<Long, Packet> byCapture = new TreeMap<>();
        packets.stream().filter(Packet::accepted).forEach(packet -> byCapture.putIfAbsent(packet.captureNs(), packet));
        return List.copyOf(byCapture.values());
    }

    /** In a stream of one speaker. */
    int missingFrames() {
        List<Packet> played = played();
        Packet last = played.getLast();
        int due = (last.timestamp() - played.getFirst().timestamp()) / 960 + last.frames();
        return due - played.stream().mapToInt(Packet::frames).sum();
    }

    /** Frames are missing only where the player changed servers, and no more than this many at each change. */
    void assertEachTakeoverSkipsAtMost(int frames) {
        List<Packet> played = played();
        for (int i = 1; i < played.size(); i++) {
            Packet before = played.get(i - 1);
            Packet packet = played.get(i);
            assertThat(packet.timestamp() - before.timestamp() - 960 * before.frames())
                    .as("ticks missing before %s", packet)
                    .isBetween(0, packet.from().equals(before.from()) ? 0 : 960 * frames);
        }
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
        assertNothingIsPlayedTwice();
    }

    /** A change of servers may bring the player one packet again, under the same timestamp. */
    private void assertNothingIsPlayedTwice() {
        Map<Long, Packet> firsts = new TreeMap<>();
        int inARow = 0;
        for (Packet packet : packets.stream().filter(Packet::accepted).toList()) {
            Packet first = firsts.putIfAbsent(packet.captureNs(), packet);
            inARow = first == null ? 0 : inARow + 1;
            if (first != null) {
                assertThat(packet.timestamp())
                        .as("the second timestamp of %s", first)
                        .isEqualTo(first.timestamp());
                assertThat(inARow)
                        .as("packets that came again, up to %s", packet)
                        .isOne();
            }
        }
    }

    @Override
    public void onOpened(Session opened, String text) {
        session = opened;
        resource = edges.on(owner)
                .resources()
                .add(opened, "", SessionName.of(owner.name(), opened.standbys(), "" + ++sessions));
        answer = text;
    }

    @Override
    public void onEnded(Reason reason, int retryMs) {
        ended = true;
        if (resource != null) {
            resource.onEnded(reason, retryMs);
        }
    }

    private void onPacket(Address from, long index, RtpHeader header, byte[] payload, boolean accepted) {
        List<Red.Block> blocks = WhepPlayer.blocksOf(header, payload);
        long itsIndex = index - blocks.size();
        for (Red.Block block : blocks) {
            note(from, ++itsIndex, header.timestamp() - block.ticksAgo(), block.payload(), accepted);
        }
    }

    /** Other encoders than this class's send a bare time. */
    private void note(Address from, long index, int timestamp, byte[] payload, boolean accepted) {
        boolean isOurs = (payload[0] & ~3) == OPUS_TOC;
        List<byte[]> frames = isOurs ? OpusFrames.read(payload).frames() : List.of(payload);
        String speakers = frames.stream()
                .map(frame -> String.valueOf((char) frame[frame.length - 1]))
                .distinct()
                .collect(Collectors.joining());
        long captureNs = ByteBuffer.wrap(frames.getFirst()).getLong();
        packets.add(new Packet(
                from, index, timestamp, captureNs, cluster.world().nowNs(), accepted, frames.size(), speakers));
    }

    private void talk(String name) {
        SimProcess process = cluster.client();
        String token = cluster.token(name, ROOM, Claims.Access.SPEAKER);
        sendFrames(
                name,
                process,
                process.run(new SpeakerMachine(
                        process, cluster.relay(), token, SpeakerOptions.DEFAULT, new SpeakerEvents() {})));
    }

    private void sendFrames(String name, SimProcess process, SpeakerMachine speaker) {
        byte[] payload = new Writer()
                .u8(OPUS_TOC)
                .u64(cluster.world().nowNs())
                .u8(name.charAt(0))
                .toBytes();
        process.post(() -> speaker.send(payload, 20_000, process.nowNs()));
        cluster.world().after(20 * Timing.MS, () -> sendFrames(name, process, speaker));
    }
}
