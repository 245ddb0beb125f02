package com.stagecast.relay.drill.rig.real;

import com.stagecast.relay.drill.isolation.Cpus;
import com.stagecast.relay.drill.isolation.Network;
import com.stagecast.relay.drill.rig.Servers;
import com.stagecast.relay.drill.rig.Usage;
import com.stagecast.relay.server.config.VoiceTuning;
import com.stagecast.relay.server.local.Jvm;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How the voice servers of a drill on one machine send, and where they run.
 *
 * @param xdp whether they send through AF_XDP, from a network namespace of their own
 * @param shards how many threads serve each one's listeners, or 1 to share the cores out
 * @param cpus they are dealt round these, one core each; with none, they run anywhere
 */
public record VoiceSetup(int framesPerDatagram, boolean xdp, int shards, Cpus cpus) {
    public static final VoiceSetup DEFAULT = new VoiceSetup(VoiceTuning.AUTO, false, new Cpus(List.of()));

    public VoiceSetup(int framesPerDatagram, boolean xdp, Cpus cpus) {
        this(framesPerDatagram, xdp, 1, cpus);
    }

    /** What the drill's own process must be started under. */
    public List<String> prefix() throws IOException {
        Cpus rest = Cpus.allowed().without(cpus);
        if (rest.count() == 0) {
            throw new IllegalArgumentException("the voice servers leave no core for the clients and the other nodes");
        }
        return Stream.concat(
                        xdp ? Network.enterFresh().stream() : Stream.empty(),
                        isPinned() ? rest.pin().stream() : Stream.empty())
                .toList();
    }

    /** Takes the scenario's shards, and its frames a datagram unless the operator has chosen. */
    VoiceSetup or(Servers written) {
        int frames = framesPerDatagram == VoiceTuning.AUTO ? written.framesPerDatagram() : framesPerDatagram;
        return new VoiceSetup(frames, xdp, written.shards(), cpus);
    }

    /** Each server takes a queue, and the kernel frees a dead one's only after a while. */
    Network network(int servers) throws IOException {
        return xdp ? Network.veth(2 * servers) : Network.loopback();
    }

    /** A server that cannot use AF_XDP sends by UDP, and a drill of AF_XDP must not pass on that. */
    static List<String> fallbacks(Map<String, Usage> byNode) {
        return byNode.entrySet().stream()
                .filter(node -> {
                    Map<String, Long> counters = node.getValue().counters();
                    return 2 * counters.getOrDefault("voice.xdp_sent_total", 0L)
                            < counters.getOrDefault("voice.audio_datagrams_total", 0L);
                })
                .map(node -> node.getKey() + " sent most of its audio by UDP, not through AF_XDP; its log says why")
                .toList();
    }

    /** A server with one core or one queue has one sending thread. */
    VoiceTuning tuning(int sendThreads) {
        int threads = shards > 1 ? shards : sendThreads;
        return new VoiceTuning(framesPerDatagram, isPinned() || xdp ? 1 : threads, xdp ? Network.SERVER_INTERFACE : "");
    }

    Jvm pin(Jvm jvm, int rank) {
        if (!isPinned()) {
            return jvm;
        }
        Cpus core = new Cpus(List.of(cpus.numbers().get(rank % cpus.count())));
        return jvm.with("-XX:ActiveProcessorCount=1").under(core.pin());
    }

    boolean isPinned() {
        return cpus.count() > 0;
    }
}
