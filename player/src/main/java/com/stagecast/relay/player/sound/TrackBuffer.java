package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Playout;
import com.stagecast.relay.sdk.listen.Voice;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The sound of one stream of frames: a room's, or that of one voice of its stage. {@link Playout} says when each frame is due, and
 * stretching keeps the sound to that, which also takes up the drift between the speaker's device and this one.
 */
final class TrackBuffer {
    static final int BLOCK = Pcm.samplesIn(10 * Timing.MS);
    private static final long HALF_BLOCK_NS = Pcm.nsOf(BLOCK / 2);

    /** In place of the time at which a moment is played, while earlier sound still waits. */
    static final long NOT_YET = Long.MAX_VALUE;

    /** A frame is decoded up to a block sooner or later than it is due, on top of what stretching leaves alone. */
    private static final long SLACK_NS = Pcm.nsOf(BLOCK);

    /** With the slack, it hides a failover on a near link. */
    private static final long RESERVE_NS = 50 * Timing.MS;

    /** An encoder leaves its copies out between words, where a lost frame is hardly heard. */
    private static final long FEC_MEMORY_NS = Timing.SECOND;

    private final Deque<Waiting> waiting = new ArrayDeque<>();
    private final DeviceClock clock;
    private final Pcm pcm = new Pcm();
    private final Decoder decoder;

    private Playout playout = new Playout(RESERVE_NS);
    private @Nullable Frame last;
    private long sinceCopyNs = FEC_MEMORY_NS;
    private long madeUpSinceLastNs;
    private long recoveredSinceLastNs;

    private long playedNs;
    private long recoveredNs;
    private long concealedNs;
    private long delayNs;
    private @Nullable Voice voice;
    private long readingNs;

    /** As {@link #delayNs}, on the device's clock. */
    private long lagNs;

    private record Waiting(Frame frame, @Nullable Voice voice, long dueNs) {}

    TrackBuffer(Opus library, DeviceClock clock) {
        this.clock = clock;
        decoder = new Decoder(pcm, library);
    }

    void offer(Frame frame, @Nullable Voice itsVoice, long nowNs) {
        dropExpired(nowNs);
        sinceCopyNs = Decoder.copiedSamples(frame.payload()) > 0 ? 0 : sinceCopyNs + frame.durationUs() * 1000L;
        long dueNs = playout.schedule(frame, nowNs);
        if (dueNs != Playout.MISSED) {
            long latestNs = frame.captureNs() + Timing.MAX_AGE_NS - clock.lagNs() - SLACK_NS - 2 * Stretch.TOLERANCE_NS;
            waiting.add(new Waiting(frame, itsVoice, Math.min(dueNs + SLACK_NS, latestNs)));
        }
    }

    /**
     * Fills the block that starts at this time on the device's clock. Returns false, and leaves it alone, if there is only silence.
     */
    boolean read(short[] block, long blockNs, long nowNs) {
        if (pcm.samples == 0 && waiting.isEmpty() && decoder.hasFadedOut()) {
            madeUpSinceLastNs += Pcm.nsOf(BLOCK);
            return false;
        }
        readingNs = blockNs;
        while (pcm.samples < BLOCK) {
            dropExpired(nowNs + Pcm.nsOf(pcm.samples));
            Waiting next = waiting.peek();
            long earlyNs = next == null ? Long.MAX_VALUE : next.dueNs - blockNs - Pcm.nsOf(pcm.samples);
            if (next != null && continues(next.frame)) {
                playOn(earlyNs, nowNs);
            } else if (earlyNs < HALF_BLOCK_NS) {
                playNext(nowNs);
            } else if (next == null || !recoverBefore(next.frame, earlyNs)) {
                decoder.conceal(BLOCK, turnEndsBy(nowNs + Pcm.nsOf(pcm.samples + BLOCK)));
                madeUpSinceLastNs += Pcm.nsOf(BLOCK);
            }
        }
        pcm.takeInto(block);
        return true;
    }

    /** Drops all that has not been played, and what it has learnt of the link. */
    void clear() {
        playout = new Playout(RESERVE_NS);
        waiting.clear();
        last = null;
        lagNs = 0;
        dropSound();
    }

    /** Drops the sound that was due before this time on the device's clock. */
    void skipTo(long blockNs) {
        dropSound();
        while (!waiting.isEmpty() && waiting.element().dueNs < blockNs - HALF_BLOCK_NS) {
            waiting.remove();
        }
    }

