package com.stagecast.relay.drill.meet;

import java.util.Map;

/**
 * The meeting's answer to a {@link CheckIn}. It holds no command and no path: a machine plays only its own copy of a plan.
 *
 * @param round counts the tries at all shows, from 1
 * @param show the plan's place among those that every machine was given
 * @param runMs tells this round's run from any other
 * @param cast the machines' addresses by their hosts' names, for a machine that has yet to start
 * @param reason why the machine is dismissed early, or empty
 */
record Notice(int round, int show, Step step, long runMs, Map<String, String> cast, String reason) {
    /** The steps of a round. */
    enum Step {
        /** Machines measure their speed. */
        GATHER,
        /** Those with a part start their nodes. */
        PREPARE,
        PLAY,
        /** They stop their nodes, and send their records. */
        COLLECT,
        DISMISS
    }
}
