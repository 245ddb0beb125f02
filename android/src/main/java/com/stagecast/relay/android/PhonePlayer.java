package com.stagecast.relay.android;

import android.content.Context;
import android.os.Handler;
import android.os.Looper;
import android.util.Log;
import com.stagecast.relay.android.PlayerStatus.Phase;
import com.stagecast.relay.player.MessageEvents;
import com.stagecast.relay.player.Player;
import com.stagecast.relay.player.PlayerEvents;
import com.stagecast.relay.player.TokenSource;
import com.stagecast.relay.player.sound.RoomPlayback;
import com.stagecast.relay.player.sound.SoundStats;
import com.stagecast.relay.protocol.door.RelayUrl;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.message.MessageSender;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerOptions;
import com.stagecast.relay.sdk.listen.ListenerState;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Player} that plays while it has Android's audio focus, follows the phone's network and saves its resumption. Call it on
 * the main thread, where its status comes too. To play with the app in the background, use {@link RoomService}.
 */
public final class PhonePlayer implements AutoCloseable {
    private static final double DUCKED_VOLUME = 0.2;

    private final Handler main = new Handler(Looper.getMainLooper());
    private final String url;
    private final Consumer<PlayerStatus> onStatus;
    private final MessageEvents messages;
    private final AudioFocus focus;
    private final Wakefulness wakefulness;
    private final SavedResumption resumption;
    private final NetworkWatch network;

    private TokenSource tokens;
    private PlayerStatus status = PlayerStatus.PAUSED;
    private volatile @Nullable Player player;
    private volatile double volume = 1;
    private Duration delay = Duration.ZERO;
    private boolean raisesHandAtStart;

    /** It starts paused. Throws {@link IllegalArgumentException} for a malformed URL. */
    public PhonePlayer(Context context, String url, TokenSource tokens, Consumer<PlayerStatus> onStatus) {
        this(context, url, tokens, onStatus, new MessageEvents() {});
    }

    /** The same for an app that takes messages, reactions or the count of listeners, which come on the main thread. */
    public PhonePlayer(
            Context context, String url, TokenSource tokens, Consumer<PlayerStatus> onStatus, MessageEvents messages) {
        RelayUrl.parse(url);
        this.messages = messages;
        this.url = url;
        this.tokens = tokens;
        this.onStatus = onStatus;
        Context app = context.getApplicationContext();
        focus = new AudioFocus(app, main, this::followFocus);
        wakefulness = new Wakefulness(app);
        resumption = new SavedResumption(app);
        network = new NetworkWatch(app, () -> ifStarted(Player::networkChanged));
    }

    /** Asks for the audio focus, and plays the live sound once it has it. It does nothing after the end. */
    public void play() {
        if (status.phase() != Phase.ENDED) {
            focus.request();
        }
    }

    /** Gives up the seat, the device and the audio focus. */
    public void pause() {
        focus.abandon();
    }

    /** Moves to the room that these tokens name. A paused player stays paused. */
    public void changeRoom(TokenSource itsTokens) {
        tokens = itsTokens;
        raisesHandAtStart = false;
        ifStarted(started -> started.changeRoom(itsTokens));
        if (isSounding()) {
            show(PlayerStatus.of(Phase.CONNECTING, Cause.NONE));
        }
    }

    /** See {@link Player#setDelay}. */
    public void setDelay(Duration later) {
        RoomPlayback.checkDelay(TimeUnit.MILLISECONDS.toNanos(later.toMillis()));
        delay = later;
        ifStarted(started -> started.setDelay(later));
    }

    /** See {@link Player#react}. */
    public void react(String name, int count) {
        ifStarted(started -> started.react(name, count));
    }

    /** See {@link Player#raiseHand}. */
    public void raiseHand() {
        raisesHandAtStart = true;
        ifStarted(Player::raiseHand);
    }

    public void lowerHand() {
        raisesHandAtStart = false;
        ifStarted(Player::lowerHand);
    }

    public PlayerStatus status() {
        return status;
    }

    /** Any thread may call this. */
    public SoundStats stats() {
        Player started = player;
        return started == null ? SoundStats.NONE : started.stats();
    }

    /** Returns at once, and leaves the room in the background. */
    @Override
    public void close() {
        end(Cause.LEFT);
    }

