package com.stagecast.relay.player;

import com.stagecast.relay.player.sound.Delivery;
import com.stagecast.relay.player.sound.JitterBuffer;
import com.stagecast.relay.player.sound.RoomPlayback;
import com.stagecast.relay.player.sound.SoundStats;
import com.stagecast.relay.protocol.door.RelayUrl;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.time.SleepWatch;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Listener;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.FrameUse;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerMachine;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Seating;
import com.stagecast.relay.sdk.listen.Voice;
import com.stagecast.relay.sdk.locate.TokenRoom;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Plays a room through a loudspeaker until it is closed or turned away for good. Any thread may call it, and no call waits for the network. */
public final class Player implements AutoCloseable {
    private static final long SAVE_EVERY_NS = 60 * Timing.SECOND;

    private final String url;
    private final AudioOutput.Opener output;
    private final PlayerEvents events;
    private final Control control = new Control("stagecast-player", this::fail);
    private final RoomPlayback playback = new RoomPlayback();
    private final AtomicBoolean isHandingOver = new AtomicBoolean();
    private final Executor messageThread;

    // These belong to the control thread.
    private TokenSource tokens;
    private ListenerOptions options;
    private String token = "";

    /** The token of the sound that is being played. A newer one for the same seat does not interrupt that. */
    private String playedToken = "";

    private TokenAge tokenAge = new TokenAge();
    private Hand hand = Hand.DOWN;
    private @Nullable DeviceThread device;
    private @Nullable Listener listener;

    /** Events of any other stay are ignored. */
    private volatile @Nullable Stay stay;

    /** Rises whenever unplayed sound is dropped, which voids the events that went with it. */
    private final AtomicInteger drops = new AtomicInteger();

    private enum Hand {
        DOWN,
        UP,
        /** It went with a seat. It is not raised again, since the backend may have lowered it meanwhile. */
        LOST
    }

    private Player(
            String url, TokenSource tokens, ListenerOptions options, AudioOutput.Opener output, PlayerEvents events) {
        this.url = url;
        this.tokens = tokens;
        this.options = options;
        this.output = output;
        this.events = events;
        Executor chosen = events.messageThread();
        messageThread = chosen != null ? chosen : control::post;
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

    /**
     * Plays the sound, the messages and the events that go with them this much later, to match a video. Raising it pauses for the
     * difference, and lowering it skips that much sound but no message. It stays through a suspension and a change of room, and
     * the sound then starts that much later.
     *
     * @throws IllegalArgumentException unless it is from 0 to 60 s
     */
    public void setDelay(Duration delay) {
        playback.setDelay(TimeUnit.MILLISECONDS.toNanos(delay.toMillis()));
    }

    /** As {@link Listener#react}. It does nothing while the player is suspended or has no token yet. */
    public void react(String name, int count) {
        ListenerMachine.checkReaction(name, count);
        control.post(() -> ifJoined(joined -> joined.react(name, count)));
    }

    /** The hand stays up until {@link #lowerHand}, a change of room or {@code onHandLowered}, which also follows a suspension. */
    public void raiseHand() {
        control.post(() -> {
            hand = Hand.UP;
            ifJoined(Listener::raiseHand);
        });
    }

    public void lowerHand() {
        control.post(() -> {
            hand = Hand.DOWN;
            ifJoined(Listener::lowerHand);
        });
    }

    /** Moves to the room that these tokens name. The present room plays on until the first has come. */
    public void changeRoom(TokenSource itsTokens) {
        control.post(() -> {
            tokens = itsTokens;
            token = "";
            playedToken = "";
            hand = Hand.DOWN;
            tokenAge = new TokenAge();
            if (device != null) {
                join();
            }
        });
    }

    /** Call it when the platform says that the device is on another network. */
    public void networkChanged() {
        control.post(() -> {
            ifJoined(Listener::networkChanged);
            control.refetch();
        });
    }

    public SoundStats stats() {
        return playback.stats();
    }

    @Override
    public void close() {
        control.post(() -> end(Cause.LEFT));
        control.awaitEnd();
    }

    private void ifJoined(Consumer<Listener> call) {
        if (listener != null) {
            call.accept(listener);
        }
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
        if (playedToken.isEmpty() || !TokenRoom.nameTheSame(playedToken, token)) {
            dropUnplayed();
        }
        playedToken = token;
        if (listener == null) {
            listener = Listener.join(url, token, options, next);
        } else {
            listener.changeRoom(token, next);
        }
        if (hand == Hand.UP) {
            listener.raiseHand();
        } else if (hand == Hand.LOST) {
            hand = Hand.DOWN;
            Control.guarded(events::onHandLowered);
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
                long sleptNs = sleep.sleptNs();
                if (sleptNs > 0) {
                    if (present != null && present.ownVoice != null) {
                        present.ownVoice.onSleep();
                    }
                    playback.onSleep(sleptNs);
                }
                playback.setOutputLatency(loudspeaker.latencyNs());
                long nowNs = System.nanoTime();
                playback.read(block, nowNs);
                if (present != null) {
                    present.onPlaying(playback.talking());
                }
                if (playback.hasDelivery(nowNs) && isHandingOver.compareAndSet(false, true)) {
                    messageThread.execute(this::handOverMessages);
                }
                loudspeaker.write(block);
                if (nowNs - savedNs > SAVE_EVERY_NS) {
                    savedNs = nowNs;
                    control.post(this::save);
                }
            }
        }
    }

