package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.token.Bearer;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.core.token.MixerTokens;
import com.stagecast.relay.core.token.Tokens;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Reason;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A speaker's token, checked together with its pass.
 *
 * @param byName the token alone, where the pass is not firm: its room may have ended before the speaker came
 */
record SpeakerCheck(Bearer bearer, @Nullable Bearer byName) {
    static final SpeakerCheck FAILED = new SpeakerCheck(Bearer.NOBODY, null);
    static final SpeakerCheck UNJUDGED = new SpeakerCheck(Bearer.UNJUDGED, null);

    /** Costly, and safe on any thread. */
    static SpeakerCheck of(NodeContext context, SpeakMessage.Hello hello, long wallMs) {
        String token = hello.token();
        Tokens tokens = new MixerTokens(context.tokens(), context.keys());
        SpeakerPass pass = SpeakerPass.parse(hello.pass());
        boolean firm = pass != null && pass.isFor(context.keys(), token, true);
        Bearer byName = firm ? null : Bearer.of(tokens, token, wallMs, 0, _ -> false);
        if (pass != null && (firm || pass.isFor(context.keys(), token, false))) {
            return new SpeakerCheck(
                    Bearer.of(tokens, token, wallMs, pass.room(), _ -> !pass.hasLapsed(wallMs)), byName);
        }
        return new SpeakerCheck(Objects.requireNonNull(byName), byName);
    }

    /** Whether a firm pass named the room. */
    boolean isSureOfRoom() {
        return byName == null;
    }

    Bearer.Verdict judge(Catalog catalog) {
        Bearer.Verdict verdict = bearer.judge(catalog, Claims.Access.SPEAKER);
        return byName != null
                        && verdict.equals(new Bearer.Refused(Reason.ROOM_ENDED))
                        && byName.judge(catalog, Claims.Access.SPEAKER) instanceof Bearer.Admitted successor
                ? successor
                : verdict;
    }
}
