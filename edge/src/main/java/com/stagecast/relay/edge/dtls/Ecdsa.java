package com.stagecast.relay.edge.dtls;

import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.Security;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import java.security.spec.X509EncodedKeySpec;
import org.jspecify.annotations.Nullable;

/** The signature and the check of a DTLS handshake. A server puts BoringSSL in the JDK's place, at any moment. */
public final class Ecdsa {
    private static final String OF_A_HASH = "NONEwithECDSA";

    private static volatile Provider provider = Security.getProvider("SunEC");

    private final byte[] pkcs8;
    private volatile @Nullable Loaded loaded;

    private record Loaded(Provider by, PrivateKey key) {}

    Ecdsa(PrivateKey key) {
        pkcs8 = key.getEncoded();
    }

    public static void use(Provider quicker) {
        provider = quicker;
    }

    /** False too if the key or the signature is malformed. */
    static boolean verify(byte[] publicKeyInfo, byte[] hash, byte[] signature) {
        Provider by = provider;
        try {
            Signature verifier = Signature.getInstance(OF_A_HASH, by);
            verifier.initVerify(KeyFactory.getInstance("EC", by).generatePublic(new X509EncodedKeySpec(publicKeyInfo)));
            verifier.update(hash);
            return verifier.verify(signature);
        } catch (GeneralSecurityException e) {
            return false;
        }
    }

    @SuppressWarnings("ReferenceEquality") // a provider is a table, and comparing two is slow
    byte[] sign(byte[] hash) {
        Provider by = provider;
        try {
            Loaded own = loaded;
            if (own == null || own.by() != by) {
                own = new Loaded(by, KeyFactory.getInstance("EC", by).generatePrivate(new PKCS8EncodedKeySpec(pkcs8)));
                loaded = own;
            }
            Signature signer = Signature.getInstance(OF_A_HASH, by);
            signer.initSign(own.key());
            signer.update(hash);
            return signer.sign();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(by + " cannot sign with P-256", e);
        }
    }
}
