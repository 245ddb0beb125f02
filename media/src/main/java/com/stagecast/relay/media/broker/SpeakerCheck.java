package com.stagecast.relay.media.broker;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.token.Bearer;
import com.stagecast.relay.protocol.speak.SpeakMessage;

/** Checks a speaker's token together with its pass. */
final class SpeakerCheck {
    private SpeakerCheck() {}

    /** Costly, and safe on any thread. */
    static Bearer of(NodeContext context, SpeakMessage.Hello hello, long wallMs) {
        SpeakerPass pass = SpeakerPass.parse(hello.pass());
        return pass == null || !pass.isFor(context.keys(), hello.token())
                ? Bearer.of(context.tokens(), hello.token(), wallMs, 0, _ -> false)
                : Bearer.of(context.tokens(), hello.token(), wallMs, pass.room(), _ -> !pass.hasLapsed(wallMs));
    }
}
