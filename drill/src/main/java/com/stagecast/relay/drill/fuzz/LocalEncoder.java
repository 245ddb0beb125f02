package com.stagecast.relay.drill.fuzz;

import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.edge.ingest.RtpSpeaker;
import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import com.stagecast.relay.sim.SimProcess;

/** An encoder that sends a {@link Script} by RTP to {@code speak --rtp} on its own host. */
final class LocalEncoder {
    private static final int PAYLOAD_TYPE = 97;
    private static final long FRAME_NS = Script.FRAME_US * 1000L;

    /** While it is paused, the encoder's packets wait for it. */
    final SimProcess process;

    /** Its timestamps stand still meanwhile. */
    boolean isCaptureStopped;

    private final SimCluster cluster;
    private final Script script;
    private final RtpSpeaker speaker;
    private int sequence;
    private int timestamp;

    LocalEncoder(SimCluster cluster, SimProcess process, String token, Script script) {
        this.cluster = cluster;
        this.process = process;
        this.script = script;
        speaker = process.run(
                new RtpSpeaker(process, cluster.relay(), token, _ -> Track.NO_LEVEL, new SpeakerEvents() {}));
        restart();
        capture();
    }

    void restart() {
        sequence = cluster.world().random().nextInt();
        timestamp = cluster.world().random().nextInt();
    }

    private void capture() {
        long count = cluster.world().nowNs() / FRAME_NS;
        if (!isCaptureStopped) {
            Writer out = new Writer();
            timestamp += (int) Opus.ticksOf(Script.FRAME_US);
            new RtpHeader(false, false, PAYLOAD_TYPE, sequence++ & 0xffff, timestamp, 1).write(out);
            byte[] datagram = out.raw(script.packet(0, count)).toBytes();
            process.post(() -> speaker.onRtp(process.address(), datagram, process.nowNs()));
        }
        cluster.world().after((count + 1) * FRAME_NS - cluster.world().nowNs(), this::capture);
    }
}
