package com.stagecast.relay.system.web;

import static com.stagecast.relay.protocol.wire.Timing.MS;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.rig.Scale;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.edge.ingest.Declaration;
import com.stagecast.relay.edge.ingest.RtpPort;
import com.stagecast.relay.edge.ingest.Source;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Session;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sdk.speak.SpeakerMachine;
import com.stagecast.relay.sdk.speak.SpeakerOptions;
import com.stagecast.relay.sim.SimProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** A simulated cell whose room's floor is held by a participant with several sources, and a listener who tells them apart. */
final class Studio {
    private static final String ROOM = "final";

    /** The first byte of an Opus packet of 20 ms. The second names the source. */
    private static final int OPUS_TOC = 0x08;

    final SimCluster cluster;
    BiPredicate<Address, Address> lost = (_, _) -> false;

    /** How much longer than usual a datagram to this address takes. */
    ToLongFunction<Address> heldNs = _ -> 0;

    /** Whether encoders register as twins. */
    boolean declaresTwins;

    final SimEdges edges;
    private final List<Address> apps = new ArrayList<>();
    private final List<Heard> heard = new ArrayList<>();

    private record Heard(char source, long playedNs, long mediaUs) {}

    /** An RTP encoder, whose packets are lost on the way while it is not {@code on}. */
    final class Encoder implements Client {
        final char name;
        final Node node;
        boolean on;
        Session registration;
        int sent;
        Reason ended;

        private final SimProcess process = cluster.client();
        private final List<Node> twinNodes = new ArrayList<>();
        private final int ssrc;
        private int sequence;
        private int timestamp;

        Encoder(char name, int server, int ssrc) {
            this(name, server, ssrc, true);
        }

        Encoder(char name, int server, int ssrc, boolean on) {
            this.on = on;
            this.name = name;
            this.ssrc = ssrc;
            node = cluster.nodes(Role.VOICE).get(server).node();
            register();
            restart();
            send();
        }

        void register() {
            edges.on(node).registerRtp(ssrc, declaresTwins, token(), this);
        }

        /** Sends the same packets to a node at which its SSRC is registered. */
        void alsoSendTo(Node other) {
            twinNodes.add(other);
        }

        Address address() {
            return process.address();
        }

        void countFrom(int newSequence) {
            sequence = newSequence;
        }

        void timeFrom(int newTimestamp) {
            timestamp = newTimestamp;
        }

        void restart() {
            sequence = cluster.world().random().nextInt();
            timestamp = cluster.world().random().nextInt();
        }

        private void send() {
            Writer packet = new Writer();
            new RtpHeader(false, false, 111, sequence++ & 0xffff, timestamp += 960, ssrc).write(packet);
            packet.raw(payload(name));
            if (on) {
                sent++;
                sendTo(node, packet);
                twinNodes.forEach(other -> sendTo(other, packet));
            }
            cluster.world().after(20 * MS, this::send);
        }

        private void sendTo(Node server, Writer packet) {
            Address to = server.address().withPort(server.address().port() + RtpPort.OFFSET);
            process.post(() -> process.send(to, packet.array(), packet.length()));
        }

        @Override
        public void onOpened(Session session, String text) {
            registration = session;
        }

        @Override
        public void onEnded(Reason reason, int retryMs) {
            ended = reason;
        }
    }

    /** A page's source at one node. It is handed dated packets, as from a WebSocket. */
    final class Page implements Client {
        final Node node;
        boolean on = true;
        long ageMs;

        private final char name;
        private Source source;

        Page(char name, int server, Declaration declared) {
            this(name, server, declared, token());
        }

        Page(char name, int server, Declaration declared, String token) {
            this.name = name;
            node = cluster.nodes(Role.VOICE).get(server).node();
            edges.on(node).speak(token, declared, this);
            send();
        }

        Session.Status status() {
            return source.status();
        }

        void bindTo(long grant) {
            cluster.node(node.name()).process().post(() -> source.bindTo(grant));
        }

