package com.stagecast.relay.media.door;

import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Tells doors which cells are dead, along the links that audio takes, so it needs neither the registry nor any link
 * between cells. Each bridge tells its lane's brokers whether its cell has a voice server. Each broker answers with the
 * cells that have not said so lately, and the bridge passes that on to its voice servers.
 *
 * <p>A cell counts as dead only if every neighbour that speaks says so, since one broker or one lane may be cut off
 * from it. A cell can speak for no other, and doors still name a dead cell, though last.
 */
public final class DeadCells {
    private static final long REPORT_NS = 250 * Timing.MS;

    /** Outlasts two lost reports. */
    private static final long SILENT_AFTER_NS = 3 * REPORT_NS + 100 * Timing.MS;

    private static final int MOST_NAME_BYTES = Datagram.MAX_MESSAGE_BYTES - 2 * Names.MAX_BYTES;

    private final Env env;
    private final Map<String, Verdict> verdicts = new HashMap<>();

    private record Verdict(Set<String> dead, long atNs) {}

    /** Gathers what the neighbours of one role say. */
    DeadCells(Env env, Mesh mesh, Role judges) {
        this.env = env;
        mesh.on(Topic.DEAD_CELLS, (from, in) -> {
            if (from.role() != judges) {
                throw new MalformedException("this role does not judge cells");
            }
            Set<String> dead = new LinkedHashSet<>();
            while (in.remaining() > 0) {
                dead.add(in.text());
            }
            verdicts.put(from.node(), new Verdict(dead, env.nowNs()));
        });
    }

    /** For a broker. */
    public static void judge(Env env, Mesh mesh) {
        Map<String, Long> aliveNs = new HashMap<>();
        mesh.on(Topic.DEAD_CELLS, (from, in) -> {
            if (from.role() != Role.BRIDGE) {
                throw new MalformedException("only a bridge speaks for a cell");
            }
            long nowNs = env.nowNs();
            if (in.bool()) {
                aliveNs.put(from.cell(), nowNs);
            }
            from.send(write(mesh.catalog().cells().stream()
                    .map(Cell::name)
                    .filter(cell -> nowNs - aliveNs.computeIfAbsent(cell, _ -> nowNs) > SILENT_AFTER_NS)
                    .toList()));
        });
    }

    Set<String> names() {
        verdicts.values().removeIf(verdict -> env.nowNs() - verdict.atNs() > SILENT_AFTER_NS);
        Set<String> dead = null;
        for (Verdict verdict : verdicts.values()) {
            if (verdict.dead().isEmpty()) {
                return Set.of();
            }
            dead = dead == null ? new LinkedHashSet<>(verdict.dead()) : dead;
            dead.retainAll(verdict.dead());
        }
        return dead == null ? Set.of() : dead;
    }

    /** Leaves off those that do not fit a datagram. */
    private static Writer write(Collection<String> dead) {
        Writer out = new Writer().choice(Topic.DEAD_CELLS);
        for (String cell : dead) {
            if (out.length() <= MOST_NAME_BYTES) {
                out.text(cell);
            }
        }
        return out;
    }

    /** A bridge's part. */
    public static final class Reporter {
        private final Env env;
        private final Mesh mesh;
        private final DeadCells dead;
        private long reportAtNs;

        public Reporter(Env env, Mesh mesh) {
            this.env = env;
            this.mesh = mesh;
            dead = new DeadCells(env, mesh, Role.BROKER);
        }

        /** Returns when to call again. */
        public long onTick() {
            if (env.nowNs() >= reportAtNs) {
                reportAtNs = env.nowNs() + REPORT_NS;
                List<Link> servers = mesh.links(Role.VOICE);
                Writer report = new Writer()
                        .choice(Topic.DEAD_CELLS)
                        .bool(servers.stream().anyMatch(Link::isUp));
                mesh.links(Role.BROKER).forEach(broker -> broker.send(report));
                Writer verdict = write(dead.names());
                if (!dead.verdicts.isEmpty()) { // a lane with no broker knows nothing, and must not overrule the other
                    servers.forEach(server -> server.send(verdict));
                }
            }
            return reportAtNs;
        }
    }
}
