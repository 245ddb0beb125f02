package com.stagecast.relay.server.warm;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.Edge;
import com.stagecast.relay.edge.EdgeConfig;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.ingest.Ledger;
import com.stagecast.relay.edge.ingest.Ports;
import com.stagecast.relay.edge.webrtc.WebRtcPort;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.host.Port;
import com.stagecast.relay.host.http.HttpServer;
import com.stagecast.relay.host.http.TlsFiles;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.server.browser.WebStack;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The ways in for browsers at a {@link PrivateCluster}'s voice servers. They show the node's own certificate, if it has one. */
final class PrivateEdges implements AutoCloseable {
    private final @Nullable TlsFiles tls;
    private final Map<MachineLoop, Port> webRtcPorts = new ConcurrentHashMap<>();
    private final Map<String, HttpServer> servers = new ConcurrentHashMap<>();

    PrivateEdges(@Nullable TlsFiles tls) {
        this.tls = tls;
    }

    /** Takes the WebRTC port that goes with a voice server's, before its loop starts. Says whether that was free. */
    boolean reserve(MachineLoop loop) {
        try {
            webRtcPorts.put(
                    loop, loop.openForFanOut(WebRtcPort.of(loop.address()).port()));
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    /** Call it on the loop's thread. */
    void start(MachineLoop loop, NodeContext context, VoiceServer voice) {
        Port port = Objects.requireNonNull(webRtcPorts.get(loop));
        Ports ports = _ -> new Ports.Opened(port, port::start, port::close, loop.onBranches(port));
        EdgeConfig config = new EdgeConfig(loop.address(), this::urlOf, null);
        Counters counters = new Counters();
        try {
            Edge edge = new Edge(context, voice, config, new DtlsIdentity(), ports, Ledger.Store.NONE, counters);
            servers.put(
                    context.self().name(),
                    HttpServer.startOnThreads(
                            1, PrivateCluster.ANY_PORT.toSocketAddress(), tls, edge.routes(), counters));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    WebStack newBrowsers() throws IOException {
        return WebStack.trustingOnly(
                tls == null ? null : tls.certificate(), node -> URI.create(Objects.requireNonNull(urlOf(node))));
    }

    @Override
    public void close() {
        servers.values().forEach(HttpServer::close);
    }

    private @Nullable String urlOf(Node node) {
        HttpServer server = servers.get(node.name());
        return server == null
                ? null
                : (tls == null ? "http://" : "https://")
                        + PrivateCluster.ANY_PORT.withPort(server.address().getPort());
    }
}
