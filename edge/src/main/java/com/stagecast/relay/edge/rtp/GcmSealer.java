package com.stagecast.relay.edge.rtp;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.modes.gcm.GCMUtil;

/**
 * AES-GCM encryption that allocates nothing. The JDK's leaves a kilobyte of garbage for each packet, and collecting that
 * held up the fan-out. This joins the JDK's AES to Bouncy Castle's constant-time multiplication as NIST SP 800-38D says,
 * and a test compares it with the JDK's.
 */
final class GcmSealer {
    static final int NONCE_BYTES = 12;
    static final int TAG_BYTES = 16;

    private static final int BLOCK_BYTES = 16;
    private static final VarHandle LONG = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle INT = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    /** Shared by all keys, so that it stays in the cache. */
    private static final ThreadLocal<Scratch> SCRATCH = ThreadLocal.withInitial(Scratch::new);

    private final Cipher aes;
    private final long[] hashKey;

    private static final class Scratch {
        final long[] hash = new long[2];
        final byte[] lastBlock = new byte[BLOCK_BYTES];
        byte[] counters = new byte[0];
        byte[] stream = new byte[0];
    }

    @SuppressWarnings("InsecureCryptoUsage") // ECB is the bare block function, applied here to counters only.
    GcmSealer(SecretKeySpec key) throws GeneralSecurityException {
        aes = Cipher.getInstance("AES/ECB/NoPadding");
        aes.init(Cipher.ENCRYPT_MODE, key);
        hashKey = GCMUtil.asLongs(aes.doFinal(new byte[BLOCK_BYTES]));
    }

    /** Authenticates the first {@code headerBytes} of the packet, and writes the ciphertext and the tag after them. */
    void seal(byte[] nonce, byte[] packet, int headerBytes, byte[] plain) throws GeneralSecurityException {
        Scratch scratch = SCRATCH.get();
        byte[] stream = keyStream(scratch, nonce, 1 + Math.ceilDiv(plain.length, BLOCK_BYTES));
        int i = 0;
        for (; i + Long.BYTES <= plain.length; i += Long.BYTES) {
            LONG.set(packet, headerBytes + i, (long) LONG.get(plain, i) ^ (long) LONG.get(stream, BLOCK_BYTES + i));
        }
        for (; i < plain.length; i++) {
            packet[headerBytes + i] = (byte) (plain[i] ^ stream[BLOCK_BYTES + i]);
        }
        long[] hash = scratch.hash;
        Arrays.fill(hash, 0);
        absorb(scratch, packet, 0, headerBytes);
        absorb(scratch, packet, headerBytes, headerBytes + plain.length);
        absorb(hash, 8L * headerBytes, 8L * plain.length);
        LONG.set(packet, headerBytes + plain.length, hash[0] ^ (long) LONG.get(stream, 0));
        LONG.set(packet, headerBytes + plain.length + Long.BYTES, hash[1] ^ (long) LONG.get(stream, Long.BYTES));
    }

    /** The first block masks the tag, and the rest the text. */
    private byte[] keyStream(Scratch scratch, byte[] nonce, int blocks) throws GeneralSecurityException {
        int length = blocks * BLOCK_BYTES;
        if (scratch.stream.length < length) {
            scratch.counters = new byte[length];
            scratch.stream = new byte[length];
        }
        for (int block = 0; block < blocks; block++) {
            System.arraycopy(nonce, 0, scratch.counters, block * BLOCK_BYTES, NONCE_BYTES);
            INT.set(scratch.counters, block * BLOCK_BYTES + NONCE_BYTES, block + 1);
        }
        aes.update(scratch.counters, 0, length, scratch.stream, 0);
        return scratch.stream;
    }

    private void absorb(Scratch scratch, byte[] bytes, int from, int to) {
        int at = from;
        for (; at + BLOCK_BYTES <= to; at += BLOCK_BYTES) {
            absorb(scratch.hash, (long) LONG.get(bytes, at), (long) LONG.get(bytes, at + Long.BYTES));
        }
        if (at < to) {
            byte[] padded = scratch.lastBlock;
            Arrays.fill(padded, (byte) 0);
            System.arraycopy(bytes, at, padded, 0, to - at);
            absorb(scratch.hash, (long) LONG.get(padded, 0), (long) LONG.get(padded, Long.BYTES));
        }
    }

    private void absorb(long[] hash, long high, long low) {
        hash[0] ^= high;
        hash[1] ^= low;
        GCMUtil.multiply(hash, hashKey);
    }
}