    private void handOverMessages() {
        try {
            for (Delivery next; (next = playback.pollDelivery(System.nanoTime())) != null; ) {
                handOver(next);
            }
        } finally {
            isHandingOver.set(false);
        }
    }

    private void handOver(Delivery delivery) {
        RoomMessage message = delivery.message();
        Control.guarded(
                message != null
                        ? () -> events.onMessage(message)
                        : () -> events.onMessagesMissed(delivery.sender(), delivery.missed()));
    }

    /** The result posts the event from any thread, unless the sound that it goes with has been dropped by then. */
    private Runnable unlessDropped(Runnable event) {
        int dropsBefore = drops.get();
        return () -> control.post(() -> {
            if (drops.get() == dropsBefore) {
                event.run();
            }
        });
    }

    private void dropUnplayed() {
        synchronized (playback) {
            drops.incrementAndGet();
            playback.clear();
        }
    }

    /** What waits out the delay is still played, and the room's last messages go before its end. */
    private void playOut() {
        Runnable end = unlessDropped(() -> {
            if (!token.isEmpty()) { // or the next room's is on its way
                end(Cause.ROOM_ENDED);
            }
        });
        Runnable finish = () -> {
            handOverMessages();
            end.run();
        };
        playback.atEnd(() -> control.post(() -> messageThread.execute(finish)), System.nanoTime());
    }

    private void onListenerEnded(Cause cause) {
        if (token.isEmpty()) {
            leave(); // the next room's token is on its way
        } else if (tokenAge.callsForAnother(cause)) {
            leave();
            token = "";
            join();
        } else if (cause == Cause.ROOM_ENDED) {
            playOut();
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
            hand = hand == Hand.UP ? Hand.LOST : hand;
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
        playedToken = "";
        dropUnplayed();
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
            ifPresent(() -> playback.offer(voice, frame, System.nanoTime()));
        }

        /** On the device's thread, with the voices that are talking in the block which it is about to get. */
        void onPlaying(List<String> participants) {
            if (!participants.equals(talking)) {
                talking = participants;
                tell(() -> events.onTalking(participants));
            }
        }

        @Override
        public SoundStats sound() {
            return playback.stats();
        }

        @Override
        public FrameUse frameUse() {
            return playback.frameUse();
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
            tellInStep(() -> events.onSpeakerNamed(participant));
        }

        @Override
        public void onTalking(List<String> participants) {
            tellInStep(() -> events.onTalking(participants));
        }

        @Override
        public boolean wantsMessages() {
            return events.wantsMessages();
        }

        @Override
        public void onMessage(RoomMessage message) {
            ifPresent(() -> playback.offer(message, System.nanoTime()));
        }

        @Override
        public void onMessagesMissed(MessageSender sender, long count) {
            ifPresent(() -> playback.onMissed(sender, count, System.nanoTime()));
        }

        @Override
        public void onVouched(MessageSender sender, long untilNs) {
            playback.onVouched(sender, untilNs);
        }

        @Override
        public boolean wantsListenerCount() {
            return events.wantsListenerCount();
        }

        @Override
        public void onListenerCount(int listeners) {
            tell(() -> events.onListenerCount(listeners));
        }

        @Override
        public boolean wantsReactions() {
            return events.wantsReactions();
        }

        @Override
        public void onReactions(Map<String, Long> totals) {
            tellInStep(() -> events.onReactions(totals));
        }

        @Override
        public void onHandLowered() {
            tell(() -> {
                hand = Hand.DOWN;
                events.onHandLowered();
            });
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
            tellInStep(() -> events.onSpeaker(speaker));
        }

        private void offer(Frame frame, long arrivedNs) {
            ifPresent(() -> playback.offer(frame, arrivedNs));
        }

        /** Under the playback's lock, so that nothing of a room that was left can follow {@link #dropUnplayed}. */
        private void ifPresent(Runnable offer) {
            synchronized (playback) {
                if (equals(stay)) {
                    offer.run();
                }
            }
        }

        /** Runs an event when the delayed sound has come this far. */
        private void tellInStep(Runnable event) {
            ifPresent(() -> playback.inStep(unlessDropped(event), System.nanoTime()));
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
