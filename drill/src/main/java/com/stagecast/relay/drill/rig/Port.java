package com.stagecast.relay.drill.rig;

import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Timing;

/** A client's socket and thread, simulated or real, with a perfect link. */
public interface Port {
    /** How long an address that was given up is watched: longer than any server may go on sending to it. */
    long HAUNT_NS = 15 * Timing.SECOND;

    Env env();

    void run(Machine machine);

    void wake();

    /** Makes {@link #unreadNs} known from now on, until the address changes. */
    default void stampArrivals() {}

    /** How long the datagram that is being delivered had waited on this host, or 0 if that is not known. */
    default long unreadNs() {
        return 0;
    }

    /** How long it had been in the drill's trunks before that. */
    default long carriedNs() {
        return 0;
    }

    /** Runs costly work once the thread's other clients have been served, and then has the machine ticked. */
    default void inSpareTime(Runnable work) {
        work.run();
    }

    /** Takes a new address, and may leave the ghost at the old one for {@link #HAUNT_NS}. */
    void move(Machine ghost);

    /** Stops the machine, and may leave the ghost at its address for {@link #HAUNT_NS}. */
    void close(Machine ghost);
}
