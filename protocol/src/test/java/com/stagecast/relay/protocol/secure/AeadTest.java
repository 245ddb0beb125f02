package com.stagecast.relay.protocol.secure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.engines.ChaCha7539Engine;
import org.bouncycastle.crypto.params.KeyParameter;
import org.bouncycastle.crypto.params.ParametersWithIV;
import org.junit.jupiter.api.Test;

class AeadTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final byte[] SUNSCREEN = ("Ladies and Gentlemen of the class of '99: If I could offer you only one"
                    + " tip for the future, sunscreen would be it.")
            .getBytes(UTF_8);

    private final Random random = new Random(1);

    @Test
    void theStreamIsThatOfRfc8439Section242() {
        byte[] key = HEX.parseHex("000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f");
        byte[] text = new Writer().padTo(64).raw(SUNSCREEN).toBytes(); // the example starts at block 1

        new ChaCha20().start(key, 0x4aL << 32).apply(text, 0, text.length, text, 0);

        assertThat(HEX.formatHex(text, 64, text.length))
                .isEqualTo("6e2e359a2568f98041ba0728dd0d6981e97e7aec1d4360c20a27afccfd9fae0b"
                        + "f91b65c5524733ab8f593dabcd62b3571639d624e65152ab8f530c359f0861d8"
                        + "07ca0dbf500d6a6156a38e088a22b65e52bc514d16ccf806818ce91ab7793736"
                        + "5af90bbf74a35be6b40b8eedf2785e42874d");
    }

    @Test
    void sealsAsRfc8439AppendixA5Does() {
        byte[] key = HEX.parseHex("1c9240a5eb55d38af333888604f6b5f0473917c1402b80099dca5cbc207075c0");
        byte[] plain = ("Internet-Drafts are draft documents valid for a maximum of six months and may be updated,"
                        + " replaced, or obsoleted by other documents at any time. It is inappropriate to use"
                        + " Internet-Drafts as reference material or to cite them other than as"
                        + " /“work in progress./”")
                .getBytes(UTF_8);
        Writer sealed = new Writer().raw(HEX.parseHex("f33388860000000000004e91"));

        Aead.seal(key, 0x0102030405060708L, sealed, plain, plain.length);

        assertThat(HEX.formatHex(sealed.toBytes()))
                .startsWith("f33388860000000000004e91" + "64a0861575861af460f062c79be643bd")
                .endsWith("eead9d67890cbb22392336fea1851f38");
    }

    @Test
    void theStreamIsTheLibrarysAtEveryLengthAndOffset() {
        ChaCha20 ours = new ChaCha20();
        for (int length = 0; length <= 1300; length++) {
            byte[] key = Keys.random(random, Keys.BYTES);
            long nonce = random.nextLong();
            byte[] text = Keys.random(random, length + 7);
            byte[] expected = new byte[text.length];
            byte[] actual = new byte[text.length];
            ChaCha7539Engine library = new ChaCha7539Engine();
            library.init(true, new ParametersWithIV(new KeyParameter(key), nonce(nonce)));
            library.processBytes(text, length % 7, length, expected, length % 5);

            ours.start(key, nonce).apply(text, length % 7, length, actual, length % 5);

            assertThat(actual).isEqualTo(expected);
        }
    }

    @Test
    void sealsAsTheJdkDoesAndOpensThatAtEveryLength() throws GeneralSecurityException {
        for (int length = 0; length <= 1300; length++) {
            byte[] key = Keys.random(random, Keys.BYTES);
            long counter = random.nextLong();
            byte[] head = Keys.random(random, random.nextInt(70));
            byte[] plain = Keys.random(random, length);
            Cipher jdk = Cipher.getInstance("ChaCha20-Poly1305");
            jdk.init(Cipher.ENCRYPT_MODE, new SecretKeySpec(key, "ChaCha20"), new IvParameterSpec(nonce(counter)));
            jdk.updateAAD(head);
            byte[] expected = new Writer().raw(head).raw(jdk.doFinal(plain)).toBytes();
            Writer sealed = new Writer().raw(head);
            Writer opened = new Writer();

            Aead.seal(key, counter, sealed, plain, length);

            assertThat(sealed.toBytes()).isEqualTo(expected);
            assertThat(Aead.open(key, counter, past(head.length, expected), opened))
                    .isTrue();
            assertThat(opened.toBytes()).isEqualTo(plain);
        }
    }

    @Test
    void anyChangedBitOrCutIsRefusedBeforeAnythingIsDecrypted() {
        byte[] key = Keys.random(random, Keys.BYTES);
        Writer out = new Writer().u64(7);
        Aead.seal(key, 1, out, SUNSCREEN, SUNSCREEN.length);
        Writer opened = new Writer();

        for (int bit = 0; bit < out.length() * Byte.SIZE; bit++) {
            byte[] changed = out.toBytes();
            changed[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThat(Aead.open(key, 1, past(Long.BYTES, changed), opened)).isFalse();
        }
        for (int length = Long.BYTES; length < out.length(); length++) {
            assertThat(Aead.open(key, 1, past(Long.BYTES, Arrays.copyOf(out.array(), length)), opened))
                    .isFalse();
        }
        assertThat(Aead.open(key, 2, past(Long.BYTES, out.toBytes()), opened)).isFalse();
        assertThat(opened.array()).containsOnly(0);
    }

    private static Reader past(int headLength, byte[] message) {
        Reader in = new Reader(message);
        in.skip(headLength);
        return in;
    }

    private static byte[] nonce(long number) {
        return ByteBuffer.allocate(12).putLong(4, number).array();
    }
}