        private void send() {
            if (on && source != null) {
                SimProcess process = cluster.node(node.name()).process();
                long captureNs = process.nowNs() - ageMs * MS;
                process.post(() -> source.send(payload(name), captureNs, Track.NO_LEVEL));
            }
            cluster.world().after(20 * MS, this::send);
        }

        @Override
        public void onOpened(Session session, String text) {
            source = (Source) session;
        }

        @Override
        public void onEnded(Reason reason, int retryMs) {
            on = false;
        }
    }

    /** An application with the SDK, which is further from the brokers than the encoders' servers are. */
    final class App implements SpeakerEvents {
        final SimProcess device = cluster.client();
        Reason ended;
        boolean hasConnected;

        private final SpeakerMachine machine;
        private final char name;

        App(char name, SpeakerOptions options) {
            this.name = name;
            apps.add(device.address());
            machine = device.run(new SpeakerMachine(device, cluster.relay(), token(), options, this));
            send();
        }

        private void send() {
            long captureNs = device.nowNs();
            device.post(() -> machine.send(payload(name), 20_000, captureNs));
            cluster.world().after(20 * MS, this::send);
        }

        @Override
        public void onLanes(int connected) {
            hasConnected |= connected > 0;
        }

        @Override
        public void onEnded(Reason reason) {
            ended = reason;
        }
    }

    Studio(long seed) throws IOException {
        cluster = SimCluster.start(Scale.of(1, 3, 100), seed);
        edges = new SimEdges(cluster);
        cluster.world().setNetwork((from, to, _, arrive) -> {
            if (!lost.test(from, to)) {
                arrive.accept(apps.contains(from) || apps.contains(to) ? 10 * MS : MS + heldNs.applyAsLong(to));
            }
        });
        cluster.ok(new Write.CreateRoom(ROOM));
        cluster.ok(new Write.GrantFloor(ROOM, "cy"));
        SimProcess phone = cluster.client();
        String token = cluster.token("ear", ROOM, Claims.Access.LISTENER);
        phone.run(new ListenerMachine(phone, cluster.relay(), token, ListenerOptions.DEFAULT, this::onFrame));
        run(2000);
    }

    void run(long durationMs) {
        cluster.world().runFor(durationMs * MS);
    }

    long now() {
        return cluster.world().nowNs();
    }

    Node broker(Lane lane) {
        Catalog catalog = cluster.nodes(Role.VOICE)
                .getFirst()
                .machine(VoiceServer.class)
                .mesh()
                .catalog();
        return catalog.broker(catalog.room(ROOM), lane);
    }

    /** All at the same moment. */
    void restart(List<Node> nodes) {
        nodes.forEach(cluster.fleet()::kill);
        nodes.forEach(cluster.fleet()::start);
    }

    List<Node> nodes(Role role) {
        return cluster.nodes(role).stream().map(SimNode::node).toList();
    }

    /** The sources that were heard since then, in the order of their first frames. */
    String sourcesSince(long sinceNs) {
        return since(sinceNs).stream()
                .map(frame -> String.valueOf(frame.source()))
                .distinct()
                .collect(Collectors.joining());
    }

    List<Long> mediaTimesUs() {
        return heard.stream().map(Heard::mediaUs).toList();
    }

    long framesOf(char source) {
        return heard.stream().filter(frame -> frame.source() == source).count();
    }

    /** The longest silence between then and now. */
    long gapMsSince(long sinceNs) {
        long lastNs = sinceNs;
        long longestNs = 0;
        for (Heard frame : since(sinceNs)) {
            longestNs = Math.max(longestNs, frame.playedNs() - lastNs);
            lastNs = frame.playedNs();
        }
        return Math.max(longestNs, now() - lastNs) / MS;
    }

    private List<Heard> since(long sinceNs) {
        return heard.stream().filter(frame -> frame.playedNs() >= sinceNs).toList();
    }

    private String token() {
        return cluster.token("cy", ROOM, Claims.Access.SPEAKER);
    }

    private static byte[] payload(char source) {
        return new Writer().u8(OPUS_TOC).u8(source).padTo(40).toBytes();
    }

    private void onFrame(Frame frame) {
        heard.add(new Heard((char) frame.payload()[1], now(), frame.mediaUs()));
    }
}
