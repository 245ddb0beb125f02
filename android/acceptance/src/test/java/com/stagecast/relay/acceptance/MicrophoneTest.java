package com.stagecast.relay.acceptance;

import static com.stagecast.relay.acceptance.Cluster.stagecast;
import static org.junit.Assert.assertThrows;
import static org.junit.Assert.assertTrue;
import static org.robolectric.Shadows.shadowOf;

import android.Manifest;
import android.media.AudioManager;
import android.media.AudioRecordingConfiguration;
import android.media.MediaRecorder;
import android.os.Build;
import com.stagecast.relay.android.PhoneMicrophone;
import com.stagecast.relay.player.MicrophoneEvents;
import java.util.List;
import org.junit.Test;
import org.robolectric.annotation.Config;
import org.robolectric.shadows.ShadowAudioManager;
import org.robolectric.shadows.ShadowAudioRecord;
import org.robolectric.util.ReflectionHelpers;

public class MicrophoneTest extends WithSampleApp {
    @Test
    public void theMicrophoneAndItsCaptionReachAnotherRoomUntilThatRoomEnds() throws Exception {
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
        phone.view("Delay in ms").setText("1000");
        phone.view("Set delay").performClick();
        long sentNs = System.nanoTime();
        phone.view("Your caption").setText("What a goal");
        phone.view("Send").performClick();
        phone.awaitText("caption", "What a goal");
        assertTrue("the caption waited out the delay", System.nanoTime() - sentNs > 1_000_000_000);
        stagecast("room end " + room);

        phone.awaitText("speaking", "ROOM_ENDED");
        awaitQuiet("ENDED ROOM_ENDED");
    }

    @Test
    @Config(sdk = 35)
    public void aMicrophoneThatACallSilencesEndsAndSaysSo() throws Exception {
        stagecast("room create silenced");
        stagecast("floor grant silenced host");
        shadowOf(phone.app).grantPermissions(Manifest.permission.RECORD_AUDIO);
        Speech mouth = new Speech();
        ShadowAudioRecord.setSourceProvider(recorder -> mouth);
        listen();
        phone.view("Token").setText(stagecast("token --role speaker --sub host --room silenced"));
        phone.view("Microphone").performClick();
        phone.awaitText("speaking", "On air");

        ShadowAudioManager audio = shadowOf(phone.app.getSystemService(AudioManager.class));
        AudioRecordingConfiguration own = audio.createActiveRecordingConfiguration(
                0, MediaRecorder.AudioSource.VOICE_COMMUNICATION, phone.app.getPackageName());
        ReflectionHelpers.setField(own, "mClientSilenced", true);
        audio.setActiveRecordingConfigurations(List.of(own), true);

        phone.awaitText("speaking", "UNAVAILABLE");
    }
}
