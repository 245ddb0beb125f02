package com.stagecast.relay.acceptance;

import static com.stagecast.relay.acceptance.Cluster.stagecast;
import static org.junit.Assert.assertThrows;
import static org.robolectric.Shadows.shadowOf;

import android.Manifest;
import android.os.Build;
import com.stagecast.relay.android.PhoneMicrophone;
import com.stagecast.relay.player.MicrophoneEvents;
import org.junit.Test;
import org.robolectric.shadows.ShadowAudioRecord;

public class MicrophoneTest extends WithSampleApp {
    @Test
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
}
