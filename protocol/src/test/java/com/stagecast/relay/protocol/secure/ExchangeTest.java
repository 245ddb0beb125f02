package com.stagecast.relay.protocol.secure;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.bouncycastle.crypto.AsymmetricCipherKeyPair;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.junit.jupiter.api.Test;

class ExchangeTest {
    private static final byte[] INFO = "stagecast session".getBytes(US_ASCII);

    private final Random random = new Random(1);
    private final HPKE library =
            new HPKE(HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_EXPORT_ONLY);

    @Test
    void agreesWithALibrarysHpkeAtEitherEnd() {
        for (int i = 0; i < 20; i++) {
            Exchange ours = new Exchange(random);
            AsymmetricCipherKeyPair theirs = library.deriveKeyPair(Keys.random(random, Keys.BYTES));

            HPKEContextWithEncapsulation sent =
                    library.setupBaseS(library.deserializePublicKey(ours.publicKey()), INFO, theirs);
            assertThat(ours.recover(sent.getEncapsulation())).isEqualTo(sent.export(new byte[0], Keys.BYTES));

            Exchange.Agreement agreed = ours.agreeWith(library.serializePublicKey(theirs.getPublic()));
            assertThat(agreed.secret())
                    .isEqualTo(library.setupBaseR(agreed.share(), theirs, INFO).export(new byte[0], Keys.BYTES));
        }
    }

    @Test
    void refusesADegenerateOrShortKey() {
        Exchange exchange = new Exchange(random);

        assertThat(exchange.agreeWith(new byte[32])).isNull();
        assertThat(exchange.recover(new byte[32])).isNull();
        assertThat(exchange.recover(Keys.random(random, 31))).isNull();
    }
}
