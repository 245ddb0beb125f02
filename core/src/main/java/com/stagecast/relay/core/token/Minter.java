package com.stagecast.relay.core.token;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.stagecast.relay.protocol.secure.SigningKey;
import java.util.Locale;
import java.util.Map;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Mints EdDSA tokens, as an application's backend would. Safe on any thread. */
public final class Minter {
    private final byte[] secret;
    private final byte[] publicKey;
    private final OctetKeyPair jwk;
    private final String header;
    private final Map<String, String> standing;

    public Minter(SigningKey key) {
        this(key, Map.of());
    }

    private Minter(SigningKey key, Map<String, String> standing) {
        this.standing = Map.copyOf(standing);
        secret = key.secret();
        publicKey = key.publicKey();
        try {
            jwk = new OctetKeyPair.Builder(Curve.Ed25519, Base64URL.encode(publicKey))
                    .keyIDFromThumbprint()
                    .build();
        } catch (JOSEException e) {
            throw new AssertionError("every Java platform has SHA-256", e);
        }
        header = new JWSHeader.Builder(JWSAlgorithm.EdDSA)
                .type(JOSEObjectType.JWT)
                .keyID(jwk.getKeyID())
                .build()
                .toBase64URL()
                .toString();
    }

    /** One with the same key whose every token has these claims, such as {@code aud}. */
    public Minter claiming(Map<String, String> claims) {
        return new Minter(new SigningKey(secret), claims);
    }

    /** The key set that checks this minter's tokens, but for those that name an audience. */
    public String jwks() {
        return new JWKSet(jwk).toString();
    }

    /** The key as a private JWK, for a backend that mints with its own library. */
    public String privateJwk() {
        return new OctetKeyPair.Builder(jwk).d(Base64URL.encode(secret)).build().toJSONString();
    }

    /** A token's times are in whole seconds, rounded down. */
    public String mint(Claims claims) {
        return mint(claims, Map.of());
    }

    /** With claims that the relay ignores, as an identity provider's tokens have. */
    public String mint(Claims claims, Map<String, String> others) {
        JWTClaimsSet.Builder builder = new JWTClaimsSet.Builder();
        standing.forEach(builder::claim);
        others.forEach(builder::claim);
        JWTClaimsSet body = builder.subject(claims.participant())
                .claim("room", claims.room().isEmpty() ? null : claims.room())
                .claim("role", claims.access().name().toLowerCase(Locale.ROOT))
                .claim("iat", claims.issuedAtMs() / 1000)
                .claim("exp", claims.expiresAtMs() / 1000)
                .build();
        String signed = header + "." + Base64URL.encode(body.toString());
        byte[] signature = new byte[SigningKey.SIGNATURE_BYTES];
        Ed25519.sign(secret, 0, publicKey, 0, signed.getBytes(US_ASCII), 0, signed.length(), signature, 0);
        return signed + "." + Base64URL.encode(signature);
    }
}
