package com.stagecast.relay.player;

import com.stagecast.relay.player.sound.Pcm;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;
import javax.sound.sampled.AudioFormat;
import javax.sound.sampled.AudioSystem;
import javax.sound.sampled.LineUnavailableException;
import javax.sound.sampled.SourceDataLine;
import javax.sound.sampled.TargetDataLine;

/** A desktop's default sound devices. Android has no Java Sound. */
public final class JavaSound {
    private static final int RATE = 48_000;
    private static final int OUTPUT_BUFFER_MS = 60;
    private static final int INPUT_BUFFER_MS = 100;

    private JavaSound() {}

    public static AudioOutput loudspeaker() throws IOException {
        AudioFormat format = format(2);
        try {
            SourceDataLine line = AudioSystem.getSourceDataLine(format);
            line.open(format, bytes(format, OUTPUT_BUFFER_MS));
            line.start();
            return new Output(line);
        } catch (LineUnavailableException | IllegalArgumentException e) {
            throw new IOException("this machine has no free device that plays sound", e);
        }
    }

    public static AudioInput microphone() throws IOException {
        AudioFormat format = format(1);
        try {
            TargetDataLine line = AudioSystem.getTargetDataLine(format);
            line.open(format, bytes(format, INPUT_BUFFER_MS));
            line.start();
            return new Input(line);
        } catch (LineUnavailableException | IllegalArgumentException e) {
            throw new IOException("this machine has no free device that captures sound", e);
        }
    }

    private static AudioFormat format(int channels) {
        return new AudioFormat(RATE, Short.SIZE, channels, true, false);
    }

    private static int bytes(AudioFormat format, int ms) {
        return RATE / 1000 * ms * format.getFrameSize();
    }

    private static ShortBuffer asValues(byte[] bytes) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asShortBuffer();
    }

    private static void requireAll(int moved, byte[] bytes) throws IOException {
        if (moved < bytes.length) {
            throw new IOException("the sound device has stopped");
        }
    }

    private record Output(SourceDataLine line) implements AudioOutput {
        @Override
        public void write(short[] block) throws IOException {
            byte[] bytes = new byte[block.length * Short.BYTES];
            asValues(bytes).put(block);
            requireAll(line.write(bytes, 0, bytes.length), bytes);
        }

        @Override
        public long latencyNs() {
            return Pcm.nsOf(
                    (line.getBufferSize() - line.available()) / line.getFormat().getFrameSize());
        }

        @Override
        public void close() {
            line.close();
        }
    }

    private record Input(TargetDataLine line) implements AudioInput {
        @Override
        public void read(short[] block) throws IOException {
            byte[] bytes = new byte[block.length * Short.BYTES];
            requireAll(line.read(bytes, 0, bytes.length), bytes);
            asValues(bytes).get(block);
        }

        @Override
        public void close() {
            line.close();
        }
    }
}
