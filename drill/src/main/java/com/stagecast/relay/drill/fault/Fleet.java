package com.stagecast.relay.drill.fault;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.drill.scenario.StolenTime;
import java.util.List;
import java.util.Map;

/** The few things that can be done to a node. Every fault is made of these, in the simulation and for real. */
public interface Fleet {
    /** What can happen to a node's disk. It must be down unless the action says otherwise. */
    enum DiskAction {
        /** Keeps a copy to roll back to. The node may be running. */
        COPY,
        ROLL_BACK,
        WIPE,
        /** The node is paused, and will be killed next. */
        LOSE_UNSYNCED
    }

    /** Every node that there has been, in the order in which they were added. */
    List<Node> nodes();

    /** Does nothing if it is running. It keeps its conditions. */
    void start(Node node);

    /** Ends it at once, paused or not. */
    void kill(Node node);

    void pause(Node node);

    void resume(Node node);

    void impose(Node node, Conditions conditions);

    /**
     * From now on, and in later lives too, each of the node's threads stands still in the stalls of a core of its own. It replaces
     * what was stolen before.
     *
     * @param firstCore that of its first thread. The others take the numbers that follow
     */
    void steal(Node node, StolenTime time, int firstCore);

    void disk(Node node, DiskAction action);

    /** By name, for those of the nodes that are here and answer. The room may be empty. */
    Map<String, Status> status(List<Node> nodes, String room);

    /**
     * Whether the nodes are spread over hosts that each pick for themselves. A pick then rests on nothing but the seed
     * and what a node knows of itself, so that all hosts agree.
     */
    default boolean isSpread() {
        return false;
    }
}
