package com.stagecast.relay.bench.peer;

import java.util.Arrays;
import org.bouncycastle.crypto.BlockCipher;
import org.bouncycastle.crypto.engines.AESEngine;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.util.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Mumble 1.3's datagrams, under OCB2-AES128. That mode is broken, so libraries lack it; it is here only to be a client
 * in a benchmark, and takes datagrams in order only.
 *
 * <pre>the nonce's lowest byte | 3 bytes of the tag | text</pre>
 */
final class MumbleCipher {
    private static final int BLOCK = 16;
    private static final int HEAD = 4;

    private final BlockCipher forward = AESEngine.newInstance();
    private final BlockCipher backward = AESEngine.newInstance();
    private final byte[] sendNonce;
    private final byte[] receiveNonce;

    MumbleCipher(byte[] key, byte[] sendNonce, byte[] receiveNonce) {
        forward.init(true, new KeyParameter(key));
        backward.init(false, new KeyParameter(key));
        this.sendNonce = sendNonce;
        this.receiveNonce = receiveNonce;
    }

    byte[] seal(byte[] plain) {
        count(sendNonce);
        byte[] datagram = new byte[HEAD + plain.length];
        datagram[0] = sendNonce[0];
        System.arraycopy(plain, 0, datagram, HEAD, plain.length);
        System.arraycopy(transform(true, sendNonce, datagram), 0, datagram, 1, HEAD - 1);
        return datagram;
    }

    /** Null if its tag is wrong. */
    byte @Nullable [] open(byte[] datagram) {
        if (datagram.length <= HEAD) {
            return null;
        }
        do {
            count(receiveNonce);
        } while (receiveNonce[0] != datagram[0]);
        byte[] tag = transform(false, receiveNonce, datagram);
        return Arrays.equals(tag, 0, HEAD - 1, datagram, 1, HEAD)
                ? Arrays.copyOfRange(datagram, HEAD, datagram.length)
                : null;
    }

    /** Encrypts or decrypts the text in place, and returns its tag. */
    private byte[] transform(boolean seals, byte[] nonce, byte[] datagram) {
        byte[] offset = encrypted(nonce);
        byte[] checksum = new byte[BLOCK];
        int at = HEAD;
        for (; datagram.length - at > BLOCK; at += BLOCK) {
            offset = doubled(offset);
            byte[] in = Arrays.copyOfRange(datagram, at, at + BLOCK);
            byte[] out = xor(in, offset);
            (seals ? forward : backward).processBlock(out, 0, out, 0);
            out = xor(out, offset);
            System.arraycopy(out, 0, datagram, at, BLOCK);
            checksum = xor(checksum, seals ? in : out);
        }
        int rest = datagram.length - at;
        offset = doubled(offset);
        byte[] bits = new byte[BLOCK];
        bits[BLOCK - 1] = (byte) (Byte.SIZE * rest);
        byte[] pad = encrypted(xor(bits, offset));
        byte[] last = pad.clone();
        for (int i = 0; i < rest; i++) {
            byte in = datagram[at + i];
            datagram[at + i] = (byte) (in ^ pad[i]);
            last[i] = seals ? in : datagram[at + i];
        }
        return encrypted(xor(xor(checksum, last), xor(offset, doubled(offset))));
    }

    private byte[] encrypted(byte[] block) {
        byte[] out = new byte[BLOCK];
        forward.processBlock(block, 0, out, 0);
        return out;
    }

    private static byte[] xor(byte[] one, byte[] other) {
        byte[] out = new byte[BLOCK];
        Bytes.xor(BLOCK, one, other, out);
        return out;
    }

    /** Times two, in GF(2^128). */
    private static byte[] doubled(byte[] block) {
        byte[] out = new byte[BLOCK];
        for (int i = 0; i < BLOCK - 1; i++) {
            out[i] = (byte) (block[i] << 1 | (block[i + 1] & 0xff) >>> 7);
        }
        out[BLOCK - 1] = (byte) (block[BLOCK - 1] << 1 ^ (block[0] < 0 ? 0x87 : 0));
        return out;
    }

    private static void count(byte[] nonce) {
        int i = 0;
        while (i < BLOCK && ++nonce[i] == 0) {
            i++;
        }
    }
}
