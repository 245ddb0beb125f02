package com.stagecast.relay.clib.standin;

import com.stagecast.relay.clib.bridge.Primitives;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A client signs nothing. */
public final class Curves {
    private static final Curves ONLY = new Curves();
    private static final byte[] BASE_POINT = Arrays.copyOf(new byte[] {9}, 32);

    public static Curves inUse() {
        return ONLY;
    }

    public byte[] exchangeKey(byte[] secret) {
        return Objects.requireNonNull(Primitives.x25519(secret, BASE_POINT));
    }

    public byte @Nullable [] agree(byte[] secret, byte[] othersKey) {
        return Primitives.x25519(secret, othersKey);
    }

    public boolean verify(byte[] publicKey, byte[] message, byte[] signature) {
        return Primitives.verify(publicKey, message, signature);
    }
}
