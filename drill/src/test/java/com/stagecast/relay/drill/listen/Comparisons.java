package com.stagecast.relay.drill.listen;

import com.stagecast.relay.protocol.listen.AudioCipher;
import com.stagecast.relay.protocol.listen.Variant;
import com.stagecast.relay.protocol.secure.Aead;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Prints the journal's tables. Run it by name. */
class Comparisons {
    @Test
    void hold() {
        for (long hold : new long[] {0, 40, 120, 200}) {
            for (boolean slowLane : new boolean[] {true, false}) {
                Variant.holdMs = hold;
                Show show = new Show(1, 1, 1);
                show.seat(2, 20);
                show.nodes(Role.BRIDGE, Lane.B)
                        .forEach(b -> show.impose(b, slowLane ? Show.delayed(100) : Show.lossy(1)));
                show.nodes(Role.BRIDGE, Lane.A).forEach(b -> show.impose(b, Show.lossy(0.05)));
                show.run(20_000);
                print("hold " + hold + (slowLane ? " slow lane" : " dead lane"), show, 20);
            }
        }
        Variant.holdMs = 120;
    }

    @Test
    void switching() {
        for (String way : List.of("listener", "standby", "two feeds")) {
            for (int rtt : new int[] {20, 200}) {
                for (boolean mute : new boolean[] {false, true}) {
                    Variant.twoFeeds = way.equals("two feeds");
                    Variant.standbyTakesOver = way.equals("standby");
                    Show show = new Show(1, 2, 2);
                    List<Phone> crowd = show.seat(6, rtt);
                    show.run(2000);
                    long steady = crowd.getFirst().receivedAudio / 2;
                    if (mute) {
                        show.impose(show.serverOf(crowd.getFirst()), Show.MUTE);
                    } else {
                        show.kill(show.serverOf(crowd.getFirst()));
                    }
                    show.run(3000);
                    print("switch " + way + " rtt " + rtt + (mute ? " mute" : " kill") + " steady " + steady, show, 5);
                }
            }
        }
        Variant.twoFeeds = false;
        Variant.standbyTakesOver = false;
    }

    @Test
    void repair() {
        for (String way : List.of("none", "resend", "repeat", "both")) {
            for (int rtt : new int[] {40, 200}) {
                Variant.resends = way.equals("resend") || way.equals("both");
                Variant.alwaysRepeats = way.equals("repeat");
                Variant.neverRepeats = way.equals("none") || way.equals("resend");
                Show show = new Show(1, 1, 3);
                for (Phone phone : show.seat(10, rtt)) {
                    phone.loss = 0.05;
                    phone.burstPackets = 3;
                }
                show.run(30_000);
                print("repair " + way + " rtt " + rtt, show, 30);
            }
        }
        Variant.resends = true;
        Variant.alwaysRepeats = false;
        Variant.neverRepeats = false;
    }

    @Test
    void bundling() {
        for (int frames = 1; frames <= 3; frames++) {
            Variant.frames = frames;
            long worstGapMs = 0;
            for (int offsetMs = 0; offsetMs < 60; offsetMs += 15) {
                Show show = new Show(1, 2, 4);
                List<Phone> crowd = show.seat(4, 20);
                show.run(3000 + offsetMs);
                if (offsetMs == 0) {
                    print("bundle " + frames, show, 3);
                }
                show.kill(show.serverOf(crowd.getFirst()));
                show.run(1000);
                worstGapMs = Math.max(worstGapMs, show.worstGapMs());
            }
            System.out.println("ROW bundle " + frames + " failover gap " + worstGapMs);
        }
        Variant.frames = 0;
    }

    @Test
    void encryption() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        AudioCipher cipher = new AudioCipher();
        byte[] key = new byte[32];
        Writer out = new Writer();
        int copies = 128 * 1000;
        for (int round = 0; round < 12; round++) {
            Writer body = new Writer().padTo(round % 2 == 0 ? 115 : 325);
            long t0 = threads.getCurrentThreadCpuTime();
            long a0 = threads.getCurrentThreadAllocatedBytes();
            for (int i = 0; i < copies; i++) {
                if (i % 128 == 0) {
                    cipher.seal(key, i, body);
                }
                cipher.copyFor(i, i, i);
            }
            long t1 = threads.getCurrentThreadCpuTime();
            long a1 = threads.getCurrentThreadAllocatedBytes();
            for (int i = 0; i < copies; i++) {
                Aead.seal(key, i, out.clear().u8(5).u64(i).u64(i), body.array(), body.length());
            }
            if (round >= 6) {
                System.out.printf(
                        "ROW crypt %d bytes: once %d ns %d B, each %d ns %d B%n",
                        body.length(),
                        (t1 - t0) / copies,
                        (a1 - a0) / copies,
                        (threads.getCurrentThreadCpuTime() - t1) / copies,
                        (threads.getCurrentThreadAllocatedBytes() - a1) / copies);
            }
        }
    }

    private static void print(String name, Show show, int seconds) {
        double all = (double) show.phones.size() * seconds;
        long played = show.phones.stream().mapToLong(p -> p.played).sum();
        long missed = show.phones.stream().mapToLong(p -> p.missed).sum();
        System.out.printf(
                "ROW %s: played %.2f%% mostMissed %d gap %d age %d down/s %.1f up/s %.1f kB/s %.1f%n",
                name,
                100.0 * (double) played / (double) Math.max(1, played + missed),
                show.mostMissed(),
                show.worstGapMs(),
                show.phones.stream().mapToLong(p -> p.worstAgeNs).max().orElseThrow() / 1_000_000,
                (double) show.phones.stream().mapToLong(p -> p.received).sum() / all,
                (double) show.phones.stream().mapToLong(p -> p.sent).sum() / all,
                (double) show.phones.stream().mapToLong(p -> p.receivedBytes).sum() / all / 1000);
    }
}
