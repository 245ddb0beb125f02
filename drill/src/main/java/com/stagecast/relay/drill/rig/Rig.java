package com.stagecast.relay.drill.rig;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.drill.fault.Audience;
import com.stagecast.relay.drill.fault.Fault;
import com.stagecast.relay.drill.fault.Injection;
import com.stagecast.relay.drill.fault.Timer;
import com.stagecast.relay.drill.scenario.Theft;
import com.stagecast.relay.sdk.Relay;
import com.stagecast.relay.server.browser.Web;
import java.util.List;
import java.util.Map;

/**
 * What a drill runs on: a simulated cluster, real processes on this machine, or one host's part of many. It is ready
 * when it is handed over. The <em>director</em> is the thread that calls {@link #runUntil}; every method and callback
 * belongs to it unless it says otherwise.
 */
public interface Rig extends Timer, AutoCloseable {
    void runUntil(long timeNs);

    /** Whether its clock is a real one, which runs on while code is being compiled. */
    default boolean isRealTime() {
        return true;
    }

    /** The times so far, in order, for which the host of its listeners stood still and no server did. Any thread. */
    default List<Span> stalls() {
        return List.of();
    }

    /** Which of the scenario's clients this process plays. */
    Share share();

    /**
     * The threads that carry clients. The simulation has one, which is also the director. Of several, the last gets no
     * audience: it is for the main speakers, whose frames everybody would miss if it fell behind.
     */
    List<Shard> shards();

    /** Any thread. */
    Relay relay();

    /** A token that the cluster accepts for a day. Any thread. */
    String token(String participant, String room, Claims.Access access);

    /** What simulated browsers connect with. Only a rig in real time has it. Any thread. */
    default Web web() {
        throw new UnsupportedOperationException("this rig has no browsers");
    }

    Admin admin();

    /** Every node that the cluster has had, on every host. Any thread. */
    List<Node> nodes();

    /** What the nodes on this host have counted and spent, by name, summed over their restarts. */
    Map<String, Usage> usage();

    /** Picks the fault's victims and starts it. The caller undoes it. */
    Injection inject(Fault fault, Audience audience);

    /** Has the voice servers' machines replay stolen time from now on. */
    void steal(Theft theft);

    /** Starts a cell like the others, registers it, and returns its name. */
    String addCell();

    /** Destroys a share of a cell's voice servers, starts as many new ones, and returns those destroyed. */
    List<Node> replaceServers(String cell, double share);

    /** Puts one queue of this rate and depth between the voice servers and the clients, for a time. */
    void throttle(double bytesPerSecond, long queueMs, long forNs);

    /** The longest that any node on this host went on sending audio to a node that a fault had silenced. */
    long staleSendNs();

    /** What went wrong with the rig itself, such as a fault that missed. */
    List<String> troubles();

    /** The nodes that died unasked, and the nodes and clients that hit a bug. Each fails the run. */
    List<String> crashes();

    @Override
    void close();
}
