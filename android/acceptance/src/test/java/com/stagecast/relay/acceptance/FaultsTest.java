package com.stagecast.relay.acceptance;

import static com.stagecast.relay.acceptance.Cluster.stagecast;
import static org.junit.Assert.assertTrue;

import android.os.Build;
import com.stagecast.relay.testing.Window;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.Test;
import org.robolectric.annotation.Config;

public class FaultsTest extends WithSampleApp {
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

        AtomicInteger changes = new AtomicInteger();
        assertShortGap(
                "a change of address",
                window -> gapMsThrough(window, () -> {
                    Phone.useLink(1 + changes.incrementAndGet() % 2);
                    phone.announceNetwork(101 + changes.get());
                }));

        assertShortGap("a killed server", window -> {
            if (window.isRepeat()) {
                stagecast("cluster check --cell cell-1 --before cell.json --for-s 2 --within-s 90");
                phone.awaitSpeech();
            }
            String server = Cluster.serverOf(name).orElseThrow();
            long gapMs = gapMsThrough(window, () -> Cluster.shell("kill -9 $(cat cluster/run/" + server + ".pid)"));
            phone.await(
                    "another seat", () -> !Cluster.serverOf(name).orElse(server).equals(server));
            Cluster.shell("nsenter --net=/proc/1/ns/net release/stagecast up >/dev/null");
            return gapMs;
        });
    }

    private static void assertShortGap(String fault, Window.Trial<Long> trial) throws Exception {
        long gapMs = Window.measure(fault, trial);
        System.out.printf("%nAPI %d, %s: the longest gap was %d ms%n", Build.VERSION.SDK_INT, fault, gapMs);
        assertTrue(fault + " cost " + gapMs + " ms", gapMs < 500);
    }

    private long gapMsThrough(Window window, Runnable fault) throws Exception {
        window.open();
        GapWatch watch = new GapWatch(() -> phone.remote.stats().playedNs());
        fault.run();
        phone.awaitSpeech();
        long gapMs = watch.stopAndGetMs();
        window.close();
        return gapMs;
    }
}
