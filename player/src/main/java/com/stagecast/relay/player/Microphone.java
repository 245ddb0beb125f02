package com.stagecast.relay.player;

import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.player.sound.Loudness;
import com.stagecast.relay.protocol.door.RelayUrl;
import com.stagecast.relay.protocol.speak.Cue;
import com.stagecast.relay.protocol.speak.OutgoingMessage;
import com.stagecast.relay.protocol.speak.SendResult;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.sdk.Speaker;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.live.LiveClock;
import com.stagecast.relay.sdk.speak.SpeakerEvents;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Sends a capture device's sound to a room, whenever its participant has the floor. Any thread may call it. */
public final class Microphone implements AutoCloseable {
    private final String url;
    private final TokenSource tokens;
    private final MicrophoneEvents events;
    private final Control control = new Control("stagecast-microphone", this::fail);
    private final TokenAge tokenAge = new TokenAge();
    private @Nullable DeviceThread device;
    private volatile @Nullable Speaker speaker;
    private volatile boolean muted;
    private volatile boolean closed;

    private record Block(short[] values, boolean wasMuted) {}

    private Microphone(String url, TokenSource tokens, MicrophoneEvents events) {
        this.url = url;
        this.tokens = tokens;
        this.events = events;
    }

    /** Returns at once. Throws {@link IllegalArgumentException} for a malformed URL; all else comes as an event. */
    public static Microphone start(String url, TokenSource tokens, AudioInput.Opener input, MicrophoneEvents events) {
        RelayUrl.parse(url);
        Microphone microphone = new Microphone(url, tokens, events);
        microphone.control.post(() -> microphone.open(input));
        return microphone;
    }

    /** While it is muted it sends no sound, and keeps the floor. */
    public void setMuted(boolean isMuted) {
        muted = isMuted;
    }

    /** As {@link Speaker#sendMessage}, also while it is muted. The result may come on the network's thread, so do not block there. */
    public CompletableFuture<SendResult> sendMessage(OutgoingMessage message) {
        Speaker present = speaker;
        return present == null ? CompletableFuture.completedFuture(SendResult.NO_FLOOR) : present.sendMessage(message);
    }

    /** Call it when the platform says that the device is on another network. */
    public void networkChanged() {
        control.post(control::refetch);
        Speaker present = speaker;
        if (present != null) {
            present.networkChanged();
        }
    }

    @Override
    public void close() {
        closed = true;
        control.post(this::stop);
        control.awaitEnd();
    }

    private void open(AudioInput.Opener input) {
        device = new DeviceThread("stagecast-capture", running -> capture(input, running), control::postFailure);
        fetchToken();
    }

    private void fetchToken() {
        control.fetchToken(tokens, () -> {}, this::connect);
    }

    private void connect(String token) throws IOException {
        tokenAge.onGiven(token);
        Speaker expired = speaker;
        if (expired == null) {
            speaker = Speaker.connect(url, token, new Events());
        } else {
            expired.renew(token);
        }
    }

    /** It encodes without the floor too, so that the first words find the encoder warm. */
    private void capture(AudioInput.Opener opener, BooleanSupplier running) throws IOException {
        Encoder encoder = new Encoder();
        LiveClock<Block> clock = new LiveClock<>();
        short[] silence = Encoder.newBlock();
        try (AudioInput input = opener.open()) {
            for (long startNs = 0; running.getAsBoolean(); startNs += Encoder.PACKET_NS) {
                boolean wasMuted = muted;
                short[] sound = Encoder.newBlock();
                input.read(sound);
                Block block = new Block(sound, wasMuted || muted);
                OptionalLong captureNs = input.captureNs();
                long nowNs = System.nanoTime();
                List<LiveClock.Dated<Block>> due = captureNs.isPresent()
                        ? clock.onCaptured(block, startNs, Encoder.PACKET_NS, nowNs, captureNs.getAsLong())
                        : clock.onRead(block, startNs, Encoder.PACKET_NS, nowNs, false);
                for (LiveClock.Dated<Block> each : due) {
                    boolean sends = !each.sound().wasMuted && !muted && !closed;
                    byte[] packet = encoder.encode(
                            sends ? each.sound().values : silence); // or the next packet's copy would give it away
                    Speaker present = speaker;
                    if (present != null && sends) {
                        present.send(packet, Encoder.PACKET_US, each.captureNs(), Loudness.dbfs(each.sound().values));
                    }
                }
                Speaker present = speaker;
                if (present != null && clock.isLate() && !muted) {
                    present.send(Encoder.silence(), Encoder.PACKET_US, System.nanoTime() - LiveClock.LATE_NS);
                }
            }
        }
    }

    private void fail(Exception cause) {
        stop();
        Control.guarded(() -> events.onFailure(cause));
        events.onEnded(Reason.UNAVAILABLE);
    }

    private void stop() {
        Speaker present = speaker;
        if (present != null) {
            present.close();
        }
        if (device != null) {
            device.stop();
        }
        control.end();
    }

    private final class Events implements SpeakerEvents {
        @Override
        public boolean wantsOtherVoices() {
            return events.wantsOtherVoices();
        }

        @Override
        public void onOtherVoices(Frame frame) {
            control.post(() -> {
                if (!frame.hasExpired(System.nanoTime())) { // as it may behind a slow event
                    events.onOtherVoices(frame);
                }
            });
        }

        @Override
        public void onCue(Cue cue, long atNs) {
            control.post(() -> events.onCue(cue, atNs));
        }

        @Override
        public void onFloor(long grant) {
            control.post(() -> events.onFloor(grant));
        }

        @Override
        public void onLanes(int connected) {
            control.post(() -> events.onLanes(connected));
        }

        @Override
        public void onEnded(Reason reason) {
            control.post(() -> {
                if (tokenAge.callsForAnother(Cause.of(reason))) {
                    fetchToken();
                } else {
                    stop();
                    events.onEnded(reason);
                }
            });
        }
    }
}
