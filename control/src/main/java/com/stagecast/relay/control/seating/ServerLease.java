package com.stagecast.relay.control.seating;

import com.stagecast.relay.core.directory.Seat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A voice server's standing with one leader, which its heartbeats renew. Its claims end with it. */
public final class ServerLease {
    /** Seats that it has lost and not yet given up, with the generations that took them. */
    final Map<Seat, Long> replaced = new LinkedHashMap<>();

    /** Tells it from every other lease of its leader. */
    final long serial;

    int claims;
    int listeners;

    private final String server;
    private final long id;

    ServerLease(String server, long id, long serial) {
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
        return replaced.entrySet().stream()
                .limit(limit)
                .map(lost -> lost.getKey().at(lost.getValue()))
                .toList();
    }
}
