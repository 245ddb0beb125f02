package com.stagecast.relay.server.node;

import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Datagram;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs that nodes or clients of another protocol version were refused, which the roles' threads only count. */
final class VersionWatch implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(VersionWatch.class);

    private final Supplier<Collection<Counters>> roles;

    /** Anybody can send such a datagram, so each kind is logged once. */
    private final Set<String> logged = new HashSet<>();

    VersionWatch(Supplier<Collection<Counters>> roles) {
        this.roles = roles;
    }

    @Override
    public void run() {
        roles.get().stream()
                .flatMap(counters -> counters.snapshot().keySet().stream())
                .filter(name -> name.startsWith(Mesh.OTHER_VERSIONS) && logged.add(name))
                .map(name -> name.substring(Mesh.OTHER_VERSIONS.length()).replace('_', ' '))
                .forEach(kind -> LOG.warn(
                        "refused: {}, whose protocol is not version {}. Upgrade the older side; other_versions_total counts further tries",
                        kind,
                        kind.endsWith("node") ? Datagram.NODE_VERSION : Datagram.VERSION));
    }
}
