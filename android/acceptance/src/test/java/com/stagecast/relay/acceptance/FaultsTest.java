package com.stagecast.relay.acceptance;

import static com.stagecast.relay.acceptance.Cluster.stagecast;
import static org.junit.Assert.assertTrue;

import android.os.Build;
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

        hearThrough("a change of address", () -> {
            Phone.useLink(2);
            phone.announceNetwork(102);
        });
        String server = Cluster.serverOf(name).orElseThrow();
        hearThrough("a killed server", () -> Cluster.shell("kill -9 $(cat cluster/run/" + server + ".pid)"));

        phone.await("another seat", () -> !Cluster.serverOf(name).orElse(server).equals(server));
        Cluster.shell("nsenter --net=/proc/1/ns/net release/stagecast up >/dev/null");
    }

    private void hearThrough(String fault, Runnable cause) throws Exception {
        GapWatch watch = new GapWatch(() -> phone.remote.stats().playedNs());
        cause.run();
        phone.awaitSpeech();
        long gapMs = watch.stopAndGetMs();
        System.out.printf("%nAPI %d, %s: the longest gap was %d ms%n", Build.VERSION.SDK_INT, fault, gapMs);
        assertTrue(fault + " cost " + gapMs + " ms", gapMs < 500);
    }
}
