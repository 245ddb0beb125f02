package com.stagecast.relay.player;

import com.stagecast.relay.player.sound.JitterBuffer;
import com.stagecast.relay.player.sound.SoundStats;
import com.stagecast.relay.protocol.door.RelayUrl;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.time.SleepWatch;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Listener;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.FrameUse;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sdk.listen.Voice;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Plays a room through a loudspeaker until it is closed or turned away for good. Any thread may call it, and no call waits for the network. */
public final class Player implements AutoCloseable {
    private static final long SAVE_EVERY_NS = 60 * Timing.SECOND;

    private final String url;
    private final AudioOutput.Opener output;
    private final PlayerEvents events;
    private final Control control = new Control("stagecast-player", this::fail);
    private final JitterBuffer buffer = new JitterBuffer();

    // These belong to the control thread.
    private TokenSource tokens;
    private ListenerOptions options;
    private String token = "";
    private TokenAge tokenAge = new TokenAge();
    private @Nullable DeviceThread device;
    private @Nullable Listener listener;

    /** Events of any other stay are ignored. */
    private volatile @Nullable Stay stay;

    private Player(
            String url, TokenSource tokens, ListenerOptions options, AudioOutput.Opener output, PlayerEvents events) {
        this.url = url;
        this.tokens = tokens;
        this.options = options;
        this.output = output;
        this.events = events;
    }

    /** Returns at once. Throws {@link IllegalArgumentException} for a malformed URL; all else comes as an event. */
    public static Player start(String url, TokenSource tokens, AudioOutput.Opener output, PlayerEvents events) {
        return start(url, tokens, ListenerOptions.DEFAULT, output, events);
    }

    public static Player start(
            String url, TokenSource tokens, ListenerOptions options, AudioOutput.Opener output, PlayerEvents events) {
        RelayUrl.parse(url);
        Player player = new Player(url, tokens, options, output, events);
        player.resume();
        return player;
    }

    /** Gives up the seat and the device, as for a phone call. It then uses no network, and has no events. */
    public void suspend() {
        control.post(this::stop);
    }

    /** Goes on with the live sound. It does nothing unless the player is suspended. */
    public void resume() {
        control.post(() -> {
            if (device == null) {
                device = new DeviceThread("stagecast-sound", this::play, control::postFailure);
                join();
            }
        });
    }

    /** Moves to the room that these tokens name. The present room plays on until the first has come. */
    public void changeRoom(TokenSource itsTokens) {
        control.post(() -> {
            tokens = itsTokens;
            token = "";
            tokenAge = new TokenAge();
            if (device != null) {
                join();
            }
        });
    }

    /** Call it when the platform says that the device is on another network. */
    public void networkChanged() {
        control.post(() -> {
            if (listener != null) {
                listener.networkChanged();
            }
            control.refetch();
        });
    }

    public SoundStats stats() {
        return buffer.stats();
    }

    @Override
    public void close() {
        control.post(() -> end(Cause.LEFT));
        control.awaitEnd();
    }

    private void join() {
        if (!token.isEmpty()) {
            control.connect(this::joinWith, token);
            return;
        }
        Runnable onSetback = () -> {
            if (listener == null) {
                events.onState(ListenerState.JOINING, Cause.UNREACHABLE);
            }
        };
        control.fetchToken(tokens, onSetback, this::joinWith);
    }

    private void joinWith(String newToken) throws IOException {
        Stay next = new Stay(newToken);
        token = newToken;
        tokenAge.onGiven(token);
        stay = next;
        buffer.clear();
        if (listener == null) {
            listener = Listener.join(url, token, options, next);
        } else {
            listener.changeRoom(token, next);
        }
        Control.guarded(() -> events.onState(ListenerState.JOINING, Cause.NONE));
    }

