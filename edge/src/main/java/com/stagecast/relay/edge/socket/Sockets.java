package com.stagecast.relay.edge.socket;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.http.Signposts;
import com.stagecast.relay.edge.ingest.Declaration;
import com.stagecast.relay.edge.session.Client;
import com.stagecast.relay.edge.session.Doorman;
import com.stagecast.relay.edge.session.Resources;
import com.stagecast.relay.edge.socket.Tunnel.Destination;
import com.stagecast.relay.host.http.Request;
import com.stagecast.relay.host.http.Routes;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import io.netty.util.concurrent.EventExecutor;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The WebSockets of a voice node. */
public final class Sockets {
    final Env env;
    final Node self;
    final VoiceServer voice;
    final Signposts signposts;
    final Counters httpCounters;
    final FloorNews floorNews;
    final OtherMachines otherMachines = new OtherMachines(this);

    private final Map<EventExecutor, Seconds> seconds = new ConcurrentHashMap<>();

    /** Opens a speaker's source. */
    public interface Speaking {
        void open(String token, Declaration declared, Client client);
    }

    public Sockets(NodeContext context, VoiceServer voice, Signposts signposts, Counters httpCounters) {
        this.env = context.env();
        this.self = context.self();
        this.voice = voice;
        this.signposts = signposts;
        this.httpCounters = httpCounters;
        floorNews = new FloorNews(env, voice.mesh().feed());
    }

    public void addTo(Routes routes, Doorman doorman, Speaking speaker, Resources resources, Address ownVoice) {
        SocketListeners listeners = new SocketListeners(this);
        routes.webSocket("/v1/listen", request -> showingAToken(doorman, request, listeners::seat));
        routes.webSocket("/v1/standby", _ -> new BrowserSocket(this, listeners::standBy));
        routes.webSocket("/v1/speak", request -> speaking(doorman, speaker, request));
        routes.webSocket(
                "/v1/follow", _ -> new BrowserSocket(this, (name, _, client) -> resources.follow(name, client)));
        routes.webSocket(
                "/v1/tunnel/{to}",
                request -> new Tunnel(
                        this,
                        CompletableFuture.supplyAsync(() -> destination(request.param("to"), ownVoice), env::post),
                        request.query("where") == null ? "" : "@" + self.address()));
    }

    private BrowserSocket speaking(Doorman doorman, Speaking speaker, Request request) {
        Declaration declared = Declaration.of(request);
        return showingAToken(doorman, request, (token, _, client) -> speaker.open(token, declared, client));
    }

    private BrowserSocket showingAToken(Doorman doorman, Request request, BrowserSocket.Opener opener) {
        InetSocketAddress remote = request.remote();
        return new BrowserSocket(
                this,
                (token, channel, client) ->
                        doorman.admit(remote, client, admitted -> opener.open(token, channel, admitted)));
    }

    Seconds secondsOn(EventExecutor thread) {
        return seconds.computeIfAbsent(thread, _ -> new Seconds(thread, env));
    }

    /** A tunnel leads only to ports of the cluster that are open to any client anyway. */
    private Destination destination(String to, Address ownVoice) {
        if (to.equals("door") || to.equals(self.address().toString())) {
            return new Destination.Reachable(ownVoice);
        }
        for (Node node : voice.mesh().catalog().nodes()) {
            if (node.has(Role.BROKER) && to.equals(node.addressOf(Role.BROKER).toString())) {
                return new Destination.Reachable(node.addressOf(Role.BROKER));
            } else if (node.has(Role.VOICE) && to.equals(node.address().toString())) {
                String url = signposts.urlOf(node);
                return url == null ? new Destination.Reachable(node.address()) : new Destination.Elsewhere(url);
            }
        }
        return new Destination.Unknown();
    }
}
