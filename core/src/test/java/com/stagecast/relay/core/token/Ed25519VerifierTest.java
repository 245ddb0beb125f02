package com.stagecast.relay.core.token;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.HexFormat;
import java.util.Random;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.bouncycastle.util.Arrays;
import org.bouncycastle.util.BigIntegers;
import org.junit.jupiter.api.Test;

/** A verifier that has made its table, against signatures that a library has made. */
class Ed25519VerifierTest {
    private final Random random = new Random(1);
    private final byte[] secret = new byte[32];
    private final byte[] key = new byte[32];

    /** A key's 2,000 signatures use each entry of its table about fifteen times. */
    @Test
    void acceptsEverySignatureOfItsKeyAndNoneOfAnother() {
        Ed25519Verifier former = newKey();
        for (int keys = 0; keys < 6; keys++) {
            Ed25519Verifier verifier = newKey();
            for (int i = 0; i < 2000; i++) {
                byte[] message = bytes(random.nextInt(400));
                byte[] signature = sign(message);

                assertThat(verifier.verify(message, signature)).isTrue();
                assertThat(former.verify(message, signature)).isFalse();
            }
            former = verifier;
        }
    }

    @Test
    void refusesASignatureOrAMessageWithAnyBitChanged() {
        Ed25519Verifier verifier = newKey();
        for (int i = 0; i < 4; i++) {
            byte[] message = bytes(64);
            byte[] signature = sign(message);
            for (int bit = 0; bit < 512; bit++) {
                assertThat(verifier.verify(message, flipped(signature, bit))).isFalse();
                assertThat(verifier.verify(flipped(message, bit), signature)).isFalse();
            }
        }
    }

    @Test
    void refusesAScalarThatIsNotReduced() {
        Ed25519Verifier verifier = newKey();
        byte[] message = bytes(100);
        byte[] signature = sign(message);
        BigInteger order = new BigInteger("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16);
        BigInteger s = new BigInteger(1, Arrays.reverse(Arrays.copyOfRange(signature, 32, 64)));

        for (int times = 0; times < 15; times++) {
            byte[] alike = BigIntegers.asUnsignedByteArray(32, s.add(order.multiply(BigInteger.valueOf(times))));
            byte[] changed = Arrays.concatenate(Arrays.copyOf(signature, 32), Arrays.reverse(alike));
            assertThat(verifier.verify(message, changed)).isEqualTo(times == 0);
        }
    }

    @Test
    void refusesSignaturesThatNeedNoSecretOrHaveAnotherLength() {
        Ed25519Verifier verifier = newKey();
        byte[] message = bytes(100);
        byte[] neutral = Arrays.copyOf(new byte[] {1}, 32);
        byte[] generator = HexFormat.of().parseHex("58" + "66".repeat(31));

        for (byte[] r : new byte[][] {new byte[32], neutral, generator, key}) {
            assertThat(verifier.verify(message, Arrays.concatenate(r, new byte[32])))
                    .isFalse();
            assertThat(verifier.verify(message, Arrays.concatenate(r, neutral))).isFalse();
        }
        for (int length : new int[] {0, 32, 63, 65}) {
            assertThat(verifier.verify(message, Arrays.copyOf(sign(message), length)))
                    .isFalse();
        }
    }

    private Ed25519Verifier newKey() {
        random.nextBytes(secret);
        Ed25519.generatePublicKey(secret, 0, key, 0);
        Ed25519Verifier verifier = new Ed25519Verifier(key.clone());
        byte[] signature = sign(new byte[0]);
        for (int i = 0; i < Ed25519Verifier.CHECKS_WITHOUT_TABLE; i++) {
            assertThat(verifier.verify(new byte[0], signature)).isTrue();
        }
        return verifier;
    }

    private byte[] sign(byte[] message) {
        byte[] signature = new byte[64];
        Ed25519.sign(secret, 0, key, 0, message, 0, message.length, signature, 0);
        return signature;
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    private static byte[] flipped(byte[] bytes, int bit) {
        byte[] copy = bytes.clone();
        copy[bit / 8] ^= (byte) (1 << (bit % 8));
        return copy;
    }
}
