package com.stagecast.relay.media.stream;

import com.stagecast.relay.protocol.wire.FrameBuffer;
import java.util.zip.CRC32C;

/**
 * Finds audio that comes again under higher sequences. That happens when a room passes from one node to another that gets
 * the same RTP packets later, and the two have counted them apart. Only here do both nodes' frames always meet.
 */
final class Replays {
    /** Over a second of 20 ms frames, which is as far as twins may be apart. */
    private static final int REMEMBERED = 64;

    /** An application's timeline starts at 0, and it may well play one short clip twice. RTP's starts at random. */
    private static final long EARLIEST_US = 10_000_000;

    private final int[] fingerprints = new int[REMEMBERED];
    private final CRC32C sum = new CRC32C();
    private int next;
    private int suspectFrames;
    private long lastGrant;
    private long lastSequence;
    private boolean inReplay;

    /** Takes a room's frames in their order, and says whether to play each. The first after a replay starts a take. */
    boolean admit(FrameBuffer frame) {
        sum.reset();
        frame.addPayloadTo(sum);
        int fingerprint = (int) (sum.getValue() + frame.mediaUs());
        boolean jumps = frame.grant() == lastGrant && frame.sequence() != lastSequence + 1;
        // A jump may go back to before what was played, so the frames that follow it are checked too.
        suspectFrames = jumps ? REMEMBERED : Math.max(0, suspectFrames - 1);
        if (suspectFrames > 0 && frame.mediaUs() >= EARLIEST_US && wasPlayed(fingerprint)) {
            inReplay = true;
            return false;
        }
        if (inReplay) {
            inReplay = false;
            frame.startTake();
        }
        fingerprints[next] = fingerprint;
        next = (next + 1) % REMEMBERED;
        lastGrant = frame.grant();
        lastSequence = frame.sequence();
        return true;
    }

    private boolean wasPlayed(int fingerprint) {
        for (int each : fingerprints) {
            if (each == fingerprint) {
                return true;
            }
        }
        return false;
    }
}
