package com.stagecast.relay.drill.rig.sim;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.stagecast.relay.api.wire.Endpoint;
import com.stagecast.relay.api.wire.Endpoints;
import com.stagecast.relay.api.wire.ErrorBody;
import com.stagecast.relay.api.wire.Json;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Request;
import com.stagecast.relay.control.registry.Registry;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Provision;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.TokenKeys;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.sim.seam.Build;
import com.stagecast.relay.drill.rig.sim.seam.Host;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.ingest.Ports;
import com.stagecast.relay.media.broker.Broker;
import com.stagecast.relay.media.voice.VoiceServer;
import com.stagecast.relay.mixer.Job;
import com.stagecast.relay.mixer.Mixer;
import com.stagecast.relay.mixer.Mixers;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.secure.SigningKey;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** This build's side of the seam. When a later build has this one as its {@link BaseBuild}, it loads this class by name. */
public final class GuestBuild implements Build {
    @Override
    public Life start(Site site) {
        return new Guest(site);
    }

    private static Node parse(String json) {
        try {
            return Json.MAPPER.readValue(json, Node.class);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Request<?> decode(String name, String target, byte[] body) {
        Endpoint endpoint = Endpoints.ALL.stream()
                .filter(each -> name.equals(each.method() + " " + each.path()))
                .findAny()
                .orElseThrow(() -> new RefusedException(Problem.NOT_FOUND, "this build has no " + name));
        QueryStringDecoder url = new QueryStringDecoder(target);
        String[] pattern = endpoint.path().split("/", -1);
        String[] parts = url.rawPath().split("/", -1);
        Map<String, String> params = new HashMap<>();
        for (int i = 0; i < pattern.length; i++) {
            if (pattern[i].startsWith("{")) {
                params.put(pattern[i].replaceAll("[{}]", ""), QueryStringDecoder.decodeComponent(parts[i]));
            }
        }
        return endpoint.decode(params, url.parameters(), body);
    }

    private static Response encode(Answer<?> answer) {
        return switch (answer) {
            case Answer.Ok<?> ok -> new Response(true, Json.write(ok.value()));
            case Answer.Failed<?> failed ->
                new Response(false, Json.write(new ErrorBody(failed.problem(), failed.message())));
        };
    }

    private static final class Guest implements Life {
        private final Site site;
        private final GuestEnv env;
        private final NodeContext context;
        private final Machine role;
        private final Map<Long, Mixing> mixers = new LinkedHashMap<>();

        private record Mixing(GuestEnv env, Mixer mixer) {}

        Guest(Site site) {
            this.site = site;
            env = new GuestEnv(site.host(), new Counters());
            List<Node> nodes = site.cluster().stream().map(GuestBuild::parse).toList();
            Node self = nodes.stream()
                    .filter(node -> node.name().equals(site.name()))
                    .findAny()
                    .orElseThrow();
            Keyring keys = new Keyring(Provision.of(new SigningKey(site.clusterKey()), self));
            Counter version = env.counters().get("catalog_version");
            Disks disks = site.disks();
            context = new NodeContext(env, self, keys, nodes, new TokenKeys(site.tokenKeys(), ""))
                    .withDisk(() -> disks.numbers().merge("catalog_version", version.value(), Math::max));
            role = SimRoles.build(
                    context,
                    new Servers(List.of(), 0, 0, site.shards()),
                    state -> new GuestLog(site.log(), state),
                    new SimStorage(site.name(), disks));
            if (role instanceof Broker broker) {
                Mixers.follow(context, broker, this::mix);
            }
            env.run(role);
        }

        @Override
        public Object role() {
            return role;
        }

        @Override
        public Map<String, Long> counters() {
            return env.counters().snapshot();
        }

        @Override
        public WebSockets openEdge(Host port, List<Host> onShards) {
            GuestEnv onHub = new GuestEnv(port, env.counters());
            List<Env> senders = onShards.stream()
                    .<Env>map(each -> new GuestEnv(each, env.counters()))
                    .toList();
            return SimRoles.edge(
                    context,
                    (VoiceServer) role,
                    new DtlsIdentity(),
                    new Ports.Opened(onHub, onHub::run, onHub::close, senders));
        }

        @Override
        public void call(String requestId, String endpoint, String target, byte[] body, Consumer<Response> done) {
            try {
                Request<?> request = decode(endpoint, target, body);
                SimRoles.call((Registry) role, env, requestId, request, answer -> done.accept(encode(answer)));
            } catch (RefusedException e) {
                done.accept(encode(e.toAnswer()));
            }
        }

        private void mix(List<Job> jobs) {
            for (long id : List.copyOf(mixers.keySet())) {
                if (jobs.stream().noneMatch(job -> job.id() == id)) {
                    Mixing ended = Objects.requireNonNull(mixers.remove(id));
                    ended.env.post(() -> {
                        ended.mixer.close();
                        ended.env.close();
                    });
                }
            }
            for (Job job : jobs) {
                Mixing each = mixers.computeIfAbsent(job.id(), _ -> startMixer(job));
                each.env.post(() -> each.mixer.setDeposed(job.isDeposed()));
            }
        }

        private Mixing startMixer(Job job) {
            GuestEnv thread = new GuestEnv(site.spawner().get(), new Counters());
            Mixer mixer = SimRoles.mixer(context, thread, job);
            thread.run(mixer);
            return new Mixing(thread, mixer);
        }
    }
}
