package com.stagecast.relay.acceptance;

import static org.junit.Assert.assertTrue;
import static org.robolectric.Shadows.shadowOf;

import android.app.Application;
import android.app.Notification;
import android.app.NotificationManager;
import android.content.ComponentName;
import android.content.Intent;
import android.media.AudioManager;
import android.net.ConnectivityManager;
import android.os.Looper;
import android.widget.TextView;
import com.example.stagecast.MainActivity;
import com.example.stagecast.ShowService;
import com.stagecast.relay.android.RoomService;
import java.io.IOException;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.robolectric.Robolectric;
import org.robolectric.RuntimeEnvironment;
import org.robolectric.android.controller.ActivityController;
import org.robolectric.android.controller.ServiceController;
import org.robolectric.shadows.ShadowNetwork;

/** The sample app, with the parts of its user and of Android's system played by the test. */
final class Phone {
    private static final long PATIENCE_NS = 60_000_000_000L;

    final Application app = RuntimeEnvironment.getApplication();
    final AudioManager audio = app.getSystemService(AudioManager.class);
    final ServiceController<ShowService> service =
            Robolectric.buildService(ShowService.class).create();
    final RoomService.Remote remote = (RoomService.Remote) service.get().onBind(new Intent());
    final ActivityController<MainActivity> screen;
    private int starts;

    Phone() throws IOException {
        shadowOf(app).setComponentNameAndServiceForBindService(new ComponentName(app, ShowService.class), remote);
        screen = Robolectric.buildActivity(MainActivity.class).setup();
        view("Relay URL").setText(Cluster.relayUrl());
    }

    /** Gives this process's network namespace an address on link 1 or 2, and takes the other link away. */
    static void useLink(int link) {
        Cluster.shell("""
                ip -batch - <<END
                address flush dev link%2$d
                link set link%2$d down
                link set link%1$d up
                address replace 10.%1$d.0.2/24 dev link%1$d
                route replace default via 10.%1$d.0.1
                END
                """.formatted(link, 3 - link));
    }

    void announceNetwork(int id) {
        networkCallbacks().forEach(callback -> callback.onAvailable(ShadowNetwork.newInstance(id)));
    }

    Set<ConnectivityManager.NetworkCallback> networkCallbacks() {
        return shadowOf(app.getSystemService(ConnectivityManager.class)).getNetworkCallbacks();
    }

    void listenWith(String token) {
        view("Token").setText(token);
        view("Listen").performClick();
        deliverIntents();
    }

    TextView view(String tag) {
        return screen.get().getWindow().getDecorView().findViewWithTag(tag);
    }

    Notification notification() {
        return shadowOf(app.getSystemService(NotificationManager.class))
                .getAllNotifications()
                .get(0);
    }

    void tapInNotification(String label) throws Exception {
        Stream.of(notification().actions)
                .filter(action -> label.contentEquals(action.title))
                .findFirst()
                .orElseThrow()
                .actionIntent
                .send();
        deliverIntents();
    }

    void changeFocus(int change) {
        shadowOf(audio).getLastAudioFocusRequest().listener.onAudioFocusChange(change);
    }

    void awaitText(String tag, String text) throws InterruptedException {
        await(text, () -> view(tag).getText().toString().strip().equals(text));
    }

    /** Until two seconds that are played from now on are the caster's words. */
    void awaitSpeech() throws Exception {
        Speech speech = new Speech();
        Loudspeaker.forget();
        await("the caster's words", () -> speech.sounds(Loudspeaker.heard()));
    }

    void await(String what, BooleanSupplier condition) throws InterruptedException {
        for (long startNs = System.nanoTime(); !condition.getAsBoolean(); Thread.sleep(20)) {
            assertTrue(
                    "waited in vain for " + what + ", and the screen says "
                            + view("listening").getText(),
                    System.nanoTime() - startNs < PATIENCE_NS);
            shadowOf(Looper.getMainLooper()).idle();
        }
    }

    void switchOff() throws InterruptedException {
        screen.close();
        service.destroy();
        await(
                "the library's threads to end",
                () -> Thread.getAllStackTraces().keySet().stream()
                        .noneMatch(thread -> thread.getName().startsWith("stagecast-")));
    }

    private void deliverIntents() {
        for (Intent intent; (intent = shadowOf(app).getNextStartedService()) != null; ) {
            if (intent.getAction() != null) { // Robolectric lists the screen's binding too
                service.get().onStartCommand(intent, 0, ++starts);
            }
        }
    }
}
