package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.edge.rtp.OpusFrames;
import com.stagecast.relay.media.voice.delivery.Schedule;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameHead;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;

/**
 * Joins frames into Opus packets. A packet ends where a frame's sequence says so, not after a count, so two servers that
 * pack alike cut alike wherever each began, and a player sees a repeat as a repeat.
 */
final class Packer {
    /** Every length of bundle up to six divides this. */
    static final int PHASES = 60;

    /** In place of a bundle's length: packets are as long as they can be. */
    static final int UNCUT = Integer.MAX_VALUE;

    /** A frame is held only if this much of its life will be left for the wait to be sent. */
    private static final long LIFE_LEFT_NS = 80 * Timing.MS;

    /** With two bytes for each frame's length, a run stays within what one frame may weigh. */
    private static final int LENGTH_BYTES = 2;

    private static final int NOT_OPUS = -1;

    /** A player knows a pause by a packet this short. Inside a longer one it would miss it, and conceal the pause as a loss. */
    private static final int MOST_DTX_BYTES = 2;

    private final int phase;
    private final long longestUs;

    /**
     * @param phase shifts the cuts, so that cohorts take turns to send
     * @param longestUs that the players take in one packet
     */
    Packer(int phase, long longestUs) {
        this.phase = phase;
        this.longestUs = longestUs;
    }

    /** The Opus packet that holds a run. */
    static byte[] payloadOf(List<Frame> run) {
        if (run.size() == 1) {
            return run.getFirst().payload();
        }
        List<byte[]> frames = new ArrayList<>();
        int configuration = 0;
        for (Frame frame : run) {
            OpusFrames parts = OpusFrames.read(frame.payload());
            configuration = parts.configuration();
            frames.addAll(parts.frames());
        }
        return new OpusFrames(configuration, frames).toPacket();
    }

    /** Whether the frame ends its bundle, or could not wait for that. */
    boolean endsBundle(FrameHead frame, int bundle, long nowNs) {
        long toCome = framesToCut(frame, bundle);
        return toCome == 0
                || frame.hasExpired(nowNs + toCome * frame.durationUs() * 1000 + Schedule.GRACE_NS + LIFE_LEFT_NS);
    }

    /** Splits frames into runs that can each be one packet. */
    List<List<Frame>> runsOf(List<Frame> frames, int bundle) {
        List<List<Frame>> runs = new ArrayList<>();
        for (int from = 0, to = 1; to <= frames.size(); to++) {
            List<Frame> run = frames.subList(from, to);
            if (to == frames.size() || framesToCut(run.getLast(), bundle) == 0 || !continues(run, frames.get(to))) {
                runs.add(run);
                from = to;
            }
        }
        return runs;
    }

    private long framesToCut(FrameHead frame, int bundle) {
        return bundle - 1 - (frame.sequence() + phase) % bundle;
    }

    private boolean continues(List<Frame> run, Frame frame) {
        Frame last = run.getLast();
        int configuration = configurationOf(frame);
        int bytes = frame.payload().length + LENGTH_BYTES;
        for (Frame each : run) {
            bytes += each.payload().length + LENGTH_BYTES;
        }
        return configuration != NOT_OPUS
                && configuration == configurationOf(last)
                && frame.grant() == last.grant()
                && frame.sequence() == last.sequence() + 1
                && frame.mediaUs() == last.mediaUs() + last.durationUs()
                && !frame.startsTake()
                && frame.mediaUs() + frame.durationUs() - run.getFirst().mediaUs() <= longestUs
                && bytes <= Frame.MAX_PAYLOAD_BYTES;
    }

    /** The relay carries any bytes. Those that are not Opus of the stated duration go alone and unchanged. */
    private static int configurationOf(Frame frame) {
        try {
            boolean lastsAsStated = Opus.durationUs(frame.payload()) == frame.durationUs();
            int dtx = frame.payload().length <= MOST_DTX_BYTES ? 1 : 0;
            return lastsAsStated ? OpusFrames.read(frame.payload()).configuration() | dtx : NOT_OPUS;
        } catch (MalformedException e) {
            return NOT_OPUS;
        }
    }
}
