package com.stagecast.relay.player;

import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.sdk.Speaker;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Brings a speaker's player the other voices of a stage. It connects before there is one, while the token is valid, and its pass
 * then keeps it in. If it fails, the player still plays the room whenever its speaker is quiet.
 */
final class Monitor implements SpeakerEvents {
    private final Control control = new Control("stagecast-monitor", cause -> close());
    private final TokenAge tokenAge = new TokenAge();
    private final String url;
    private final TokenSource tokens;
    private final OwnVoice ownVoice;
    private volatile @Nullable Speaker speaker;

    Monitor(String url, String token, TokenSource tokens, OwnVoice ownVoice) {
        this.url = url;
        this.tokens = tokens;
        this.ownVoice = ownVoice;
        control.post(() -> control.connect(this::connect, token));
    }

    void networkChanged() {
        control.post(control::refetch);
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
    public void onEnded(Reason reason) {
        control.post(() -> {
            hangUp();
            if (tokenAge.callsForAnother(Cause.of(reason))) {
                control.fetchToken(tokens, () -> {}, this::connect);
            }
        });
    }

    private void connect(String token) throws IOException {
        tokenAge.onGiven(token);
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
