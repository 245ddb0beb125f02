package com.stagecast.relay.control.cell;

import com.stagecast.relay.core.directory.DirectoryMessage;
import com.stagecast.relay.core.directory.Seat;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Notices of one kind, gathered for each voice server. They are encoded as they come, while their names are still in the cache. */
final class Notices {
    private final Mesh mesh;
    private final DirectoryMessage empty;
    private final Map<String, Gathered> byServer = new LinkedHashMap<>();
    private final Writer out = new Writer();

    private static final class Gathered {
        final Writer seats = new Writer();
        int count;
    }

    /** Takes a message of the kind, whose only field is an empty list of seats. */
    Notices(Mesh mesh, DirectoryMessage empty) {
        this.mesh = mesh;
        this.empty = empty;
    }

    void add(String server, Seat.At seat) {
        Gathered gathered = byServer.computeIfAbsent(server, _ -> new Gathered());
        int before = gathered.seats.length();
        seat.write(gathered.seats);
        if (gathered.seats.length() > DirectoryMessage.MAX_SEAT_BYTES) {
            gathered.seats.truncate(before);
            send(server, gathered);
            seat.write(gathered.seats);
        }
        gathered.count++;
    }

    /** Those that have had a notice since the last flush. */
    Set<String> servers() {
        return byServer.keySet();
    }

    void flush() {
        byServer.forEach(this::send);
        byServer.clear();
    }

    private void send(String server, Gathered gathered) {
        Link link = mesh.link(server, Role.VOICE);
        if (link != null) {
            empty.write(out).truncate(out.length() - 1).varint(gathered.count);
            link.send(out.raw(gathered.seats.array(), 0, gathered.seats.length()));
        }
        gathered.seats.clear();
        gathered.count = 0;
    }
}
