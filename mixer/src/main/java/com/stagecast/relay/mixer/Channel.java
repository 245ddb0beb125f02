package com.stagecast.relay.mixer;

import com.stagecast.relay.player.sound.Decoder;
import com.stagecast.relay.player.sound.Pcm;
import com.stagecast.relay.player.sound.Stretch;
import com.stagecast.relay.protocol.listen.LateRivals;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Replays;
import com.stagecast.relay.protocol.listen.Sequencer;
import com.stagecast.relay.protocol.listen.StuckMark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One voice at a mixer. It takes frames from both lanes as they come, and gives a block of sound whenever it is asked, without ever waiting. */
final class Channel {
    /** The first frame of a run waits this long, and then for the next block. Its successors may be that much later. */
    private static final long HOLD_NS = 15 * Timing.MS;

    /** If every frame of such a period has waited longer than it need have, the sound is shortened to match. */
    private static final long REVIEW_EVERY_NS = 500 * Timing.MS;

    private static final int CONCEALED_PIECE = Mix.BLOCK / 2;
    private static final int MOST_CONCEALED = 3 * Mix.BLOCK;

    private final NavigableMap<Long, Waiting> waiting = new TreeMap<>();
    private final Replays replays = new Replays();
    private final StuckMark stuck = new StuckMark();
    private final LateRivals lateRivals = new LateRivals();
    private final Pcm pcm = new Pcm();
    private final Decoder decoder = new Decoder(pcm, LibOpus.CODEC);
    private final short[] stereo = new short[Mix.BLOCK * Pcm.CHANNELS];

    /** Null in a silence. */
    private @Nullable Frame last;

    private long passedSequence = -1;
    private long grant;
    private long takenNs;
    private long ageOnArrivalNs;
    private long soundsUntilNs = Long.MIN_VALUE;
    private long soundsSinceNs;
    private long nextCaptureNs;
    private int concealed;
    private long leastWaitNs = Long.MAX_VALUE;
    private long reviewAtNs;
    private long excessNs;

    private record Waiting(Frame frame, long arrivedNs) {}

    void offer(Frame frame, long nowNs) {
        if (lateRivals.sent(frame)) {
            return;
        }
        // In a silence every copy of what has passed expires, and a new broker may number the voice afresh.
        if (isQuiet(nowNs) || stuck.isToBeTold(new Mark(frame.grant(), passedSequence), frame, nowNs)) {
            waiting.clear();
            passedSequence = -1;
        }
        grant = Math.max(grant, frame.grant());
        Waiting copy = waiting.get(frame.sequence());
        boolean isNews =
                copy == null ? waiting.size() < Sequencer.MAX_WAITING : frame.captureNs() > copy.frame.captureNs();
        if (frame.sequence() > passedSequence && isNews) {
            long arrivedNs = copy == null ? nowNs : copy.arrivedNs;
            waiting.put(frame.sequence(), new Waiting(frame, arrivedNs));
            takenNs = nowNs;
            ageOnArrivalNs = arrivedNs - frame.captureNs();
            soundsSinceNs = nowNs < soundsUntilNs ? soundsSinceNs : nowNs;
            soundsUntilNs = arrivedNs + frame.durationUs() * 1000L + Pcm.nsOf(MOST_CONCEALED);
        }
    }

    /** The floor's grant under which a broker last admitted this voice. */
    long grant() {
        return grant;
    }

    /** {@link Timing#MAX_AGE_NS} for a voice that sends nothing. */
    long ageOnArrivalNs(long nowNs) {
        return isQuiet(nowNs) ? Timing.MAX_AGE_NS : ageOnArrivalNs;
    }

    /** Whether its frames keep coming, and have for this long. */
    boolean hasSounded(long forNs, long nowNs) {
        return nowNs < soundsUntilNs && nowNs - soundsSinceNs >= forNs;
    }

    /** When the block that was read last was captured. */
    long captureNs() {
        return nextCaptureNs - Mix.BLOCK_NS;
    }

    /** Gives up all that has come so far. */
    void skip() {
        while (!waiting.isEmpty()) {
            pass();
        }
        pcm.samples = 0;
        last = null;
    }

