package com.stagecast.relay.core.token;

/** Checks the tokens that the application's backend mints. Safe on any thread. */
public interface Tokens {
    /** A token that is not acceptable. The message names the cause and never quotes the token. */
    final class BadTokenException extends Exception {
        private static final long serialVersionUID = 1;

        public BadTokenException(String cause) {
            super(cause, null, false, false);
        }
    }

    /** Checks everything but expiry, which is for the caller to judge. */
    Claims verify(String token, long wallMs) throws BadTokenException;

    /** Whether the token would have passed under a key that is no longer trusted. That alone admits nobody. */
    default boolean wasSignedByRetiredKey(String token, long wallMs) {
        return false;
    }

    /** How many of the deny-list's keys it refuses by now. One that follows no deny-list waits for none. */
    default int deniedKeyCount() {
        return Integer.MAX_VALUE;
    }

    default boolean accepts(String token, long wallMs) {
        try {
            verify(token, wallMs);
            return true;
        } catch (BadTokenException e) {
            return false;
        }
    }
}
