package com.stagecast.relay.drill.soak;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.server.ClusterDir;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.Layout;
import com.stagecast.relay.server.config.NodeConfig;
import com.stagecast.relay.server.local.FreePorts;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Churns a local cluster for hours, and notes each minute what its processes hold. */
public final class Soak {
    /** Only these are killed, in turn, since a restart would hide a leak. The others must clean up after them. */
    static final List<String> VICTIMS = List.of("cell-2-2", "core-3");

    private static final int CELLS = 2;
    private static final int VOICE_SERVERS = 2;
    private static final int SEATS = 1000;
    private static final int KILL_EVERY_MINUTES = 5;

    private Soak() {}

    /**
     * Makes the cluster in a new folder, and writes the samples there as it goes.
     *
     * @param pace multiplies the rates of visits, rooms and calls
     * @param firstPort or 0 for any that are free
     */
    public static void run(Path folder, int minutes, double pace, int firstPort)
            throws IOException, InterruptedException {
        int port = firstPort != 0 ? firstPort : FreePorts.forNodes(3 + CELLS * VOICE_SERVERS);
        ClusterFile file = new ClusterFile(Layout.compact(CELLS, VOICE_SERVERS, SEATS, port).stream()
                .map(NodeConfig::of)
                .toList());
        ClusterDir dir = ClusterDir.create(Files.createDirectory(folder), file);
        List<WebFans.Edge> edges = file.nodes(Role.VOICE).stream()
                .map(node -> new WebFans.Edge(node.name(), URI.create(node.url(NodeConfig.Service.EDGE))))
                .toList();
        HttpServer receiver = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        try (Nodes nodes = new Nodes(dir);
                Site site = new Site(dir);
                Visits visits = new Visits(site, folder)) {
            nodes.start();
            site.fillRegistry();
            Random random = new Random(1);
            Shows shows = new Shows(site, random);
            try (WebFans webFans = new WebFans(site, visits, shows, edges, random)) {
                receiveWebhooks(receiver, site);
                shows.start(pace);
                new Fans(site, visits, shows, random).start(pace);
                webFans.start(pace);
                watch(nodes, site, visits, minutes, folder.resolve(Sample.FILE));
            }
        } finally {
            receiver.stop(0);
        }
    }

    private static void receiveWebhooks(HttpServer receiver, Site site) {
        receiver.createContext("/", post -> {
            try (post) {
                post.getRequestBody().readAllBytes();
                post.sendResponseHeaders(204, -1);
                site.count("webhook_posts");
            }
        });
        receiver.start();
        site.call(new Write.PutWebhook(
                "soak", "http://127.0.0.1:" + receiver.getAddress().getPort() + "/"));
    }

    private static void watch(Nodes nodes, Site site, Visits visits, int minutes, Path file)
            throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        try (PrintWriter out = new PrintWriter(Files.newBufferedWriter(file), true)) {
            out.println(Sample.HEADER);
            for (int minute = 1; minute <= minutes; minute++) {
                TimeUnit.NANOSECONDS.sleep(startNs + TimeUnit.MINUTES.toNanos(minute) - System.nanoTime());
                Stream.concat(site.sample(minute).stream(), nodes.sample(minute).stream())
                        .forEach(sample -> out.println(sample.toLine()));
                if (minute % KILL_EVERY_MINUTES == 0 && minute < minutes) {
                    String victim = VICTIMS.get(minute / KILL_EVERY_MINUTES % VICTIMS.size());
                    visits.onKill(victim);
                    nodes.killAndRestart(victim);
                }
            }
        }
    }
}
