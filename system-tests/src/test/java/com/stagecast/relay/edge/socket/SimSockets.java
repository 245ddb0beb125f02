package com.stagecast.relay.edge.socket;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.edge.EdgeConfig;
import com.stagecast.relay.edge.http.Signposts;
import com.stagecast.relay.edge.ingest.Source;
import com.stagecast.relay.edge.session.Resources;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.wire.Timing;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Listeners' WebSockets to a simulated cluster, in its virtual time. A server's URL is its name. */
public final class SimSockets {
    private static final long STEP_NS = 10 * Timing.MS;
    private static final ObjectMapper JSON = new ObjectMapper();

    /** The servers that browsers cannot reach, like those that joined with no certificate. */
    final Set<String> withoutUrl = new HashSet<>();

    /** What the sockets that are opened from now on want besides audio. */
    public int interests;

    private final SimCluster cluster;
    private final Map<VoiceServer, SocketListeners> edges = new HashMap<>();

    public interface Events {
        void onText(Line from, JsonNode message);

        void onAudio(long sequence);
    }

    public SimSockets(SimCluster cluster) {
        this.cluster = cluster;
    }

    public Line listen(String server, String token, Events events) {
        SocketListeners edge = edgeOf(cluster.node(server));
        Form form = new Form(false, Takes.ONE_STREAM, interests);
        return new Line(
                server,
                new BrowserSocket(
                        edge.sockets,
                        (text, channel, client) -> edge.seat(Address.ipv4(0x0b000001, 1), text, form, channel, client)),
                token,
                events);
    }

    /** For a source that is open already. */
    public Line speak(String server, Source source, Events events) {
        BrowserSocket.Opener opener = (_, _, client) -> client.onOpened(source, "");
        return new Line(server, new BrowserSocket(edgeOf(cluster.node(server)).sockets, opener), "", events);
    }

    /** For a WebRTC session that this server has, or else stands by for. */
    public Line follow(String server, Resources resources, String session, Events events) {
        BrowserSocket.Opener opener = resources.find(session) == null
                ? (name, _, client) -> resources.followStandby(name, client)
                : (name, _, client) -> resources.follow(name, client);
        return new Line(
                server, new BrowserSocket(edgeOf(cluster.node(server)).sockets, opener, interests), session, events);
    }

    Line standBy(String server, String ticket, Events events) {
        SocketListeners edge = edgeOf(cluster.node(server));
        Form form = new Form(false, Takes.ONE_STREAM, interests);
        return new Line(
                server,
                new BrowserSocket(edge.sockets, (text, channel, client) -> edge.standBy(text, form, channel, client)),
                ticket,
                events);
    }

    SocketListeners edgeOf(SimNode node) {
        return edges.computeIfAbsent(node.machine(VoiceServer.class), voice -> {
            EdgeConfig config = new EdgeConfig(
                    node.node().address(), other -> withoutUrl.contains(other.name()) ? null : other.name(), null);
            return new Sockets(node.context(), voice, new Signposts(node.node(), voice, config), new Counters())
                    .listeners;
        });
    }

    /** It answers each status, as a client must. It ends with the message "closed". */
    public final class Line {
        final String server;

        /** Only its pongs take this long. */
        public long roundTripNs;

        private final EmbeddedChannel channel = new EmbeddedChannel(new WebSocket13FrameEncoder(false));
        private final EmbeddedChannel decoder = new EmbeddedChannel(new WebSocket13FrameDecoder(false, false, 8192));
        private final Events events;
        private boolean left;
        private boolean silent;

        private Line(String server, BrowserSocket handler, String credential, Events events) {
            this.server = server;
            this.events = events;
            channel.freezeTime();
            channel.pipeline().addLast(handler);
            say(credential);
            say("0");
            cluster.world().after(STEP_NS, this::step);
        }

        public void say(String text) {
            receive(new TextWebSocketFrame(text));
        }

        private void receive(WebSocketFrame frame) {
            if (channel.isOpen() && !silent) {
                channel.writeInbound(frame);
            }
        }

        /** Nothing more arrives from the client, not even its goodbye. */
        public void fallSilent() {
            silent = true;
        }

        public void comeBack() {
            silent = false;
        }

        /** As when the client reads nothing, and what waits for it has filled the buffers. */
        void setStalled(boolean stalled) {
            channel.unsafe().outboundBuffer().setUserDefinedWritability(1, !stalled);
        }

        void close() {
            left = true;
            var _ = channel.close();
        }

        private void step() {
            channel.runPendingTasks(); // or this channel would run a timer between a write and its flush
            channel.advanceTimeBy(STEP_NS, TimeUnit.NANOSECONDS);
            channel.runPendingTasks();
            for (Object bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
                decoder.writeInbound(bytes);
            }
            for (WebSocketFrame each = decoder.readInbound(); each != null && !left; each = decoder.readInbound()) {
                read(each);
                each.release();
            }
            if (!left && channel.isOpen() && cluster.node(server).isAlive()) {
                cluster.world().after(STEP_NS, this::step);
            } else if (!left) {
                events.onText(this, JSON.createObjectNode().put("type", "closed"));
            }
        }

        private void read(WebSocketFrame frame) {
            if (frame instanceof PingWebSocketFrame) {
                PongWebSocketFrame pong = new PongWebSocketFrame(Unpooled.copiedBuffer(frame.content()));
                cluster.world().after(roundTripNs, () -> receive(pong));
                return;
            } else if (frame instanceof CloseWebSocketFrame) {
                var _ = channel.close();
                return;
            } else if (!(frame instanceof TextWebSocketFrame)) {
                events.onAudio(frame.content().getLong(frame.content().readerIndex() + Long.BYTES));
                return;
            }
            try {
                JsonNode message = JSON.readTree(ByteBufUtil.getBytes(frame.content()));
                if (message.path("type").asText().equals("status")) {
                    say("0");
                }
                events.onText(this, message);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
