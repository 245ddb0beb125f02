package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.socket.Bundle;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;

/**
 * Carries a stage's voices in a player's one RTP stream, for a player that takes them out again before its jitter buffer. Each frame
 * keeps its own numbers, so the player drops repeats itself, and its two servers need not agree on which voices they send.
 *
 * <pre>0xff 0x00 | the server (4) | its clock in µs (8) | for each frame: length (2) | the message of a WebSocket</pre>
 */
final class TrackPackets {
    /** Code 3 with no frames, which RFC 6716 forbids. */
    private static final byte[] MARK = {(byte) 0xff, 0};

    private TrackPackets() {}

    static boolean isOfVoice(Frame frame) {
        return com.stagecast.relay.protocol.listen.Track.is(frame.grant());
    }

    /** Whether a player that takes voices would read this payload as theirs. */
    static boolean looksLikeOne(byte[] payload) {
        return payload.length >= MARK.length && payload[0] == MARK[0] && payload[1] == MARK[1];
    }

    /** Splits frames into runs that each fit a packet. */
    static List<List<Frame>> runsOf(List<Frame> frames) {
        List<List<Frame>> runs = new ArrayList<>();
        int bytes = 0;
        for (Frame frame : frames) {
            int itsBytes = Short.BYTES + Bundle.HEADER_BYTES + frame.payload().length;
            if (runs.isEmpty() || bytes + itsBytes > Frame.MAX_PAYLOAD_BYTES) {
                runs.add(new ArrayList<>());
                bytes = 0;
            }
            runs.getLast().add(frame);
            bytes += itsBytes;
        }
        return runs;
    }

    /** {@code server} tells this server's clock from the other's. */
    static byte[] payloadOf(List<Frame> run, int server, long nowNs) {
        Writer out = new Writer().raw(MARK).u16(server >>> 16).u16(server).u64(nowNs / 1000);
        for (Frame frame : run) {
            byte[] message = Bundle.message(frame);
            out.u16(message.length).raw(message);
        }
        return out.toBytes();
    }
}
