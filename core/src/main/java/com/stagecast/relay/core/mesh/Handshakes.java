package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Suspects;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.secure.Acceptor;
import com.stagecast.relay.protocol.secure.Caller;
import com.stagecast.relay.protocol.secure.Certificate;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.secure.Identity;
import com.stagecast.relay.protocol.secure.Session;
import com.stagecast.relay.protocol.secure.SigningKey;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the handshakes that arrive at a role's port, off its thread and within a budget for each kind of caller. */
final class Handshakes {
    private static final String PURPOSE = "node hello";
    private static final int MAX_OPENING_NODES = 64;

    /** Enough to keep them busy. The rest wait here, so that tickets and the later steps of a join go ahead of them. */
    private static final int MAX_TOKENS_AT_WORKERS = 16;

    private final Env env;
    private final Keyring keyring;
    private final Role role;
    private final Acceptor acceptor;
    private final Consumer<Arrival> onNode;
    private final int[] opening = new int[Caller.values().length];

    /** Hellos with a token. They count as opening, so the guests bound them. */
    private final Queue<Waiting> waiting = new ArrayDeque<>();

    private final TurnedAway turnedAway = new TurnedAway();

    private final Suspects suspects = new Suspects();
    private long lastAtWorkersNs;
    private @Nullable KeySet keysInForce;

    /** A node that has proved who it is, and may dial us. */
    record Arrival(Credential credential, Role role, Session session) {}

    private record Waiting(Address from, long id, Acceptor.Knock knock, long sinceNs) {}

    Handshakes(NodeContext context, Role role, Consumer<Arrival> onNode) {
        this(
                context.env(),
                context.keys(),
                role,
                new Acceptor(context.env(), context.identity(), context.cellKey()),
                onNode);
    }

    private Handshakes(Env env, Keyring keyring, Role role, Acceptor acceptor, Consumer<Arrival> onNode) {
        this.env = env;
        this.keyring = keyring;
        this.role = role;
        this.onNode = onNode;
        this.acceptor = acceptor;
        followKeys();
    }

    /** The same for another thread of the role, which honours the same vouchers. No link ends there. */
    Handshakes on(Env thread) {
        return new Handshakes(thread, keyring, role, acceptor.on(thread, keyring.identity()), _ -> {});
    }

    /** What this role says when it dials another. */
    Dialer.Greeting greeting() {
        return new Dialer.Greeting(Caller.NODE, null, binding -> {
            Identity identity = keyring.identity();
            Writer body = new Writer().choice(role);
            identity.certificate().write(body);
            return body.raw(identity.key().sign(PURPOSE, binding)).toBytes();
        });
    }

    void onProbe(Address from, long id, Reader in, @Nullable Guests guests) {
        Caller caller = Acceptor.readProbe(in);
        if (admits(from, id, caller, guests)) {
            acceptor.offer(from, id, caller);
        }
    }

    void onHello(Address from, long id, Reader in, @Nullable Guests guests) {
        Acceptor.Knock knock = acceptor.readHello(from, id, in);
        if (knock == null) {
            env.counters().dropped("bad_cookie").increment();
            if (Acceptor.mayBeProbe(in) && guests != null && admits(from, id, Caller.TICKET, guests)) {
                acceptor.offer(from, id, Caller.TICKET);
            }
        } else if (knock.isRepeat()) {
            if (guests != null && knock.caller() != Caller.NODE) {
                guests.onHelloAgain(id);
            }
        } else if (knock.caller() != Caller.TICKET && !suspects.admits(from, env.nowNs())) {
            env.counters().dropped("suspect_host").increment();
            acceptor.busy(from, id, Timing.SECOND);
        } else if (admits(from, id, knock.caller(), guests)) {
            knock.claim();
            opening[knock.caller().ordinal()]++;
            if (guests == null || knock.caller() == Caller.NODE) {
                env.offload(
                        () -> Optional.ofNullable(knock.open()).map(this::identify),
                        Optional.empty(),
                        finish(from, knock, onNode.andThen(_ -> suspects.onChecked(from, true))));
            } else if (knock.caller() == Caller.TICKET) {
                // With no key exchange, opening it costs less than handing it to a worker.
                this.<Acceptor.Hello>finish(from, knock, hello -> guests.onHello(hello, _ -> {}))
                        .accept(Optional.ofNullable(knock.open()));
            } else {
                waiting.add(new Waiting(from, id, knock, env.nowNs()));
                openWaiting(guests);
            }
        }
    }

