package com.stagecast.relay.player;

import com.stagecast.relay.sdk.listen.Cause;

/** Tells a token that expired in use, which its source can replace, from one that had expired when the source gave it. */
final class TokenAge {
    /** The relay needs less than this to refuse a token for good, and takes one for a minute after its time. */
    private static final long REFUSED_AT_ONCE_MS = 5000;

    private String token = "";
    private String expired = "";

    /** On the wall clock, which goes on while the device sleeps. */
    private long givenMs;

    void onGiven(String newToken) {
        token = newToken;
        givenMs = System.currentTimeMillis();
    }

    /** The client has ended. Says whether to ask the source again. A token whose key has been retired is refused as bad. */
    boolean callsForAnother(Cause end) {
        if (end != Cause.TOKEN_EXPIRED && end != Cause.BAD_TOKEN) {
            return false;
        }
        boolean wasStale = token.equals(expired) || Math.abs(System.currentTimeMillis() - givenMs) < REFUSED_AT_ONCE_MS;
        boolean hasNoBetter = !expired.isEmpty() && wasStale;
        expired = token;
        return !hasNoBetter;
    }
}
