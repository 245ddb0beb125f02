package com.stagecast.relay.edge.webrtc;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.edge.dtls.DtlsIdentity;
import com.stagecast.relay.edge.ice.IceCredentials;
import com.stagecast.relay.edge.ice.Stun;
import com.stagecast.relay.edge.sdp.Answer;
import com.stagecast.relay.edge.sdp.Description;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** The one UDP port that all WebRTC clients of a node share. It sorts STUN, DTLS and RTP as RFC 7983 says. */
public final class WebRtcPort implements Machine {
    /** How far above a node's first port this one is. */
    public static final int OFFSET = 5;

    private static final long TEND_INTERVAL_NS = 250 * Timing.MS;
    private static final int MAX_ADDRESSES_PER_CLIENT = 8;

    /** A connection that is this fresh keeps its address against a check that claims the same one. */
    private static final long OWNS_ADDRESS_NS = Timing.SECOND;

    private final Env env;
    private final DtlsIdentity identity;
    private final Long2ObjectMap<Connection> byId = new Long2ObjectLinkedOpenHashMap<>();
    private final Map<Address, Connection> byAddress = new HashMap<>();
    private long tendAtNs;

    public WebRtcPort(Env env, DtlsIdentity identity) {
        this.env = env;
        this.identity = identity;
    }

    public static Address of(Address node) {
        return node.withPort(node.port() + OFFSET);
    }

    /** When the datagram at hand reached this host. */
    public long arrivalNs() {
        return env.nowNs() - env.waitedNs();
    }

    /** Waits for the client that made this offer. */
    public Connection accept(Description offer, Connection.Events events) {
        String password = HexFormat.of().toHexDigits(env.random().nextLong())
                + HexFormat.of().toHexDigits(env.random().nextLong());
        Connection connection = share(
                new IceCredentials(env.random().nextLong(), password, offer.iceFragment(), offer.icePassword()),
                events);
        connection.expectHandshake(identity, offer);
        return connection;
    }

    /** Waits for a client that shakes hands with another server. */
    public Connection share(IceCredentials credentials, Connection.Events events) {
        Connection connection = new Connection(env, this, credentials, events);
        byId.put(credentials.id(), connection);
        return connection;
    }

    /** The text that tells a client to reach its connection at these nodes. */
    public String answer(Description offer, Connection connection, List<Node> nodes, OptionalInt ssrc) {
        List<Address> candidates = Stream.concat(
                        nodes.stream().map(Node::address),
                        nodes.stream().flatMap(node -> node.otherAddresses().stream()))
                .map(WebRtcPort::of)
                .toList();
        return new Answer(connection.ice().credentials(), identity.fingerprint(), candidates, ssrc).to(offer);
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        try {
            int first = datagram.remaining() == 0 ? 0 : datagram.array()[datagram.position()] & 0xff;
            Connection connection = byAddress.get(from);
            if (first < 4) {
                onStun(from, Stun.read(datagram), datagram.limit());
            } else if (connection == null) {
                env.counters().dropped("unknown_session").increment();
            } else if (first >= 20 && first < 64) {
                connection.onDtls(from, datagram.raw(datagram.remaining()));
            } else {
                connection.onPacket(datagram);
            }
        } catch (MalformedException e) {
            env.counters().dropped("malformed").increment();
        }
    }

    @Override
    public long onTick() {
        long now = env.nowNs();
        if (now >= tendAtNs) {
            tendAtNs = now + TEND_INTERVAL_NS;
            for (Connection connection : List.copyOf(byId.values())) {
                connection.tend(now);
            }
            env.counters().get("webrtc_connections").set(byId.size());
        }
        return tendAtNs;
    }

    void forget(Connection connection) {
        byId.remove(connection.ice().credentials().id(), connection);
        connection.checkedFrom.forEach(address -> byAddress.remove(address, connection));
    }

    private void onStun(Address from, Stun message, int bytes) {
        Connection connection = byId.get(message.sessionId());
        if (connection == null) {
            env.counters().dropped("unknown_session").increment();
            return;
        }
        connection.ice().earn(bytes);
        boolean wasPath = from.equals(connection.ice().path());
        if (!connection.ice().onStun(from, message)) {
            env.counters().dropped("forged_or_replayed").increment();
        } else if (message.isRequest()) {
            learn(from, connection);
            connection.onCheck(from);
        } else if (!wasPath && from.equals(connection.ice().path())) {
            connection.onPath();
        }
    }

    private void learn(Address from, Connection connection) {
        Connection owner = byAddress.get(from);
        if (owner == null || (!owner.equals(connection) && owner.ice().silentNs() > OWNS_ADDRESS_NS)) {
            if (connection.checkedFrom.size() == MAX_ADDRESSES_PER_CLIENT) {
                byAddress.remove(connection.checkedFrom.removeFirst(), connection);
            }
            connection.checkedFrom.add(from);
            byAddress.put(from, connection);
        }
    }
}
