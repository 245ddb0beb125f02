package com.stagecast.relay.cli.audio;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.recorder.ogg.OpusWriter;
import com.stagecast.relay.recorder.ogg.Soundtrack;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Writes all that an inbox takes before it closes, however long the output keeps it waiting. */
final class Recorder {
    private static final Duration POLL = Duration.ofMillis(20);

    enum Output {
        FILE,
        /** Standard output that leads to a file. */
        REDIRECTED,
        /** A player may be reading it. */
        LIVE
    }

    private Recorder() {}

    static Soundtrack record(Inbox inbox, OpusWriter writer, Output output) throws IOException, InterruptedException {
        Soundtrack recording = new Soundtrack(writer);
        try (ScheduledExecutorService pulse = Executors.newSingleThreadScheduledExecutor()) {
            var _ = pulse.scheduleWithFixedDelay(inbox::noteRunning, 0, POLL.toMillis(), TimeUnit.MILLISECONDS);
            for (boolean done = false; !done; ) {
                boolean wasClosed = inbox.isClosed();
                long emptyUntilNs = inbox.openUntilNs();
                switch (inbox.poll(POLL)) {
                    case Inbox.Heard(Frame frame) -> recording.add(frame, inbox.openUntilNs() - frame.captureNs());
                    case Inbox.Stall(long sinceNs, long untilNs) -> {
                        if (output == Output.LIVE) {
                            recording.onStall(sinceNs, untilNs);
                        }
                    }
                    case null -> {
                        done = wasClosed;
                        if (output != Output.FILE) {
                            recording.catchUp(emptyUntilNs);
                        }
                    }
                }
                if (output != Output.FILE) {
                    writer.flush();
                }
            }
        }
        return recording;
    }
}