    /** Without the limit on waiting, a slow worker would spend all its time on clients who have given up. */
    private void openWaiting(Guests guests) {
        long nowNs = env.nowNs();
        while (!waiting.isEmpty() && nowNs - waiting.element().sinceNs() + timeToOpenNs(0) > guests.openWithinNs()) {
            Waiting late = waiting.remove();
            opening[Caller.TOKEN.ordinal()]--;
            late.knock().release();
            turnAway(late.from(), late.id(), guests.busyForNs(Caller.TOKEN, Guests.TOO_MANY));
        }
        while (!waiting.isEmpty() && tokensAtWorkers() < MAX_TOKENS_AT_WORKERS) {
            Waiting next = waiting.remove();
            Acceptor.Knock knock = next.knock();
            env.offload(() -> Optional.ofNullable(knock.open()), Optional.<Acceptor.Hello>empty(), opened -> {
                lastAtWorkersNs = env.nowNs() - nowNs;
                finish(next.from(), knock, greeter(next.from(), guests)).accept(opened);
                openWaiting(guests);
            });
        }
    }

    /** For a hello with this many waiting ahead of it, going by how long the workers took over the last. */
    private long timeToOpenNs(int ahead) {
        return lastAtWorkersNs * (tokensAtWorkers() + ahead) / MAX_TOKENS_AT_WORKERS;
    }

    private int tokensAtWorkers() {
        return opening[Caller.TOKEN.ordinal()] - waiting.size();
    }

    byte[] voucherKey() {
        return acceptor.voucherKey();
    }

    void expire() {
        acceptor.currentPeriod();
        followKeys();
    }

    private void followKeys() {
        KeySet keys = keyring.current();
        if (!keys.equals(keysInForce)) {
            keysInForce = keys;
            acceptor.rekey(keys.shown(), keyring.cellKeys());
        }
    }

    private Consumer<Acceptor.Hello> greeter(Address from, Guests guests) {
        return hello -> guests.onHello(hello, passed -> suspects.onChecked(from, passed));
    }

    private <T> Consumer<Optional<T>> finish(Address from, Acceptor.Knock knock, Consumer<T> next) {
        return opened -> {
            opening[knock.caller().ordinal()]--;
            try {
                opened.ifPresentOrElse(next, () -> onFailure(from, knock, "bad_hello"));
            } catch (MalformedException e) {
                onFailure(from, knock, "malformed");
            }
        };
    }

    /** A ticket costs little to try, and a whole crowd's go stale together. */
    private void onFailure(Address from, Acceptor.Knock knock, String reason) {
        env.counters().dropped(reason).increment();
        if (knock.caller() != Caller.TICKET) {
            suspects.onChecked(from, false);
        }
    }

    private boolean admits(Address from, long id, Caller caller, @Nullable Guests guests) {
        int count = opening[caller.ordinal()];
        long busyForNs;
        if (caller == Caller.NODE) {
            busyForNs = count < MAX_OPENING_NODES ? 0 : Timing.SECOND;
        } else if (guests == null) {
            env.counters().dropped("no_clients_here").increment();
            return false;
        } else if (turnedAway.leftNs(id, env.nowNs()) > 0) {
            env.counters().dropped("before_its_turn").increment();
            acceptor.busy(from, id, turnedAway.leftNs(id, env.nowNs()));
            return false;
        } else {
            boolean tooLate = caller == Caller.TOKEN && timeToOpenNs(waiting.size()) > guests.openWithinNs();
            busyForNs = guests.busyForNs(caller, tooLate ? Guests.TOO_MANY : count);
        }
        if (busyForNs > 0) {
            turnAway(from, id, busyForNs);
        }
        return busyForNs == 0;
    }

    private void turnAway(Address from, long id, long forNs) {
        env.counters().dropped("busy").increment();
        turnedAway.add(id, env.nowNs() + forNs);
        acceptor.busy(from, id, forNs);
    }

    private @Nullable Arrival identify(Acceptor.Hello hello) {
        try {
            Identity identity = keyring.identity();
            Reader in = new Reader(hello.body());
            Role claimed = in.choice(Role.values());
            Certificate peer = Certificate.read(in);
            boolean proved = peer.roles().contains(claimed)
                    && Topology.mayDial(
                            claimed, peer.cell(), role, identity.certificate().cell())
                    && identity.trust().accepts(peer)
                    && SigningKey.verify(
                            peer.publicKey(), PURPOSE, hello.binding(), in.raw(SigningKey.SIGNATURE_BYTES));
            return proved ? new Arrival(new Credential(peer, hello.binding()), claimed, hello.session()) : null;
        } catch (MalformedException e) {
            return null;
        }
    }
}
