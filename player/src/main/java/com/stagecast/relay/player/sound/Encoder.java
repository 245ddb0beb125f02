package com.stagecast.relay.player.sound;

/** Turns a microphone's mono blocks into Opus packets that each carry a rough copy of the one before. One thread at a time may use it. */
public final class Encoder {
    public static final int PACKET_US = 20_000;
    public static final long PACKET_NS = PACKET_US * 1000L;

    private static final int BLOCK = Pcm.samplesIn(PACKET_NS);
    private static final int BIT_RATE = 32_000;

    /** What Opus spends on the copy goes by this. At 5 or less, libopus makes no copy at this bit rate. */
    private static final int EXPECTED_LOSS_PERCENT = 6;

    private static final int COMPLEXITY_FOR_PHONES = 5;

    private final Opus.Encoding opus;

    public Encoder() {
        this(new Concentus());
    }

    public Encoder(Opus library) {
        opus = library.newEncoding(BIT_RATE, EXPECTED_LOSS_PERCENT, COMPLEXITY_FOR_PHONES);
    }

    public static short[] newBlock() {
        return new short[BLOCK];
    }

    public static byte[] silence() {
        return new byte[] {(byte) 0xf8, (byte) 0xff, (byte) 0xfe};
    }

    public byte[] encode(short[] block) {
        return opus.encode(block);
    }
}
