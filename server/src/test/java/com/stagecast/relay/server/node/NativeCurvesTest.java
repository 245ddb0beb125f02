package com.stagecast.relay.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.stagecast.relay.protocol.secure.Curves;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.secure.SigningKey;
import java.security.Provider;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.Stream;
import org.conscrypt.Conscrypt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

@ParameterizedClass
@MethodSource("providers")
class NativeCurvesTest {
    private final Random random = new Random(1);
    private final Curves plain = new Curves();
    private final Curves quick;

    NativeCurvesTest(Provider ofSignatures) {
        quick = new NativeCurves(ofSignatures);
    }

    static Stream<Provider> providers() {
        return System.getProperty("os.arch").equals("amd64")
                ? Stream.of(Conscrypt.newProvider(), AmazonCorrettoCryptoProvider.INSTANCE)
                : Stream.of(Conscrypt.newProvider());
    }

    @Test
    void agreesOnTheSameSecretForAnyKey() {
        for (int i = 0; i < 100; i++) {
            byte[] secret = Keys.random(random, 32);
            byte[] other = Keys.random(random, 32);

            assertThat(quick.agree(secret, other)).isNotNull().isEqualTo(plain.agree(secret, other));
            assertThat(quick.exchangeKey(secret)).isEqualTo(plain.exchangeKey(secret));
        }
    }

    @Test
    void refusesKeysOfLowOrder() {
        for (String key : new String[] {"00", "01", "ec" + "ff".repeat(30) + "7f"}) {
            byte[] point = Arrays.copyOf(HexFormat.of().parseHex(key), 32);

            assertThat(quick.agree(Keys.random(random, 32), point)).as(key).isNull();
        }
    }

    @Test
    void signsAlikeWhileItsKeyChanges() {
        SigningKey[] keys = {SigningKey.generate(random), SigningKey.generate(random)};
        for (int length = 0; length < 50; length++) {
            SigningKey key = keys[random.nextInt(2)];
            byte[] message = Keys.random(random, length);

            assertThat(quick.sign(key.secret(), key.publicKey(), message))
                    .isEqualTo(plain.sign(key.secret(), key.publicKey(), message));
        }
    }

    @Test
    void refusesAChangeToAnyByteOfKeyMessageOrSignature() {
        SigningKey key = SigningKey.generate(random);
        byte[] publicKey = key.publicKey();
        byte[] message = Keys.random(random, 40);
        byte[] signature = plain.sign(key.secret(), publicKey, message);
        for (byte[] part : new byte[][] {publicKey, message, signature}) {
            for (int i = 0; i < part.length; i++) {
                part[i] ^= (byte) 0x80;
                assertThat(quick.verify(publicKey, message, signature)).isFalse();
                part[i] ^= (byte) 0x80;
            }
            assertThat(quick.verify(publicKey, message, signature)).isTrue();
        }
    }
}
