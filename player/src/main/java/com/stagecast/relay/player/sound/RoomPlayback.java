package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.FrameUse;
import com.stagecast.relay.sdk.listen.Voice;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A room's sound, messages and events, played in step and after a chosen delay. It does just what it would do live, on a clock that is
 * that far behind, so ages and fences are judged as they would have been live. Safe on any thread.
 */
public final class RoomPlayback {
    public static final long LONGEST_DELAY_NS = 60 * Timing.SECOND;

    private static final long BLOCK_NS = Pcm.nsOf(TrackBuffer.BLOCK);

    /** After a skip, the sound may begin a frame late. */
    private static final int FADE_IN_BLOCKS = 4;

    private final JitterBuffer buffer;
    private final DelayLine line = new DelayLine();
    private final MessageSchedule messages = new MessageSchedule();
    private final MessageSchedule.Moments moments = this::heardAtNs;
    private long wantedDelayNs;
    private long delayNs;
    private long outputLatencyNs;

    /** From 0 for silence to {@link #FADE_IN_BLOCKS}. */
    private int volume = FADE_IN_BLOCKS;

    public RoomPlayback() {
        this(new Concentus());
    }

    public RoomPlayback(Opus library) {
        buffer = new JitterBuffer(library);
    }

    /** Throws {@link IllegalArgumentException} unless it is from 0 to 60 s. */
    public static void checkDelay(long ns) {
        if (ns < 0 || ns > LONGEST_DELAY_NS) {
            throw new IllegalArgumentException("a delay must be from 0 to 60 s");
        }
    }

    /** In steps of 10 ms. A longer one pauses the sound for the difference. A shorter one skips that much sound, but no message. */
    public synchronized void setDelay(long ns) {
        checkDelay(ns);
        wantedDelayNs = (ns + BLOCK_NS / 2) / BLOCK_NS * BLOCK_NS;
    }

    /** How long after it is read a block is heard. Timed messages wait for that too. */
    public synchronized void setOutputLatency(long ns) {
        outputLatencyNs = Math.max(0, Math.min(ns, Timing.SECOND));
    }

    /** Takes a listener's next frame. */
    public synchronized void offer(Frame frame, long nowNs) {
        line.addSound(nowNs, frame.payload().length, () -> buffer.offer(frame, nowNs));
        line.release(nowNs - delayNs);
    }

    /** Takes the next frame of one voice. */
    public synchronized void offer(Voice voice, Frame frame, long nowNs) {
        line.addSound(nowNs, frame.payload().length, () -> buffer.offer(voice, frame, nowNs));
        line.release(nowNs - delayNs);
    }

    /** It passes the line by, so that with a delay a caption that came seconds after its word is still in time for it. */
    public synchronized void offer(RoomMessage message, long nowNs) {
        messages.add(message, nowNs);
    }

    public synchronized void onMissed(MessageSender sender, long count, long nowNs) {
        messages.addMissed(sender, count, nowNs);
    }

    public synchronized void onVouched(MessageSender sender, long untilNs) {
        messages.onVouched(sender, untilNs);
    }

    /** Runs an event when the sound has come this far. That may be on any caller's thread and under this object's lock, so it must only post. */
    public synchronized void inStep(Runnable event, long nowNs) {
        line.addEvent(nowNs, event);
        line.release(nowNs - delayNs);
    }

    /** The same for the room's end, at which the messages whose moment is past are due, though its sound will not be heard. */
    public synchronized void atEnd(Runnable event, long nowNs) {
        if (!line.hasSound() && messages.isEmpty()) {
            line.release(nowNs);
            event.run();
            return;
        }
        inStep(
                () -> {
                    messages.advance(nowNs, (message, arrivedNs) -> message.captureNs());
                    event.run();
                },
                nowNs);
    }

    /** Gives the next 10 ms. Messages may be due afterwards. */
    public synchronized void read(short[] block, long nowNs) {
        if (volume == 0 && wantedDelayNs > delayNs) {
            delayNs += BLOCK_NS;
            Arrays.fill(block, (short) 0);
        } else {
            if (volume == 0 && wantedDelayNs < delayNs) {
                skip(delayNs - wantedDelayNs, nowNs);
            }
            line.release(nowNs - delayNs);
            buffer.read(block, nowNs - delayNs);
            fade(block, wantedDelayNs == delayNs ? Math.min(FADE_IN_BLOCKS, volume + 1) : 0);
        }
        messages.advance(nowNs - delayNs, moments);
    }

    public synchronized boolean hasDelivery(long nowNs) {
        return messages.hasDue(nowNs - delayNs);
    }

    /** Call it on the application's thread, just before each hand-over, for this is where a speaker's fence is checked. */
    public synchronized @Nullable Delivery pollDelivery(long nowNs) {
        return messages.poll(nowNs - delayNs, delayNs);
    }

    /**
     * The device may have slept for this long, or only had its clock set. Sound that is older by more than the delay is dropped, which
     * with no delay is all.
     */
    public synchronized void onSleep(long sleptNs) {
        if (sleptNs > delayNs) {
            line.dropSound();
            buffer.clear();
            messages.forgetVouches();
        }
    }

    /** Drops all that has not been played or handed over. The delay stays. */
    public synchronized void clear() {
        line.clear();
        buffer.clear();
        messages.clear();
    }

    /** See {@link JitterBuffer#talking}. */
    public List<String> talking() {
        return buffer.talking();
    }

    public FrameUse frameUse() {
        return buffer.frameUse();
    }

    /** Its delay leaves the chosen one out. */
    public SoundStats stats() {
        return buffer.stats();
    }

    private void skip(long ns, long nowNs) {
        delayNs -= ns;
        line.release(nowNs - delayNs);
        buffer.skip(ns);
        messages.onSkipped(ns);
    }

    private long heardAtNs(RoomMessage message, long arrivedNs) {
        long playedNs = buffer.playedAtNs(message.sender(), message.captureNs(), arrivedNs - message.sentNs());
        return playedNs == TrackBuffer.NOT_YET ? playedNs : playedNs + outputLatencyNs;
    }

    private void fade(short[] block, int toVolume) {
        if (volume < FADE_IN_BLOCKS || toVolume < FADE_IN_BLOCKS) {
            for (int at = 0; at < block.length; at++) {
                long factor = (long) volume * (block.length - at) + (long) toVolume * at;
                block[at] = (short) (block[at] * factor / ((long) FADE_IN_BLOCKS * block.length));
            }
        }
        volume = toVolume;
    }
}
