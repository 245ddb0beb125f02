package com.stagecast.relay.android;

import android.app.Notification;
import android.app.NotificationManager;
import android.app.Service;
import android.content.Context;
import android.content.Intent;
import android.os.Binder;
import android.os.IBinder;
import com.stagecast.relay.android.PlayerStatus.Phase;
import com.stagecast.relay.player.MessageEvents;
import com.stagecast.relay.player.Player;
import com.stagecast.relay.player.TokenSource;
import com.stagecast.relay.player.sound.RoomPlayback;
import com.stagecast.relay.player.sound.SoundStats;
import com.stagecast.relay.sdk.listen.Cause;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A foreground service that plays one room at a time, with a media session and a notification. An app extends it, and declares
 * its subclass with {@code android:foregroundServiceType="mediaPlayback"}.
 */
public abstract class RoomService extends Service {
    private static final int NOTIFICATION_ID = 0x57a6ec;
    private static final String ROOM = "room";
    private static final String TITLE = "title";

    private final List<Consumer<PlayerStatus>> watchers = new CopyOnWriteArrayList<>();
    private @Nullable MediaControls controls;
    private volatile @Nullable PhonePlayer player;
    private PlayerStatus status = PlayerStatus.of(Phase.ENDED, Cause.NONE);
    private String room = "";
    private String title = "";
    private Duration delay = Duration.ZERO;

    /** Android ends an app whose service stops while a start in the foreground is on its way, so each stop names the last start. */
    private int lastStartId;

    /** Plays a room, in place of any other. Android allows this only while the app is in view. */
    public static void play(Context context, Class<? extends RoomService> service, String room, String title) {
        context.startForegroundService(new Intent(context, service)
                .setAction(MediaControls.PLAY)
                .putExtra(ROOM, Objects.requireNonNull(room))
                .putExtra(TITLE, Objects.requireNonNull(title)));
    }

    protected abstract String relayUrl();

    /** Gets a token for the room from your backend, as a {@link TokenSource} does. It is called on a background thread. */
    protected abstract String fetchToken(String room) throws IOException;

    /** What the notification calls a speaker. By default that is the participant's name in their token. */
    protected String displayName(String participant) {
        return participant;
    }

    protected Appearance appearance() {
        return Appearance.DEFAULT;
    }

    /** Takes the room's messages, reactions and count of listeners, on the main thread, also while no screen is bound. */
    protected MessageEvents messageEvents() {
        return new MessageEvents() {};
    }

    /** What a screen gets by binding to the service. Call it on the main thread. */
    public final class Remote extends Binder {
        /** The watcher is told the present status at once, and then each change. */
        public void watch(Consumer<PlayerStatus> watcher) {
            watchers.add(watcher);
            watcher.accept(status);
        }

        public void unwatch(Consumer<PlayerStatus> watcher) {
            watchers.remove(watcher);
        }

        public void pause() {
            obey(MediaControls.PAUSE);
        }

        /** Leaves the room, and takes the notification away. */
        public void stop() {
            obey(MediaControls.STOP);
        }

        /** See {@link Player#setDelay}. It holds for later rooms too. */
        public void setDelay(Duration later) {
            RoomPlayback.checkDelay(TimeUnit.MILLISECONDS.toNanos(later.toMillis()));
            delay = later;
            ifPlaying(present -> present.setDelay(later));
        }

        /** See {@link Player#react}. */
        public void react(String name, int count) {
            ifPlaying(present -> present.react(name, count));
        }

        /** See {@link Player#raiseHand}. */
        public void raiseHand() {
            ifPlaying(PhonePlayer::raiseHand);
        }

        public void lowerHand() {
            ifPlaying(PhonePlayer::lowerHand);
        }

        /** Any thread may call this. */
        public SoundStats stats() {
            PhonePlayer present = player;
            return present == null ? SoundStats.NONE : present.stats();
        }
    }

    @Override
    public IBinder onBind(Intent intent) {
        return new Remote();
    }

    @Override
    public int onStartCommand(@Nullable Intent intent, int flags, int startId) {
        Objects.requireNonNull(intent, "only a sticky service is started without an intent");
        lastStartId = startId;
        if (intent.hasExtra(ROOM)) {
            title = intent.getStringExtra(TITLE);
            enter(intent.getStringExtra(ROOM));
        }
        obey(String.valueOf(intent.getAction()));
        return START_NOT_STICKY;
    }

    @Override
    public void onTaskRemoved(Intent rootIntent) {
        if (status.isStopped()) {
            obey(MediaControls.STOP);
        }
    }

    @Override
    public void onDestroy() {
        obey(MediaControls.STOP);
        if (controls != null) {
            controls.release();
        }
    }

    private void enter(String next) {
        TokenSource tokens = () -> fetchToken(next);
        PhonePlayer present = player;
        if (present == null) {
            PhonePlayer made = new PhonePlayer(this, relayUrl(), tokens, this::onStatus, messageEvents());
            made.setDelay(delay);
            player = made;
            onStatus(PlayerStatus.PAUSED);
        } else if (!next.equals(room)) {
            present.changeRoom(tokens);
        }
        room = next;
        // Android 15 gives the audio focus only to an app in the foreground. The service stays there through
        // a pause or a call, because Android 12 may not let it back.
        startForeground(NOTIFICATION_ID, show());
    }

    private void ifPlaying(Consumer<PhonePlayer> call) {
        PhonePlayer present = player;
        if (present != null) {
            call.accept(present);
        }
    }

    private void obey(String command) {
        PhonePlayer present = player;
        if (present == null) {
            stopSelf(lastStartId);
            return;
        }
        switch (command) {
            case MediaControls.PLAY -> present.play();
            case MediaControls.PAUSE -> present.pause();
            case MediaControls.STOP -> present.close();
            default -> {}
        }
    }

    private void onStatus(PlayerStatus next) {
        // Android drops a notification's updates if they come too fast, so it gets only those that show.
        boolean shows =
                next.isStopped() != status.isStopped() || !next.speakerName().equals(status.speakerName());
        status = next;
        Notification notification = show();
        if (next.phase() == Phase.ENDED) {
            player = null;
            stopForeground(STOP_FOREGROUND_REMOVE);
            stopSelf(lastStartId);
        } else if (shows) {
            getSystemService(NotificationManager.class).notify(NOTIFICATION_ID, notification);
        }
        watchers.forEach(watcher -> watcher.accept(status));
    }

    private Notification show() {
        if (controls == null) {
            controls = new MediaControls(this, appearance(), this::obey);
        }
        String speaker = status.speakerName();
        return controls.show(title, speaker.isEmpty() ? "" : displayName(speaker), status);
    }
}
