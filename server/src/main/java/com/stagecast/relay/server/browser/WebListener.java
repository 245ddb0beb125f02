package com.stagecast.relay.server.browser;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.rtp.Opus;
import com.stagecast.relay.edge.webrtc.WebRtcPort;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import com.stagecast.relay.sdk.listen.ListenerState;
import com.stagecast.relay.sdk.listen.Seating;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A simulated browser's listener, which reports as the SDK does. It is not told its seat's generation, nor a frame's lane
 * and broker, so those are 0.
 */
public abstract sealed class WebListener implements Machine permits SocketListener, WebRtcListener, WhepListener {
    private static final Set<Cause> FINAL =
            Set.of(Cause.BAD_TOKEN, Cause.TOKEN_EXPIRED, Cause.ROOM_ENDED, Cause.REPLACED, Cause.REMOVED);
    private static final long FIRST_RETRY_NS = 100 * Timing.MS;
    private static final int MOST_DOUBLINGS = 5;

    final Env env;
    final Setting setting;
    final String token;
    final ListenerEvents events;
    final WebInbox inbox;
    boolean left;

    private long dialAtNs;
    private int failures;
    private boolean wasSeated;
    private long rtpFrames;

    /**
     * Where it runs.
     *
     * @param nodes every node of the cluster
     * @param balancer gives the server to call next
     * @param delayNs what its link adds to a WebSocket each way
     * @param onPacket called for each packet or read that brings audio
     */
    public record Setting(
            Web stack, Supplier<List<Node>> nodes, Supplier<Node> balancer, long delayNs, Runnable onPacket) {}

    WebListener(Env env, Setting setting, String token, ListenerEvents events) {
        this.env = env;
        this.setting = setting;
        this.token = token;
        this.events = events;
        inbox = new WebInbox(env, events);
        dialAtNs = env.nowNs();
    }

    /** Ends it. Without a goodbye it only falls silent. */
    public abstract void leave(boolean goodbye);

    abstract void dial(Node server);

    abstract long tend(long nowNs);

    @Override
    public final long onTick() {
        if (!left && env.nowNs() >= dialAtNs) {
            dialAtNs = Long.MAX_VALUE;
            dial(setting.balancer().get());
        }
        long dueNs = left ? Long.MAX_VALUE : Math.min(tend(env.nowNs()), inbox.onTick());
        return left ? dueNs : Math.min(dueNs, dialAtNs);
    }

    final void onSeated(Predicate<Node> isServer) {
        Node server =
                setting.nodes().get().stream().filter(isServer).findFirst().orElseThrow();
        failures = 0;
        wasSeated = true;
        events.onSeated(new Seating(server.name(), server.cell(), 0));
        events.onState(ListenerState.LISTENING, Cause.NONE);
    }

    /** Takes the server's WebRTC port. */
    final void onSeatedAt(Address port) {
        onSeated(node -> node.has(Role.VOICE) && WebRtcPort.of(node.address()).equals(port));
    }

    static boolean isFinal(Cause cause) {
        return FINAL.contains(cause);
    }

    final void onFailed(Cause cause, long retryNs) {
        if (isFinal(cause)) {
            events.onState(ListenerState.ENDED, cause);
        } else {
            events.onState(wasSeated ? ListenerState.RECONNECTING : ListenerState.JOINING, cause);
            dialAfter(retryNs);
        }
    }

    final void dialAfter(long leastNs) {
        long spreadNs = FIRST_RETRY_NS << Math.min(failures++, MOST_DOUBLINGS);
        dialAtNs = env.nowNs() + leastNs + env.random().nextLong(spreadNs);
    }

    final void dialWithin(long withinNs) {
        dialAtNs = env.nowNs() + env.random().nextLong(withinNs);
    }

    final void dialNoMore() {
        dialAtNs = Long.MAX_VALUE;
    }

    /** RTP names no grant, so its frames have none, and their sequence only counts them. */
    final void playRtp(byte[] payload) {
        play(0, ++rtpFrames, Opus.durationUs(payload), payload);
    }

    final void play(long grant, long sequence, int durationUs, byte[] payload) {
        events.onFrame(new Frame(grant, sequence, false, 0, durationUs, env.nowNs(), Lane.A, 0, payload));
    }

    /** From the word that a refusal starts with. */
    static Cause causeOf(String refusal) {
        for (Cause cause : Cause.values()) {
            if (refusal.regionMatches(true, 0, cause.name(), 0, cause.name().length())) {
                return cause;
            }
        }
        return Cause.UNREACHABLE;
    }
}
