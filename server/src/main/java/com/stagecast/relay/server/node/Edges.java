package com.stagecast.relay.server.node;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.edge.Edge;
import com.stagecast.relay.edge.EdgeConfig;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.ingest.Ports;
import com.stagecast.relay.edge.webrtc.WebRtcPort;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.host.Port;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.config.EdgeSettings;
import com.stagecast.relay.server.config.NodeConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** Puts the edges on a voice server's thread. */
final class Edges {
    private Edges() {}

    static Edge start(
            NodeConfig config,
            Path data,
            EdgeUrls urls,
            MachineLoop loop,
            NodeContext context,
            VoiceServer voice,
            Counters httpCounters)
            throws IOException {
        Address bound = config.bindOf(Role.VOICE);
        EdgeSettings settings = config.edge();
        EdgeConfig edge =
                new EdgeConfig(bound, urls::of, settings.rtpFrom().isEmpty() ? null : settings.mayRtpComeFrom());
        Ports ports = number -> {
            Address local = bound.withPort(number);
            boolean fansOut = local.equals(WebRtcPort.of(bound));
            Port port = fansOut ? loop.openForFanOut(number) : loop.open(local);
            if (number != 0) { // encoders send to these
                port.stampArrivals();
            }
            return new Ports.Opened(port, port::start, port::close, fansOut ? loop.onBranches(port) : List.of());
        };
        // Made here, since the voice thread is already dialling its cell.
        DtlsIdentity identity = newIdentity();
        LedgerFile ledger = new LedgerFile(data.resolve("rtp-registrations"));
        return LoopCalls.call(loop, () -> new Edge(context, voice, edge, identity, ports, ledger, httpCounters));
    }

    private static DtlsIdentity newIdentity() throws IOException {
        try {
            return new DtlsIdentity();
        } catch (UncheckedIOException noOpenSsl) {
            throw Objects.requireNonNull(noOpenSsl.getCause());
        }
    }
}
