package com.stagecast.relay.raft.net;

import com.stagecast.relay.protocol.env.Address;
import java.io.IOException;

/** Where a drill or a test stands between a member and its disk and network. A node impairs nothing. */
public interface Impairment {
    Impairment NONE = new Impairment() {};

    /** Called before the log is written out and synced. It may sleep, like a slow disk, or throw, like a full one. */
    default void beforeSync() throws IOException {}

    /** The same, before a snapshot is written: its own, or a piece of one that a leader sends. */
    default void beforeSnapshot() throws IOException {}

    /** Called before a request goes to this member or is taken from it. It may sleep, or throw to cut the link. */
    default void beforeExchange(String member) throws IOException {}

    /** Where to connect in order to reach a member's address. */
    default Address route(Address member) {
        return member;
    }
}
