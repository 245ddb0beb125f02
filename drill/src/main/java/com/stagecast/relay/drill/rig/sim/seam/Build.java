package com.stagecast.relay.drill.rig.sim.seam;

import java.io.ByteArrayOutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** One build of Stagecast, which can start any simulated node. */
public interface Build {
    Life start(Site site);

    /**
     * What a node finds when it starts.
     *
     * @param cluster every node of the cluster file, in the API's JSON
     * @param clusterKey the secret from which the node's keys are made
     * @param tokenKeys as a JWKS
     * @param spawner opens another port on the node's machine, for a mixer
     * @param log opens the node's member of its replica group
     */
    record Site(
            String name,
            List<String> cluster,
            byte[] clusterKey,
            String tokenKeys,
            int shards,
            Host host,
            Supplier<Host> spawner,
            Function<Log.State, Log> log,
            Disks disks) {}

    /**
     * What outlives a node, apart from its log.
     *
     * @param numbers those that it keeps in small files, by name
     * @param spool a recorder's files
     * @param store the recordings of the whole cluster
     */
    record Disks(
            Map<String, Long> numbers, Map<String, ByteArrayOutputStream> spool, NavigableMap<String, byte[]> store) {}

    /** A node that has been started. */
    interface Life {
        /** The machine of its role, which is of its build's classes. */
        Object role();

        Map<String, Long> counters();

        /** Has a voice server take browsers. These are its WebRTC port, on the hub and on each shard. */
        WebSockets openEdge(Host port, List<Host> onShards);

        /**
         * Calls a member of the registry, as over HTTP.
         *
         * @param endpoint such as {@code PUT /v1/rooms/{room}/floor}
         * @param target the path and the query
         */
        void call(String requestId, String endpoint, String target, byte[] body, Consumer<Response> done);
    }

    /** An edge's side of browsers' connections. */
    interface WebSockets {
        /** Returns Netty's handler for a new one. */
        Object open(String path, InetSocketAddress from);

        /** The same for a path with a query. A build that knows no query ignores it. */
        default Object openTarget(String target, InetSocketAddress from) {
            return open(URI.create(target).getPath(), from);
        }
    }

    /** The body is the API's JSON. */
    record Response(boolean isSuccess, byte[] body) {}
}
