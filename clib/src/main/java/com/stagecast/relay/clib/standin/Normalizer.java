package com.stagecast.relay.clib.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.clib.bridge.Primitives;

/** Composes names. */
public final class Normalizer {
    /** The one that names use. */
    public enum Form {
        NFC
    }

    private Normalizer() {}

    /** A text with half of a surrogate pair has no UTF-8, and is left for its caller to refuse. */
    public static String normalize(CharSequence text, Form form) {
        String given = text.toString();
        byte[] bytes = given.getBytes(UTF_8);
        return new String(bytes, UTF_8).equals(given) ? new String(Primitives.nfc(bytes), UTF_8) : given;
    }
}
