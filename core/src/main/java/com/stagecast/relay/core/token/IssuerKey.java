package com.stagecast.relay.core.token;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.KeyOperation;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.util.Base64URL;
import com.stagecast.relay.protocol.secure.Curves;
import java.util.Set;
import java.util.function.Predicate;
import org.bouncycastle.crypto.Signer;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.ec.CustomNamedCurves;
import org.bouncycastle.crypto.params.ECDomainParameters;
import org.bouncycastle.crypto.params.ECPublicKeyParameters;
import org.bouncycastle.crypto.signers.DSADigestSigner;
import org.bouncycastle.crypto.signers.ECDSASigner;
import org.bouncycastle.crypto.signers.PlainDSAEncoding;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;

/** One public key of the token issuer. The key decides the algorithm, and a token's header can only agree with it. */
record IssuerKey(@Nullable String id, Set<JWSAlgorithm> algorithms, Predicate<SignedToken> signed) {
    private static final int MIN_RSA_BITS = 2048;

    static IssuerKey of(JWK jwk) throws JOSEException {
        IssuerKey key = ofAnyUse(jwk);
        // A provider's key set may also list keys for other purposes, which must sign nothing here (RFC 7517, 4.2 to
        // 4.4).
        boolean isForUs = (jwk.getKeyUse() == null || jwk.getKeyUse().equals(KeyUse.SIGNATURE))
                && (jwk.getKeyOperations() == null || jwk.getKeyOperations().contains(KeyOperation.VERIFY))
                && (jwk.getAlgorithm() == null
                        || key.algorithms.contains(
                                JWSAlgorithm.parse(jwk.getAlgorithm().getName())));
        return isForUs ? key : new IssuerKey(key.id, Set.of(), key.signed);
    }

    private static IssuerKey ofAnyUse(JWK jwk) throws JOSEException {
        return switch (jwk) {
            case OctetKeyPair key when Curve.Ed25519.equals(key.getCurve()) -> ed25519(key);
            case ECKey key when Curve.P_256.equals(key.getCurve()) -> p256(key);
            case RSAKey key when key.size() >= MIN_RSA_BITS -> rsa(key);
            default ->
                throw new JOSEException("it is not Ed25519, P-256, or RSA of at least " + MIN_RSA_BITS + " bits");
        };
    }

    boolean fits(JWSHeader header) {
        return algorithms.contains(header.getAlgorithm())
                && (id == null || header.getKeyID() == null || id.equals(header.getKeyID()));
    }

    private static IssuerKey rsa(RSAKey key) throws JOSEException {
        JWSVerifier verifier = new RSASSAVerifier(key);
        return new IssuerKey(key.getKeyID(), Set.of(JWSAlgorithm.RS256), token -> {
            try {
                return verifier.verify(token.header(), token.signingInput(), Base64URL.encode(token.signature()));
            } catch (JOSEException e) {
                return false;
            }
        });
    }

    /** The JDK's verifier, which Nimbus would use, is several times slower and would set the pace of a stampede. */
    private static IssuerKey p256(ECKey key) {
        ECDomainParameters curve = new ECDomainParameters(CustomNamedCurves.getByName("P-256"));
        ECPublicKeyParameters point = new ECPublicKeyParameters(
                curve.getCurve()
                        .createPoint(key.getX().decodeToBigInteger(), key.getY().decodeToBigInteger()),
                curve);
        return new IssuerKey(key.getKeyID(), Set.of(JWSAlgorithm.ES256), token -> {
            Signer verifier = new DSADigestSigner(new ECDSASigner(), new SHA256Digest(), PlainDSAEncoding.INSTANCE);
            byte[] input = token.signingInput();
            verifier.init(false, point);
            verifier.update(input, 0, input.length);
            return verifier.verifySignature(token.signature());
        });
    }

    /** Nimbus would need Tink for this. */
    private static IssuerKey ed25519(OctetKeyPair key) throws JOSEException {
        byte[] bytes = key.getDecodedX();
        if (bytes.length != Ed25519.PUBLIC_KEY_SIZE || !Ed25519.validatePublicKeyFull(bytes, 0)) {
            throw new JOSEException("its x is not an Ed25519 public key");
        }
        return new IssuerKey(key.getKeyID(), Set.of(JWSAlgorithm.EdDSA, JWSAlgorithm.Ed25519), token -> {
            byte[] signature = token.signature();
            return signature.length == Ed25519.SIGNATURE_SIZE
                    && Curves.inUse().verify(bytes, token.signingInput(), signature);
        });
    }
}
