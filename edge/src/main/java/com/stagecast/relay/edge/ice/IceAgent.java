package com.stagecast.relay.edge.ice;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Our end of one ICE session. It is a lite agent (RFC 8445) that also sends checks of its own, for two reasons: audio
 * goes only to an address that has answered one, and they keep a path open that the client is not using yet.
 */
public final class IceAgent {
    private static final int MAX_HELD_CHECKS = 4;
    private static final long PROBE_INTERVAL_NS = 500 * Timing.MS;
    private static final int PROBES_FOR_A_NEW_ADDRESS = 4;

    private final Env env;
    private final IceCredentials credentials;
    private @Nullable Map<Address, Stun> held;
    private @Nullable Address path;
    private @Nullable Address probed;
    private byte[] transaction = new byte[0];
    private int probesLeft;
    private long probedNs;
    private long heardNs;

    public IceAgent(Env env, IceCredentials credentials) {
        this.env = env;
        this.credentials = credentials;
        heardNs = env.nowNs();
    }

    public IceCredentials credentials() {
        return credentials;
    }

    /** The client's address, once it has answered from there. */
    public @Nullable Address path() {
        return path;
    }

    /** How long ago the client last showed that it is at its {@link #path()}. */
    public long silentNs() {
        return env.nowNs() - heardNs;
    }

    /** Takes some other proof that the client is there, such as its audio. */
    public void heard() {
        heardNs = env.nowNs();
    }

    /** Keeps the answers to the client's checks back until {@link #release()}. */
    public void hold() {
        held = new LinkedHashMap<>();
    }

    public void release() {
        Map<Address, Stun> checks = held;
        held = null;
        if (checks != null) {
            checks.forEach(this::answer);
        }
    }

    /** Returns whether the message is the client's. */
    public boolean onStun(Address from, Stun message) {
        if (!message.isSignedWith(message.isRequest() ? credentials.localPassword() : credentials.remotePassword())) {
            return false;
        }
        if (!message.isRequest()) {
            onResponse(from, message);
        } else if (held == null) {
            answer(from, message);
        } else if (held.size() < MAX_HELD_CHECKS || held.containsKey(from)) {
            held.put(from, message);
        }
        return true;
    }

    /** Repeats a lost check, and asks the client for a sign of life once it has been silent for this long. */
    public void tend(long askAfterNs) {
        if (env.nowNs() - probedNs < PROBE_INTERVAL_NS) {
            return;
        }
        if (probed != null && probesLeft > 0) {
            probe(probed, probesLeft);
        } else if (path != null && silentNs() >= askAfterNs) {
            probe(path, 1);
        }
    }

    private void answer(Address from, Stun check) {
        send(from, check.response(from, credentials.localPassword()));
        if (from.equals(path)) {
            heard();
        } else if (check.nominates() ? !from.equals(probed) || probesLeft == 0 : path == null && probesLeft == 0) {
            probe(from, PROBES_FOR_A_NEW_ADDRESS);
        }
    }

    private void onResponse(Address from, Stun response) {
        if (from.equals(probed) && Arrays.equals(response.transaction(), transaction)) {
            path = from;
            probed = null;
            probesLeft = 0;
            heard();
        }
    }

    private void probe(Address to, int tries) {
        if (!to.equals(probed)) {
            probed = to;
            transaction = ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                    .putLong(credentials.id())
                    .putInt(env.random().nextInt())
                    .array();
        }
        probesLeft = tries - 1;
        probedNs = env.nowNs();
        send(to, Stun.request(transaction, credentials, false));
    }

    private void send(Address to, Writer message) {
        env.send(to, message.array(), message.length());
    }
}
