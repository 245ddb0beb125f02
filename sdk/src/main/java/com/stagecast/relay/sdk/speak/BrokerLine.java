package com.stagecast.relay.sdk.speak;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.speak.SpeakMessage;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A speaker's connection to one lane's broker, which it keeps up through restarts and replacements. */
final class BrokerLine {
    private static final long DOWN_AFTER_NS = 700 * Timing.MS;
    private static final long DIAL_FOR_NS = 2 * Timing.SECOND;

    /** In a room's move, the next broker starts up to two round trips between regions after the former has named it. */
    private static final long FORMER_FOR_NS = Timing.SECOND;

    private static final long AFTER_REFUSAL_NS = 250 * Timing.MS;

    /** A round trip this quick dates a frame to within 10 ms. A handshake's first is timed, since its second may wait in a queue. */
    private static final long NEAR_NS = 20 * Timing.MS;

    private final Env env;
    private final Trust trust;
    private final Supplier<byte[]> presentToken;
    private final Supplier<SpeakMessage.Hello> hello;
    private final Runnable onNewSession;
    private @Nullable Address broker;
    private @Nullable Session session;
    private @Nullable Dialer dialer;
    private @Nullable Session former;
    private long formerUntilNs;
    private long upUntilNs;
    private long pingedNs;
    private long firstTripNs;
    private boolean answered;
    private boolean leased;
    private boolean far;
    private boolean mayRest;
    private boolean mayPair;
    private boolean rests;
    private boolean findsLate;
    private long dialAtNs;

    BrokerLine(
            Env env,
            Trust trust,
            Supplier<byte[]> presentToken,
            Supplier<SpeakMessage.Hello> hello,
            Runnable onNewSession) {
        this.env = env;
        this.trust = trust;
        this.presentToken = presentToken;
        this.hello = hello;
        this.onNewSession = onNewSession;
    }

    boolean leadsTo(@Nullable Address address) {
        return address != null && address.equals(broker);
    }

    /** Connects to this broker from now on, and says whether that is a change. */
    boolean pointAt(Address address) {
        boolean isNew = !address.equals(broker);
        if (isNew) {
            broker = address;
            leaveFormer();
            former = session;
            formerUntilNs = env.nowNs() + FORMER_FOR_NS;
            session = null;
            redial();
        }
        return isNew;
    }

    /** Hangs up, and calls again with the present hello. */
    void redial() {
        send(SpeakMessage.GOODBYE.start(new Writer()));
        session = null;
        dialer = null;
        dialAtNs = 0;
    }

    boolean isUp() {
        return session != null && env.nowNs() < upUntilNs;
    }

    /** Whether its broker is in touch with the cluster, and so would know of its own replacement. */
    boolean isCurrent() {
        return isUp() && leased;
    }

    /** Whether its broker needs {@link ServerTime}. */
    boolean isFar() {
        return far && isUp();
    }

    /** See {@link SpeakMessage.Status}. */
    boolean mayPair() {
        return mayPair;
    }

    /** For each regular turn to ping. A speaker that the broker lets rest skips most of them. */
    void ping(Writer out, boolean wouldRest, Function<Boolean, SpeakMessage.Ping> byRest) {
        long nowNs = env.nowNs();
        boolean rested = rests;
        rests = wouldRest && mayRest;
        if (!rested || !rests || !answered || nowNs - pingedNs >= SpeakMessage.Ping.REST_NS) {
            pingedNs = nowNs;
            answered = false;
            send(byRest.apply(rests).write(out));
        }
    }

    void onStatus(SpeakMessage.Status status) {
        answered = true;
        leased = status.leased();
        mayRest = status.mayRest();
        mayPair = status.mayPair();
        findsLate = false;
    }

    void onLate() {
        findsLate = true;
    }

    /** Whether its broker has said {@link SpeakMessage#LATE} since its last status. */
    boolean findsLate() {
        return findsLate && isUp();
    }

    void send(Writer message) {
        if (session != null) {
            session.send(env, message);
        }
    }

    /** A deposed broker carries the lane until the frames that it has forwarded expire, and its successor starts only then. */
    void sendToFormerToo(Writer message) {
        send(message);
        if (former != null) {
            former.send(env, message);
        }
    }

    private void leaveFormer() {
        if (former != null) {
            former.send(env, SpeakMessage.GOODBYE.start(new Writer()));
            former = null;
        }
    }

    void onRefused() {
        session = null;
        dialAtNs = env.nowNs() + AFTER_REFUSAL_NS;
    }

    boolean owns(long id) {
        return (session != null && session.id() == id) || (dialer != null && dialer.id() == id);
    }

    /** Takes a datagram that this line {@link #owns}, and returns the message in it, if it has one. */
    @Nullable
    Reader open(int type, long id, Reader datagram) {
        Dialer call = dialer != null && dialer.id() == id ? dialer : null;
        if (type != Datagram.SEALED) {
            if (call != null) {
                firstTripNs = Math.min(firstTripNs, env.nowNs() - call.startedNs());
                call.onDatagram(type, datagram);
            }
            return null;
        }
        Session candidate = call != null ? call.session() : session;
        Reader message = candidate == null ? null : candidate.open(datagram);
        if (candidate != null && message != null) {
            if (message.peek() == SpeakMessage.TOKEN.tag()) {
                sendToken(candidate);
                return null;
            }
            if (call != null) {
                far = firstTripNs > NEAR_NS;
                onNewSession.run();
            }
            session = candidate;
            dialer = null;
            upUntilNs = env.nowNs() + DOWN_AFTER_NS + (rests ? SpeakMessage.Ping.REST_NS : 0);
        }
        return message;
    }

    /** The dialer goes on, so a piece that is lost is asked for again. */
    private void sendToken(Session to) {
        byte[] token = presentToken.get();
        for (int from = 0; from < token.length; from += SpeakMessage.TOKEN_PIECE_BYTES) {
            byte[] piece =
                    Arrays.copyOfRange(token, from, Math.min(token.length, from + SpeakMessage.TOKEN_PIECE_BYTES));
            to.send(
                    env,
                    SpeakMessage.TOKEN
                            .start(new Writer())
                            .u8(from / SpeakMessage.TOKEN_PIECE_BYTES)
                            .bytes(piece));
        }
    }

    long onTick() {
        long now = env.nowNs();
        if (now >= formerUntilNs) {
            leaveFormer();
        }
        if (dialer != null && (dialer.busyForNs() > 0 || now - dialer.startedNs() > DIAL_FOR_NS)) {
            dialAtNs = now + dialer.busyForNs();
            dialer = null;
        }
        // The old session stays meanwhile, since a broker that was only paused answers on it at once.
        if (dialer == null && broker != null && !isUp() && now >= dialAtNs) {
            firstTripNs = Long.MAX_VALUE;
            dialer = new Dialer(
                    env,
                    trust,
                    broker,
                    node -> node.roles().contains(Role.BROKER),
                    Dialer.Greeting.withToken(hello.get().toBytes()));
        }
        return dialer == null ? Long.MAX_VALUE : dialer.onTick();
    }
}
