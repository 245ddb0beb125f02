package com.stagecast.relay.control.registry.watch;

import com.stagecast.relay.core.fence.FenceMessage;
import com.stagecast.relay.core.mesh.Hearing;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.HashMap;
import java.util.Map;

/**
 * Which brokers answer. It asks rather than listens, since a broker that can send but not hear carries nothing. It
 * counts silence only while this member was itself {@linkplain Hearing listening}.
 */
public final class BrokerWatch {
    public static final long PROBE_INTERVAL_NS = 100 * Timing.MS;

    /** Six probes in a row. A mistake costs no audio, only the second lane for a moment. */
    public static final long SILENT_AFTER_NS = 6 * PROBE_INTERVAL_NS;

    /** A broker that has yet to reach this member may be starting, or dialling it. */
    private static final long FIRST_CONTACT_NS = 2 * Timing.SECOND;

    public static final FenceMessage PROBE = new FenceMessage.Query(0, 0);

    private final Env env;
    private final Mesh mesh;
    private final Map<String, Answers> answers = new HashMap<>();
    private final Map<String, Long> promisedNs = new HashMap<>();
    private final Writer out = new Writer();

    private long probedNs;

    /** An unbroken run of answers. The last is also dated by how long this member had listened. */
    private record Answers(long sinceNs, long lastNs, long listenedNs, long missedUpTo) {}

    public BrokerWatch(Env env, Mesh mesh) {
        this.env = env;
        this.mesh = mesh;
    }

    public void onAnswer(Link broker, FenceMessage.Ack ack) {
        long now = env.nowNs();
        Answers old = answers.get(broker.node());
        long sinceNs = old != null && now - old.lastNs() < SILENT_AFTER_NS ? old.sinceNs() : now;
        answers.put(broker.node(), new Answers(sinceNs, now, mesh.hearing().listenedNs(), ack.missedUpTo()));
    }

    public void onPromise(Link broker) {
        promisedNs.put(broker.node(), env.nowNs());
    }

    /** For any room. */
    public boolean hasPromisedSince(String broker, long sinceNs) {
        return promisedNs.getOrDefault(broker, Long.MIN_VALUE) >= sinceNs;
    }

    public boolean hasEverAnswered(String broker) {
        return answers.containsKey(broker);
    }

    /** See {@link FenceMessage.Ack}. */
    public boolean hasMissed(String broker, long notice) {
        Answers run = answers.get(broker);
        return run != null && run.missedUpTo() >= notice;
    }

    public boolean hasReached(String broker, long version) {
        Link link = mesh.link(broker, Role.BROKER);
        return link != null && link.catalogVersion() >= version;
    }

    public boolean hasAnsweredSince(String broker, long sinceNs) {
        Answers run = answers.get(broker);
        return run != null && run.lastNs() >= sinceNs;
    }

    /** Stricter than not being silent: it has missed at most two probes. */
    public boolean isAnswering(String broker) {
        return hasAnsweredSince(broker, env.nowNs() - SILENT_AFTER_NS / 2);
    }

    /** For how long it has been answering, or -1 if it is not. */
    public long steadyNs(String broker) {
        Answers run = answers.get(broker);
        return run != null && isAnswering(broker) ? env.nowNs() - run.sinceNs() : -1;
    }

    public long silentNs(String broker) {
        Answers run = answers.get(broker);
        return mesh.hearing().listenedNs() - (run == null ? FIRST_CONTACT_NS : run.listenedNs());
    }

    /** The same by the ordinary clock, which proves nothing by itself. */
    public long unansweredNs(String broker) {
        Answers run = answers.get(broker);
        return run == null ? silentNs(broker) : env.nowNs() - run.lastNs();
    }

    public boolean isListening() {
        return mesh.hearing().isListening();
    }

    public long onTick(long now) {
        if (now - probedNs >= PROBE_INTERVAL_NS) {

            probedNs = now;
            mesh.links(Role.BROKER).forEach(link -> link.send(PROBE.write(out)));
            answers.keySet().removeIf(broker -> mesh.catalog().node(broker) == null);
            promisedNs.keySet().retainAll(answers.keySet());
        }
        return probedNs + PROBE_INTERVAL_NS;
    }
}
