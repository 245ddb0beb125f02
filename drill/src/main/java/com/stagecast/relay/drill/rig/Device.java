package com.stagecast.relay.drill.rig;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.function.ToLongFunction;

/** A simulated client's phone: an address, a clock, and a link below the SDK. It belongs to its shard's thread. */
public interface Device {
    /** Tells the judge what the link did, on the drill's clock, so that the relay is not blamed for it. */
    interface Watcher {
        Watcher NONE = new Watcher() {};

        /** Whether the client has no seat yet, and so loses nothing but time by waiting for its thread. */
        default boolean isJoining() {
            return false;
        }

        /** The client is about to ask a door for a server. */
        default void onSearch() {}

        default boolean isTraced() {
            return false;
        }

        /** A client that is traced has sent a datagram, or is being given one that was due this long ago. */
        default void onJoinDatagram(Reader datagram, long unreadNs) {}

        /** The link lost a datagram, whose first byte was {@code type}. */
        default void onLost(boolean inbound, int type, long atNs) {}

        /** The link loses everything in one direction for this stretch, as the device feels it. */
        default void onBurst(long fromNs, long untilNs) {}

        /** The link holds everything back for this stretch, as the device feels it. */
        default void onStall(long fromNs, long untilNs) {}

        /** An audio datagram reached the device. If {@code departed}, it came to an address that was given up. */
        default void onAudio(boolean departed, long atNs) {}
    }

    /** Its clocks are not the drill's. */
    Env env();

    /** The drill's clock, at the moment at which the clocks of {@link #env()} stand. */
    long drillNs();

    /** Makes {@link #heldNs} include the wait for the device's thread, at a small cost for each datagram. */
    void stampArrivals();

    /** How long ago the datagram that the machine is being given reached the drill: the link's delay, and any lag. */
    long heldNs();

    /** Starts the machine that was built on {@link #env()}. */
    void run(Machine machine);

    /** Has the machine ticked. Call it after calling into the machine from outside. */
    void wake();

    /** Moves to a new address without telling the machine. What is sent to the old one is lost. */
    void changeAddress();

    /** Stops running the machine for a while. Datagrams wait in a buffer of a socket's size, and the rest are lost. */
    void freeze(long forNs);

    /** Adds loss and a one-way delay to its link, for a fault. Zeroes undo it. */
    void impair(double loss, long delayNs);

    /** Puts it behind a queue that others share, until it is closed. */
    void share(SharedLink link);

    /** Has it wait for a machine that others share. */
    void runOn(StarvedHost host);

    /** Adds, in both directions, the one-way delay from its link's far end to each server. */
    void setDistances(ToLongFunction<Address> oneWayNs);

    /** Stops the machine, with no goodbye. The watcher still hears of audio that is sent to it. */
    void close();
}
