package com.stagecast.relay.core.token;

/**
 * What a token with a good signature says.
 *
 * @param room empty in a token that is not for one room
 */
public record Claims(String participant, String room, Access access, long issuedAtMs, long expiresAtMs) {
    /** How far the issuer's clock and ours may disagree. */
    public static final long LEEWAY_MS = 60_000;

    /** A token's {@code role}. A speaker may also listen. */
    public enum Access {
        LISTENER,
        SPEAKER,
        ADMIN
    }

    public boolean isExpired(long wallMs) {
        return wallMs > expiresAtMs + LEEWAY_MS;
    }
}
