package com.stagecast.relay.acceptance;

import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertNotNull;
import static org.junit.Assert.assertTrue;
import static org.robolectric.Shadows.shadowOf;

import android.app.Notification;
import android.content.Intent;
import android.media.AudioManager;
import android.media.AudioTrack;
import android.media.MediaMetadata;
import android.media.session.PlaybackState;
import org.junit.Test;
import org.robolectric.annotation.Config;
import org.robolectric.shadows.ShadowPowerManager;

public class ServiceTest extends WithSampleApp {
    @Test
    @Config(sdk = {26, 35})
    public void theNotificationAndTheLockScreenShowTheRoomAndPauseResumeAndStopIt() throws Exception {
        listen();
        assertNotNull(shadowOf(phone.service.get()).getLastForegroundNotification());
        assertEquals("Live in final", phone.notification().extras.getString(Notification.EXTRA_TITLE));
        assertEquals("caster", phone.notification().extras.getString(Notification.EXTRA_TEXT));
        assertEquals("caster", LockScreen.metadata.getString(MediaMetadata.METADATA_KEY_ARTIST));
        assertEquals(PlaybackState.STATE_PLAYING, LockScreen.playback.getState());
        assertTrue(ShadowPowerManager.getLatestWakeLock().isHeld());

        LockScreen.buttons.onPause();
        awaitQuiet("PAUSED");
        assertNotNull(shadowOf(phone.audio).getLastAbandonedAudioFocusRequest());
        phone.tapInNotification("Play");
        phone.awaitSpeech();
        phone.tapInNotification("Stop");

        awaitQuiet("ENDED LEFT");
        assertTrue(shadowOf(phone.service.get()).isForegroundStopped());
        assertTrue(shadowOf(phone.service.get()).isStoppedBySelf());
    }

    @Test
    public void aPromptDucksTheSoundACallInterruptsItAndAnotherPlayerPausesIt() throws Exception {
        listen();

        phone.changeFocus(AudioManager.AUDIOFOCUS_LOSS_TRANSIENT_CAN_DUCK);
        phone.await("a low volume", () -> Loudspeaker.volume < 0.5);
        phone.changeFocus(AudioManager.AUDIOFOCUS_GAIN);
        phone.await("the full volume", () -> Loudspeaker.volume == 1);

        phone.changeFocus(AudioManager.AUDIOFOCUS_LOSS_TRANSIENT);
        awaitQuiet("INTERRUPTED");
        assertFalse(shadowOf(phone.service.get()).isForegroundStopped());
        phone.changeFocus(AudioManager.AUDIOFOCUS_GAIN);
        phone.awaitText("listening", "PLAYING caster");

        phone.changeFocus(AudioManager.AUDIOFOCUS_LOSS);
        phone.changeFocus(AudioManager.AUDIOFOCUS_GAIN);
        awaitQuiet("PAUSED");
    }

    @Test
    public void nothingSoundsUntilTheFocusIsGivenOrAfterHeadphonesArePulledOut() throws Exception {
        shadowOf(phone.audio).setNextFocusRequestResponse(AudioManager.AUDIOFOCUS_REQUEST_FAILED);
        phone.listenWith(fanToken);
        phone.awaitText("listening", "PAUSED");
        shadowOf(phone.audio).setNextFocusRequestResponse(AudioManager.AUDIOFOCUS_REQUEST_DELAYED);
        phone.listenWith(fanToken);
        awaitQuiet("INTERRUPTED");
        phone.changeFocus(AudioManager.AUDIOFOCUS_GAIN);
        phone.awaitText("listening", "PLAYING caster");

        phone.app.sendBroadcast(new Intent(AudioManager.ACTION_AUDIO_BECOMING_NOISY));

        awaitQuiet("PAUSED");
    }

    @Test
    public void aDeadTrackIsReplacedAndABrokenOneEndsTheService() throws Exception {
        listen();

        Loudspeaker.nextError.set(AudioTrack.ERROR_DEAD_OBJECT);
        phone.awaitSpeech();
        Loudspeaker.nextError.set(AudioTrack.ERROR_INVALID_OPERATION);

        awaitQuiet("ENDED FAILED");
        assertTrue(shadowOf(phone.service.get()).isForegroundStopped());
    }

    @Test
    public void aRestartedAppGetsInByItsSavedResumptionThoughItsTokenIsNoGood() throws Exception {
        listen();
        phone.switchOff();

        phone = new Phone();
        String unsigned = fanToken.substring(0, fanToken.lastIndexOf('.')) + ".unsigned";

        phone.await("the caster", () -> {
            String screen = phone.view("listening").getText().toString();
            if (screen.startsWith("ENDED")) { // at first, and if the servers were so slow that the token had its turn
                phone.listenWith(unsigned);
            }
            return screen.equals("PLAYING caster");
        });
    }
}
