package com.stagecast.relay.android;

import android.media.AudioAttributes;
import android.media.AudioFormat;
import android.media.AudioTimestamp;
import android.media.AudioTrack;
import android.os.Process;
import com.stagecast.relay.player.AudioOutput;
import com.stagecast.relay.player.sound.Pcm;
import java.io.IOException;
import java.util.function.DoubleSupplier;

/** Plays through whatever the phone routes media to. It belongs to the player's sound thread. */
final class TrackOutput implements AudioOutput {
    static final int RATE = 48_000;
    static final AudioAttributes SPEECH = new AudioAttributes.Builder()
            .setUsage(AudioAttributes.USAGE_MEDIA)
            .setContentType(AudioAttributes.CONTENT_TYPE_SPEECH)
            .build();

    private final DoubleSupplier wantedVolume;
    private final AudioTimestamp heard = new AudioTimestamp();
    private AudioTrack track = newTrack();
    private float volume = 1;
    private long writtenSamples;
    private long latencyNs;

    TrackOutput(DoubleSupplier wantedVolume) {
        this.wantedVolume = wantedVolume;
        Process.setThreadPriority(Process.THREAD_PRIORITY_AUDIO);
    }

    @Override
    public void write(short[] block) throws IOException {
        int result = writeToTrack(block);
        if (result == AudioTrack.ERROR_DEAD_OBJECT) { // the route has changed, or Android's audio server has restarted
            track.release();
            track = newTrack();
            volume = 1;
            writtenSamples = 0;
            result = writeToTrack(block);
        }
        if (result < 0) {
            throw new IOException("AudioTrack.write failed with error " + result);
        }
        writtenSamples += block.length / Pcm.CHANNELS;
    }

    /** It includes a Bluetooth link's, and is measured once a second, since Android asks for no more. */
    @Override
    public long latencyNs() {
        if (writtenSamples % RATE == RATE / 2 && track.getTimestamp(heard)) {
            latencyNs = heard.nanoTime + Pcm.nsOf(writtenSamples - heard.framePosition) - System.nanoTime();
        }
        return latencyNs;
    }

    @Override
    public void close() {
        track.release();
    }

    private int writeToTrack(short[] block) {
        float wanted = (float) wantedVolume.getAsDouble();
        if (wanted != volume) {
            volume = wanted;
            track.setVolume(volume);
        }
        return track.write(block, 0, block.length);
    }

    private static AudioTrack newTrack() {
        AudioFormat format = new AudioFormat.Builder()
                .setSampleRate(RATE)
                .setChannelMask(AudioFormat.CHANNEL_OUT_STEREO)
                .setEncoding(AudioFormat.ENCODING_PCM_16BIT)
                .build();
        AudioTrack track = new AudioTrack.Builder()
                .setAudioAttributes(SPEECH)
                .setAudioFormat(format)
                .setPerformanceMode(AudioTrack.PERFORMANCE_MODE_LOW_LATENCY)
                .setBufferSizeInBytes(AudioTrack.getMinBufferSize(RATE, format.getChannelMask(), format.getEncoding()))
                .build();
        track.play();
        return track;
    }
}
