package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.KeySet;
import com.stagecast.relay.core.Keyring;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.Suspects;
import com.stagecast.relay.core.admit.AdmissionQueue;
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
import com.stagecast.relay.protocol.wire.Steering;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the handshakes that arrive at a role's port, off its thread and within a budget for each kind of caller. */
final class Handshakes {
    private static final String PURPOSE = "node hello";
    private static final int MAX_OPENING_NODES = 64;

    /** A queued client is told to wait this much longer than the queue, for the commit and the way back. */
    private static final long QUEUED_SLACK_NS = 300 * Timing.MS;

    private final Env env;
    private final Keyring keyring;
    private final Role role;
    private final Acceptor acceptor;
    private final Consumer<Arrival> onNode;
    private final int[] opening = new int[Caller.values().length];

    /** The hellos that are in the guests' queue or having their turn, by session. */
    private final Long2ObjectMap<Queued> queued = new Long2ObjectOpenHashMap<>();

    private final Suspects suspects = new Suspects();

    private @Nullable KeySet keysInForce;

    /** A node that has proved who it is, and may dial us. */
    record Arrival(Credential credential, Role role, Session session) {}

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
        if (lacksTime(id, guests)) {
            return;
        }
        Acceptor.Probe probe = Acceptor.readProbe(in);
        if (admits(from, id, probe, guests)) {
            acceptor.offer(from, id, probe);
        }
    }

    void onHello(Address from, long id, Reader in, @Nullable Guests guests) {
        if (lacksTime(id, guests)) {
            return;
        }
        Acceptor.Knock knock = acceptor.readHello(from, id, in);
        Queued waiting = queued.get(id);
        if (knock == null) {
            env.counters().dropped("bad_cookie").increment();
            Acceptor.Probe probe = new Acceptor.Probe(Caller.TICKET);
            if (Acceptor.mayBeProbe(in) && guests != null && admits(from, id, probe, guests)) {
                acceptor.offer(from, id, probe);
            }
        } else if (waiting != null) {
            waiting.onHeard.run();
            waiting.onRepeat();
        } else if (knock.isRepeat()) {
            if (guests != null && knock.caller() != Caller.NODE) {
                guests.onHelloAgain(id);
            }
        } else if (admits(from, id, knock.probe(), guests)) {
            take(from, id, knock, guests);
        }
    }

    private static boolean lacksTime(long id, @Nullable Guests guests) {
        return guests != null && !Steering.isMarked(id) && !guests.hasTimeForDatagram();
    }

    private void take(Address from, long id, Acceptor.Knock knock, @Nullable Guests guests) {
        AdmissionQueue queue = queueFor(knock.probe(), guests);
        Consumer<Boolean> onChecked = passed -> suspects.onChecked(from, passed);
        if (guests != null && queue != null) {
            Queued hello = new Queued(from, id, knock, guests, queue);
            queued.put(id, hello);
            hello.onHeard = queue.add(from, knock.probe().isDisplaced(), hello);
            if (queued.containsKey(id) && !knock.probe().isDisplaced() && queue.waitNs() > QUEUED_SLACK_NS) {
                hello.onRepeat(); // That saves its client the repeat.
            }
        } else if (guests != null && knock.caller() == Caller.TICKET) {
            // Opening it costs less than handing it to a worker. Its host is no suspect, since a crowd's tickets go
            // stale together.
            knock.claim();
            greet(guests, Optional.ofNullable(knock.open()), _ -> {});
        } else if (!suspects.admits(from, env.nowNs())) {
            env.counters().dropped("suspect_host").increment();
            acceptor.busy(from, id, Timing.SECOND, false);
        } else if (guests != null && knock.caller() == Caller.TOKEN) {
            open(knock, hello -> hello, opened -> greet(guests, opened, onChecked));
        } else {
            open(knock, hello -> hello.map(this::identify), arrival -> {
                arrival.ifPresentOrElse(
                        onNode, () -> env.counters().dropped("bad_hello").increment());
                onChecked.accept(arrival.isPresent());
            });
        }
    }

    private <T> void open(
            Acceptor.Knock knock,
            Function<Optional<Acceptor.Hello>, Optional<T>> atWorker,
            Consumer<Optional<T>> done) {
        knock.claim();
        opening[knock.caller().ordinal()]++;
        env.offload(() -> atWorker.apply(Optional.ofNullable(knock.open())), Optional.<T>empty(), opened -> {
            opening[knock.caller().ordinal()]--;
            done.accept(opened);
        });
    }

    private void greet(Guests guests, Optional<Acceptor.Hello> opened, Consumer<Boolean> onChecked) {
        String fault = "bad_hello";
        try {
            if (opened.isPresent()) {
                guests.onHello(opened.get(), onChecked);
                return;
            }
        } catch (MalformedException e) {
            fault = "malformed";
        }
        env.counters().dropped(fault).increment();
        onChecked.accept(false);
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

    private static @Nullable AdmissionQueue queueFor(Acceptor.Probe probe, @Nullable Guests guests) {
        return guests != null && probe.caller() == Caller.TOKEN ? guests.queue(probe.hasReceipt()) : null;
    }

    private boolean admits(Address from, long id, Acceptor.Probe probe, @Nullable Guests guests) {
        Caller caller = probe.caller();
        int count = opening[caller.ordinal()];
        long busyForNs;
        if (caller == Caller.NODE) {
            busyForNs = count < MAX_OPENING_NODES ? 0 : Timing.SECOND;
        } else if (guests == null) {
            env.counters().dropped("no_clients_here").increment();
            return false;
        } else {
            busyForNs = guests.busyForNs(caller, count);
        }
        AdmissionQueue queue = queueFor(probe, guests);
        if (busyForNs > 0) {
            env.counters().dropped("busy").increment();
        } else if (queue != null) {
            busyForNs = queue.refusalNs(from, probe.isDisplaced());
        }
        if (busyForNs > 0) {
            acceptor.busy(from, id, busyForNs, false);
        }
        return busyForNs == 0;
    }

    /** A hello that is kept unopened until its turn. */
    private final class Queued implements AdmissionQueue.Join {
        private final Address from;
        private final long id;
        private final Acceptor.Knock knock;
        private final Guests guests;
        private final AdmissionQueue queue;
        private final long deadlineNs = env.nowNs() + AdmissionQueue.DEADLINE_NS;
        private long toldUntilNs;
        private Runnable onHeard = () -> {};

        Queued(Address from, long id, Acceptor.Knock knock, Guests guests, AdmissionQueue queue) {
            this.from = from;
            this.id = id;
            this.knock = knock;
            this.guests = guests;
            this.queue = queue;
        }

        /** A client of 0.3.0 leaves after its second wait, so that one lasts as long as the place does. */
        void onRepeat() {
            if (role == Role.BROKER) {
                return; // A speaker has nowhere else to go, and would take any such word for a refusal.
            }
            long nowNs = env.nowNs();
            if (toldUntilNs - nowNs < QUEUED_SLACK_NS / 4) {
                toldUntilNs =
                        QUEUED_SLACK_NS + (toldUntilNs == 0 ? nowNs + queue.waitNs() : Math.max(nowNs, deadlineNs));
            }
            acceptor.busy(from, id, toldUntilNs - nowNs, true);
        }

        @Override
        public void start(AdmissionQueue.Turn turn) {
            open(knock, hello -> hello, opened -> {
                greet(guests, opened, wasGenuine -> {
                    queued.remove(id);
                    turn.end(wasGenuine);
                });
                turn.onWorked();
            });
        }

        @Override
        public void turnAway(long forNs) {
            queued.remove(id);
            acceptor.busy(from, id, forNs, false);
        }

        /** A client that rests in a queue passes no {@code BUSY} on to its application, so this takes a sealed answer. */
        @Override
        public void refuse() {
            open(knock, hello -> hello, opened -> {
                queued.remove(id);
                opened.ifPresent(hello -> guests.refuse(hello.session()));
            });
        }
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
