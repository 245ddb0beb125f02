package com.stagecast.relay.recorder.ogg;

import com.stagecast.relay.edge.rtp.OpusFrames;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Puts a room's frames on one timeline, which starts at the end of what is written already, and keeps every pause at its length. */
public final class Soundtrack {
    /** A longer loss is left silent, since concealment soon sounds worse. */
    private static final long MAX_CONCEALED_US = 120_000;

    /** A file that is further from the clock has drifted, and is brought back. Less is jitter in the frames' dates. */
    private static final long DRIFT_US = 100_000;

    private final PacketSink out;
    private @Nullable Frame last;
    private long lastStartUs;
    /** By how much the takes so far have outrun the clock. The pauses that follow make up for it. */
    private long aheadUs;
    /** How much too early the last frame may be that was placed by its date. */
    private long anchorDoubtUs;

    private long stalledUs; // not yet taken out of the silence
    private boolean startedLate;
    private long missedUntilNs;
    private long packets;
    private long notOpus;

    public Soundtrack(PacketSink out) {
        this.out = out;
    }

    /** Before the first frame: says where that belongs. If more is written already, the first pause makes up for it. */
    public void startAt(long placeUs) throws IOException {
        out.silenceUntil(placeUs);
        aheadUs = Math.max(0, out.endUs() - placeUs);
        startedLate = aheadUs > 0;
    }

    public void add(Frame frame) throws IOException {
        add(frame, 0);
    }

    /** A date is the earliest possible. So it may be too early by as much as {@code ageNs}, which is how old the frame looked when it came. */
    public void add(Frame frame, long ageNs) throws IOException {
        long doubtUs = Math.clamp(ageNs / 1000, DRIFT_US, Timing.MAX_AGE_NS / 1000);
        try {
            OpusFrames.read(frame.payload()); // players stop at a packet whose lengths do not add up
        } catch (MalformedException e) {
            notOpus++;
            return;
        }
        if (last != null) {
            long byClockUs = (frame.captureNs() - last.captureNs()) / 1000;
            long byMediaUs = frame.mediaUs() - last.mediaUs();
            boolean goesOn = frame.sequence() == last.sequence() + 1 && byMediaUs <= last.durationUs() + DRIFT_US;
            // The speaker's own timeline is exact, but each take has its own, and a take's first frame can be lost.
            boolean sameTake = frame.grant() == last.grant()
                    && !frame.startsTake()
                    && byMediaUs >= 0
                    && (goesOn || Math.abs(byMediaUs - byClockUs) < Timing.MAX_AGE_NS / 1000);
            long lastUs = out.endUs() - lastStartUs;
            long aheadByMediaUs = aheadUs + byMediaUs - byClockUs;
            boolean isPause = byMediaUs - last.durationUs() > MAX_CONCEALED_US;
            boolean keepsTime = sameTake
                    && aheadByMediaUs >= -anchorDoubtUs
                    && (!isPause || (aheadByMediaUs <= doubtUs && !startedLate));
            startedLate &= !isPause;
            anchorDoubtUs = keepsTime ? anchorDoubtUs : doubtUs;
            long stepUs = keepsTime ? byMediaUs : Math.max(byClockUs - aheadUs, lastUs);
            lastStartUs += stepUs;
            // Only a step of the clock takes it back that far, and it must not swallow the pauses after it.
            aheadUs += sameTake || byClockUs > -Timing.SECOND / 1000 ? stepUs - byClockUs : 0;
            shortenSilenceBefore(0);
            if (sameTake
                    && (frame.sequence() > last.sequence() + 1 || !keepsTime)
                    && lastStartUs - out.endUs() <= MAX_CONCEALED_US) {
                out.concealUntil(lastStartUs);
            }
            out.silenceUntil(lastStartUs);
        } else {
            lastStartUs = out.endUs();
            anchorDoubtUs = doubtUs;
        }
        out.write(frame.payload());
        last = frame;
        stalledUs = frame.captureNs() < missedUntilNs ? stalledUs : 0;
        packets++;
    }

    /** Writes the silence that no frame can fill any more, so that a live player does not get it all afterwards. */
    public void catchUp(long nowNs) throws IOException {
        if (last != null) {
            long sinceLastUs = (nowNs - Timing.MAX_AGE_NS - last.captureNs()) / 1000;
            shortenSilenceBefore(sinceLastUs);
            out.silenceUntil(lastStartUs + sinceLastUs);
        }
    }

    /** Leaves out the silence of a stall that has just ended. A live player has waited it out, and would stay behind by it. */
    public void onStall(long sinceNs, long nowNs) {
        stalledUs += (nowNs - sinceNs) / 1000;
        missedUntilNs = nowNs - Timing.MAX_AGE_NS;
    }

    private void shortenSilenceBefore(long sinceLastUs) {
        long cutUs = Math.clamp(lastStartUs + sinceLastUs - out.endUs(), 0, stalledUs);
        lastStartUs -= cutUs;
        stalledUs -= cutUs;
    }

    public long packets() {
        return packets;
    }

    public long notOpus() {
        return notOpus;
    }
}
