package com.stagecast.relay.drill.record;

/** Where the time of some joins went, summed over them. */
public final class JoinSteps {
    /** By {@link Step#ordinal}. */
    public final long[] ns = new long[Step.values().length];

    public long joins;

    /** How many servers they said hello to. */
    public long hellos;

    /** How long their datagrams lay unread on their own hosts. It is part of the steps' time. */
    public long unreadNs;

    /** The trace of the last that was added. */
    public String example = "";

    /** What a listener waits for. At any moment it is one of these. */
    public enum Step {
        /** To start, or to conclude that its servers are gone. */
        NOTICE,
        DOOR,
        OFFER,
        /** Its turn to exchange keys, on a thread that it shares with other simulated clients. */
        OWN_KEYS,
        /** The answer to its hello. */
        ADMISSION,
        /** The time to try again, after it was turned away. */
        RETRY,
        FIRST_FRAME
    }

    void add(JoinSteps other) {
        for (int i = 0; i < ns.length; i++) {
            ns[i] += other.ns[i];
        }
        example = other.example;
        joins += other.joins;
        hellos += other.hellos;
        unreadNs += other.unreadNs;
    }
}
