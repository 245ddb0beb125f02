package com.stagecast.relay.server.keys;

import com.stagecast.relay.core.token.Claims;
import java.time.Duration;

/** Claims that are issued now, by the real clock, which {@link Claims} itself may not read. */
public final class FreshClaims {
    private FreshClaims() {}

    public static Claims of(String participant, String room, Claims.Access access, Duration life) {
        long nowMs = System.currentTimeMillis();
        return new Claims(participant, room, access, nowMs, nowMs + life.toMillis());
    }
}
