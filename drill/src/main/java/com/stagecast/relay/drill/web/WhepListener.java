package com.stagecast.relay.drill.web;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.edge.rtp.RtpHeader;
import com.stagecast.relay.edge.sdp.SdpException;
import com.stagecast.relay.edge.webrtc.WebRtcPort;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import io.netty.handler.codec.http.HttpMethod;
import java.net.URI;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A stock WHEP player on a page that connects again when the connection fails. RTP names no grant, so its frames have
 * none, and their sequence is their timestamp.
 */
@SuppressWarnings("FutureReturnValueIgnored") // a goodbye may be lost
public final class WhepListener extends WebListener {

    /** A browser calls its connection lost after about this long without a datagram. */
    private static final long LOST_AFTER_NS = 6 * Timing.SECOND;

    /** By then a standby that plays has taken the seat. */
    private static final long MOVED_AFTER_NS = 2 * Timing.SECOND;

    private @Nullable WhepPlayer player;
    private @Nullable URI session;
    private @Nullable Address server;
    private long heardNs;
    private long serverPlayedNs;
    private long sequence;
    private @Nullable Integer timestamp;

    public WhepListener(Env env, Setting setting, String token, ListenerEvents events) {
        super(env, setting, token, events);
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
            setting.stack().call(session, HttpMethod.DELETE, Map.of(), "");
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
        setting.stack()
                .call(url, HttpMethod.POST, headers, WhepPlayer.offer(setting.stack().identity, id))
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
            timestamp = null;
            heardNs = env.nowNs();
            player = start(id, response.body());
            sitOn(player.candidates().getFirst());
        }
    }

    private WhepPlayer start(long id, String answer) {
        WhepPlayer.Packets frames = WhepPlayer.inFrames(this::onFrame);
        try {
            return new WhepPlayer(
                    env, setting.stack().identity, id, answer, (from, index, header, payload, accepted) -> {
                        setting.onPacket().run();
                        frames.onPacket(from, index, header, payload, accepted);
                    });
        } catch (SdpException e) {
            throw new IllegalStateException("the server's answer is unreadable", e);
        }
    }

    private void sitOn(Address port) {
        server = port;
        serverPlayedNs = env.nowNs();
        onSeated(node -> node.has(Role.VOICE) && WebRtcPort.of(node.address()).equals(port));
    }

    private void onFrame(Address from, long index, RtpHeader header, byte[] payload, boolean accepted) {
        // Only a run of packets from the standby is a move: one after a pause in speech may be a false alarm.
        if (from.equals(server) || timestamp == null || header.timestamp() - timestamp > Opus.ticksOf(200_000)) {
            serverPlayedNs = env.nowNs();
        } else if (env.nowNs() - serverPlayedNs >= MOVED_AFTER_NS) {
            sitOn(from);
        }
        // A jitter buffer drops the copy of a frame that both servers sent.
        int ahead = timestamp == null ? 1 : header.timestamp() - timestamp;
        if (accepted && ahead > 0) {
            timestamp = header.timestamp();
            sequence += ahead;
            play(0, sequence, Opus.durationUs(payload), payload);
        }
    }
}
