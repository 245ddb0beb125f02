package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Reason;
import com.stagecast.relay.protocol.wire.Writer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;

/** What a speaker's token comes to. */
sealed interface SpeakerCheck {
    int PASS_BYTES = 16;

    /** The pass shows any broker that this token was once accepted in time, so that a show outlasts its expiry. */
    record Accepted(Claims claims, byte[] pass) implements SpeakerCheck {}

    record Refused(Reason reason) implements SpeakerCheck {}

    /** Costly, and safe on any thread. */
    static SpeakerCheck of(NodeContext context, SpeakMessage.Hello hello, long wallMs) {
        Claims claims;
        try {
            claims = context.tokens().verify(hello.token(), wallMs);
        } catch (Tokens.BadTokenException e) {
            return new Refused(Reason.BAD_TOKEN);
        }
        byte[] token = new Writer().text(hello.token()).toBytes();
        List<byte[]> passes = context.keys().coreKeys().stream()
                .map(key -> Arrays.copyOf(Keys.derive(key, "speaker pass", token), PASS_BYTES))
                .toList();
        if (claims.access() != Claims.Access.SPEAKER) {
            return new Refused(Reason.WRONG_ROLE);
        }
        if (claims.isExpired(wallMs) && passes.stream().noneMatch(pass -> MessageDigest.isEqual(pass, hello.pass()))) {
            return new Refused(Reason.TOKEN_EXPIRED);
        }
        return new Accepted(claims, passes.getFirst());
    }
}
