package com.stagecast.relay.system.network;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.player.AudioInput;
import com.stagecast.relay.player.AudioOutput;
import com.stagecast.relay.player.Microphone;
import com.stagecast.relay.player.MicrophoneEvents;
import com.stagecast.relay.player.Player;
import com.stagecast.relay.player.PlayerEvents;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.server.ClusterDir;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * An app that whistles into a room and plays it. Each line is a command that changes the network, or is empty. It is answered, after
 * three seconds of the note, with the milliseconds of the longest silence.
 */
final class PlayerSide {
    private static final Semaphore LOUD_BLOCKS = new Semaphore(0);
    private static final AtomicInteger LONGEST_SILENCE_MS = new AtomicInteger();

    private PlayerSide() {}

    public static void main(String[] args) throws Exception {
        PhoneSide.trustClusterIn(args[0]);
        ClusterDir dir = new ClusterDir(Path.of(args[0]));
        long nowMs = System.currentTimeMillis();
        String fan = dir.minter().mint(new Claims("fan", "final", Claims.Access.LISTENER, nowMs, nowMs + 600_000));
        try (Microphone microphone =
                        Microphone.start(dir.relayUrl(), () -> args[1], Device::new, new MicrophoneEvents() {});
                Player player = Player.start(dir.relayUrl(), () -> fan, Device::new, new PlayerEvents() {})) {
            BufferedReader in = new BufferedReader(new InputStreamReader(System.in, UTF_8));
            for (String change = in.readLine(); change != null; change = in.readLine()) {
                LONGEST_SILENCE_MS.set(0);
                if (!change.isEmpty()) {
                    if (new ProcessBuilder("sh", "-ec", change).start().waitFor() != 0) {
                        throw new IllegalStateException(change + " failed");
                    }
                    microphone.networkChanged();
                    player.networkChanged();
                }
                LOUD_BLOCKS.drainPermits();
                boolean hears = LOUD_BLOCKS.tryAcquire(300, 30, TimeUnit.SECONDS);
                System.out.println(hears ? LONGEST_SILENCE_MS : "deaf");
            }
        }
    }

    private static final class Device implements AudioInput, AudioOutput {
        private long dueNs = System.nanoTime();
        private int silentMs;

        @Override
        public void read(short[] block) {
            await(20);
            for (int i = 0; i < block.length; i++) {
                block[i] = (short) (10_000 * Math.sin(2 * Math.PI * 500 * i / 48_000));
            }
        }

        @Override
        public void write(short[] block) {
            if (IntStream.range(0, block.length).anyMatch(i -> block[i] > 7000)) {
                silentMs = 0;
                LOUD_BLOCKS.release();
            } else {
                silentMs += 10;
                LONGEST_SILENCE_MS.accumulateAndGet(silentMs, Math::max);
            }
            await(10);
        }

        @Override
        public void close() {}

        private void await(int ms) {
            dueNs += ms * Timing.MS;
            LockSupport.parkNanos(dueNs - System.nanoTime());
        }
    }
}
