package com.stagecast.relay.player.sound;

/** An Opus library, at 48 kHz. On a JVM it is Concentus, and the C library uses libopus. */
public interface Opus {
    /** For one stream, which it gives as stereo. */
    Decoding newDecoding();

    /** For one stream of mono speech, with in-band FEC. */
    Encoding newEncoding(int bitRate, int expectedLossPercent, int complexity);

    /** A decoder's state. */
    interface Decoding {
        int NOT_OPUS = -1;

        /**
         * Decodes a packet, or its rough copy of the one before. With an empty packet it makes sound up.
         *
         * @return how many samples it has written, or {@link #NOT_OPUS}
         */
        int decode(byte[] packet, boolean copy, short[] into, int at, int mostSamples);

        void reset();
    }

    /** An encoder's state. */
    interface Encoding {
        /** The packet fits a frame. */
        byte[] encode(short[] sound);
    }
}
