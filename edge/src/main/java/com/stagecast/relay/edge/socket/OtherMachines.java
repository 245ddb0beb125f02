package com.stagecast.relay.edge.socket;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Where this node's speakers may send a second source, and where its listeners may turn once it is gone. Use it on the
 * voice server's thread.
 */
final class OtherMachines {
    /** Of this cell, and of the others. */
    private static final int NAMED = 2;

    private final Sockets sockets;
    private List<String> urls = List.of();
    private long staleAtNs = Long.MIN_VALUE;

    OtherMachines(Sockets sockets) {
        this.sockets = sockets;
    }

    /** This cell's come first, since they are near and known to be alive. */
    List<String> urls() {
        if (sockets.env.nowNs() >= staleAtNs) {
            staleAtNs = sockets.env.nowNs() + Timing.SECOND;
            String own = sockets.self.cell();
            Stream<Node> near = openIn(own).filter(node -> sockets.voice.peers().isLive(node.name()));
            Stream<Node> far = sockets.voice.mesh().catalog().cells().stream()
                    .filter(cell -> !cell.name().equals(own))
                    .flatMap(cell -> openIn(cell.name()).limit(1));
            urls = Stream.concat(near.limit(NAMED), far.limit(NAMED))
                    .map(sockets.signposts::urlOf)
                    .filter(Objects::nonNull)
                    .toList();
        }
        return urls;
    }

    private Stream<Node> openIn(String name) {
        Catalog catalog = sockets.voice.mesh().catalog();
        Cell cell = catalog.cell(name);
        return cell == null || cell.drainByMs() != 0
                ? Stream.empty()
                : catalog.nodes(Role.VOICE, name).stream()
                        .filter(node -> node.drainByMs() == 0 && !node.machine().equals(sockets.self.machine()))
                        .filter(sockets.signposts::hasUrl);
    }
}
