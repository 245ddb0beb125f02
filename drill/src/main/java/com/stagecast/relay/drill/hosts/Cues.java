package com.stagecast.relay.drill.hosts;

import com.stagecast.relay.protocol.wire.Timing;
import java.io.IOException;
import java.io.InputStream;

/**
 * How a host that has no start time is led by the process that started it. It prints {@link #READY} and {@link #PLAYED}.
 * It reads one byte, which starts the show, and stops at the end of its input, so it cannot outlive that process.
 */
public final class Cues {
    public static final String READY = "Ready to start.";
    public static final String PLAYED = "The record is written.";
    public static final int START = '\n';

    /** From the cue to the start. The other hosts set their clocks in this time. */
    public static final long START_IN_NS = 5 * Timing.SECOND;

    private volatile boolean started;
    private volatile boolean ended;

    /** {@code onEnd} runs on another thread. */
    Cues(InputStream in, Runnable onEnd) {
        Thread.ofPlatform().daemon().name("cues").start(() -> {
            try {
                while (in.read() >= 0) {
                    started = true;
                }
            } catch (IOException closed) {
                // That is an end too.
            }
            ended = true;
            onEnd.run();
        });
    }

    boolean hasStarted() {
        return started;
    }

    boolean hasEnded() {
        return ended;
    }
}
