package com.stagecast.relay.protocol.env;

import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Everything that a {@link Machine} knows of the world. Only {@link #post} and {@link #nowNs} may be called from another thread. */
public interface Env {
    /** A monotonic clock, read afresh at each call. It is positive, and a client's stops while its device sleeps. */
    long nowNs();

    /** Unix time, which may be wrong and may step. */
    long wallMs();

    /** Fit for keys in production, and seeded in the simulation. */
    Random random();

    /** Sends the first {@code length} bytes as one datagram, or drops them. The caller may reuse the array at once. */
    void send(Address to, byte[] datagram, int length);

    /** Sends each copy in turn. A host may do once what they have in common. */
    default void sendCopies(Copies copies) {
        for (int i = 0; i < copies.count(); i++) {
            send(copies.to(i), copies.copy(i), copies.length());
        }
    }

    /** Sends now what a host would hold back until the end of the turn. */
    default void sendNow() {}

    /** Runs a task on the machine's thread, after the current call has returned. */
    void post(Runnable task);

    /** The same for a task that may wait as datagrams do while the machine {@linkplain #gatherUntil gathers} them. */
    default void postUnhurried(Runnable task) {
        post(task);
    }

    /**
     * Runs costly work, which must touch no state of the machine, away from its thread, and then hands the result over
     * on its thread. The caller bounds how much it has in flight, so {@code done} is always called: if the work throws,
     * with {@code ifItThrows}. The exception then goes on as any bug on the machine's thread does.
     */
    default <T> void offload(Supplier<T> work, T ifItThrows, Consumer<T> done) {
        Supplier<Runnable> attempt = () -> {
            try {
                T result = work.get();
                return () -> done.accept(result);
            } catch (RuntimeException | StackOverflowError bug) { // a parser can overflow on nested input
                return () -> {
                    done.accept(ifItThrows);
                    throw new IllegalStateException("offloaded work failed", bug);
                };
            }
        };
        offload(attempt, Runnable::run);
    }

    /** What a host provides for the above. The work must not throw. */
    default <T> void offload(Supplier<T> work, Consumer<T> done) {
        post(() -> done.accept(work.get()));
    }

    /** About how many key exchanges a worker does for one wake-up. With fewer in flight, they mostly wait for threads to run. */
    default int offloadBatch() {
        return 2;
    }

    /**
     * Lets datagrams that arrive before then wait to be read together, which saves waking for each. Ticks and tasks
     * still come on time.
     */
    default void gatherUntil(long timeNs) {}

    /** Says that this thread's next datagram to a node holds frames, which a drill cannot see once it is sealed. */
    default void framesComeNext() {}

    /** The share of the last moments, from 0 to 1, for which this machine's busiest thread had work. */
    default double load() {
        return 0;
    }

    /** How long the datagram at hand waited in the socket, if the last turn left some unread and the host can tell. Else 0. */
    default long behindNs() {
        return 0;
    }

    /** How long the datagram at hand waited in the socket, as through a pause of the process. 0 if the host cannot tell. */
    default long waitedNs() {
        return 0;
    }

    /** The longest that datagrams have lately taken to leave after {@link #send}, as when a core stood still. 0 if the host cannot tell. */
    default long sendDelayNs() {
        return 0;
    }

    /** Gives clients a socket of their own on this port, so that what other nodes send never waits behind theirs. */
    default void readNodesFirst() {}

    /**
     * Makes more threads for this role, each with a socket of its own on this port, and all with this clock and these
     * counters. {@link com.stagecast.relay.protocol.wire.Steering} spreads the clients over them, so this machine is left
     * with its links to other nodes. They end when it does. A machine calls this or {@link #readNodesFirst}, once.
     */
    default List<Branch> branch(int count) {
        throw new UnsupportedOperationException("this host has only one thread");
    }

    Counters counters();

    /** One more thread of a role. Build a machine on its {@code env}, and hand that to {@code start}. */
    record Branch(Env env, Consumer<Machine> start) {}
}
