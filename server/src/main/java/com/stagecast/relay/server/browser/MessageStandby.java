package com.stagecast.relay.server.browser;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import java.net.URI;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A {@link WebRtcLink}'s socket to its standby, for messages. web/src/message-standby.ts has the reasons. */
final class MessageStandby implements SocketLine.Events {
    private static final long RETRY_NS = 2 * Timing.SECOND;

    private final Env env;
    private final WebListener.Setting setting;
    private final String session;
    private final WebInbox inbox;
    private @Nullable SocketLine line;
    private long retryAtNs = Long.MIN_VALUE;
    private boolean hasAnswered;
    private boolean isTaken;

    MessageStandby(Env env, WebListener.Setting setting, String session, WebInbox inbox) {
        this.env = env;
        this.setting = setting;
        this.session = session;
        this.inbox = inbox;
    }

    /** Only a listener that wants messages is told its standby's URL. */
    void onServersStatus(JsonNode status) {
        if (line == null
                && env.nowNs() >= retryAtNs
                && status.path("standby").asBoolean()
                && status.hasNonNull("standbyUrl")) {
            hasAnswered = false;
            line = new SocketLine(
                    env,
                    setting,
                    URI.create(status.path("standbyUrl").asText()),
                    "/v1/messages" + inbox.query(),
                    session,
                    this);
        }
    }

    /** The server's socket has ended. */
    void take() {
        isTaken = true;
        if (line != null && hasAnswered) {
            line.say("!take");
        }
    }

    void close(boolean goodbye) {
        if (line != null) {
            line.close(goodbye);
        }
    }

    @Override
    public void onAudio(SocketLine from, ByteBuffer message) {
        throw new IllegalStateException("audio came on a socket for messages");
    }

    @Override
    public void onText(SocketLine from, JsonNode message) {
        if (isTaken && !hasAnswered) {
            from.say("!take");
        }
        hasAnswered = true;
    }

    @Override
    public void onItem(SocketLine from, JsonNode item) {
        inbox.onItem(from, item);
    }

    @Override
    public void onEnded(SocketLine from, Cause cause, long retryNs) {
        line = null;
        retryAtNs = env.nowNs() + RETRY_NS;
    }
}
