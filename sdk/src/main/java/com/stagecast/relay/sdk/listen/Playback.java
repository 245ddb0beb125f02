package com.stagecast.relay.sdk.listen;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.time.SleepWatch;
import com.stagecast.relay.protocol.wire.Frame;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hands the frames that have passed the {@link Gate} to the application, each only if it is still in time. */
final class Playback {
    private final Env env;
    private final Gate gate;
    private final Lines lines;
    private final Status status;
    private final ListenerEvents events;
    private final Consumer<Runnable> aside;
    private final Runnable onSleep;
    private final SleepWatch sleepWatch;
    private FrameUse use = FrameUse.KEPT;
    private boolean handedOver;
    private boolean sleptInHandOver;

    /** Runs {@code onSleep} whenever it finds that the device may have slept. */
    Playback(
            Env env,
            Gate gate,
            Lines lines,
            Status status,
            ListenerEvents events,
            Consumer<Runnable> aside,
            Runnable onSleep) {
        this.env = env;
        this.gate = gate;
        this.lines = lines;
        this.status = status;
        this.events = events;
        this.aside = aside;
        this.onSleep = onSleep;
        sleepWatch = new SleepWatch(env);
    }

    void askForUse() {
        aside.accept(() -> use = events.frameUse());
        gate.repeats.setUse(use);
    }

    /** Plays the frames whose turn had come by the given time. */
    void play(long sinceNs) {
        while (gate.hasNext(sinceNs) && !status.hasEnded() && !hasSlept()) {
            long begunNs = env.nowNs();
            Frame frame = gate.next(begunNs);
            if (frame != null) {
                Voice voice = gate.voice();
                aside.accept(() -> handOver(voice, frame));
                lines.onUnread(begunNs, env.nowNs());
                if (!handedOver) {
                    gate.onNotPlayed();
                }
                status.onFrame(voice == null ? frame : null);
                if (sleptInHandOver) {
                    onSleep.run();
                }
            }
        }
    }

    boolean hasSlept() {
        boolean slept = sleepWatch.mayHaveSlept();
        if (slept) {
            onSleep.run();
        }
        return slept;
    }

    /** Whatever can wait for a lock, for memory or for a class comes before this last look at the clock, or after the event. */
    private void handOver(@Nullable Voice voice, Frame frame) {
        sleptInHandOver = sleepWatch.mayHaveSlept();
        handedOver = !sleptInHandOver && Gate.isInTime(frame, env.nowNs());
        if (handedOver && voice == null) {
            events.onFrame(frame);
        } else if (handedOver && voice != null) {
            events.onVoice(voice, frame);
        }
    }
}
