package com.stagecast.relay.server.browser;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import io.netty.handler.codec.http.HttpMethod;
import java.net.URI;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stock WHEP player on a page that connects again when the connection fails.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a goodbye may be lost
public final class WhepListener extends WebListener {

    /** A browser calls its connection lost after about this long without a datagram. */
    static final long LOST_AFTER_NS = 6 * Timing.SECOND;

    private final WebStack http;
    private @Nullable WhepPlayer player;
    private @Nullable URI session;
    private long heardNs;

    public WhepListener(Env env, Setting setting, String token, ListenerEvents events) {
        super(env, setting, token, events);
        if (!(setting.stack() instanceof WebStack real)) {
            throw new IllegalArgumentException("stock WHEP players need HTTP, which only a real drill has");
        }
        http = real;
    }

    /** Whether it has shaken hands, and so is being sent audio. */
    public boolean isSecured() {
        return player != null && player.isSecured();
    }

    @Override
    public void leave(boolean goodbye) {
        left = true;
        hangUp(false);
        if (goodbye && session != null) {
            http.call(session, HttpMethod.DELETE, Map.of(), "");
        }
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        if (player != null) {
            heardNs = env.nowNs();
            player.onDatagram(from, datagram);
        }
    }

    @Override
    void dial(Node called) {
        long id = env.random().nextLong();
        // "moved" asks for a refusal rather than a redirect, so that the balancer alone places listeners.
        URI url = setting.stack().urlOf(called).resolve("/v1/whep?moved");
        Map<String, String> headers = Map.of("Authorization", "Bearer " + token, "Content-Type", "application/sdp");
        http.call(
                        url,
                        HttpMethod.POST,
                        headers,
                        WhepPlayer.offer(setting.stack().identity(), id))
                .thenAccept(response -> env.post(() -> onAnswer(id, response)));
    }

    @Override
    long tend(long nowNs) {
        if (player != null && nowNs - heardNs >= LOST_AFTER_NS) {
            hangUp(true);
            onFailed(Cause.SERVER_LOST, 0);
        }
        return player == null ? Long.MAX_VALUE : Math.min(player.onTick(), heardNs + LOST_AFTER_NS);
    }

    /** A browser dials again from a new port. This one keeps its own, so its old session must let go of that. */
    private void hangUp(boolean goodbye) {
        if (player != null) {
            player.close(goodbye);
            player = null;
        }
    }

    private void onAnswer(long id, HttpCall.@Nullable Answer response) {
        if (response == null) {
            onFailed(Cause.UNREACHABLE, 0);
        } else if (response.status() != 201) {
            onFailed(causeOf(response.body()), response.headers().getInt("Retry-After", 0) * Timing.SECOND);
        } else {
            session = response.url().resolve(response.headers().get("Location"));
            heardNs = env.nowNs();
            player = RtpFrames.play(
                    env, setting, id, response.body(), (payload, _) -> playRtp(payload), this::onSeatedAt);
            onSeatedAt(player.candidates().getFirst());
        }
    }
}