    /**
     * When the sound of this moment is played, on the device's clock. If there is none so far, that is when a frame would be played
     * that took {@code transitNs} to come, which leaves time for one that is on its way.
     */
    long playedAtNs(long captureNs, long transitNs) {
        Waiting next = waiting.peek();
        if (next != null && next.frame.captureNs() <= captureNs) {
            return NOT_YET;
        } else if (last != null && captureNs < last.captureNs() + last.durationUs() * 1000L) {
            return captureNs + lagNs;
        } else if (next != null) {
            return captureNs + next.dueNs - next.frame.captureNs();
        }
        return captureNs + Math.min(Timing.MAX_AGE_NS, Math.max(lagNs, transitNs + RESERVE_NS + SLACK_NS));
    }

    /** Whether its frames have rough copies of those before them. */
    boolean hasFec() {
        return sinceCopyNs < FEC_MEMORY_NS;
    }

    /** What came with the frame that is being played. */
    @Nullable
    Voice voice() {
        return voice;
    }

    SoundStats stats() {
        return new SoundStats(playedNs, recoveredNs, concealedNs, delayNs);
    }

    private boolean turnEndsBy(long atNs) {
        return last != null && last.lifeUs() < Frame.FULL_LIFE_US && last.hasExpired(atNs);
    }

    void dropSound() {
        pcm.samples = 0;
        decoder.reset();
    }

    private void dropExpired(long atNs) {
        while (!waiting.isEmpty() && waiting.element().frame.hasExpired(atNs)) {
            waiting.remove();
        }
    }

    /** Whether it carries straight on from the sound so far, so that any wait for it would be heard. */
    private boolean continues(Frame frame) {
        return last != null
                && madeUpSinceLastNs == 0
                && isSameTake(last, frame)
                && gapNs(last, frame) - recoveredSinceLastNs < Timing.MS;
    }

    private void playOn(long earlyNs, long nowNs) {
        playNext(nowNs);
        if (Math.abs(earlyNs) > Stretch.TOLERANCE_NS) {
            while (pcm.samples < Stretch.WANTED_SAMPLES && canPlayAhead(nowNs)) {
                playNext(nowNs);
            }
            Stretch.towards(earlyNs, pcm);
        }
    }

    private boolean canPlayAhead(long nowNs) {
        dropExpired(nowNs + Pcm.nsOf(pcm.samples));
        return !waiting.isEmpty() && continues(waiting.element().frame);
    }

    private void playNext(long nowNs) {
        Waiting next = waiting.remove();
        Frame frame = next.frame;
        voice = next.voice;
        Frame before = last != null && isSameTake(last, frame) ? last : null;
        if (before == null) {
            decoder.reset();
        }
        int start = pcm.samples;
        if (!decoder.decode(frame.payload())) {
            return;
        }
        if (before != null) {
            long lostNs = lostNs(before, frame);
            boolean paused = gapNs(before, frame) - lostNs >= Timing.MS;
            concealedNs += paused ? Math.max(0, lostNs - recoveredSinceLastNs) : madeUpSinceLastNs;
        }
        playedNs += Pcm.nsOf(pcm.samples - start);
        delayNs = nowNs + Pcm.nsOf(start) - frame.captureNs();
        lagNs = readingNs + Pcm.nsOf(start) - frame.captureNs();
        last = frame;
        madeUpSinceLastNs = 0;
        recoveredSinceLastNs = 0;
    }

    /** Plays the copy that a frame has of the lost one before it, if that is due. */
    private boolean recoverBefore(Frame frame, long earlyNs) {
        if (last == null || recoveredSinceLastNs > 0 || !isSameTake(last, frame) || lostNs(last, frame) == 0) {
            return false;
        }
        long copiedNs = Pcm.nsOf(Decoder.copiedSamples(frame.payload()));
        if (copiedNs == 0
                || earlyNs >= copiedNs + Stretch.TOLERANCE_NS + HALF_BLOCK_NS
                || !decoder.decodeCopy(frame.payload())) {
            return false;
        }
        recoveredSinceLastNs = copiedNs;
        recoveredNs += copiedNs;
        return true;
    }

    private static boolean isSameTake(Frame before, Frame frame) {
        return frame.grant() == before.grant() && !frame.startsTake() && frame.mediaUs() >= before.mediaUs();
    }

    private static long gapNs(Frame before, Frame frame) {
        return Math.max(0, frame.mediaUs() - before.mediaUs() - before.durationUs()) * 1000;
    }

    private static long lostNs(Frame before, Frame frame) {
        return Math.min(gapNs(before, frame), (frame.sequence() - before.sequence() - 1) * frame.durationUs() * 1000);
    }
}
