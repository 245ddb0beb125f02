package com.stagecast.relay.server.browser;

import com.fasterxml.jackson.databind.JsonNode;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.session.Credential;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.listen.Cause;
import com.stagecast.relay.sdk.listen.ListenerEvents;
import java.net.URI;
import java.util.Arrays;
import java.util.Base64;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A listener that behaves on the wire as the browser client does on WebRTC. It makes a new connection before it breaks one that still
 * plays. web/src/keeper.ts and listener.ts have the reasons. It never turns to WebSocket, but tries WebRTC again.
 */
public final class WebRtcListener extends WebListener implements WebRtcLink.Events {
    private static final long SPREAD_NS = 3 * Timing.SECOND;
    private static final long FIRST_STANDBY_WAIT_NS = 4 * Timing.SECOND;
    private static final long FORMER_SILENT_NS = 200 * Timing.MS;
    private static final long LONGEST_CHANGEOVER_NS = 4 * Timing.SECOND;
    private static final long NEVER = Long.MAX_VALUE;

    private final Supplier<PeerPort> ports;
    private final Changeover changeover = new Changeover();
    private @Nullable WebRtcLink next;
    private @Nullable WebRtcLink current;

    /** It is heard until the current one has come level with it. */
    private @Nullable WebRtcLink former;

    private String credential;
    private boolean wantsSuccessor = true;
    private boolean wasSentOn;
    private long upNs;
    private long standbyWaitNs = FIRST_STANDBY_WAIT_NS;
    private long standbyDueNs = NEVER;
    private long playedNs;
    private long arrivedNs;

    /** @param ports gives each connection a port of its own, on the thread of {@code env} */
    public WebRtcListener(Env env, Setting setting, Supplier<PeerPort> ports, String token, ListenerEvents events) {
        super(env, setting, token, events);
        this.ports = ports;
        credential = token;
    }

    /** How long ago the frame that is being played reached this host. */
    public long heldNs() {
        return env.nowNs() - arrivedNs;
    }

    @Override
    public void leave(boolean goodbye) {
        left = true;
        Stream.of(next, current, former).filter(Objects::nonNull).forEach(link -> link.close(goodbye));
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {}

    @Override
    void dial(Node server) {
        dial(setting.stack().urlOf(server));
    }

    @Override
    long tend(long nowNs) {
        if (former == null) {
            return NEVER;
        }
        long dueNs = Math.min(playedNs + FORMER_SILENT_NS, upNs + LONGEST_CHANGEOVER_NS);
        if (nowNs < dueNs) {
            return dueNs;
        }
        changeOver();
        return NEVER;
    }

    @Override
    public void onUp(WebRtcLink link, JsonNode status) {
        changeOver();
        former = current;
        current = link;
        next = null;
        wantsSuccessor = false;
        wasSentOn = false;
        upNs = env.nowNs();
        standbyDueNs = link.wasOfferedStandby() ? upNs + standbyWaitNs : NEVER;
        String name = status.path("server").asText();
        onSeated(node -> node.name().equals(name));
        tend(upNs);
        onStatus(link, status);
        wake();
    }

    @Override
    public void onStatus(WebRtcLink link, JsonNode status) {
        if (link != current) {
            return;
        }
        inbox.onStatus(status);
        boolean lacksStandby = !status.path("standby").asBoolean();
        boolean waitedInVain = lacksStandby && env.nowNs() >= standbyDueNs;
        if (waitedInVain || !lacksStandby) {
            standbyWaitNs = waitedInVain ? 2 * standbyWaitNs : FIRST_STANDBY_WAIT_NS;
            standbyDueNs = NEVER;
        }
        if (waitedInVain || status.path("move").asBoolean()) {
            moveWithin(status.path("paced").asBoolean() ? 1 : SPREAD_NS);
        }
    }

    /** The zero says that this is the same device, which must not unseat a newer one. */
    @Override
    public void onReceipt(String receipt) {
        byte[] given = Base64.getUrlDecoder().decode(receipt);
        credential =
                token + Credential.SEPARATOR + Credential.encode(Arrays.copyOf(given, given.length + 1), new byte[0]);
    }

    @Override
    public void onFrame(WebRtcLink link, byte[] payload, int timestamp, long heldNs) {
        Changeover.Arrival frame = new Changeover.Arrival(payload, timestamp, link::rtpOffset, env.nowNs() - heldNs);
        if (link == (former == null ? current : former)) {
            play(frame);
        } else if (link == current) {
            changeover.onUnheard(frame);
        }
        if (former != null && changeover.isLevel()) {
            changeOver();
        }
    }

    @Override
    public void onTakenOver(WebRtcLink link, Address standby) {
        if (link == current && link.plays()) {
            onSeatedAt(standby);
        }
    }

    @Override
    public void onCovered(WebRtcLink link) {
        if (link == current) {
            moveWithin(SPREAD_NS);
        }
    }

    private void moveWithin(long spreadNs) {
        if (!wantsSuccessor) {
            wantsSuccessor = true;
            dialWithin(spreadNs);
            wake();
        }
    }

    @Override
    public void onLost(WebRtcLink link, Cause cause, long retryNs, @Nullable URI elsewhere) {
        if (link == former) {
            changeOver();
        } else if (link == next) {
            next = null;
            link.close(true);
            tryAgain(cause, retryNs, elsewhere);
        } else if (link == current && next == null) {
            wantsSuccessor = true;
            tryAgain(cause, retryNs, elsewhere);
        }
    }

    private void tryAgain(Cause cause, long retryNs, @Nullable URI elsewhere) {
        if (current != null && current.plays() && !isFinal(cause)) {
            dialAfter(retryNs);
        } else {
            onFailed(cause, retryNs);
        }
        wasSentOn = elsewhere != null && !wasSentOn;
        if (elsewhere != null && wasSentOn) {
            dialNoMore();
            dial(elsewhere);
        }
        wake();
    }

    private void dial(URI server) {
        next = new WebRtcLink(ports.get(), setting, server, credential, inbox, this);
    }

    private void changeOver() {
        if (former != null) {
            former.close(true);
            former = null;
            changeover.finish().forEach(this::play);
        }
    }

    private void play(Changeover.Arrival frame) {
        if (!changeover.onHeard(frame)) {
            return;
        }
        playedNs = env.nowNs();
        arrivedNs = frame.atNs();
        playRtp(frame.payload());
    }

    /** Its connections are machines of their own, so a time that they set is news to this one's timer. */
    private void wake() {
        env.post(() -> {});
    }
}
