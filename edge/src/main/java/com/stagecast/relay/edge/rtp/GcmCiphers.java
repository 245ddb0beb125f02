package com.stagecast.relay.edge.rtp;

import java.security.GeneralSecurityException;
import java.security.Provider;
import java.security.Security;
import javax.crypto.Cipher;

/**
 * Each thread's one AES-GCM cipher, which is given a key for every packet. A server has more players than its cache holds,
 * and expanding a key again costs less than fetching a cipher for each (journal/decisions/webrtc-packing.md).
 */
public final class GcmCiphers {
    private static volatile ThreadLocal<Cipher> ciphers = of(Security.getProvider("SunJCE"));

    private GcmCiphers() {}

    /** Replaces the JDK's, which leaves ten times the garbage that BoringSSL's does. The caller's thread loads it. */
    public static void use(Provider provider) {
        ThreadLocal<Cipher> next = of(provider);
        var _ = next.get();
        ciphers = next;
    }

    public static Cipher get() {
        return ciphers.get();
    }

    private static ThreadLocal<Cipher> of(Provider provider) {
        return ThreadLocal.withInitial(() -> {
            try {
                return Cipher.getInstance("AES/GCM/NoPadding", provider);
            } catch (GeneralSecurityException e) {
                throw new IllegalStateException(provider + " has no AES-GCM", e);
            }
        });
    }
}
