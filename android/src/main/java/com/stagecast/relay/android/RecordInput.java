package com.stagecast.relay.android;

import android.content.Context;
import android.media.AudioFormat;
import android.media.AudioManager;
import android.media.AudioRecord;
import android.media.AudioRecordingConfiguration;
import android.media.AudioTimestamp;
import android.media.MediaRecorder;
import android.os.Build;
import android.os.Handler;
import android.os.Looper;
import android.os.Process;
import com.stagecast.relay.player.AudioInput;
import com.stagecast.relay.player.sound.CaptureTimes;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;

/** Captures from the input that the phone uses for calls. It belongs to the microphone's capture thread. */
final class RecordInput implements AudioInput {
    /** 100 ms, so that a late thread loses no sound. Room in this buffer adds no delay. */
    private static final int BUFFER_BYTES = TrackOutput.RATE / 10 * Short.BYTES;

    /** Android 10. From then on, a recorder that loses the microphone goes on, and reads silence. */
    private static final int SILENCES_FROM_API = 29;

    private final AudioManager audio;
    private final AtomicBoolean recordingsChanged = new AtomicBoolean(true);
    private final AudioManager.AudioRecordingCallback watch = new AudioManager.AudioRecordingCallback() {
        @Override
        public void onRecordingConfigChanged(List<AudioRecordingConfiguration> recordings) {
            recordingsChanged.set(true);
        }
    };
    private final AudioTimestamp timestamp = new AudioTimestamp();
    private AudioRecord recorder;
    private CaptureTimes clock = new CaptureTimes();
    private long samples;

    RecordInput(Context context) throws IOException {
        audio = context.getSystemService(AudioManager.class);
        recorder = newRecorder();
        audio.registerAudioRecordingCallback(watch, new Handler(Looper.getMainLooper()));
        Process.setThreadPriority(Process.THREAD_PRIORITY_AUDIO);
    }

    @Override
    public void read(short[] block) throws IOException {
        if (recordingsChanged.getAndSet(false) && Build.VERSION.SDK_INT >= SILENCES_FROM_API && isSilenced()) {
            throw new IOException(
                    "Android has silenced the microphone, for a call or another app, or because this app is in the background");
        }
        for (int filled = 0; filled < block.length; ) {
            int result = recorder.read(block, filled, block.length - filled);
            if (result == AudioRecord.ERROR_DEAD_OBJECT) {
                recorder.release();
                recorder = newRecorder();
                clock = new CaptureTimes();
                samples = 0;
                result = recorder.read(block, filled, block.length - filled);
            }
            if (result <= 0) {
                throw new IOException("AudioRecord.read failed with error " + result);
            }
            filled += result;
            samples += result;
        }
    }

    @Override
    public OptionalLong captureNs() {
        if (recorder.getTimestamp(timestamp, AudioTimestamp.TIMEBASE_MONOTONIC) == AudioRecord.SUCCESS) {
            clock.onTimestamp(timestamp.framePosition, timestamp.nanoTime);
        }
        return clock.captureNs(samples);
    }

    @Override
    public void close() {
        audio.unregisterAudioRecordingCallback(watch);
        recorder.release();
    }

    /** By reflection, since the library is compiled against Android 8. */
    private boolean isSilenced() throws IOException {
        try {
            for (AudioRecordingConfiguration each : audio.getActiveRecordingConfigurations()) {
                if (each.getClientAudioSessionId() == recorder.getAudioSessionId()) {
                    return (Boolean) AudioRecordingConfiguration.class
                            .getMethod("isClientSilenced")
                            .invoke(each);
                }
            }
            return false;
        } catch (ReflectiveOperationException e) {
            throw new IOException(e);
        }
    }

    private static AudioRecord newRecorder() throws IOException {
        int mono = AudioFormat.CHANNEL_IN_MONO;
        int encoding = AudioFormat.ENCODING_PCM_16BIT;
        int bytes = Math.max(BUFFER_BYTES, AudioRecord.getMinBufferSize(TrackOutput.RATE, mono, encoding));
        AudioRecord recorder =
                new AudioRecord(MediaRecorder.AudioSource.VOICE_COMMUNICATION, TrackOutput.RATE, mono, encoding, bytes);
        if (recorder.getState() == AudioRecord.STATE_INITIALIZED) {
            recorder.startRecording();
        }
        if (recorder.getRecordingState() != AudioRecord.RECORDSTATE_RECORDING) {
            recorder.release();
            throw new IOException("The microphone did not start. Try again when no call or other app is using it");
        }
        return recorder;
    }
}
