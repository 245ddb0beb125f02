package com.stagecast.relay.drill.record;

/** A listener, its room and where it sat; the server and the cell are empty before it has a seat. */
public record Who(int listener, String room, String server, String cell) {
    @Override
    public String toString() {
        return "listener %d in %s %s".formatted(listener, room, server.isEmpty() ? "with no seat" : "on " + server);
    }
}
