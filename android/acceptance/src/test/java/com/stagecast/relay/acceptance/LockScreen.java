package com.stagecast.relay.acceptance;

import android.media.MediaMetadata;
import android.media.session.MediaSession;
import android.media.session.PlaybackState;
import org.robolectric.annotation.Implementation;
import org.robolectric.annotation.Implements;
import org.robolectric.shadows.ShadowMediaSession;

/** Keeps what a media session tells the system, which Robolectric would drop. */
@Implements(MediaSession.class)
public class LockScreen extends ShadowMediaSession {
    static MediaSession.Callback buttons;
    static PlaybackState playback;
    static MediaMetadata metadata;

    @Implementation
    protected void setCallback(MediaSession.Callback callback) {
        buttons = callback;
    }

    @Implementation
    protected void setPlaybackState(PlaybackState state) {
        playback = state;
    }

    @Implementation
    protected void setMetadata(MediaMetadata newest) {
        metadata = newest;
    }
}
