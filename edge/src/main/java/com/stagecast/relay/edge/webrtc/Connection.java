package com.stagecast.relay.edge.webrtc;

import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.dtls.DtlsSession;
import com.stagecast.relay.edge.dtls.SrtpKeys;
import com.stagecast.relay.edge.ice.IceAgent;
import com.stagecast.relay.edge.ice.IceCredentials;
import com.stagecast.relay.edge.rtp.Reports;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One WebRTC client on the {@link WebRtcPort}: its path, its handshake, and how long it may stay silent. */
public final class Connection {
    private static final long SETUP_NS = 10 * Timing.SECOND;

    /** RFC 7675 allows a check every 4 s. Audio to a departed listener must stop within 10 s. */
    private static final Patience IN_USE = new Patience(4 * Timing.SECOND, 8 * Timing.SECOND);

    /** Browsers forget an unused path after 30 s, and some NATs after 20 s. */
    private static final Patience IN_RESERVE = new Patience(8 * Timing.SECOND, 20 * Timing.SECOND);

    final List<Address> checkedFrom = new ArrayList<>(2);

    private final Env env;
    private final WebRtcPort port;
    private final IceAgent ice;
    private final long openedNs;
    private Events events;
    private @Nullable Handshake handshake;
    private Patience patience = IN_USE;
    private boolean secured;

    /** Most connections have nothing due, and looking into each would cost a cache miss for every object that it has. */
    private long restUntilNs;

    public interface Events {
        /** The client has reached this server. */
        default void onCheck() {}

        /** The client has proved a new address. */
        default void onPath() {}

        /** See {@link #onProvedKeys}. */
        default void onLikelyKeys(SrtpKeys keys) {}

        default void onKeys(SrtpKeys keys) {}

        /** Takes an SRTP or SRTCP packet that came from one of the client's addresses, and may be forged. */
        default void onPacket(Reader packet) {}

        /** Sends a report if one is due, and returns when the next is. It is asked again after {@link #holdsKeys}. */
        default long onTend() {
            return Long.MAX_VALUE;
        }

        /** The client said goodbye, fell silent or never finished connecting. */
        void onLost();
    }

    private record Patience(long askAfterNs, long giveUpAfterNs) {}

    Connection(Env env, WebRtcPort port, IceCredentials credentials, Events events) {
        this.env = env;
        this.port = port;
        this.events = events;
        ice = new IceAgent(env, credentials);
        openedNs = env.nowNs();
    }

    public IceAgent ice() {
        return ice;
    }

    /** The address that the client has proved, if any. */
    public List<Address> paths() {
        Address path = ice.path();
        return path == null ? List.of() : List.of(path);
    }

    public void handTo(Events next) {
        events = next;
        restUntilNs = 0;
    }

    /** Says that the keys came from the server that shook hands, and whether audio goes from here for now. */
    public void holdsKeys(boolean inUse) {
        secured = true;
        patience = inUse ? IN_USE : IN_RESERVE;
        ice.heard();
        restUntilNs = 0;
    }

    /** A packet has opened under the likely keys. That secures the connection, should the handshake's last word be lost. */
    public void onProvedKeys() {
        onSecured();
        if (handshake != null) {
            handshake.session.onPeerFinished();
        }
    }

    /** The session's RTCP. Its name is the one in the answer, and new with each session (RFC 7022). */
    public Reports reports(SrtpKeys keys, Reports.Share share) {
        return new Reports(
                env, keys.sending(), keys.receiving(), share, ice.credentials().localFragment());
    }

    /** It is dropped while the client has not proved any address. */
    public void send(Writer packet) {
        Address path = ice.path();
        if (path != null) {
            env.send(path, packet.array(), packet.length());
        }
    }

    /** A client that is not told keeps listening to the standby. */
    public void close(boolean tellClient) {
        if (handshake != null) {
            handshake.session.close(tellClient);
        }
        port.forget(this);
    }

    void expectHandshake(DtlsIdentity identity, Description offer) {
        handshake = new Handshake(identity, offer.fingerprint(), offer.isPassive());
    }

    void onCheck(Address from) {
        restUntilNs = 0;
        events.onCheck();
        if (handshake != null && handshake.asClient) {
            handshake.startWith(from);
        }
    }

    void onPath() {
        events.onPath();
    }

    void onDtls(Address from, byte[] datagram) {
        ice.earn(datagram.length);
        if (handshake == null || !handshake.session.onDatagram(datagram)) {
            env.counters().dropped("unwanted_dtls").increment();
        } else {
            handshake.startWith(from);
        }
    }

    void onPacket(Reader packet) {
        events.onPacket(packet);
    }

    void tend(long nowNs) {
        if (nowNs < restUntilNs) {
            return;
        }
        if (secured ? ice.silentNs() > patience.giveUpAfterNs() : nowNs - openedNs > SETUP_NS) {
            env.counters()
                    .get(secured ? "webrtc_lost_total:silent" : "webrtc_lost_total:never_connected")
                    .increment();
            events.onLost();
        } else {
            if (handshake != null) {
                handshake.session.onTick();
            }
            long dueNs = Math.min(ice.tend(patience.askAfterNs()), events.onTend());
            restUntilNs = secured ? dueNs : 0;
        }
    }

    private void onSecured() {
        env.counters().get("dtls_handshakes_total").increment();
        holdsKeys(true);
    }

    private final class Handshake implements DtlsSession.Events {
        final DtlsSession session = new DtlsSession(env, this);
        final boolean asClient;
        private final DtlsIdentity identity;
        private final byte[] peerFingerprint;
        private @Nullable Address peer;

        Handshake(DtlsIdentity identity, byte[] peerFingerprint, boolean asClient) {
            this.identity = identity;
            this.peerFingerprint = peerFingerprint;
            this.asClient = asClient;
        }

        void startWith(Address from) {
            peer = from;
            session.start(identity, peerFingerprint, asClient);
        }

        @Override
        public void send(byte[] datagram) {
            if (peer != null) {
                ice.send(peer, datagram, datagram.length);
            }
        }

        @Override
        public void onLikelyKeys(SrtpKeys keys) {
            events.onLikelyKeys(keys);
        }

        @Override
        public void onKeys(SrtpKeys keys) {
            onSecured();
            events.onKeys(keys);
        }

        @Override
        public void onClosed() {
            env.counters()
                    .get(secured ? "webrtc_lost_total:goodbye" : "webrtc_lost_total:bad_handshake")
                    .increment();
            events.onLost();
        }
    }
}