    private void play(BooleanSupplier running) throws IOException {
        short[] block = JitterBuffer.newBlock();
        long savedNs = System.nanoTime();
        SleepWatch sleep = new SleepWatch(System::nanoTime, System::currentTimeMillis);
        try (AudioOutput loudspeaker = output.open()) {
            while (running.getAsBoolean()) {
                Stay present = stay;
                if (sleep.mayHaveSlept()) {
                    if (present != null && present.ownVoice != null) {
                        present.ownVoice.onSleep();
                    }
                    buffer.clear();
                }
                long nowNs = System.nanoTime();
                buffer.read(block, nowNs);
                if (present != null) {
                    present.onPlaying(buffer.talking());
                }
                loudspeaker.write(block);
                if (nowNs - savedNs > SAVE_EVERY_NS) {
                    savedNs = nowNs;
                    control.post(this::save);
                }
            }
        }
    }

    private void onListenerEnded(Cause cause) {
        if (token.isEmpty()) {
            leave(); // the next room's token is on its way
        } else if (tokenAge.callsForAnother(cause)) {
            leave();
            token = "";
            join();
        } else {
            end(cause);
        }
    }

    private void save() {
        String resumption = listener == null ? "" : listener.resumption();
        if (!resumption.isEmpty()) {
            options = options.restoring(resumption);
            Control.guarded(() -> events.onResumption(resumption));
        }
    }

    private void leave() {
        stay = null;
        if (listener != null) {
            listener.close();
            save();
            listener = null;
        }
    }

    private void stop() {
        control.stopFetching();
        tokenAge = new TokenAge(); // the token may expire before the player resumes
        if (device != null) {
            device.stop();
            device = null;
        }
        leave();
    }

    private void fail(Exception cause) {
        Control.guarded(() -> events.onFailure(cause));
        end(Cause.FAILED);
    }

    private void end(Cause cause) {
        stop();
        control.end();
        events.onState(ListenerState.ENDED, cause);
    }

    /** One stay in one room. It is called on the listener's thread. */
    private final class Stay implements ListenerEvents {
        private final @Nullable OwnVoice ownVoice;
        private volatile List<String> talking = Collections.emptyList();

        Stay(String itsToken) {
            ownVoice = OwnVoice.of(itsToken, this::offer);
        }

        @Override
        public void onFrame(Frame frame) {
            if (ownVoice == null) {
                offer(frame, System.nanoTime());
            } else {
                ownVoice.onFrame(frame, System.nanoTime());
            }
        }

        @Override
        public boolean wantsVoices() {
            return true;
        }

        @Override
        public void onVoice(Voice voice, Frame frame) {
            if (equals(stay)) {
                buffer.offer(voice, frame, System.nanoTime());
            }
        }

        /** On the device's thread, with the voices that are talking in the block which it is about to get. */
        void onPlaying(List<String> participants) {
            if (!participants.equals(talking)) {
                talking = participants;
                onTalking(participants);
            }
        }

        @Override
        public SoundStats sound() {
            return buffer.stats();
        }

        @Override
        public FrameUse frameUse() {
            return buffer.frameUse();
        }

        @Override
        public boolean wantsSpeakerNames() {
            return true;
        }

        @Override
        public void onSpeakerNamed(long grant, String participant) {
            if (ownVoice != null) {
                ownVoice.onNamed(grant, participant);
            }
            tell(() -> events.onSpeakerNamed(participant));
        }

        @Override
        public void onTalking(List<String> participants) {
            tell(() -> events.onTalking(participants));
        }

        @Override
        public void onState(ListenerState state, Cause cause) {
            tell(() -> {
                if (state == ListenerState.ENDED) {
                    onListenerEnded(cause);
                } else {
                    events.onState(state, cause);
                }
            });
        }

        @Override
        public void onSeated(Seating seating) {
            tell(Player.this::save);
        }

        @Override
        public void onSpeaker(SpeakerState speaker) {
            tell(() -> events.onSpeaker(speaker));
        }

        private void offer(Frame frame, long arrivedNs) {
            if (equals(stay)) {
                buffer.offer(frame, arrivedNs);
            }
        }

        private void tell(Runnable event) {
            control.post(() -> {
                if (equals(stay)) {
                    event.run();
                }
            });
        }
    }
}
