package com.stagecast.relay.control.ops;

import java.util.List;

/**
 * How far an upgrade has come.
 *
 * @param level in force in the whole cluster. A cell's may be higher
 * @param targetLevel the highest that any node has that fits, or that is in force in any cell
 * @param waitingFor the nodes that the next step is about
 * @param advice that step in a sentence or two, with whether a host can go back
 */
public record Upgrade(int level, int targetLevel, Step next, List<String> waitingFor, String advice) {
    /** What is safe to do next. */
    public enum Step {
        /** No node has a level beyond the one in force. */
        NONE,
        /** These nodes are too old or too new, and do no work until they have another build. */
        REPLACE,
        /** These nodes are not heard. Start them, or remove them. */
        START,
        /** These nodes lack the target level. */
        UPGRADE,
        /** Every node has the target level. */
        RAISE
    }
}
