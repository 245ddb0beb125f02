package com.stagecast.relay.edge.session;

import java.util.Base64;

/**
 * What a web client shows: a token, or a token, a tilde and the last receipt that it was given. A speaker's receipt
 * has the broker's pass after a second tilde, which the client need not know.
 */
public record Credential(String token, byte[] receipt, byte[] pass) {
    public static final String SEPARATOR = "~";

    /** A part that cannot be read is as good as none, which leaves it to the token. */
    public static Credential parse(String shown) {
        String[] parts = shown.split(SEPARATOR, 3);
        return new Credential(parts[0], decode(parts, 1), decode(parts, 2));
    }

    /** A receipt as a client is given it. A listener's has an empty pass. */
    public static String encode(byte[] receipt, byte[] pass) {
        Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
        return encoder.encodeToString(receipt) + (pass.length == 0 ? "" : SEPARATOR + encoder.encodeToString(pass));
    }

    private static byte[] decode(String[] parts, int index) {
        try {
            return index < parts.length ? Base64.getUrlDecoder().decode(parts[index]) : new byte[0];
        } catch (IllegalArgumentException e) {
            return new byte[0];
        }
    }
}
