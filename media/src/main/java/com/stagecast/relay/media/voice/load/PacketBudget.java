package com.stagecast.relay.media.voice.load;

import com.stagecast.relay.protocol.wire.Timing;

/**
 * The packets a second that a server's network allows. A cloud drops those beyond it, whatever CPU is free, so this sets the least
 * bundle ahead of any loss.
 */
public record PacketBudget(int perSecond, int mostFrames) {
    public static final PacketBudget NONE = new PacketBudget(Integer.MAX_VALUE, 1);

    /** For a network whose limit nobody has stated. Being a guess, it never asks for more than the usual bundle. */
    public static final PacketBudget USUAL = new PacketBudget(500_000, Pace.USUAL_FRAMES);

    private static final double FRAMES_PER_SECOND = (double) Timing.SECOND / Pace.USUAL_FRAME_NS;

    /** For each listener: the pongs of its server and of its standby, and a few repairs. */
    private static final double OTHER_PACKETS = 1;

    public static PacketBudget of(int perSecond) {
        return new PacketBudget(perSecond, Pace.MOST_FRAMES);
    }

    /** What so many listeners take in the largest bundles. */
    public static long leastFor(int listeners) {
        return (long) Math.ceil(listeners * (FRAMES_PER_SECOND / Pace.MOST_FRAMES + OTHER_PACKETS));
    }

    public int leastFrames(double listeners) {
        int frames = 1;
        while (frames < mostFrames && listeners * (FRAMES_PER_SECOND / frames + OTHER_PACKETS) > perSecond) {
            frames++;
        }
        return frames;
    }
}
