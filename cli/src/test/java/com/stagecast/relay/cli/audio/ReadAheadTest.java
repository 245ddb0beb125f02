package com.stagecast.relay.cli.audio;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
    @Test
    void keepsAPipeEmptyAndLosesNothing() throws IOException {
        byte[] sound = new byte[300_000];
        new Random(1).nextBytes(sound);
        try (PipedOutputStream source = new PipedOutputStream();
                PipedInputStream pipe = new PipedInputStream(source, 1000);
                ReadAhead in = new ReadAhead(pipe)) {
            for (int at = 0; at < sound.length; at += 1000) {
                source.write(sound, at, 1000);
                in.takeIn();
                assertThat(pipe.available()).isZero();
            }

            assertThat(in.readNBytes(sound.length)).isEqualTo(sound);
        }
    }
}
