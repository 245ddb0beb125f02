package com.stagecast.relay.protocol.secure;

import org.bouncycastle.crypto.engines.ChaChaEngine;
import org.bouncycastle.util.Pack;

/**
 * The ChaCha20 stream of RFC 8439 over Bouncy Castle's block function. The library's own stream makes garbage for each
 * nonce and goes byte by byte; a test compares the two. An instance serves one thread.
 */
public final class ChaCha20 {
    private static final int ROUNDS = 20;
    private static final int BLOCK_WORDS = 16;
    private static final int KEY_AT = 4;
    private static final int COUNTER_AT = 12;
    private static final int NONCE_AT = 14;

    /** It starts with "expand 32-byte k". */
    private final int[] state = {0x61707865, 0x3320646e, 0x79622d32, 0x6b206574, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0};

    private final int[] block = new int[BLOCK_WORDS];

    /** Goes to block 0 of the stream whose nonce is four zero bytes and then this number, big-endian. */
    public ChaCha20 start(byte[] key, long nonce) {
        if (key.length != Keys.BYTES) {
            throw new IllegalArgumentException("a key has " + Keys.BYTES + " bytes, not " + key.length);
        }
        Pack.littleEndianToInt(key, 0, state, KEY_AT, Keys.BYTES / Integer.BYTES);
        state[COUNTER_AT] = 0;
        state[NONCE_AT] = Integer.reverseBytes((int) (nonce >>> Integer.SIZE));
        state[NONCE_AT + 1] = Integer.reverseBytes((int) nonce);
        return this;
    }

    /** Encrypts or decrypts. Each call starts at the next whole block. */
    public void apply(byte[] from, int fromAt, int length, byte[] to, int toAt) {
        for (int done = 0; done < length; ) {
            ChaChaEngine.chachaCore(ROUNDS, state, block);
            state[COUNTER_AT]++;
            int words = Math.min(BLOCK_WORDS, (length - done) / Integer.BYTES);
            for (int i = 0; i < words; i++, done += Integer.BYTES) {
                Pack.intToLittleEndian(Pack.littleEndianToInt(from, fromAt + done) ^ block[i], to, toAt + done);
            }
            if (words < BLOCK_WORDS) {
                for (int rest = block[words]; done < length; done++, rest >>>= Byte.SIZE) {
                    to[toAt + done] = (byte) (from[fromAt + done] ^ rest);
                }
            }
        }
    }
}
