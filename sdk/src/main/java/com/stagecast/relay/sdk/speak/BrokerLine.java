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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A speaker's connection to one lane's broker, which it keeps up through restarts and replacements. */
final class BrokerLine {
    private static final long DOWN_AFTER_NS = 700 * Timing.MS;
    private static final long DIAL_FOR_NS = 2 * Timing.SECOND;
    private static final long AFTER_REFUSAL_NS = 250 * Timing.MS;

    private final Env env;
    private final Trust trust;
    private final Supplier<SpeakMessage.Hello> hello;
    private @Nullable Address broker;
    private @Nullable Session session;
    private @Nullable Dialer dialer;
    private long upUntilNs;
    private long pingedNs;
    private boolean answered;
    private boolean mayRest;
    private boolean rests;
    private long dialAtNs;

    BrokerLine(Env env, Trust trust, Supplier<SpeakMessage.Hello> hello) {
        this.env = env;
        this.trust = trust;
        this.hello = hello;
    }

    /** Connects to this broker from now on. */
    void pointAt(Address address) {
        if (!address.equals(broker)) {
            send(SpeakMessage.GOODBYE.start(new Writer()));
            broker = address;
            session = null;
            dialer = null;
            dialAtNs = 0;
        }
    }

    boolean isUp() {
        return session != null && env.nowNs() < upUntilNs;
    }

    /** For each regular turn to ping. A quiet speaker that the broker lets rest skips most of them. */
    void ping(Writer out, long base, boolean idle, boolean quiet) {
        long nowNs = env.nowNs();
        boolean rested = rests;
        rests = quiet && mayRest;
        if (!rested || !rests || !answered || nowNs - pingedNs >= SpeakMessage.Ping.REST_NS) {
            pingedNs = nowNs;
            answered = false;
            send(new SpeakMessage.Ping(base, idle, rests).write(out));
        }
    }

    void onStatus(SpeakMessage.Status status) {
        answered = true;
        mayRest = status.mayRest();
    }

    void send(Writer message) {
        if (session != null) {
            session.send(env, message);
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
                call.onDatagram(type, datagram);
            }
            return null;
        }
        Session candidate = call != null ? call.session() : session;
        Reader message = candidate == null ? null : candidate.open(datagram);
        if (message != null) {
            session = candidate;
            dialer = null;
            upUntilNs = env.nowNs() + DOWN_AFTER_NS + (rests ? SpeakMessage.Ping.REST_NS : 0);
        }
        return message;
    }

    long onTick() {
        long now = env.nowNs();
        if (dialer != null && (dialer.busyForNs() > 0 || now - dialer.startedNs() > DIAL_FOR_NS)) {
            dialAtNs = now + dialer.busyForNs();
            dialer = null;
        }
        // The old session stays meanwhile, since a broker that was only paused answers on it at once.
        if (dialer == null && broker != null && !isUp() && now >= dialAtNs) {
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
