package com.stagecast.relay.edge.rtp;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class GcmSealerTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final String KEY = "feffe9928665731c6d6a8f9467308308";
    private static final String NONCE = "cafebabefacedbaddecaf888";
    private static final String PLAIN = "d9313225f88406e5a55909c5aff5269a86a7a9531534f7da2e4c303d8a318a72"
            + "1c3c0c95956809532fcf0e2449a6b525b16aedf5aa0de657ba637b39";
    private static final String CIPHERTEXT = "42831ec2217774244b7221b784d0d49ce3aa212f2c02a4e035c17e2329aca12e"
            + "21d514b25466931c7d8f6a5aac84aa051ba30b396a0aac973d58e091";

    /** McGrew and Viega, "The Galois/Counter Mode of Operation", appendix B: all with AES-128 and a 96-bit nonce. */
    @Test
    void sealsTestCases1To4OfTheSpecification() throws GeneralSecurityException {
        String zeros = "00".repeat(16);
        String header = "feedfacedeadbeeffeedfacedeadbeefabaddad2";

        assertThat(seal(zeros, "00".repeat(12), "", "")).isEqualTo("58e2fccefa7e3061367f1d57a4e7455a");
        assertThat(seal(zeros, "00".repeat(12), "", zeros))
                .isEqualTo("0388dace60b6a392f328c2b971b2fe78" + "ab6e47d42cec13bdf53a67b21257bddf");
        assertThat(seal(KEY, NONCE, "", PLAIN + "1aafd255"))
                .isEqualTo(CIPHERTEXT + "473f5985" + "4d5c2af327cd64a62cf35abd2ba6fab4");
        assertThat(seal(KEY, NONCE, header, PLAIN)).isEqualTo(header + CIPHERTEXT + "5bc94fbc3221a5db94fae95ae7121a47");
    }

    /** Keys share their thread's buffers, so long and short packets under different keys must not affect each other. */
    @Test
    void keysThatTakeTurnsEachSealAsTheJdkDoes() throws GeneralSecurityException {
        Random random = new Random(1);
        SecretKeySpec[] keys = {new SecretKeySpec(bytes(random, 16), "AES"), new SecretKeySpec(bytes(random, 16), "AES")
        };
        GcmSealer[] sealers = {new GcmSealer(keys[0]), new GcmSealer(keys[1])};
        for (int i = 0; i < 2000; i++) {
            byte[] nonce = bytes(random, GcmSealer.NONCE_BYTES);
            byte[] header = bytes(random, random.nextInt(50));
            byte[] plain = bytes(random, random.nextInt(1200));
            Cipher jdk = Cipher.getInstance("AES/GCM/NoPadding");
            jdk.init(Cipher.ENCRYPT_MODE, keys[i % 2], new GCMParameterSpec(8 * GcmSealer.TAG_BYTES, nonce));
            jdk.updateAAD(header);

            assertThat(seal(sealers[i % 2], nonce, header, plain))
                    .isEqualTo(HEX.formatHex(header) + HEX.formatHex(jdk.doFinal(plain)));
        }
    }

    private static String seal(String key, String nonce, String header, String plain) throws GeneralSecurityException {
        GcmSealer sealer = new GcmSealer(new SecretKeySpec(HEX.parseHex(key), "AES"));
        return seal(sealer, HEX.parseHex(nonce), HEX.parseHex(header), HEX.parseHex(plain));
    }

    private static String seal(GcmSealer sealer, byte[] nonce, byte[] header, byte[] plain)
            throws GeneralSecurityException {
        byte[] packet = Arrays.copyOf(header, header.length + plain.length + GcmSealer.TAG_BYTES);
        sealer.seal(nonce, packet, header.length, plain);
        return HEX.formatHex(packet);
    }

    private static byte[] bytes(Random random, int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
