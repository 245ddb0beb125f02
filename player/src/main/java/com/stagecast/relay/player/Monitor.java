package com.stagecast.relay.player;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.sdk.Speaker;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Brings a speaker's player the other voices of a stage. If it fails, the player still plays the room whenever its speaker is quiet. */
final class Monitor implements SpeakerEvents {
    private final Control control = new Control("stagecast-monitor", cause -> close());
    private final String url;
    private final TokenSource tokens;
    private final OwnVoice ownVoice;
    private volatile @Nullable Speaker speaker;
    private volatile boolean mayRenew = true;

    Monitor(String url, String token, TokenSource tokens, OwnVoice ownVoice) {
        this.url = url;
        this.tokens = tokens;
        this.ownVoice = ownVoice;
        control.post(() -> control.connect(this::connect, token));
    }

    void networkChanged() {
        Speaker present = speaker;
        if (present != null) {
            present.networkChanged();
        }
    }

    void close() {
        control.post(() -> {
            hangUp();
            control.end();
        });
    }

    @Override
    public void onOtherVoices(Frame frame) {
        ownVoice.onOtherVoices(frame, System.nanoTime());
    }

    @Override
    public void onLanes(int connected) {
        if (connected > 0) {
            mayRenew = true;
        }
    }

    @Override
    public void onEnded(Reason reason) {
        control.post(() -> {
            hangUp();
            if (reason == Reason.TOKEN_EXPIRED && mayRenew) {
                mayRenew = false;
                control.fetchToken(tokens, () -> {}, this::connect);
            }
        });
    }

    private void connect(String token) throws IOException {
        speaker = Speaker.monitor(url, token, this);
    }

    private void hangUp() {
        Speaker present = speaker;
        speaker = null;
        if (present != null) {
            present.close();
        }
    }
}
