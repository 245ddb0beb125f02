package com.stagecast.relay.protocol.secure;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Steering;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The calling side of the handshake that {@link Acceptor} describes. It repeats its last message until its owner drops
 * it, which the owner does when a sealed answer opens in {@link #session()}, or when it gives up. A dialer is good for
 * {@link Acceptor#COOKIE_PERIOD_NS}.
 */
public final class Dialer {
    private static final long FIRST_RETRY_NS = 120 * Timing.MS;
    private static final long LONGEST_RETRY_NS = 500 * Timing.MS;

    private final Env env;
    private final Trust trust;
    private final Address to;
    private final Predicate<Certificate> wanted;
    private final Greeting greeting;
    private final long id;
    private final long startedNs;
    private byte[] message;
    private long firstRetryNs = FIRST_RETRY_NS;
    private long retryNs = FIRST_RETRY_NS;
    private long sendAtNs;
    private long busyForNs;
    private boolean sentAway;
    private boolean queued;
    private @Nullable Session session;
    private @Nullable Certificate peer;
    private byte[] binding = new byte[0];

    /** What a hello says. The body is made from the handshake's binding, which a node signs. */
    public record Greeting(
            Caller caller,
            @Nullable Ticket ticket,
            UnaryOperator<byte[]> body,
            boolean isDisplaced,
            boolean hasReceipt) {
        public Greeting(Caller caller, @Nullable Ticket ticket, UnaryOperator<byte[]> body) {
            this(caller, ticket, body, false, false);
        }

        /** The same from a listener that has lost its seat, whom a busy server takes before newcomers. */
        public Greeting displaced() {
            return new Greeting(caller, ticket, body, true, hasReceipt);
        }

        /** The same from one that shows a receipt of the server's cell, and so may need no free seat. */
        public Greeting withReceipt() {
            return new Greeting(caller, ticket, body, isDisplaced, true);
        }

        public static Greeting withToken(byte[] body) {
            return new Greeting(Caller.TOKEN, null, binding -> body);
        }

        public static Greeting withTicket(Ticket ticket, byte[] body) {
            return new Greeting(Caller.TICKET, ticket, binding -> body);
        }
    }

    /** A question to a door that was a probe too. Its nonce is the session number. */
    public record Probed(long session, long atNs) {}

    /** Says hello only to a node of the trusted cluster whose certificate is the wanted one. */
    public Dialer(Env env, Trust trust, Address to, Predicate<Certificate> wanted, Greeting greeting) {
        this(env, trust, to, wanted, greeting, null);
    }

    /** The same, for a caller who may have probed the node already. */
    public Dialer(
            Env env,
            Trust trust,
            Address to,
            Predicate<Certificate> wanted,
            Greeting greeting,
            @Nullable Probed probed) {
        this.env = env;
        this.trust = trust;
        this.to = to;
        this.wanted = wanted;
        this.greeting = greeting;
        id = greeting.caller() == Caller.NODE
                ? Steering.idFor(Steering.NODES, env.random())
                : probed == null ? Steering.clientId(env.random()) : probed.session();
        startedNs = probed == null ? env.nowNs() : probed.atNs();
        sendAtNs = probed == null ? 0 : env.nowNs() + FIRST_RETRY_NS;
        message = probe(id, new Acceptor.Probe(greeting.caller(), greeting.isDisplaced(), greeting.hasReceipt()));
    }

    /** The datagram that begins a handshake. */
    public static byte[] probe(long session, Caller caller, boolean isDisplaced) {
        return probe(session, new Acceptor.Probe(caller, isDisplaced, false));
    }

    private static byte[] probe(long session, Acceptor.Probe probe) {
        return new Writer()
                .u8(Datagram.PROBE)
                .u64(session)
                .u8(probe.caller().version())
                .choice(probe.caller())
                .bool(probe.isDisplaced())
                .bool(probe.hasReceipt())
                .padTo(Acceptor.PROBE_BYTES)
                .toBytes();
    }

    /** Repeats nothing before an answer is overdue, for a caller who knows how long one takes. */
    public void expectAnswersIn(long answerNs) {
        firstRetryNs = overdueNs(answerNs);
        retryNs = firstRetryNs;
    }

    private static long overdueNs(long answerNs) {
        return Math.min(Math.max(FIRST_RETRY_NS, answerNs * 3 / 2), LONGEST_RETRY_NS);
    }

    /**
     * Begins with the hello, for a greeting that has a ticket. Only a server of the ticket's cell can answer that, so no
     * certificate is seen. If the voucher is no good, the server makes an offer, and the handshake goes on from there.
     */
    public void skipProbe(byte[] voucher) {
        Ticket ticket = Objects.requireNonNull(greeting.ticket());
        sayHello(new Exchange.Agreement(ticket.sealed(), ticket.secret()), Voucher.cookie(voucher, id), true);
    }

    /** The session number, which follows the type in every datagram of this handshake and of its session. */
    public long id() {
        return id;
    }

    public long startedNs() {
        return startedNs;
    }

    /** Null until there is a hello. */
    public @Nullable Session session() {
        return session;
    }

    public @Nullable Certificate peer() {
        return peer;
    }

    /** Names this one handshake. Empty until an offer has been answered. */
    public byte[] binding() {
        return binding.clone();
    }

    /** How long the server asked us to stay away, or 0 if it has not. */
    public long busyForNs() {
        return busyForNs;
    }

    /** Whether the server has said that it has no seat, and that waiting will not help. */
    public boolean isSentAway() {
        return sentAway;
    }

    /** Whether the server's last word was that the hello has a place in its queue. */
    public boolean isQueued() {
        return queued;
    }

    /** Takes an {@code OFFER} or a {@code BUSY} whose type and session have been read. */
    public void onDatagram(int type, Reader in) {
        if (type == Datagram.BUSY) {
            int forMs = in.u16();
            queued = in.remaining() > 0 && in.bool();
            sentAway = forMs == 0 && !queued;
            busyForNs = Math.max(1, forMs) * Timing.MS;
        } else if (type == Datagram.OFFER && peer == null) {
            onOffer(in);
        }
    }

    /** Has the next tick repeat the last message. */
    public void hurry() {
        sendAtNs = 0;
    }

    /** Sends what is due, and returns when to call again. */
    public long onTick() {
        long now = env.nowNs();
        if (now >= sendAtNs) {
            env.send(to, message, message.length);
            sendAtNs = now + retryNs;
            retryNs = Math.min(retryNs * 3 / 2, LONGEST_RETRY_NS);
        }
        return sendAtNs;
    }

    private void onOffer(Reader in) {
        if (in.u8() != greeting.caller().version()) {
            env.counters().dropped("wrong_version").increment();
            return;
        }
        byte[] cookie = in.raw(Acceptor.COOKIE_BYTES);
        Certificate certificate = Certificate.read(in);
        byte[] exchangeKey = in.raw(Exchange.KEY_BYTES);
        byte[] signature = in.raw(SigningKey.SIGNATURE_BYTES);
        Exchange.Agreement agreement =
                wanted.test(certificate) && trust.accepts(certificate, Exchange.KEY_PURPOSE, exchangeKey, signature)
                        ? agree(exchangeKey)
                        : null;
        if (agreement == null) {
            env.counters().dropped("untrusted_node").increment();
            return;
        }
        peer = certificate;
        firstRetryNs =
                Math.min(firstRetryNs, overdueNs(env.nowNs() - startedNs)); // It may answer sooner than was expected.
        sayHello(agreement, cookie, false);
    }

    private void sayHello(Exchange.Agreement agreement, byte[] cookie, boolean asProbe) {
        SessionKeys keys = SessionKeys.derive(agreement.secret(), id, cookie);
        Writer hello = new Writer().u8(Datagram.HELLO).u64(id).raw(cookie);
        hello.choice(greeting.caller()).bytes(agreement.share());
        binding = keys.binding();
        Writer body = new Writer().raw(greeting.body().apply(binding));
        body.padTo(asProbe ? Acceptor.PROBE_BYTES - hello.length() - Aead.TAG_BYTES : 0);
        Aead.seal(keys.dialerKey(), 0, hello, body.array(), body.length());
        message = hello.toBytes();
        session = keys.atDialer(to);
        retryNs = firstRetryNs;
        sendAtNs = 0;
    }

    private Exchange.@Nullable Agreement agree(byte[] exchangeKey) {
        Ticket ticket = greeting.ticket();
        return ticket == null
                ? new Exchange(env.random()).agreeWith(exchangeKey)
                : new Exchange.Agreement(ticket.sealed(), ticket.secret());
    }
}