    /** Gives up what has been decoded, and the frames that are too old to be of use. */
    void idle(long nowNs) {
        while (!waiting.isEmpty() && waiting.firstEntry().getValue().frame.isTooOld(nowNs)) {
            pass();
        }
        pcm.samples = 0;
        last = null;
    }

    long nextSequence() {
        return passedSequence + 1;
    }

    void skipTo(long sequence) {
        waiting.headMap(sequence).clear();
        passedSequence = Math.max(passedSequence, sequence - 1);
    }

    /** Fills a block with the next sound, of frames that were captured no earlier than given. Says whether there was any. */
    boolean read(float[] block, long dueNs, long earliestNs) {
        while (pcm.samples < Mix.BLOCK) {
            Waiting next = waiting.isEmpty() ? null : waiting.firstEntry().getValue();
            if (next != null && next.frame.captureNs() < earliestNs) {
                pass();
            } else if (next != null
                    && (continues()
                            || dueNs - next.arrivedNs >= HOLD_NS
                            || next.frame.captureNs() < earliestNs + Mix.BLOCK_NS)) {
                playNext(dueNs);
                shorten(dueNs);
            } else if (last != null && (concealed < MOST_CONCEALED || pcm.samples > 0)) {
                concealed += CONCEALED_PIECE;
                decoder.conceal(CONCEALED_PIECE, concealed >= MOST_CONCEALED);
                leastWaitNs = 0;
                excessNs = 0;
            } else {
                last = null;
                return false;
            }
        }
        pcm.takeInto(stereo);
        for (int i = 0; i < Mix.BLOCK; i++) {
            block[i] = (stereo[2 * i] + stereo[2 * i + 1]) / 2f;
        }
        nextCaptureNs += Mix.BLOCK_NS;
        return true;
    }

    private boolean isQuiet(long nowNs) {
        return nowNs - takenNs > Timing.MAX_AGE_NS + Timing.CLOCK_MARGIN_NS;
    }

    /** Whether the next frame carries straight on from the last. */
    private boolean continues() {
        Waiting next = last == null ? null : waiting.get(last.sequence() + 1);
        return last != null
                && next != null
                && Math.abs(next.frame.mediaUs() - last.mediaUs() - last.durationUs()) < 1000;
    }

    private Waiting pass() {
        passedSequence = waiting.firstKey();
        return waiting.pollFirstEntry().getValue();
    }

    private void playNext(long dueNs) {
        Waiting next = pass();
        long aheadNs = Pcm.nsOf(pcm.samples);
        if (last == null) {
            decoder.reset();
        }
        if (replays.admit(next.frame) && decoder.decode(next.frame.payload())) {
            long captureNs = next.frame.captureNs() - aheadNs;
            nextCaptureNs = aheadNs > 0 && next.frame.startsTake() ? Math.min(nextCaptureNs, captureNs) : captureNs;
            leastWaitNs = Math.min(leastWaitNs, dueNs + aheadNs - next.arrivedNs);
            last = next.frame;
            lateRivals.onPlayed(last);
            concealed = 0;
        }
    }

    /** Takes back the delay that a late frame, or a device whose clock is fast, has added. */
    private void shorten(long dueNs) {
        if (dueNs >= reviewAtNs && leastWaitNs != Long.MAX_VALUE) {
            excessNs = leastWaitNs > HOLD_NS + Mix.BLOCK_NS + Stretch.TOLERANCE_NS / 2 ? leastWaitNs - Mix.BLOCK_NS : 0;
            leastWaitNs = Long.MAX_VALUE;
            reviewAtNs = dueNs + REVIEW_EVERY_NS;
        }
        if (excessNs > Stretch.TOLERANCE_NS) {
            while (pcm.samples < Stretch.WANTED_SAMPLES && continues()) {
                playNext(dueNs);
            }
            int before = pcm.samples;
            Stretch.towards(-excessNs, pcm);
            excessNs -= Pcm.nsOf(before - pcm.samples);
        }
    }
}
