package com.stagecast.relay.android;

import android.content.BroadcastReceiver;
import android.content.Context;
import android.content.Intent;
import android.content.IntentFilter;
import android.media.AudioFocusRequest;
import android.media.AudioManager;
import android.os.Handler;

/** Android's leave to make sound. It belongs to the main thread. */
final class AudioFocus {
    enum State {
        /** It was never asked for, was refused or given up, or has gone to another app for good. */
        NONE,
        /** It will come by itself, as after a call. */
        AWAITED,
        /** Another app is talking over this one for a moment. */
        DUCKED,
        HELD
    }

    private final Context context;
    private final AudioManager audio;
    private final AudioFocusRequest request;
    private final Runnable onChange;
    private State state = State.NONE;

    /** Sound that was in headphones must not go on from the loudspeaker. */
    private final BroadcastReceiver unplugged = new BroadcastReceiver() {
        @Override
        public void onReceive(Context unused, Intent intent) {
            abandon();
        }
    };

    AudioFocus(Context context, Handler main, Runnable onChange) {
        this.context = context;
        this.onChange = onChange;
        audio = context.getSystemService(AudioManager.class);
        request = new AudioFocusRequest.Builder(AudioManager.AUDIOFOCUS_GAIN)
                .setAudioAttributes(TrackOutput.SPEECH)
                .setAcceptsDelayedFocusGain(true)
                .setOnAudioFocusChangeListener(this::onFocusChange, main)
                .build();
    }

    State state() {
        return state;
    }

    void request() {
        if (state == State.HELD || state == State.DUCKED) {
            return;
        }
        switch (audio.requestAudioFocus(request)) {
            case AudioManager.AUDIOFOCUS_REQUEST_GRANTED -> become(State.HELD);
            case AudioManager.AUDIOFOCUS_REQUEST_DELAYED -> become(State.AWAITED);
            default -> abandon();
        }
    }

    void abandon() {
        audio.abandonAudioFocusRequest(request);
        become(State.NONE);
    }

    private void onFocusChange(int change) {
        if (state == State.NONE) {
            return; // it was on its way when the focus was given up
        }
        switch (change) {
            case AudioManager.AUDIOFOCUS_LOSS -> abandon();
            case AudioManager.AUDIOFOCUS_LOSS_TRANSIENT -> become(State.AWAITED);
            case AudioManager.AUDIOFOCUS_LOSS_TRANSIENT_CAN_DUCK -> become(State.DUCKED);
            default -> become(State.HELD);
        }
    }

    private void become(State next) {
        if (state == State.NONE && next != State.NONE) {
            context.registerReceiver(unplugged, new IntentFilter(AudioManager.ACTION_AUDIO_BECOMING_NOISY));
        } else if (state != State.NONE && next == State.NONE) {
            context.unregisterReceiver(unplugged);
        }
        state = next;
        onChange.run();
    }
}
