package com.stagecast.relay.bench;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Experience;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/** A {@link DeafListener}'s session with one server. It times its handshake and its pings as the SDK does. */
final class DeafLine {
    private static final long PING_INTERVAL_NS = 3 * Timing.SECOND;
    private static final long PING_AGAIN_NS = 150 * Timing.MS;

    final Reply.Neighbour server;
    final long id;

    private final Env env;
    private @Nullable Dialer dialer;
    private @Nullable Session session;
    private long dueNs;
    private long answeredNs;
    private boolean pinged;
    private int reports;

    DeafLine(Env env, Trust trust, Reply.Neighbour server, Dialer.Greeting greeting) {
        this.env = env;
        this.server = server;
        Dialer call =
                new Dialer(env, trust, server.address(), peer -> peer.node().equals(server.name()), greeting);
        if (server.voucher().length > 0) {
            call.skipProbe(server.voucher());
        }
        dialer = call;
        session = call.session();
        id = call.id();
        answeredNs = env.nowNs();
    }

    boolean isWelcomed() {
        return dialer == null;
    }

    boolean hasAnsweredPing() {
        return pinged;
    }

    boolean hasLapsed() {
        return env.nowNs() - answeredNs >= Request.LEASE_MS * Timing.MS;
    }

    /** Takes a datagram whose type and session have been read, and returns its reply if it has a new one. */
    @Nullable
    Reply onDatagram(int type, Reader in) {
        if (type != Datagram.SEALED) {
            onHandshake(type, in);
            return null;
        }
        Reader message = session == null ? null : session.open(in);
        Reply reply = message == null ? null : Reply.read(message);
        if (reply instanceof Reply.Welcome) {
            if (isWelcomed()) {
                return null;
            }
            dialer = null;
            answeredNs = env.nowNs();
            pingNow();
        } else if (reply instanceof Reply.Pong) {
            pinged = true;
            answeredNs = env.nowNs();
            long earliestNs = answeredNs + PING_INTERVAL_NS / 6;
            dueNs = earliestNs + Math.floorMod(id - earliestNs, PING_INTERVAL_NS);
        }
        return reply;
    }

    void pingNow() {
        dueNs = isWelcomed() ? 0 : dueNs;
    }

    /** Repeats the handshake or pings, if that is due, and returns when it next is. */
    long onTick(boolean wantsSeat, String other, String avoid) {
        long nowNs = env.nowNs();
        if (nowNs >= dueNs && dialer != null) {
            dueNs = dialer.onTick();
        } else if (nowNs >= dueNs) {
            send(new Request.Ping(nowNs, wantsSeat, Request.COMPACT, other, avoid, 0, wantsSeat ? report() : null));
            dueNs = nowNs + PING_AGAIN_NS;
        }
        return dueNs;
    }

    void send(Request request) {
        if (session != null) {
            session.send(env, request.write(new Writer()));
        }
    }

    private Experience report() {
        reports = reports % 255 + 1;
        return new Experience(reports, 150, 0, 60, 0);
    }

    private void onHandshake(int type, Reader in) {
        if (dialer != null) {
            dialer.onDatagram(type, in);
            session = dialer.session();
            dueNs = type == Datagram.BUSY ? env.nowNs() + dialer.busyForNs() : 0;
        }
    }
}
