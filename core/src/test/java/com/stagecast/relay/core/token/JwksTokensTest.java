package com.stagecast.relay.core.token;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.util.Base64URL;
import com.stagecast.relay.core.token.Tokens.BadTokenException;
import com.stagecast.relay.protocol.secure.SigningKey;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JwksTokensTest {
    private static final long NOW_MS = 1_800_000_000_000L;
    private static final Claims ANA =
            new Claims("ana", "Finale été 決勝 100%", Claims.Access.LISTENER, NOW_MS, NOW_MS + 600_000);

    private final Random random = new Random(1);
    private final SigningKey key = SigningKey.generate(random);
    private final Minter minter = new Minter(key);
    private JwksTokens tokens = new JwksTokens(minter.jwks());

    /** The fixtures were made by jose 6.3.3 from npm, as docs/tokens.md shows: one token for each algorithm. */
    @Test
    void acceptsTokensFromAStockLibraryOfAnotherLanguage() throws Exception {
        tokens = new JwksTokens(fixture("jwks.json"));
        List<String> minted = fixture("tokens.txt").lines().toList();

        assertThat(minted).hasSize(4);
        for (String token : minted) {
            assertThat(tokens.verify(token, NOW_MS)).isEqualTo(ANA);
            assertBad(token.substring(0, token.length() - 8) + "AAAAAAAA", "signature is wrong");
        }
    }

    @Test
    void anAdminsTokenThatPassedBeforeIsRefusedOnceItsKeyIsRetired() throws Exception {
        AtomicBoolean retired = new AtomicBoolean();
        tokens = new JwksTokens(minter.jwks(), _ -> retired.get());
        Claims admin = new Claims("backend", "", Claims.Access.ADMIN, NOW_MS, NOW_MS + 600_000);
        String token = minter.mint(admin);
        assertThat(tokens.verify(token, NOW_MS)).isEqualTo(admin);

        char[] forged = token.toCharArray();
        forged[forged.length - 9]++;
        forged[forged.length - 8] -= (char) 31;
        assertThat(new String(forged)).hasSameHashCodeAs(token);
        assertThat(tokens.accepts(new String(forged), NOW_MS)).isFalse();

        retired.set(true);
        assertBad(token, "retired");
    }

    @Test
    void allowsAMinuteEitherWayForTheIssuersClock() throws Exception {
        Claims claims = tokens.verify(minter.mint(ANA), NOW_MS - 60_000);

        assertThat(claims.isExpired(ANA.expiresAtMs() + 60_000)).isFalse();
        assertThat(claims.isExpired(ANA.expiresAtMs() + 60_001)).isTrue();
        assertThat(claims.issuedAtMs()).isEqualTo(NOW_MS);
        assertThat(tokens.verify(minter.mint(ANA), NOW_MS - 60_001).issuedAtMs())
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"9223372036854775807", "9223372036854776", "18446744073709552", "1e30", "9.3e15"})
    void takesADistantDateForWhatItSays(String seconds) throws Exception {
        String header = "{\"alg\":\"EdDSA\"}";
        String claims = "{\"sub\":\"a\",\"role\":\"admin\",\"exp\":";

        assertThat(tokens.verify(signed(header, claims + seconds + "}"), NOW_MS).isExpired(NOW_MS))
                .isFalse();
        assertThat(tokens.verify(signed(header, claims + "-" + seconds + "}"), NOW_MS)
                        .isExpired(NOW_MS))
                .isTrue();
        assertBad(signed(header, claims + "1,\"nbf\":" + seconds + "}"), "not valid yet");
    }

    @Test
    void trustsOnlyItsOwnKeysAndRefusesASetThatIsUnusable() throws Exception {
        Minter next = new Minter(SigningKey.generate(random));
        assertBad(next.mint(ANA), "no trusted key");

        tokens = new JwksTokens(next.jwks());
        assertBad(minter.mint(ANA), "no trusted key");
        for (String unusable : List.of(
                "",
                "null",
                "{\"keys\":[]}",
                "{\"keys\":[" + next.privateJwk() + "]}",
                "{\"keys\":[{\"kty\":\"oct\",\"k\":\"AAAA\"}]}",
                "{\"keys\":[{\"kty\":\"OKP\",\"crv\":\"Ed25519\",\"x\":\"AAAA\"}]}")) {
            assertThatIllegalArgumentException().isThrownBy(() -> new JwksTokens(unusable));
        }
        assertThat(tokens.verify(next.mint(ANA), NOW_MS)).isEqualTo(ANA);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"alg":"none"}                | {"sub":"a","room":"r","role":"listener","exp":1}      | not a signed JWT
            {"alg":"HS256"}               | {"sub":"a","room":"r","role":"listener","exp":1}      | no trusted key
            {"alg":"EdDSA","crit":["x"]}  | {"sub":"a","room":"r","role":"listener","exp":1}      | 'crit'
            null                          | {"sub":"a","room":"r","role":"listener","exp":1}      | not a signed JWT
            {"alg":"EdDSA"}               | {"room":"r","role":"listener","exp":1}                | no 'sub'
            {"alg":"EdDSA"}               | {"sub":"a","role":"speaker","exp":1}                  | no 'room'
            {"alg":"EdDSA"}               | {"sub":"a","room":"r","role":"listener"}              | no 'exp'
            {"alg":"EdDSA"}               | {"sub":"a","room":"r","role":"owner","exp":1}         | 'role'
            {"alg":"EdDSA"}               | {"sub":"a","room":7,"role":"listener","exp":1}        | wrong type
            {"alg":"EdDSA"}               | []                                                    | no 'role'
            {"alg":"EdDSA"}               | {"sub":"a ","room":"r","role":"listener","exp":1}     | a participant's name
            {"alg":"EdDSA"}               | {"sub":"a","role":"admin","exp":1,"nbf":1800000061}   | not valid yet
            """)
    void namesWhatIsWrongWithAToken(String header, String claims, String cause) {
        assertBad(signed(header, claims), cause);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"use\":\"enc\"", "\"key_ops\":[\"encrypt\"]", "\"alg\":\"ECDH-ES\""})
    void checksNoTokenWithAKeyThatIsMeantForSomethingElse(String purpose) {
        tokens = new JwksTokens(minter.jwks().replace("\"kty\"", purpose + ",\"kty\""));

        assertBad(minter.mint(ANA), "no trusted key");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "aud":"relay"            | "aud":"relay"                |
            "aud":"relay"            | "aud":["shop","relay"]       |
            "aud":"relay"            | "aud":"shop"                 | 'aud'
            "aud":"relay"            | "aud":"Relay"                | 'aud'
            "aud":"relay"            | "aud":[]                     | 'aud'
            "aud":"relay"            | "iss":"relay"                | 'aud'
            "aud":"relay","iss":"id" | "aud":"relay","iss":"id"     |
            "aud":"relay","iss":"id" | "aud":"relay","iss":"other"  | 'iss'
            "iss":"id"               | "iss":"relay"                | 'iss'
            "use":"sig"              | "aud":"shop","iss":"anybody" | 'aud'
            "iss":"id"               | "aud":["shop"],"iss":"id"    | 'aud'
            "use":"sig"              | "iss":"anybody"              |
            """)
    void takesFromASharedKeyOnlyTheTokensThatAreMeantForTheRelay(String members, String claims, String cause)
            throws Exception {
        tokens = new JwksTokens(minter.jwks().replace("\"kty\"", members + ",\"kty\""));
        String token = signed("{\"alg\":\"EdDSA\"}", "{\"sub\":\"a\",\"role\":\"admin\",\"exp\":1," + claims + "}");

        if (cause == null) {
            assertThat(tokens.verify(token, NOW_MS).participant()).isEqualTo("a");
        } else {
            assertBad(token, cause);
        }
    }

    @Test
    void holdsEachKeyToItsOwnAudienceAndRefusesOneThatIsNoString() throws Exception {
        Minter own = new Minter(SigningKey.generate(random));
        String shared = minter.jwks().replace("\"kty\"", "\"aud\":\"relay\",\"kty\"");
        tokens = new JwksTokens(
                shared.replace("]}", ",{\"kty\":\"new\"},") + own.jwks().replace("{\"keys\":[", ""));

        assertThat(tokens.verify(own.mint(ANA), NOW_MS)).isEqualTo(ANA);
        assertBad(minter.mint(ANA), "'aud'");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new JwksTokens(shared.replace("\"relay\"", "[\"relay\"]")))
                .withMessageContaining("'aud' is not a string");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'kty':'OKP','crv':'X25519','use':'enc','x':'AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA'}",
                "{'kty':'EC','crv':'P-384','x':'AAAA','y':'AAAA'}",
                "{'kty':'RSA','n':'AQAB','e':'AQAB'}",
                "{'kty':'RSA'}",
                "{}"
            })
    void passesOverAKeyThatIsOfNoUseButNeverASecret(String key) throws Exception {
        String withIt = minter.jwks().replace("[", "[" + key.replace('\'', '"') + ",");

        assertThat(new JwksTokens(withIt).verify(minter.mint(ANA), NOW_MS)).isEqualTo(ANA);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new JwksTokens(withIt.replace("[", "[" + minter.privateJwk() + ",")))
                .withMessageContaining("secret");
    }

    @Test
    void throwsNothingElseWhateverIsSigned() {
        byte[] good = """
                {"alg":"EdDSA","typ":"JWT"} {"sub":"a","room":"r","role":"listener","exp":1,"iat":2}\
                """.getBytes(US_ASCII);
        int refused = 0;
        for (int i = 0; i < 3000; i++) {
            byte[] damaged = good.clone();
            damaged[random.nextInt(good.length)] = (byte) random.nextInt(128);
            String text = new String(damaged, US_ASCII);
            try {
                tokens.verify(signed(text.substring(0, 27), text.substring(27)), NOW_MS);
            } catch (BadTokenException e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(2000, 2999);
    }

    private void assertBad(String token, String cause) {
        assertThatThrownBy(() -> tokens.verify(token, NOW_MS))
                .isInstanceOf(BadTokenException.class)
                .hasMessageContaining(cause);
    }

    private String signed(String header, String claims) {
        String input = Base64URL.encode(header) + "." + Base64URL.encode(claims);
        byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
        Ed25519.sign(key.secret(), 0, input.getBytes(US_ASCII), 0, input.length(), signature, 0);
        return input + "." + Base64URL.encode(signature);
    }

    private static String fixture(String name) throws IOException {
        try (InputStream in = JwksTokensTest.class.getResourceAsStream("/jose/" + name)) {
            return new String(in.readAllBytes(), UTF_8);
        }
    }
}
