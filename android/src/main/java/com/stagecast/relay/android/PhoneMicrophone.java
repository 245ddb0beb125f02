package com.stagecast.relay.android;

import android.Manifest;
import android.content.Context;
import android.content.pm.PackageManager;
import android.os.Handler;
import android.os.Looper;
import com.stagecast.relay.player.Microphone;
import com.stagecast.relay.player.MicrophoneEvents;
import com.stagecast.relay.player.TokenSource;
import com.stagecast.relay.protocol.speak.Cue;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reason;
import java.util.function.Consumer;

/** A {@link Microphone} on the phone's input for calls, which follows the phone's network. Call it on the main thread, where its events come too. */
public final class PhoneMicrophone implements AutoCloseable {
    private final Handler main = new Handler(Looper.getMainLooper());
    private final Microphone microphone;
    private final NetworkWatch network;
    private boolean closed;

    private PhoneMicrophone(Context app, String url, TokenSource tokens, MicrophoneEvents events) {
        microphone = Microphone.start(url, tokens, () -> new RecordInput(app), new Events(events));
        network = new NetworkWatch(app, microphone::networkChanged);
    }

    /**
     * Returns at once.
     *
     * @throws SecurityException if the user has not granted {@code RECORD_AUDIO}
     * @throws IllegalArgumentException for a malformed URL
     */
    public static PhoneMicrophone start(Context context, String url, TokenSource tokens, MicrophoneEvents events) {
        if (context.checkSelfPermission(Manifest.permission.RECORD_AUDIO) != PackageManager.PERMISSION_GRANTED) {
            throw new SecurityException("Declare RECORD_AUDIO in the manifest, and ask the user for it first");
        }
        return new PhoneMicrophone(context.getApplicationContext(), url, tokens, events);
    }

    /** While it is muted it sends no sound, and keeps the floor. */
    public void setMuted(boolean isMuted) {
        microphone.setMuted(isMuted);
    }

    /** As {@link Microphone#sendMessage}, with the result on the main thread. */
    public void sendMessage(OutgoingMessage message, Consumer<SendResult> onResult) {
        var unused = microphone.sendMessage(message).thenAccept(result -> tell(() -> onResult.accept(result)));
    }

    /** Returns at once. Nothing that is captured afterwards is sent, and no event follows. */
    @Override
    public void close() {
        if (!closed) {
            closed = true;
            microphone.setMuted(true);
            network.stop();
            new Thread(microphone::close, "stagecast-close").start();
        }
    }

    private void tell(Runnable event) {
        main.post(() -> {
            if (!closed) {
                event.run();
            }
        });
    }

    /** Called on the microphone's thread. */
    private final class Events implements MicrophoneEvents {
        private final MicrophoneEvents application;
        private final boolean wantsOtherVoices;

        Events(MicrophoneEvents application) {
            this.application = application;
            wantsOtherVoices = application.wantsOtherVoices();
        }

        @Override
        public void onFloor(long grant) {
            tell(() -> application.onFloor(grant));
        }

        @Override
        public void onCue(Cue cue, long atNs) {
            tell(() -> application.onCue(cue, atNs));
        }

        @Override
        public void onLanes(int connected) {
            tell(() -> application.onLanes(connected));
        }

        @Override
        public boolean wantsOtherVoices() {
            return wantsOtherVoices;
        }

        @Override
        public void onOtherVoices(Frame frame) {
            tell(() -> {
                if (!frame.hasExpired(System.nanoTime())) { // as it may while the main thread is busy
                    application.onOtherVoices(frame);
                }
            });
        }

        @Override
        public void onFailure(Exception cause) {
            tell(() -> application.onFailure(cause));
        }

        @Override
        public void onEnded(Reason reason) {
            tell(() -> {
                close();
                application.onEnded(reason);
            });
        }
    }
}
