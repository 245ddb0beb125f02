package com.stagecast.relay.protocol.listen;

import com.stagecast.relay.protocol.wire.FrameHead;
import java.util.zip.CRC32;

/**
 * Finds audio that comes again under higher sequences. That happens when a room passes from one node to another that gets
 * the same RTP packets later, and the two have counted them apart. A listener looks too, for it may hear two servers
 * that each saw only one of the two runs.
 *
 * <p>Declared twins are judged by {@link TwinProgress}. Other nodes may have separate encoders, so of theirs only a packet
 * with the very time and bytes of one that was played is dropped. Separate sources are judged by {@link Overlap}.
 */
public final class Replays {

    /** Over a second of 20 ms frames. */
    private static final int REMEMBERED = 64;

    /** An application's timeline starts at 0, and it may well play one short clip twice. RTP's starts at random. */
    private static final long EARLIEST_US = 10_000_000;

    private final int[] fingerprints = new int[REMEMBERED];
    private final Overlap overlap = new Overlap();
    private final CRC32 sum = new CRC32();
    private TwinProgress twins = TwinProgress.NONE;
    private long played;
    private int suspectFrames;
    private long lastGrant;
    private long lastSequence;
    private long lastCaptureNs;

    /** Takes a room's frames in their order, and says whether to play each. */
    public boolean admit(FrameHead frame) {
        if (overlap.repeats(frame) || twins.hasPassed(frame)) {
            return false;
        }
        twins = twins.then(frame);
        if (frame.captureNs() - lastCaptureNs > TwinProgress.APART_NS) {
            played = 0; // no twin is this far behind, so whatever comes again was sent again
        }
        sum.reset();
        frame.addPayloadTo(sum);
        int fingerprint = (int) (sum.getValue() + frame.mediaUs());
        boolean jumps = frame.grant() == lastGrant && frame.sequence() != lastSequence + 1;
        // A jump may go back to before what was played, so the frames that follow it are checked too.
        suspectFrames = jumps ? REMEMBERED : Math.max(0, suspectFrames - 1);
        if (suspectFrames > 0 && frame.mediaUs() >= EARLIEST_US && wasPlayed(fingerprint)) {
            return false;
        }
        fingerprints[(int) (played++ % REMEMBERED)] = fingerprint;
        lastGrant = frame.grant();
        lastSequence = frame.sequence();
        lastCaptureNs = frame.captureNs();
        return true;
    }

    private boolean wasPlayed(int fingerprint) {
        for (int i = 0; i < Math.min(played, REMEMBERED); i++) {
            if (fingerprints[i] == fingerprint) {
                return true;
            }
        }
        return false;
    }
}
