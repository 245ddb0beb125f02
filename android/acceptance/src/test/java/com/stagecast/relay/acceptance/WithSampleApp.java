package com.stagecast.relay.acceptance;

import static com.stagecast.relay.acceptance.Cluster.stagecast;
import static org.junit.Assert.assertEquals;
import static org.junit.Assert.assertFalse;

import java.util.Set;
import org.junit.After;
import org.junit.Before;
import org.junit.runner.RunWith;
import org.robolectric.RobolectricTestRunner;
import org.robolectric.annotation.Config;
import org.robolectric.annotation.ConscryptMode;
import org.robolectric.shadows.ShadowPowerManager;

/** The sample app and the release's library, against a cluster of real processes. Some tests run on Android 15 as well as 8. */
@RunWith(RobolectricTestRunner.class)
@Config(
        sdk = 26,
        manifest = Config.NONE,
        shadows = {Loudspeaker.class, LockScreen.class})
@ConscryptMode(ConscryptMode.Mode.OFF)
public abstract class WithSampleApp {
    static String fanToken;

    Phone phone;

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

    void listen() throws InterruptedException {
        phone.listenWith(fanToken);
        phone.awaitText("listening", "PLAYING caster");
    }

    void awaitQuiet(String screen) throws InterruptedException {
        phone.awaitText("listening", screen);
        phone.await("the device to be given up", () -> Loudspeaker.open.get() == 0);
        assertFalse(ShadowPowerManager.getLatestWakeLock().isHeld());
    }
}
