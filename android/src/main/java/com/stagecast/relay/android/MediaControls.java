package com.stagecast.relay.android;

import android.app.Notification;
import android.app.NotificationChannel;
import android.app.NotificationManager;
import android.app.PendingIntent;
import android.app.Service;
import android.content.Intent;
import android.graphics.drawable.Icon;
import android.media.MediaMetadata;
import android.media.session.MediaSession;
import android.media.session.PlaybackState;
import android.os.Bundle;
import java.util.function.Consumer;

/** A service's media session and notification, which the lock screen, headsets and cars use. */
final class MediaControls {
    static final String PLAY = "com.stagecast.relay.android.PLAY";
    static final String PAUSE = "com.stagecast.relay.android.PAUSE";
    static final String STOP = "com.stagecast.relay.android.STOP";

    private static final String CHANNEL = "stagecast";
    private static final int STOP_ICON = android.R.drawable.ic_menu_close_clear_cancel;

    private final Service service;
    private final Appearance appearance;
    private final MediaSession session;

    /** The session's commands go to the consumer, and the notification's to the service, as intents with the same actions. */
    MediaControls(Service service, Appearance appearance, Consumer<String> commands) {
        this.service = service;
        this.appearance = appearance;
        service.getSystemService(NotificationManager.class)
                .createNotificationChannel(
                        new NotificationChannel(CHANNEL, appearance.channel(), NotificationManager.IMPORTANCE_LOW));
        session = new MediaSession(service, "Stagecast");
        session.setCallback(new MediaSession.Callback() {
            @Override
            public void onPlay() {
                commands.accept(PLAY);
            }

            @Override
            public void onPause() {
                commands.accept(PAUSE);
            }

            @Override
            public void onStop() {
                commands.accept(STOP);
            }

            @Override
            public void onCustomAction(String action, Bundle extras) {
                commands.accept(action);
            }
        });
    }

    /** Brings the session up to date, and returns the notification that goes with it. */
    Notification show(String title, String speaker, PlayerStatus status) {
        session.setMetadata(new MediaMetadata.Builder()
                .putString(MediaMetadata.METADATA_KEY_TITLE, title)
                .putString(MediaMetadata.METADATA_KEY_ARTIST, speaker)
                .build());
        session.setPlaybackState(playbackState(status));
        session.setActive(status.phase() != PlayerStatus.Phase.ENDED);
        Notification.Builder notification = new Notification.Builder(service, CHANNEL)
                .setSmallIcon(appearance.icon())
                .setContentTitle(title)
                .setContentText(speaker)
                .setVisibility(Notification.VISIBILITY_PUBLIC)
                .setDeleteIntent(command(STOP))
                .addAction(
                        status.isStopped()
                                ? button(android.R.drawable.ic_media_play, appearance.play(), PLAY)
                                : button(android.R.drawable.ic_media_pause, appearance.pause(), PAUSE))
                .addAction(button(STOP_ICON, appearance.stop(), STOP))
                .setStyle(new Notification.MediaStyle()
                        .setMediaSession(session.getSessionToken())
                        .setShowActionsInCompactView(0, 1));
        Intent launch = service.getPackageManager().getLaunchIntentForPackage(service.getPackageName());
        if (launch != null) {
            notification.setContentIntent(PendingIntent.getActivity(service, 0, launch, PendingIntent.FLAG_IMMUTABLE));
        }
        return notification.build();
    }

    void release() {
        session.release();
    }

    private PlaybackState playbackState(PlayerStatus status) {
        int state = switch (status.phase()) {
            case CONNECTING -> PlaybackState.STATE_BUFFERING;
            case PLAYING -> PlaybackState.STATE_PLAYING;
            case INTERRUPTED, PAUSED -> PlaybackState.STATE_PAUSED;
            case ENDED -> PlaybackState.STATE_STOPPED;
        };
        return new PlaybackState.Builder()
                .setState(state, PlaybackState.PLAYBACK_POSITION_UNKNOWN, 1)
                .setActions(PlaybackState.ACTION_PLAY
                        | PlaybackState.ACTION_PAUSE
                        | PlaybackState.ACTION_PLAY_PAUSE
                        | PlaybackState.ACTION_STOP)
                .addCustomAction(STOP, appearance.stop(), STOP_ICON) // Android 13 shows no button for ACTION_STOP
                .build();
    }

    private Notification.Action button(int icon, String label, String action) {
        return new Notification.Action.Builder(Icon.createWithResource("android", icon), label, command(action))
                .build();
    }

    private PendingIntent command(String action) {
        Intent intent = new Intent(service, service.getClass()).setAction(action);
        return PendingIntent.getService(service, 0, intent, PendingIntent.FLAG_IMMUTABLE);
    }
}
