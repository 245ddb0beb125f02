package com.stagecast.relay.edge;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.http.AnyOrigin;
import com.stagecast.relay.edge.http.RoomPage;
import com.stagecast.relay.edge.http.SessionRoutes;
import com.stagecast.relay.edge.http.Signalling;
import com.stagecast.relay.edge.http.Signposts;
import com.stagecast.relay.edge.ingest.Declaration;
import com.stagecast.relay.edge.ingest.Ingest;
import com.stagecast.relay.edge.ingest.Ledger;
import com.stagecast.relay.edge.ingest.Ports;
import com.stagecast.relay.edge.ingest.Registrations;
import com.stagecast.relay.edge.ingest.RtpPort;
import com.stagecast.relay.edge.ingest.Whip;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Doorman;
import com.stagecast.relay.edge.session.Resources;
import com.stagecast.relay.edge.session.SessionRequests;
import com.stagecast.relay.edge.session.Timers;
import com.stagecast.relay.edge.socket.Sockets;
import com.stagecast.relay.edge.webrtc.WebRtcPort;
import com.stagecast.relay.edge.whep.Playback;
import com.stagecast.relay.edge.whep.Transmitter;
import com.stagecast.relay.host.http.Routes;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.sdk.Relay;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The standard ways in and out of one voice server: WHIP, WHEP, plain RTP and WebSockets. They share its thread and its
 * admission. Build it, and call it, on that thread.
 */
public final class Edge implements Signalling.Openers {
    private final NodeContext context;

    private final Routes routes = new Routes();
    private final WebRtcPort webRtc;
    private final Playback playback;
    private final Ingest ingest;
    private final Resources resources;
    private final SessionRequests sessionRequests;
    private final @Nullable Registrations rtp;

    /** @param httpCounters those of the HTTP server's threads */
    public Edge(
            NodeContext context,
            VoiceServer voice,
            EdgeConfig config,
            DtlsIdentity identity,
            Ports ports,
            Ledger.Store store,
            Counters httpCounters)
            throws IOException {
        this.context = context;

        Env env = context.env();
        resources = new Resources(env, context.self().name());
        Timers timers = new Timers(env);
        sessionRequests = new SessionRequests(env, context.self(), voice.mesh(), resources, timers);
        Relay relay = new Relay(List.of(config.ownVoice()), context.identity().trust());
        ingest = new Ingest(
                env, context.self().name(), voice.receipts(), voice.mesh().catalog(), relay, ports, timers);

        Ports.Opened webRtcSocket = ports.open(config.bound().port() + WebRtcPort.OFFSET);
        webRtc = new WebRtcPort(webRtcSocket.env(), identity);
        List<Transmitter> transmitters =
                Transmitter.on(env, webRtcSocket.env(), webRtcSocket.onShards(), voice.threadPace());
        playback = new Playback(context, voice, webRtc, transmitters, timers, resources);
        webRtcSocket.start().accept(new Machine() {
            @Override
            public void onDatagram(Address from, Reader datagram) {
                webRtc.onDatagram(from, datagram);
            }

            @Override
            public long onTick() {
                long now = env.nowNs();
                return Math.min(Math.min(webRtc.onTick(), playback.onTick(now)), timers.onTick(now));
            }
        });

        if (config.rtpFrom() == null) {
            rtp = null;
        } else {
            Ports.Opened rtpSocket = ports.open(config.bound().port() + RtpPort.OFFSET);
            RtpPort port = new RtpPort(rtpSocket.env(), ingest, config.rtpFrom());
            rtpSocket.start().accept(port);
            rtp = new Registrations(rtpSocket.env(), port, resources, timers, store);
        }
        addRoutes(voice, config, httpCounters);
    }

    /** What the node's HTTP server is to serve. Any thread may take them. */
    public Routes routes() {
        return routes;
    }

    private void addRoutes(VoiceServer voice, EdgeConfig config, Counters httpCounters) {
        Signposts signposts = new Signposts(context.self(), voice, config);
        Doorman doorman = new Doorman(context.env());
        new Signalling(this, context.env()::post, doorman, resources, signposts).addTo(new AnyOrigin(routes));
        new SessionRoutes(context.env()::post, sessionRequests, signposts).addTo(new AnyOrigin(routes));
        RoomPage.addTo(routes);
        new Sockets(context, voice, signposts, httpCounters)
                .addTo(routes, doorman, this::speak, this, resources, config.ownVoice());
    }

    /** The sessions that requests can name. */
    public Resources resources() {
        return resources;
    }

    public SessionRequests sessionRequests() {
        return sessionRequests;
    }

    @Override
    public void play(Address from, String token, Description offer, Client client) {
        playback.play(from, token, offer, client);
    }

    @Override
    public void publish(String token, Description offer, Declaration declared, Client client) {
        Node self = context.self();
        Counters counters = context.env().counters();
        ingest.open(token, 0, declared, client, source -> Whip.accept(source, webRtc, self, offer, counters, client));
    }

    /** Opens the source of a speaker on a WebSocket. */
    public void speak(String token, Declaration declared, Client client) {
        ingest.open(token, 0, declared, client, source -> client.onOpened(source, ""));
    }

    @Override
    public boolean takesRtp() {
        return rtp != null;
    }

    @Override
    public void registerRtp(int ssrc, boolean twin, String token, Client client) {
        Objects.requireNonNull(rtp, "plain RTP is off").register(ssrc, twin, token, client);
    }
}
