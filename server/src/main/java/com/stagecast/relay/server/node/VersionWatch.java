package com.stagecast.relay.server.node;

import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Datagram;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs what the roles' threads only count: that this node is too old or too new, and that another protocol version was refused. */
final class VersionWatch implements Runnable {
    private static final Logger LOG = LoggerFactory.getLogger(VersionWatch.class);

    private final Health health;

    /** Anybody can send such a datagram, so each kind is logged once. */
    private final Set<String> logged = new HashSet<>();

    private String levelTrouble = "";

    VersionWatch(Health health) {
        this.health = health;
    }

    /** The kinds of caller that were refused, such as "older node". */
    static Stream<String> refusedIn(Collection<Counters> roles) {
        return roles.stream()
                .flatMap(counters -> counters.snapshot().keySet().stream())
                .filter(name -> name.startsWith(Mesh.OTHER_VERSIONS))
                .distinct()
                .map(name -> name.substring(Mesh.OTHER_VERSIONS.length()).replace('_', ' '));
    }

    static String sentence(String kind) {
        return "refused: %s, whose protocol is not version %d. Upgrade the older side; other_versions_total counts further tries"
                .formatted(kind, kind.endsWith("node") ? Datagram.NODE_VERSION : Datagram.VERSION);
    }

    @Override
    public void run() {
        refusedIn(health.counters().values())
                .filter(logged::add)
                .map(VersionWatch::sentence)
                .forEach(LOG::warn);
        String trouble = health.levelTrouble();
        if (!trouble.equals(levelTrouble)) {
            levelTrouble = trouble;
            if (trouble.isEmpty()) {
                LOG.info("this node has the level in force again");
            } else {
                LOG.error("{}. It does no work meanwhile", trouble);
            }
        }
    }
}
