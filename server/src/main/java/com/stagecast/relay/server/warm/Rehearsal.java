package com.stagecast.relay.server.warm;

import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.host.MachineLoop;
import com.stagecast.relay.host.http.TlsFiles;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.server.browser.WebStack;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plays a show on a {@link PrivateCluster} inside this process. Its roles are the same classes as the node's, so the node meets its
 * first crowd with compiled code. The node serves all the while, and the show stops whenever there is anything better to do.
 */
public final class Rehearsal implements AutoCloseable {
    /** 1 until a node has been through its rehearsal. */
    public static final String COLD_GAUGE = "cold";

    /** In the environment: {@code on} or {@code off}. */
    public static final String VARIABLE = "STAGECAST_WARM_UP";

    /** The optimising compiler takes a method after 5,000 calls, and after more while it has a backlog. */
    public static final int JOINS = 12_000;

    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

    /** Few enough to be seated at once, and so to dial their standbys at once. */
    private static final int WAVE = 100;

    /** Far fewer will do, since compiler.txt has their joins compiled early, and by the quick compiler alone. */
    private static final int BROWSERS_A_WAVE = 8;

    private static final Duration STAY = Duration.ofMillis(250);

    /** A server that replaces another has met its crowd by then. */
    private static final Duration LOOK_EVERY = Duration.ofSeconds(5);

    private static final int MOST_WAVES_UNHEARD = 200;

    private final int joins;
    private final Likeness node;
    private final BooleanSupplier isIdle;
    private final Counter joined;
    private final Counter browsersJoined;
    private final Thread thread;

    /**
     * What the private cluster has in common with the node.
     *
     * @param tls of its edges, or null if they serve plain HTTP
     */
    public record Likeness(
            boolean hasShards, boolean hasEdges, @Nullable TlsFiles tls) {}

    /** @param isIdle whether the node and its machine have time for it just now */
    public Rehearsal(int joins, Likeness node, BooleanSupplier isIdle, Counters counters) {
        this.joins = joins;
        this.node = node;
        this.isIdle = isIdle;
        joined = counters.get("warm_up_joins_total");
        browsersJoined = counters.get("warm_up_browsers_total");
        Counter cold = counters.get(COLD_GAUGE);
        cold.set(1);
        thread = Thread.ofPlatform().name("rehearsal").daemon().start(() -> run(cold));
    }

    public static boolean isOff(@Nullable String setting) {
        return "off".equals(setting);
    }

    /** By default a node on loopback has none: it gets no crowd, and shares its cores with a whole cluster. */
    public static boolean isWanted(@Nullable String setting, InetAddress advertised) {
        return switch (setting) {
            case null -> !advertised.isLoopbackAddress();
            case "on" -> true;
            case "off" -> false;
            default -> throw new IllegalArgumentException(VARIABLE + " must be on or off, and is '" + setting + "'");
        };
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void run(Counter cold) {
        try {
            while (joined.value() < joins) {
                // Nodes that share a machine and started together must not all find it idle at once.
                Thread.sleep(LOOK_EVERY.plusMillis(ThreadLocalRandom.current().nextLong(2000)));
                if (isIdle.getAsBoolean()) {
                    play();
                }
            }
            cold.set(0);
            LOG.info("has warmed up for a crowd");
        } catch (IOException | CompletionException e) {
            LOG.warn("could not warm up, so its first crowd will be slow: {}", e.toString());
        } catch (InterruptedException stopped) {
            // The node is closing.
        }
    }

    /** Until it is done, or the time is needed. */
    private void play() throws IOException, InterruptedException {
        try (PrivateEdges edges = node.hasEdges() ? new PrivateEdges(node.tls()) : null;
                WebStack stack = edges == null ? null : edges.newBrowsers();
                PrivateCluster cluster = new PrivateCluster(edges);
                MachineLoop loop = MachineLoop.bind("warm-up", PrivateCluster.ANY_PORT)) {
            cluster.start(node.hasShards());
            cluster.write(new Write.CreateRoom(Audience.ROOM));
            cluster.write(new Write.GrantFloor(Audience.ROOM, Audience.SPEAKER));
            Audience audience = loop.start(_ -> new Audience(loop, cluster));
            Browsers browsers = stack == null ? null : new Browsers(loop, cluster, stack);
            for (int unheard = 0; joined.value() < joins && awaitIdle(loop, audience); ) {
                int heard = loop.ask(() -> audience.nextWave(WAVE)).join();
                joined.add(heard);
                if (browsers != null) {
                    browsersJoined.add(
                            loop.ask(() -> browsers.nextWave(BROWSERS_A_WAVE)).join());
                }
                unheard = heard > 0 ? 0 : unheard + 1;
                if (unheard > MOST_WAVES_UNHEARD) {
                    throw new IOException("its listeners hear nothing");
                }
                Thread.sleep(STAY.multipliedBy(Math.min(1 + unheard, 4)));
            }
        }
    }

    /**
     * Sends the listeners away while the time is needed, and returns false if that lasts. A slow machine often looks busy for a
     * moment, and a new cluster each time would cost more than the waves.
     */
    private boolean awaitIdle(MachineLoop loop, Audience audience) throws InterruptedException {
        for (long looks = LOOK_EVERY.dividedBy(STAY); looks > 0; looks--) {
            if (isIdle.getAsBoolean()) {
                return true;
            }
            joined.add(loop.ask(() -> audience.nextWave(0)).join());
            Thread.sleep(STAY);
        }
        return false;
    }
}
