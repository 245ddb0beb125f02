package com.stagecast.relay.android;

/**
 * The icon and the words of a {@link RoomService}'s notification.
 *
 * @param icon the drawable resource for the status bar
 * @param channel the name of the notification's channel in Android's settings
 */
public record Appearance(int icon, String channel, String play, String pause, String stop) {
    public static final Appearance DEFAULT =
            new Appearance(android.R.drawable.ic_media_play, "Live audio", "Play", "Pause", "Stop");
}
