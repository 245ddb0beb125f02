package com.stagecast.relay.player.sound;

import com.stagecast.relay.protocol.wire.Frame;
import io.github.jaredmdobson.concentus.OpusApplication;
import io.github.jaredmdobson.concentus.OpusEncoder;
import io.github.jaredmdobson.concentus.OpusException;
import io.github.jaredmdobson.concentus.OpusSignal;
import java.util.Arrays;

/** Turns a microphone's mono blocks into Opus packets that each carry a rough copy of the one before. One thread at a time may use it. */
public final class Encoder {
    public static final int PACKET_US = 20_000;

    private static final int BLOCK = Pcm.samplesIn(PACKET_US * 1000L);
    private static final int BIT_RATE = 32_000;

    /** What Opus spends on the copy goes by this. */
    private static final int EXPECTED_LOSS_PERCENT = 5;

    private static final int COMPLEXITY_FOR_PHONES = 5;

    private final OpusEncoder opus;
    private final DeviceClock clock = new DeviceClock();
    private final byte[] packet = new byte[Frame.MAX_PAYLOAD_BYTES];

    public Encoder() {
        try {
            opus = new OpusEncoder(Pcm.RATE, 1, OpusApplication.OPUS_APPLICATION_VOIP);
        } catch (OpusException e) {
            throw new IllegalStateException(e);
        }
        opus.setBitrate(BIT_RATE);
        opus.setSignalType(OpusSignal.OPUS_SIGNAL_VOICE);
        opus.setUseInbandFEC(true);
        opus.setPacketLossPercent(EXPECTED_LOSS_PERCENT);
        opus.setComplexity(COMPLEXITY_FOR_PHONES);
    }

    public static short[] newBlock() {
        return new short[BLOCK];
    }

    /** When the block that was read just now was complete. Call it for every block, sent or not. */
    public long captureNs(long nowNs) {
        return clock.startOf(BLOCK, nowNs);
    }

    public byte[] encode(short[] block) {
        try {
            return Arrays.copyOf(packet, opus.encode(block, 0, BLOCK, packet, 0, packet.length));
        } catch (OpusException e) {
            throw new IllegalStateException(e);
        }
    }
}
