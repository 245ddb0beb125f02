package com.stagecast.relay.bench;

import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.drill.isolation.Network;
import com.stagecast.relay.server.config.ClusterFile;
import com.stagecast.relay.server.config.VoiceTuning;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One run of a benchmark of one voice server.
 *
 * @param wave how many more listeners join, as fast as they are let in, while the first are measured
 * @param standbys whether a second server has as many listeners again, so that each stands by for the other's
 * @param socketEach whether each listener has a socket, rather than only an address, of its own
 * @param sendOnly whether to measure once more, with the far end of the veth pair dropping everything
 * @param memory whether to measure what a listener adds to the server's heap, in place of the fan-out
 * @param rush whether the listeners all come at once, and the time until all hear is measured too
 * @param peer what to measure in place of a voice server, or empty
 * @param serverOptions for the measured server's JVM
 * @param joins with no rates to measure the fan-out
 * @param crowd null if every listener is a real one
 */
public record Trial(
        Client client,
        int listeners,
        int wave,
        int rooms,
        int warmUpS,
        int seconds,
        Cpus serverCpus,
        Cpus loadCpus,
        int framesPerDatagram,
        boolean xdp,
        boolean veth,
        boolean standbys,
        boolean socketEach,
        boolean sendOnly,
        boolean memory,
        boolean rush,
        String peer,
        List<String> serverOptions,
        ServerPlan server,
        Joins joins,
        @Nullable CrowdPlan crowd) {

    public static Trial ofJoins(Joins joins, int seconds, Cpus server, Cpus load) {
        return new Trial(
                Client.SDK,
                ClusterFile.DEFAULT_SEATS,
                0,
                1,
                seconds,
                seconds,
                server,
                load,
                VoiceTuning.AUTO,
                false,
                false,
                false,
                false,
                false,
                false,
                false,
                "",
                List.of(),
                ServerPlan.ALONE,
                joins,
                null);
    }

    /** The joins a second to offer in turn, and whether listeners come back with the resumption that they saved. */
    public record Joins(List<Integer> rates, boolean resume) {
        public static final Joins NONE = new Joins(List.of(), false);
    }

    /** How the listeners come in. */
    public enum Client {
        SDK,
        WHEP,
        WEBSOCKET
    }

    /** Whether the other server's listeners are {@link Bystanders}. */
    boolean hasBystanders() {
        return standbys && client == Client.WEBSOCKET && !memory && !rush;
    }

    /** The real ones of this process. */
    int allListeners() {
        if (crowd != null) {
            return crowd.sample() * crowd.servers();
        }
        return standbys && !hasBystanders() ? 2 * listeners : listeners;
    }

    /** Of the server that supplies standbys. A crowd only passes through it: see {@link DeafCrowd#fill}. */
    int otherSeats() {
        return crowd == null
                ? listeners + wave
                : Math.min(listeners, crowd.sample() + 2 * DeafAudience.MAX_JOINING * serverCpus.count());
    }

    /** How many servers have cores of their own. */
    int servers() {
        return crowd == null ? 1 : crowd.servers();
    }

    Cpus cpusOf(int server) {
        int each = serverCpus.count() / servers();
        return new Cpus(serverCpus.numbers().subList(server * each, (server + 1) * each));
    }

    /** TLS handshakes on a cold server would otherwise leave its compiler no time. */
    int joinsPerSecond() {
        return client == Client.WEBSOCKET ? 100 * serverCpus.count() : FanOutBench.SEATED_PER_SECOND;
    }

    int listenerThreads() {
        return Math.clamp(allListeners() / 750, 1, Math.max(1, loadCpus.count() - 1));
    }

    VoiceTuning tuning() {
        return new VoiceTuning(framesPerDatagram, server.threads(), xdp ? Network.SERVER_INTERFACE : "");
    }
}
