package com.stagecast.relay.edge.socket;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.http.Signalling;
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
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The WebSockets of a voice node. */
public final class Sockets {
    final Env env;
    final Node self;
    final VoiceServer voice;
    final Signposts signposts;
    final Counters httpCounters;
    final StatusQueue statusQueue;
    final SocketListeners listeners = new SocketListeners(this);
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
        statusQueue = new StatusQueue(env, voice.mesh().feed());
    }

    public void addTo(
            Routes routes,
            Doorman doorman,
            Speaking speaker,
            Signalling.Openers openers,
            Resources resources,
            Address ownVoice) {
        routes.webSocket("/v1/listen", request -> listening(request));
        routes.webSocket("/v1/standby", request -> standingBy(Form.of(request)));
        routes.webSocket("/v1/speak", request -> speaking(doorman, speaker, request));
        routes.webSocket(
                "/v1/play",
                request -> new BrowserSocket(
                        this,
                        new SocketOffer(this, openers, resources, Address.of(request.remote())),
                        Form.interestsOf(request)));
        routes.webSocket(
                "/v1/messages",
                request -> new BrowserSocket(
                        this, (name, _, client) -> resources.followStandby(name, client), Form.interestsOf(request)));
        routes.webSocket(
                "/v1/follow", _ -> new BrowserSocket(this, (name, _, client) -> resources.follow(name, client)));
        routes.webSocket(
                "/v1/tunnel/{to}",
                request -> new Tunnel(
                        this,
                        CompletableFuture.supplyAsync(() -> destination(request.param("to"), ownVoice), env::post),
                        farEnd -> greeting(request, farEnd)));
    }

    private BrowserSocket speaking(Doorman doorman, Speaking speaker, Request request) {
        Declaration declared = Declaration.of(request);
        InetSocketAddress remote = request.remote();
        return new BrowserSocket(
                this,
                (token, _, client) ->
                        doorman.admit(remote, client, admitted -> speaker.open(token, declared, admitted)));
    }

    /** The socket must not keep the request, which may be large. */
    private BrowserSocket listening(Request request) {
        Address from = Address.of(request.remote());
        Form form = Form.of(request);
        return new BrowserSocket(this, (token, channel, client) -> listeners.seat(from, token, form, channel, client));
    }

    private BrowserSocket standingBy(Form form) {
        return new BrowserSocket(this, (ticket, channel, client) -> listeners.standBy(ticket, form, channel, client));
    }

    Seconds secondsOn(EventExecutor thread) {
        return seconds.computeIfAbsent(thread, _ -> new Seconds(thread, env));
    }

    /** Tells a client that asks which node carries its tunnel, and at which addresses it might reach the far end by UDP. */
    private String greeting(Request request, List<Address> farEnd) {
        String own = request.query("where") == null ? "" : "@" + self.address();
        return request.query("far-end") == null
                ? own
                : farEnd.stream().map(each -> "@" + each).collect(Collectors.joining("", own, ""));
    }

    /** A tunnel leads only to ports of the cluster that are open to any client anyway. */
    private Destination destination(String to, Address ownVoice) {
        if (to.equals("door") || isAmong(self.allAddresses(), to)) {
            return new Destination.Reachable(ownVoice, self.allAddresses());
        }
        for (Node node : voice.mesh().catalog().nodes(Role.BROKER)) {
            List<Address> ports = node.allAddresses().stream()
                    .map(each -> node.addressFor(each, Role.BROKER))
                    .toList();
            if (isAmong(ports, to)) {
                return new Destination.Reachable(node.addressOf(Role.BROKER), ports);
            }
        }
        for (Node node : voice.mesh().catalog().nodes(Role.VOICE)) {
            if (isAmong(node.allAddresses(), to)) {
                String url = signposts.urlOf(node);
                return url == null
                        ? new Destination.Reachable(node.address(), node.allAddresses())
                        : new Destination.Elsewhere(url);
            }
        }
        return new Destination.Unknown();
    }

    private static boolean isAmong(List<Address> addresses, String text) {
        return addresses.stream().anyMatch(address -> address.toString().equals(text));
    }
}
