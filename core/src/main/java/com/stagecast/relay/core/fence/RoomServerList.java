package com.stagecast.relay.core.fence;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.wire.Role;
import java.util.List;

/** A cell's room servers, as one role's catalog lists them. */
public final class RoomServerList {
    private final Mesh mesh;
    private List<String> names = List.of();
    private long namedIn = Long.MAX_VALUE;

    public RoomServerList(Mesh mesh, String cell) {
        this.mesh = mesh;
        mesh.feed().watch(change -> {
            if (change.touchesNodes()) {
                list(cell);
            }
        });
    }

    public List<String> names() {
        return names;
    }

    /** A version from which on the catalog has listed them all, or {@code Long.MAX_VALUE} while there is no catalog. */
    public long namedIn() {
        return namedIn;
    }

    private void list(String cell) {
        List<String> listed = mesh.catalog().nodes(Role.DIRECTORY, cell).stream()
                .map(Node::name)
                .toList();
        if (mesh.catalog().version() > 0 && !listed.equals(names)) {
            if (!names.containsAll(listed)) {
                namedIn = mesh.catalog().version();
            }
            names = listed;
        }
    }
}
