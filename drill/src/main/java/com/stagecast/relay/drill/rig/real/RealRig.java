package com.stagecast.relay.drill.rig.real;

import com.stagecast.relay.api.ApiClient;
import com.stagecast.relay.control.ops.Answer;
import com.stagecast.relay.control.ops.ClusterInfo;
import com.stagecast.relay.control.ops.Read;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Minter;
import com.stagecast.relay.drill.rig.ClusterRig;
import com.stagecast.relay.drill.rig.Layout;
import com.stagecast.relay.drill.rig.Readiness;
import com.stagecast.relay.drill.rig.Shard;
import com.stagecast.relay.drill.rig.Usage;
import com.stagecast.relay.protocol.door.RelayUrl;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.browser.WebStack;
import com.stagecast.relay.server.keys.FreshClaims;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the rigs with real processes, sockets and disks have in common. */
public abstract class RealRig extends ClusterRig {
    private final ProcessFleet fleet;
    private final Director director;
    private final ApiClient api;
    private final Minter minter;
    private final Relay relay;
    private final Path authority;
    private @Nullable WebStack web;
    private volatile boolean closed;
    private final List<SwarmShard> shards = new ArrayList<>();

    /** The parts that a rig needs before it can be built. */
    public record Parts(Layout layout, ProcessFleet fleet, ClusterDir dir, List<URI> apiUrls, long seed) {}

    protected RealRig(Parts parts, Director director) throws IOException {
        Minter tokens = parts.dir.secrets().minter(); // A drill's host has this secret and no other.
        String admin = mint(tokens, "drill", "", Claims.Access.ADMIN);
        ApiClient client = new ApiClient(parts.apiUrls, () -> admin, parts.dir.authorityFile());
        super(parts.layout, parts.fleet, client, director, parts.seed);
        this.director = director;
        fleet = parts.fleet;
        minter = tokens;
        api = client;
        authority = parts.dir.authorityFile();
        relay = new Relay(
                parts.layout.doors(),
                new Trust(RelayUrl.parse(parts.dir.relayUrl()).clusterKey()));
    }

    protected final void add(SwarmShard shard) {
        shards.add(shard);
    }

    /** Founds the cluster in the background, as soon as enough of its nodes have started. */
    protected final void found() {
        api.call("", new Write.FoundCluster(), answer -> {
            if (answer instanceof Answer.Failed<Write.Change> failed && !closed) {
                if (failed.problem().isRetryable()) {
                    found();
                } else {
                    trouble("the cluster could not be founded: " + failed.message());
                }
            }
        });
    }

    /** What the cluster still lacks, as its registry sees it. It waits for the answer. */
    protected final List<String> awaited() {
        if (!fleet.starting().isEmpty()) {
            return fleet.starting();
        }
        return switch (api.call(new Read.GetCluster())) {
            case Answer.Ok<ClusterInfo> ok -> Readiness.awaited(ok.value());
            case Answer.Failed<ClusterInfo> failed -> List.of("the registry (" + failed.message() + ")");
        };
    }

    @Override
    public final void runUntil(long timeNs) {
        director.runUntil(timeNs);
    }

    @Override
    public final List<Shard> shards() {
        return List.copyOf(shards);
    }

    @Override
    public final Relay relay() {
        return relay;
    }

    @Override
    public final synchronized WebStack web() {
        try {
            web = web == null ? new WebStack(authority, fleet::configOf, Math.max(1, shards.size() - 1), false) : web;
            return web;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public final String token(String participant, String room, Claims.Access access) {
        return mint(minter, participant, room, access);
    }

    @Override
    public final Map<String, Usage> usage() {
        return fleet.usage();
    }

    @Override
    public List<String> troubles() {
        List<String> all = new ArrayList<>(super.troubles());
        all.addAll(fleet.troubles());
        shards.forEach(shard -> all.addAll(shard.troubles()));
        return all;
    }

    @Override
    public final List<String> crashes() {
        List<String> all = new ArrayList<>(fleet.crashes());
        shards.forEach(shard -> all.addAll(shard.crashes()));
        return all;
    }

    @Override
    public final void close() {
        closed = true;
        shards.forEach(SwarmShard::close);
        closeWeb();
        api.close();
        fleet.close();
    }

    private synchronized void closeWeb() {
        if (web != null) {
            web.close();
        }
    }

    static String mint(Minter minter, String participant, String room, Claims.Access access) {
        return minter.mint(FreshClaims.of(participant, room, access, Duration.ofDays(1)));
    }
}
