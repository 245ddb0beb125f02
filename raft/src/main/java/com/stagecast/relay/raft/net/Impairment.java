package com.stagecast.relay.raft.net;

import java.io.IOException;

/** Where a drill or a test stands between a member and its disk and network. A node runs with {@link #NONE}. */
public interface Impairment {
    Impairment NONE = new Impairment() {};

    /** Called before the log is written out and synced. It may sleep, like a slow disk, or throw, like a full one. */
    default void beforeSync() throws IOException {}

    /** The same, before a snapshot is written: its own, or a piece of one that a leader sends. */
    default void beforeSnapshot() throws IOException {}

    /** Called before a request goes to this member or is taken from it. It may sleep, or throw to cut the link. */
    default void beforeExchange(String member) throws IOException {}
}
