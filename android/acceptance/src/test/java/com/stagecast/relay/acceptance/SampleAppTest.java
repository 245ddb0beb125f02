package com.stagecast.relay.acceptance;

import static com.stagecast.relay.acceptance.Cluster.stagecast;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;
import static org.junit.Assert.assertNotNull;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;
import static org.robolectric.Shadows.shadowOf;

import android.Manifest;
import android.app.Notification;
import android.content.Intent;
import android.media.AudioManager;
import android.media.AudioTrack;
import android.media.MediaMetadata;
import android.media.session.PlaybackState;
import android.os.Build;
import com.stagecast.relay.android.PhoneMicrophone;
import com.stagecast.relay.player.MicrophoneEvents;
import java.util.Set;
import org.junit.After;
import org.junit.Before;
import org.junit.Test;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.ConscryptMode;
import org.robolectric.shadows.ShadowAudioRecord;
import org.robolectric.shadows.ShadowPowerManager;

/** The sample app and the release's library, against a cluster of real processes. The longest stories run on Android 15 as well as 8. */
@RunWith(RobolectricTestRunner.class)
@Config(
        sdk = 26,
        manifest = Config.NONE,
        shadows = {Loudspeaker.class, LockScreen.class})
@ConscryptMode(ConscryptMode.Mode.OFF)
public class SampleAppTest {
    private static String fanToken;

    private Phone phone;

    @Before
    public void switchOn() throws Exception {
        Phone.useLink(1);
        System.setProperty("java.vm.name", "Dalvik"); // as on a phone
        fanToken = fanToken == null ? stagecast("token --room final --sub fan") : fanToken;
        phone = new Phone();
    }

    @After
    public void switchOff() throws Exception {
        phone.switchOff();
        assertEquals(Set.of(), phone.networkCallbacks());
        assertEquals(0, Loudspeaker.open.get());
    }

    @Test
    @Config(sdk = {26, 35})
    public void theCasterIsHeardInTheBackgroundThroughAKilledServerAndAChangeOfAddress() throws Exception {
        String name = "walker" + Build.VERSION.SDK_INT;
        phone.listenWith(stagecast("token --room final --sub " + name));
        phone.screen.pause().stop();
        phone.awaitSpeech();
        phone.await("a seat", () -> Cluster.serverOf(name).isPresent());
        phone.awaitSpeech();

        phone.await("its own report", () -> stagecast("room why final " + name).contains("android, by udp"));

        hearThrough("a change of address", () -> {
            Phone.useLink(2);
            phone.announceNetwork(102);
        });
        String server = Cluster.serverOf(name).orElseThrow();
        hearThrough("a killed server", () -> Cluster.shell("kill -9 $(cat cluster/run/" + server + ".pid)"));

        phone.await("another seat", () -> !Cluster.serverOf(name).orElse(server).equals(server));
        Cluster.shell("nsenter --net=/proc/1/ns/net release/stagecast up >/dev/null");
    }

    @Test
    @Config(sdk = {26, 35})
    public void theNotificationAndTheLockScreenShowTheRoomAndPauseResumeAndStopIt() throws Exception {
        listen();
        assertNotNull(shadowOf(phone.service.get()).getLastForegroundNotification());
        assertEquals("Live in final", phone.notification().extras.getString(Notification.EXTRA_TITLE));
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

    @Test
    @Config(sdk = {26, 35})
    public void theMicrophoneIsHeardInAnotherRoomUntilThatRoomEnds() throws Exception {
        String room = "studio" + Build.VERSION.SDK_INT;
        stagecast("room create " + room);
        stagecast("floor grant " + room + " host");
        String hostToken = stagecast("token --role speaker --sub host --room " + room);
        assertThrows(
                SecurityException.class,
                () -> PhoneMicrophone.start(phone.app, Cluster.relayUrl(), () -> hostToken, new MicrophoneEvents() {}));
        shadowOf(phone.app).grantPermissions(Manifest.permission.RECORD_AUDIO);
        Speech mouth = new Speech();
        ShadowAudioRecord.setSourceProvider(recorder -> mouth);
        listen();

        phone.view("Token").setText(hostToken);
        phone.view("Microphone").performClick();
        phone.awaitText("speaking", "On air");
        phone.listenWith(stagecast("token --sub fan --room " + room));
        phone.awaitText("listening", "PLAYING host");
        phone.awaitSpeech();
        stagecast("room end " + room);

        phone.awaitText("speaking", "ROOM_ENDED");
        awaitQuiet("ENDED ROOM_ENDED");
    }

    /** A starved core makes gaps too, so only a timed run judges their length. */
    private void hearThrough(String fault, Runnable cause) throws Exception {
        GapWatch watch = new GapWatch(() -> phone.remote.stats().playedNs());
        cause.run();
        phone.awaitSpeech();
        long gapMs = watch.stopAndGetMs();
        System.out.printf("%nAPI %d, %s: the longest gap was %d ms%n", Build.VERSION.SDK_INT, fault, gapMs);
        assertTrue(fault + " cost " + gapMs + " ms", gapMs < 500 || !Boolean.getBoolean("timed"));
    }

    private void listen() throws InterruptedException {
        phone.listenWith(fanToken);
        phone.awaitText("listening", "PLAYING caster");
    }

    private void awaitQuiet(String screen) throws InterruptedException {
        phone.awaitText("listening", screen);
        phone.await("the device to be given up", () -> Loudspeaker.open.get() == 0);
        assertFalse(ShadowPowerManager.getLatestWakeLock().isHeld());
    }
}
