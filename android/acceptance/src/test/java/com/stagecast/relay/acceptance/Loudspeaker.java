package com.stagecast.relay.acceptance;

import android.media.AudioTrack;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.shadows.ShadowAudioTrack;

/** Stands in for the native half of AudioTrack: it takes sound at a device's pace, and keeps the last two seconds' loudness. */
@Implements(AudioTrack.class)
public class Loudspeaker extends ShadowAudioTrack {
    private static final int KEPT_BLOCKS = 200;
    private static final List<Double> loudness = new ArrayList<>();

    static final AtomicInteger open = new AtomicInteger();
    static final AtomicInteger nextError = new AtomicInteger();
    static volatile float volume;

    private long dueNs;

    /** Two seconds, or nothing if less has been played since {@link #forget}. */
    static synchronized List<Double> heard() {
        return loudness.size() < KEPT_BLOCKS ? List.of() : List.copyOf(loudness);
    }

    static synchronized void forget() {
        loudness.clear();
    }

    private static synchronized void hear(double block) {
        loudness.add(block);
        if (loudness.size() > KEPT_BLOCKS) {
            loudness.remove(0);
        }
    }

    @Implementation
    @Override
    protected void play() {
        super.play();
        open.incrementAndGet();
        volume = 1;
        dueNs = System.nanoTime();
    }

    @Implementation
    protected int write(short[] sound, int from, int length) {
        hear(Speech.loudness(sound, from, length));
        dueNs += length * 1_000_000L / 96;
        LockSupport.parkNanos(dueNs - System.nanoTime());
        int error = nextError.getAndSet(0);
        return error == 0 ? length : error;
    }

    @Implementation
    protected int setVolume(float gain) {
        volume = gain;
        return AudioTrack.SUCCESS;
    }

    @Implementation
    protected void release() {
        open.decrementAndGet();
    }
}
