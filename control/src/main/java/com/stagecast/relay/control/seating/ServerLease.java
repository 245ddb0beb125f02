package com.stagecast.relay.control.seating;

import com.stagecast.relay.control.directory.SeatRows;
import com.stagecast.relay.core.directory.Seat;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import java.util.List;

/** A voice server's standing with one leader, which its heartbeats renew. Its claims end with it. */
public final class ServerLease {
    /** The rows of the seats that it has lost and not yet given up, with the generations that took them. */
    final Int2LongLinkedOpenHashMap replaced = new Int2LongLinkedOpenHashMap();

    /** Tells it from every other lease of its leader. */
    final long serial;

    int claims;
    int listeners;

    private final String server;
    private final long id;
    private final SeatRows rows;

    ServerLease(String server, long id, long serial, SeatRows rows) {
        this.rows = rows;
        this.serial = serial;
        this.server = server;
        this.id = id;
    }

    public String server() {
        return server;
    }

    public long id() {
        return id;
    }

    public int claims() {
        return claims;
    }

    /** How many are listed at this server. One whom several servers claim counts at only one. */
    public int listeners() {
        return listeners;
    }

    /** The oldest of the seats that it has lost and not yet given up. */
    public List<Seat.At> replaced(int limit) {
        return replaced.int2LongEntrySet().stream()
                .limit(limit)
                .map(lost -> rows.seat(lost.getIntKey()).at(lost.getLongValue()))
                .toList();
    }
}
