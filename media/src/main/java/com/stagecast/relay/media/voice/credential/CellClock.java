package com.stagecast.relay.media.voice.credential;

import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The time by which a cell dates receipts and tickets: the median of its voice servers' wall clocks. So a server whose
 * own is wrong still issues what the others take, and takes what they issue. A dead server's clock is counted on, so
 * that the time does not jump just when its listeners show their tickets.
 */
final class CellClock {
    private static final long TELL_EVERY_NS = Timing.SECOND;

    private final Env env;
    private final Mesh mesh;
    private final Map<String, Long> peerOffsetsMs = new HashMap<>();
    private final Writer out = new Writer();
    private long offsetMs;
    private long tellAtNs;

    CellClock(Env env, Mesh mesh) {
        this.env = env;
        this.mesh = mesh;
        offsetMs = offsetOf(env.wallMs());
        mesh.on(Topic.CELL_CLOCK, (link, in) -> {
            if (link.role() == Role.VOICE) {
                peerOffsetsMs.put(link.node(), offsetOf(in.u64()));
            }
        });
    }

    long nowMs() {
        return env.nowNs() / Timing.MS + offsetMs;
    }

    void step(long nowNs) {
        if (nowNs < tellAtNs) {
            return;
        }
        tellAtNs = nowNs + TELL_EVERY_NS;
        out.clear().choice(Topic.CELL_CLOCK).u64(env.wallMs());
        for (Link peer : mesh.links(Role.VOICE)) {
            if (peer.isDialed()) {
                peer.send(out);
            }
        }
        peerOffsetsMs.keySet().removeIf(node -> mesh.catalog().node(node) == null);
        long[] all = LongStream.concat(
                        LongStream.of(offsetOf(env.wallMs())),
                        peerOffsetsMs.values().stream().mapToLong(Long::longValue))
                .sorted()
                .toArray();
        offsetMs = all[(all.length - 1) / 2];
    }

    private long offsetOf(long wallMs) {
        return wallMs - env.nowNs() / Timing.MS;
    }
}
