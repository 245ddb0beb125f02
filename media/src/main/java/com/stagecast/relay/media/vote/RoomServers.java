package com.stagecast.relay.media.vote;

import com.stagecast.relay.core.fence.RoomServerList;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A voter's memory. Its reports reach the registry only through its cell's room servers, so together they can tell it after a
 * restart how far it had got. Unlike a disk, they know when they have forgotten.
 */
final class RoomServers {
    private final Mesh mesh;
    private final Map<String, Long> recalled = new HashMap<>();
    private final RoomServerList list;

    /** The last list under which a voter of the cell is known to have reported. */
    private List<String> inUse = List.of();

    RoomServers(Mesh mesh, String cell) {
        this.mesh = mesh;
        list = new RoomServerList(mesh, cell);
    }

    void onRecollection(Link from, long version) {
        recalled.putIfAbsent(from.node(), version);
    }

    void onListInUse(long version) {
        if (version >= list.namedIn() && version <= mesh.catalog().version()) {
            inUse = list.names();
        }
    }

    /** The version that covers all that the voter's earlier runs reported, or {@code Long.MAX_VALUE} until each has answered. */
    long recalledVersion() {
        return list.names().stream()
                .mapToLong(name -> recalled.getOrDefault(name, Long.MAX_VALUE))
                .max()
                .orElse(Long.MAX_VALUE);
    }

    /**
     * Whether this list has reached one that is in use already, or else most of them. Until then a report could go through one
     * whom the voter's next run would not know to ask.
     */
    boolean knowEachOther() {
        List<String> names = list.names();
        if (!inUse.equals(names)) {
            List<String> aware = mesh.links(Role.DIRECTORY).stream()
                    .filter(link -> link.catalogVersion() >= list.namedIn())
                    .map(Link::node)
                    .toList();
            if (aware.stream().anyMatch(inUse::contains) || 2 * aware.size() > names.size()) {
                inUse = names;
            }
        }
        return inUse.equals(names);
    }
}
