package com.stagecast.relay.edge.whep;

import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.edge.rtp.OpusFrames;
import com.stagecast.relay.media.voice.load.Pace;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Gathers a room's frames into runs that can each be one Opus packet. A run ends where a frame's sequence says so, not
 * after a count, so two servers that pack alike cut alike wherever each began, and a player sees a repeat as a repeat.
 */
final class Packer {
    /** Every length of run up to six divides this. */
    static final int PHASES = 60;

    private static final long USUAL_FRAME_US = 20_000;
    private static final int USUAL_FRAMES = 3;

    /** How late a frame may come from upstream before its run goes without it. */
    private static final long GRACE_NS = 15 * Timing.MS;

    /** A frame is held only if this much of its life will be left for the wait to be sent. */
    private static final long LIFE_LEFT_NS = 80 * Timing.MS;

    /** With two bytes for each frame's length, a run stays within what one frame may weigh. */
    private static final int LENGTH_BYTES = 2;

    private static final int NOT_OPUS = -1;

    /** A player knows a pause by a packet this short. Inside a longer one it would miss it, and conceal the pause as a loss. */
    private static final int MOST_DTX_BYTES = 2;

    private final int phase;
    private final long longestUs;
    private final Consumer<List<Frame>> runs;
    private List<Frame> open = new ArrayList<>();
    private int openConfiguration;
    private int openBytes;
    private long dueNs = Long.MAX_VALUE;

    /**
     * @param phase shifts the cuts, so that cohorts take turns to send
     * @param longestUs that the players take in one packet
     */
    Packer(int phase, long longestUs, Consumer<List<Frame>> runs) {
        this.phase = phase;
        this.longestUs = longestUs;
        this.runs = runs;
    }

    /** The Opus packet that holds a run, or the end of one. */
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

    /** Long frames are held no longer than usual ones, and short ones take no more packets. */
    void add(Frame frame, int framesPerPacket, long nowNs) {
        long mostUs = Math.min(longestUs, Math.max(USUAL_FRAMES, framesPerPacket) * USUAL_FRAME_US);
        int length = Math.clamp(mostUs / frame.durationUs(), 1, framesPerPacket * Pace.framesAsOne(frame.durationUs()));
        int configuration = length == 1 && open.isEmpty() ? NOT_OPUS : configurationOf(frame);
        if (!open.isEmpty() && !(configuration == openConfiguration && continues(frame))) {
            flush();
        }
        long toCome = length - 1 - (frame.sequence() + phase) % length;
        if (open.isEmpty()) {
            dueNs = nowNs + toCome * frame.durationUs() * 1000 + GRACE_NS;
        }
        open.add(frame);
        openConfiguration = configuration;
        openBytes += frame.payload().length + LENGTH_BYTES;
        if (toCome == 0 || configuration == NOT_OPUS || frame.hasExpired(dueNs + LIFE_LEFT_NS)) {
            flush();
        }
    }

    /** When {@link #flush} must be called, unless the run has ended by then. */
    long dueNs() {
        return dueNs;
    }

    void flush() {
        List<Frame> run = open;
        forget();
        if (!run.isEmpty()) {
            runs.accept(run);
        }
    }

    void forget() {
        open = new ArrayList<>();
        openBytes = 0;
        dueNs = Long.MAX_VALUE;
    }

    private boolean continues(Frame frame) {
        Frame last = open.getLast();
        return frame.grant() == last.grant()
                && frame.sequence() == last.sequence() + 1
                && frame.mediaUs() == last.mediaUs() + last.durationUs()
                && !frame.startsTake()
                && frame.mediaUs() + frame.durationUs() - open.getFirst().mediaUs() <= longestUs
                && openBytes + frame.payload().length + LENGTH_BYTES <= Frame.MAX_PAYLOAD_BYTES;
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