    private void followFocus() {
        if (status.phase() == Phase.ENDED) {
            return;
        }
        switch (focus.state()) {
            case HELD -> sound(1);
            case DUCKED -> sound(DUCKED_VOLUME);
            case AWAITED -> hush(Phase.INTERRUPTED);
            case NONE -> hush(Phase.PAUSED);
        }
    }

    private void sound(double atVolume) {
        volume = atVolume;
        if (isSounding()) {
            return;
        }
        wakefulness.hold();
        if (player == null) {
            ListenerOptions options = ListenerOptions.DEFAULT.restoring(resumption.read());
            Player started = Player.start(url, tokens, options, () -> new TrackOutput(() -> volume), new Events());
            started.setDelay(delay);
            if (raisesHandAtStart) {
                started.raiseHand();
            }
            player = started;
        } else {
            ifStarted(Player::resume);
        }
        show(PlayerStatus.of(Phase.CONNECTING, Cause.NONE));
    }

    private void hush(Phase phase) {
        ifStarted(Player::suspend);
        wakefulness.release();
        show(PlayerStatus.of(phase, Cause.NONE));
    }

    private void end(Cause cause) {
        if (status.phase() != Phase.ENDED) {
            status = PlayerStatus.of(Phase.ENDED, cause);
            ifStarted(started -> new Thread(started::close, "stagecast-close").start());
            focus.abandon();
            network.stop();
            wakefulness.release();
            onStatus.accept(status);
        }
    }

    private boolean isSounding() {
        return status.phase() == Phase.CONNECTING || status.phase() == Phase.PLAYING;
    }

    private void show(PlayerStatus next) {
        if (!next.equals(status)) {
            status = next;
            onStatus.accept(next);
        }
    }

    private void ifStarted(Consumer<Player> call) {
        Player started = player;
        if (started != null) {
            call.accept(started);
        }
    }

    /** Called on the player's thread, but for the messages. */
    private final class Events implements PlayerEvents {
        private final boolean wantsMessages = messages.wantsMessages();
        private final boolean wantsListenerCount = messages.wantsListenerCount();
        private final boolean wantsReactions = messages.wantsReactions();

        @Override
        public void onState(ListenerState state, Cause cause) {
            if (state == ListenerState.ENDED) {
                main.post(() -> end(cause));
            } else {
                Phase phase = state == ListenerState.LISTENING ? Phase.PLAYING : Phase.CONNECTING;
                whileSounding(() -> show(new PlayerStatus(phase, cause, status.speaker(), status.speakerName())));
            }
        }

        @Override
        public void onSpeaker(SpeakerState speaker) {
            whileSounding(() -> show(new PlayerStatus(status.phase(), status.cause(), speaker, status.speakerName())));
        }

        @Override
        public void onSpeakerNamed(String name) {
            whileSounding(() -> show(new PlayerStatus(status.phase(), status.cause(), status.speaker(), name)));
        }

        @Override
        public Executor messageThread() {
            return main::post;
        }

        @Override
        public boolean wantsMessages() {
            return wantsMessages;
        }

        @Override
        public void onMessage(RoomMessage message) {
            if (isSounding()) {
                messages.onMessage(message);
            }
        }

        @Override
        public void onMessagesMissed(MessageSender sender, long count) {
            if (isSounding()) {
                messages.onMessagesMissed(sender, count);
            }
        }

        @Override
        public boolean wantsListenerCount() {
            return wantsListenerCount;
        }

        @Override
        public void onListenerCount(int listeners) {
            whileSounding(() -> messages.onListenerCount(listeners));
        }

        @Override
        public boolean wantsReactions() {
            return wantsReactions;
        }

        @Override
        public void onReactions(Map<String, Long> totals) {
            whileSounding(() -> messages.onReactions(totals));
        }

        @Override
        public void onHandLowered() {
            whileSounding(messages::onHandLowered);
        }

        @Override
        public void onResumption(String newest) {
            resumption.write(newest);
        }

        @Override
        public void onFailure(Exception cause) {
            Log.e("Stagecast", "The player's device or its source of tokens has failed", cause);
        }

        private void whileSounding(Runnable event) {
            main.post(() -> {
                if (isSounding()) {
                    event.run();
                }
            });
        }
    }
}
