package com.stagecast.relay.cli.audio;

import static com.stagecast.relay.protocol.wire.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.recorder.ogg.OpusWriter;
import com.stagecast.relay.recorder.ogg.Soundtrack;
import com.stagecast.relay.testing.RealTime;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

@RealTime
class RecorderTest {
    private static final byte[] SPEECH = {0x48, 1, 2, 3, 4};

    private final AtomicLong nowNs = new AtomicLong();
    private final Semaphore looks = new Semaphore(0);
    private final Inbox inbox = new Inbox(new PrintWriter(Writer.nullWriter()), "", () -> {
        long timeNs = nowNs.get();
        looks.release();
        return timeNs;
    });

    /** The reader stops at the first frame. Two more are heard, a second apart, and the time is up before it goes on. */
    @Test
    void aReaderThatStallsPastTheEndGetsEveryPacketAndEveryPause() throws Exception {
        boolean[] stalls = {false};
        OpusWriter writer = new OpusWriter(
                new OutputStream() {
                    @Override
                    public void write(int b) throws IOException {
                        if (stalls[0]) {
                            stalls[0] = false;
                            stall();
                        }
                    }
                },
                1);
        stalls[0] = true;
        hear(1, 0);

        Soundtrack recording = Recorder.record(inbox, writer, Recorder.Output.LIVE);

        assertThat(recording.packets()).isEqualTo(3);
        assertThat(writer.endUs()).isEqualTo(2_020_000);
    }

    private void stall() throws InterruptedIOException {
        try {
            for (int ms = 250; ms <= 2000; ms += 250) {
                nowNs.set(ms * MS);
                looks.drainPermits();
                var _ = looks.tryAcquire(2, 5, TimeUnit.SECONDS);
                if (ms % 1000 == 0) {
                    hear(1 + ms / 1000, ms);
                }
            }
        } catch (InterruptedException e) {
            throw new InterruptedIOException();
        }
        inbox.closeAfter(0);
        hear(4, 2020);
    }

    private void hear(long sequence, long atMs) {
        inbox.onFrame(new Frame(1, sequence, false, atMs * 1000, 20_000, atMs * MS, Lane.A, 1, SPEECH));
    }
}
