package com.stagecast.relay.server.node;

import com.stagecast.relay.protocol.secure.Curves;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.PrivateKey;
import java.security.Provider;
import java.security.Signature;
import java.util.Arrays;
import javax.crypto.KeyAgreement;
import org.conscrypt.Conscrypt;
import org.conscrypt.OpenSSLX25519PrivateKey;
import org.conscrypt.OpenSSLX25519PublicKey;
import org.conscrypt.OpenSslEdDsaPrivateKey;
import org.conscrypt.OpenSslEdDsaPublicKey;
import org.jspecify.annotations.Nullable;

/** BoringSSL's curves, through Conscrypt. They take half of the time, and need no compiler to get there. */
final class NativeCurves extends Curves {
    private final Provider provider = Conscrypt.newProvider();

    /** A node signs with one key, and preparing it costs as much as a signature. */
    private volatile @Nullable Prepared last;

    private record Prepared(byte[] publicKey, PrivateKey key) {}

    @Override
    public byte @Nullable [] agree(byte[] secret, byte[] othersKey) {
        try {
            KeyAgreement agreement = KeyAgreement.getInstance("XDH", provider);
            agreement.init(new OpenSSLX25519PrivateKey(secret));
            agreement.doPhase(new OpenSSLX25519PublicKey(othersKey), true);
            return agreement.generateSecret();
        } catch (InvalidKeyException degenerate) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new AssertionError("Conscrypt has X25519", e);
        }
    }

    @Override
    public byte[] sign(byte[] secret, byte[] publicKey, byte[] message) {
        Prepared prepared = last;
        if (prepared == null || !Arrays.equals(prepared.publicKey(), publicKey)) {
            prepared = new Prepared(publicKey, new OpenSslEdDsaPrivateKey(secret));
            last = prepared;
        }
        try {
            Signature signer = Signature.getInstance("Ed25519", provider);
            signer.initSign(prepared.key());
            signer.update(message);
            return signer.sign();
        } catch (GeneralSecurityException e) {
            throw new AssertionError("any 32 bytes are an Ed25519 secret", e);
        }
    }

    @Override
    public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
        try {
            Signature verifier = Signature.getInstance("Ed25519", provider);
            verifier.initVerify(new OpenSslEdDsaPublicKey(publicKey));
            verifier.update(message);
            return verifier.verify(signature);
        } catch (GeneralSecurityException e) {
            return false;
        }
    }
}
