package com.stagecast.relay.mixer;

import com.stagecast.relay.player.sound.Encoder;
import com.stagecast.relay.protocol.speak.Cast;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A stage of four made-up voices that all talk at once, with no network and no clock. It warms a process up. */
public final class TrialStage {
    public static final int VOICES = 4;

    private static final int PACKETS = 50;

    private final Mix mix = new Mix();
    private final List<byte[]> packets = speech(PACKETS);
    private long blocks;

    /** This many of the voices get a mix of the others. */
    public TrialStage(int hearing) {
        mix.setVoices(IntStream.rangeClosed(1, VOICES)
                .mapToObj(id -> new Cast.Voice(id, "voice-" + id, 0, id <= hearing, 0))
                .toList());
    }

    /** Packets of a buzz that changes its pitch and level as a voice does. */
    public static List<byte[]> speech(int count) {
        Encoder encoder = new Encoder(LibOpus.CODEC);
        short[] block = Encoder.newBlock();
        List<byte[]> packets = new ArrayList<>();
        double phase = 0;
        while (packets.size() < count) {
            double swing = Math.sin(packets.size() / 2.0);
            for (int i = 0; i < block.length; i++) {
                phase = (phase + (150 + 40 * swing) / 48_000) % 1;
                block[i] = (short) ((phase - 0.5) * (12_000 + 10_000 * swing));
            }
            packets.add(encoder.encode(block));
        }
        return packets;
    }

    public void run(int count) {
        for (int i = 0; i < count; i++) {
            long nowNs = Timing.SECOND + ++blocks * Mix.BLOCK_NS;
            for (int id = 1; id <= VOICES; id++) {
                byte[] packet = packets.get((int) ((blocks + 11L * id) % PACKETS));
                mix.offer(
                        id,
                        new Frame(1, blocks, false, nowNs / 1000, Encoder.PACKET_US, nowNs, Lane.A, 1, packet),
                        nowNs);
            }
            mix.next(1, nowNs);
        }
    }
}
