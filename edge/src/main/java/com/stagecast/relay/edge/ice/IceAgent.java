package com.stagecast.relay.edge.ice;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Our end of one ICE session. It is a lite agent (RFC 8445) that also sends checks of its own, for two reasons: audio
 * goes only to an address that has answered one, and they keep a path open that the client is not using yet.
 */
public final class IceAgent {
    private static final int MAX_HELD_CHECKS = 4;
    private static final long PROBE_INTERVAL_NS = 500 * Timing.MS;
    private static final int PROBES_FOR_A_NEW_ADDRESS = 4;

    /** Allows a round trip of 4 s. */
    private static final int MAX_UNANSWERED = 8;

    /** A session starts with this, for our first DTLS flight and one repeat. Its HTTPS request took as much. */
    private static final int MAX_CREDIT_BYTES = 2048;

    private final Env env;
    private final IceCredentials credentials;
    private final List<Probe> sought = new ArrayList<>();
    private @Nullable Map<Address, Stun> held;
    private @Nullable Address path;
    private @Nullable Probe trial; // of an address that may become the path
    private @Nullable Probe consent; // of the path
    private @Nullable Probe timed; // of the path
    private LongConsumer onTimed = _ -> {};
    private int creditBytes = MAX_CREDIT_BYTES;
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

    public boolean isHeld() {
        return held != null;
    }

    public void release() {
        Map<Address, Stun> checks = held;
        held = null;
        if (checks != null) {
            checks.forEach(this::answer);
        }
    }

    /** Asks for the client where it was last known to be, since it does not check a server that it has given up. */
    public void seek(List<Address> addresses) {
        sought.clear();
        for (Address address : path == null ? addresses : List.<Address>of()) {
            Probe probe = new Probe(address);
            probe.triesLeft = PROBES_FOR_A_NEW_ADDRESS;
            probe.send();
            sought.add(probe);
        }
    }

    /** Checks the path. If the client answers, the callback is told when it was asked. */
    public void time(LongConsumer onAnswer) {
        if (path != null) {
            timed = timed != null && timed.to.equals(path) ? timed : new Probe(path);
            onTimed = onAnswer;
            timed.send();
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

    /**
     * Repeats a lost check, and asks the client for a sign of life once it has been silent for this long. Returns until when
     * it has nothing to do, unless a message comes.
     */
    public long tend(long askAfterNs) {
        for (Probe probe : sought) {
            if (probe.triesLeft > 0) {
                probe.sendIfDue();
            }
        }
        if (trial != null && trial.triesLeft > 0) {
            trial.sendIfDue();
        }
        if (path != null && silentNs() >= askAfterNs) {
            consent = consent == null ? new Probe(path) : consent;
            consent.sendIfDue();
        }
        return Math.min(heardNs + askAfterNs, trial != null && trial.triesLeft > 0 ? trial.dueNs : Long.MAX_VALUE);
    }

    /** Notes bytes that came for this session, from whichever address. */
    public void earn(int bytes) {
        creditBytes = Math.min(MAX_CREDIT_BYTES, creditBytes + bytes);
    }

    /** Any address but the path may be a bystander's, so together those get no more than the session has earned. */
    public void send(Address to, byte[] datagram, int length) {
        if (!to.equals(path)) {
            if (length > creditBytes) {
                env.counters().dropped("unproved_address").increment();
                return;
            }
            creditBytes -= length;
        }
        env.send(to, datagram, length);
    }

    /** A check may be a replay, so it is no sign of life: only an answer to one of ours is (RFC 7675). */
    private void answer(Address from, Stun check) {
        Writer response = check.response(from, credentials.localPassword());
        send(from, response.array(), response.length());
        boolean trying = trial != null && trial.triesLeft > 0;
        boolean same = trial != null && trial.to.equals(from);
        if (!from.equals(path) && (check.nominates() ? !same || !trying : path == null && !trying)) {
            trial = trial != null && same ? trial : new Probe(from);
            trial.triesLeft = PROBES_FOR_A_NEW_ADDRESS;
            trial.send();
        }
    }

    private void onResponse(Address from, Stun response) {
        if ((trial != null && trial.isAnsweredBy(from, response))
                || sought.stream().anyMatch(probe -> probe.isAnsweredBy(from, response))) {
            path = from;
            trial = null;
            sought.clear();
        } else if (timed != null && timed.isAnsweredBy(from, response)) {
            onTimed.accept(timed.answeredNs);
        } else if (consent == null || !consent.isAnsweredBy(from, response)) {
            return;
        }
        consent = null;
        heard();
    }

    /** Our checks of one address. Each is a new transaction (RFC 7675, 5.1), and the answer to a recent one will do. */
    private final class Probe {
        final Address to;
        int triesLeft;
        /** When the check left that was answered last. */
        long answeredNs;

        private final Queue<Check> unanswered = new ArrayDeque<>();
        private long dueNs;

        Probe(Address to) {
            this.to = to;
        }

        void sendIfDue() {
            if (env.nowNs() >= dueNs) {
                send();
            }
        }

        void send() {
            triesLeft--;
            dueNs = env.nowNs() + PROBE_INTERVAL_NS;
            byte[] transaction = ByteBuffer.allocate(Long.BYTES + Integer.BYTES)
                    .putLong(credentials.id())
                    .putInt(env.random().nextInt())
                    .array();
            if (unanswered.size() == MAX_UNANSWERED) {
                unanswered.remove();
            }
            unanswered.add(new Check(transaction, env.nowNs()));
            Writer request = Stun.request(transaction, credentials, false);
            IceAgent.this.send(to, request.array(), request.length());
        }

        boolean isAnsweredBy(Address from, Stun response) {
            for (Check check : unanswered) {
                if (from.equals(to) && Arrays.equals(response.transaction(), check.transaction())) {
                    answeredNs = check.sentNs();
                    return true;
                }
            }
            return false;
        }
    }

    private record Check(byte[] transaction, long sentNs) {}
}
