package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.control.cell.RoomServer;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.token.MixerTokens;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.seam.Build;
import com.stagecast.relay.edge.Edge;
import com.stagecast.relay.edge.EdgeConfig;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.ingest.Ledger;
import com.stagecast.relay.edge.ingest.Ports;
import com.stagecast.relay.media.bridge.Bridge;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.media.voice.VoiceOptions;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.mixer.Job;
import com.stagecast.relay.mixer.Mixer;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Makes and calls the machines of a simulated node, whether a {@link SimNode} or a {@link GuestBuild} runs them. */
final class SimRoles {
    private SimRoles() {}

    static Machine build(NodeContext context, Servers servers, ReplicatedLog.Opener opener, SimStorage storage) {
        return switch (context.self().roles().getFirst()) {
            case VOICE -> new VoiceServer(context, new VoiceOptions(servers.framesPerDatagram(), servers.shards()));
            case BRIDGE -> new Bridge(context);
            case BROKER -> new Broker(context, Math.min(servers.shards(), Broker.MOST_THREADS));
            case REGISTRY -> new Registry(context, opener);
            case DIRECTORY -> new RoomServer(context, opener);
            case RECORDER -> storage.start(context);
        };
    }

    static Build.WebSockets edge(NodeContext context, VoiceServer voice, DtlsIdentity identity, Ports.Opened port) {
        EdgeConfig config = new EdgeConfig(context.self().address(), SimRoles::urlOf, null);
        try {
            Edge edge = new Edge(
                    context,
                    voice,
                    config,
                    identity,
                    _ -> port,
                    Ledger.Store.NONE,
                    context.env().counters());
            return new Build.WebSockets() {
                @Override
                public Object open(String path, InetSocketAddress from) {
                    return openTarget(path, from);
                }

                @Override
                public Object openTarget(String target, InetSocketAddress from) {
                    return edge.routes().openWebSocket(target, from);
                }
            };
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static String urlOf(Node server) {
        return "http://" + server.name();
    }

    static Mixer mixer(NodeContext broker, Env env, Job job) {
        return new Mixer(env, job, broker.identity().trust(), () -> MixerTokens.mint(broker.coreKey(), job.room()));
    }

    static <A> void call(
            Registry registry, Env thread, String requestId, Request<A> request, Consumer<Answer<A>> done) {
        try {
            registry.throttle().check(requestId, request);
        } catch (RefusedException e) {
            done.accept(e.toAnswer());
            return;
        }
        thread.post(() -> registry.call(request instanceof Read ? "" : requestId, request, done));
    }
}
