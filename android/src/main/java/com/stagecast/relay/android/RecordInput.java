package com.stagecast.relay.android;

import android.media.AudioFormat;
import android.media.AudioRecord;
import android.media.MediaRecorder;
import android.os.Process;
import com.stagecast.relay.player.AudioInput;
import java.io.IOException;

/** Captures from the input that the phone uses for calls. It belongs to the microphone's capture thread. */
final class RecordInput implements AudioInput {
    /** 100 ms, so that a late thread loses no sound. Room in this buffer adds no delay. */
    private static final int BUFFER_BYTES = TrackOutput.RATE / 10 * Short.BYTES;

    private AudioRecord recorder;

    RecordInput() throws IOException {
        recorder = newRecorder();
        Process.setThreadPriority(Process.THREAD_PRIORITY_AUDIO);
    }

    @Override
    public void read(short[] block) throws IOException {
        for (int filled = 0; filled < block.length; ) {
            int result = recorder.read(block, filled, block.length - filled);
            if (result == AudioRecord.ERROR_DEAD_OBJECT) {
                recorder.release();
                recorder = newRecorder();
                result = recorder.read(block, filled, block.length - filled);
            }
            if (result <= 0) {
                throw new IOException("AudioRecord.read failed with error " + result);
            }
            filled += result;
        }
    }

    @Override
    public void close() {
        recorder.release();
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
