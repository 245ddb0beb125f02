package com.stagecast.relay.bench;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.door.Renewal;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.listen.JoinRequest;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Reply;
import com.stagecast.relay.protocol.listen.Request;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.secure.Ticket;
import com.stagecast.relay.protocol.secure.Trust;
import com.stagecast.relay.protocol.secure.Voucher;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A native listener whose audio is dropped before it arrives. It joins, pings, renews its ticket and keeps the standby
 * that it is told to, so it costs the servers what a listener on a clean link does, and costs the bench next to nothing.
 */
final class DeafListener implements Machine {
    private static final long OVERLAP_NS = 600 * Timing.MS;
    private static final long RENEW_AGAIN_NS = 2500 * Timing.MS;
    private static final long JOIN_AGAIN_NS = 500 * Timing.MS;

    /**
     * Where listeners join.
     *
     * @param servers each is tried when the one before has refused
     * @param keepsSeat false if each gives its seat up once it has a standby, and keeps only that
     * @param onSettled is told once of each listener, when it has its seat and any standby
     */
    record Home(Trust trust, List<Node> servers, boolean keepsSeat, Runnable onSettled) {}

    private final Env env;
    private final Home home;
    private final String token;
    private @Nullable DeafLine server;
    private @Nullable DeafLine standby;
    private @Nullable DeafLine former;
    private Reply.@Nullable Neighbour spare;
    private @Nullable Ticket ticket;
    private int joins;
    private long joinAtNs;
    private long renewAtNs = Long.MAX_VALUE;
    private long formerUntilNs = Long.MAX_VALUE;
    private boolean settled;

    DeafListener(Env env, Home home, String token) {
        this.env = env;
        this.home = home;
        this.token = token;
    }

    boolean sitsOn(String name) {
        return nameOf(server).equals(name);
    }

    /** Takes its seat at its standby, and dials the spare to replace that. */
    void move() {
        if (server == null || standby == null || !standby.isWelcomed()) {
            return;
        }
        hangUp(former);
        former = server;
        formerUntilNs = env.nowNs() + OVERLAP_NS;
        standby.pingNow();
        server = standby;
        standby = null;
        dialStandby(spare);
    }

    /** Sends one request of a listener who misses its audio, to a server other than the named one. */
    void askForHelp(String failed) {
        if (server != null && !sitsOn(failed)) {
            server.pingNow();
        } else if (standby != null) {
            standby.send(new Request.Cover(Mark.NONE, 0));
        }
    }

    @Override
    public void onDatagram(Address from, Reader in) {
        int type = in.u8();
        if (type == Datagram.AUDIO) {
            return;
        }
        long id = in.u64();
        DeafLine line = server != null && server.id == id ? server : standby;
        Reply reply = line == null || line.id != id ? null : line.onDatagram(type, in);
        if (reply != null && line == server) {
            onReplyOfServer(reply);
        } else if (reply instanceof Reply.End) {
            standby = null;
        }
        settle();
    }

    @Override
    public long onTick() {
        long nowNs = env.nowNs();
        standby = standby != null && standby.hasLapsed() ? null : standby;
        if (server != null && server.hasLapsed()) {
            onSeatLost(0);
        }
        if (nowNs >= joinAtNs) {
            join();
        }
        if (nowNs >= formerUntilNs) {
            hangUp(former);
            former = null;
            formerUntilNs = Long.MAX_VALUE;
        }
        long dueNs = Math.min(joinAtNs, formerUntilNs);
        if (server != null) {
            if (nowNs >= renewAtNs) {
                server.send(new Request.Renew());
                renewAtNs = nowNs + RENEW_AGAIN_NS;
            }
            dueNs = Math.min(dueNs, server.onTick(true, nameOf(standby), nameOf(former)));
        }
        String behind = server == null ? home.servers().getFirst().name() : nameOf(server);
        return standby == null ? dueNs : Math.min(dueNs, standby.onTick(false, behind, ""));
    }

    private void join() {
        Node node = home.servers().get(joins++ % home.servers().size());
        joinAtNs = Long.MAX_VALUE;
        server = new DeafLine(
                env,
                home.trust(),
                new Reply.Neighbour(node.name(), node.addressOf(Role.VOICE), Voucher.none()),
                Dialer.Greeting.withToken(new JoinRequest(token, new byte[0]).toBytes()));
    }

    private void onReplyOfServer(Reply reply) {
        switch (reply) {
            case Reply.Welcome welcome -> {
                Reply.Joined joined = Objects.requireNonNull(welcome.joined());
                keep(joined.receipt(), joined.ticket());
                onAdvice(welcome.advice());
            }
            case Reply.Pong pong -> onAdvice(pong.advice());
            case Reply.Renewed renewed -> {
                keep(renewed.receipt(), renewed.ticket());
                if (standby != null) {
                    standby.send(new Request.Show(renewed.ticket().sealed()));
                }
            }
            case Reply.Advice advice -> onAdvice(advice);
            case Reply.Move _ -> move();
            case Reply.End end -> onSeatLost(end.retryMs() * Timing.MS);
            default -> {}
        }
    }

    private void settle() {
        if (settled || server == null || !server.hasAnsweredPing() || (standby != null && !standby.isWelcomed())) {
            return;
        }
        settled = true;
        home.onSettled().run();
        if (!home.keepsSeat()) {
            hangUp(server);
            server = null;
        }
    }

    private void keep(byte[] receipt, Ticket newTicket) {
        ticket = newTicket;
        renewAtNs = env.nowNs() + Renewal.intervalMs(receipt) * Timing.MS;
    }

    private void onAdvice(Reply.Advice advice) {
        spare = advice.spare() == null ? spare : advice.spare();
        dialStandby(advice.standby());
    }

    private void dialStandby(Reply.@Nullable Neighbour named) {
        if (named != null
                && ticket != null
                && !sitsOn(named.name())
                && !nameOf(standby).equals(named.name())) {
            hangUp(standby);
            byte[] behind = new Writer().text(nameOf(server)).toBytes();
            standby = new DeafLine(env, home.trust(), named, Dialer.Greeting.withTicket(ticket, behind));
        }
    }

    private void onSeatLost(long retryNs) {
        hangUp(server);
        hangUp(standby);
        server = null;
        standby = null;
        joinAtNs = env.nowNs() + retryNs + env.random().nextLong(JOIN_AGAIN_NS);
    }

    private static void hangUp(@Nullable DeafLine line) {
        if (line != null) {
            line.send(new Request.Leave());
        }
    }

    private static String nameOf(@Nullable DeafLine line) {
        return line == null ? "" : line.server.name();
    }
}
