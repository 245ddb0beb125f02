package com.stagecast.relay.edge.dtls;

import static org.assertj.core.api.Assertions.assertThat;

import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Provider;
import java.security.Security;
import java.util.Arrays;
import java.util.stream.Stream;
import org.conscrypt.Conscrypt;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class EcdsaTest {
    static Stream<Provider> providers() {
        return Stream.of(Conscrypt.newProvider(), Security.getProvider("SunEC"));
    }

    @ParameterizedTest
    @MethodSource("providers")
    void acceptsOnlyTheSignatureOfThatKeyOverThatHash(Provider provider) throws GeneralSecurityException {
        Ecdsa.use(provider);
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(256);
        KeyPair own = generator.generateKeyPair();
        byte[] key = own.getPublic().getEncoded();
        byte[] hash = new byte[32];
        byte[] signature = new Ecdsa(own.getPrivate()).sign(hash);

        assertThat(Ecdsa.verify(key, hash, signature)).isTrue();
        assertThat(Ecdsa.verify(generator.generateKeyPair().getPublic().getEncoded(), hash, signature))
                .isFalse();
        assertThat(Ecdsa.verify(key, Arrays.copyOf(new byte[] {1}, 32), signature))
                .isFalse();
        assertThat(Ecdsa.verify(key, hash, new byte[] {0x30, 1})).isFalse();
        assertThat(Ecdsa.verify(Arrays.copyOf(key, 40), hash, signature)).isFalse();
    }
}
