package com.stagecast.relay.core.mesh;

import com.stagecast.relay.core.Build;
import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Level;
import com.stagecast.relay.core.level.Fit;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.level.NodeBuild;
import com.stagecast.relay.core.log.ReplicatedLog;
import com.stagecast.relay.core.log.ReplicatedState;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Collection;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether a role's build has the levels in force. If not, the role <em>stands aside</em>: its pings say why, and it is as if
 * cut off from all other nodes.
 *
 * <p>A build that is too old may be unable to read the catalog, so pings name the levels too. That word counts only if all the sources
 * that are heard agree, so no one faulty node can stop its followers.
 */
public final class LevelCheck {
    private static final String CLUSTER_GAUGE = "cluster_level";
    private static final String CELL_GAUGE = "cell_level";
    private static final String ASIDE_GAUGE = "standing_aside";

    private final Levels own;
    private final String cell;
    private final Role role;
    private final Catalog catalog;
    private final Collection<Link> links;
    private final Counters counters;
    private @Nullable ReplicatedLog log;
    private IntSupplier ofRecords = () -> Levels.FIRST;
    private InForce inForce = InForce.UNKNOWN;
    private NodeBuild build;
    private boolean catalogFits = true;

    /** The levels for one node, as of a version of the catalog. Version 0 knows of none. */
    record InForce(long version, int ofCluster, int ofCell) {
        static final InForce UNKNOWN = new InForce(0, 0, 0);

        Writer write(Writer out) {
            return out.varint(version).varint(ofCluster).varint(ofCell);
        }

        static InForce read(Reader in) {
            return new InForce(in.varint(), in.count(), in.count());
        }
    }

    LevelCheck(NodeContext context, Role role, Catalog catalog, Collection<Link> links) {
        this.role = role;
        this.catalog = catalog;
        this.links = links;
        own = context.levels();
        cell = context.self().cell();
        counters = context.env().counters();
        build = new NodeBuild(Build.VERSION, own, Fit.FITS);
    }

    /** For a member of a replica group, which leaves it while the role stands aside. */
    public void govern(ReplicatedLog member, ReplicatedState records) {
        log = member;
        ofRecords = records::level;
    }

    /** What {@link #trouble} says, for any thread that has the role's counters. */
    public static String troubleShownIn(Counters role, Levels own) {
        return role.get(ASIDE_GAUGE).value() == 0
                ? ""
                : own.trouble((int) role.get(CLUSTER_GAUGE).value(), (int)
                        role.get(CELL_GAUGE).value());
    }

    public NodeBuild build() {
        return build;
    }

    public boolean standsAside() {
        // A log tells nobody when it stops or catches up.
        if (log != null && (!catalogFits || log.unreadableLevel() > 0)) {
            review();
        }
        return build.fit().standsAside();
    }

    /** To follow the node's name in a sentence. */
    public String trouble() {
        return standsAside() ? own.trouble(inForce.ofCluster(), inForce.ofCell()) : "";
    }

    /** The highest level that this node has, and every node that it hears or that a directory does. */
    public int highestInCommon() {
        return links.stream()
                .filter(link -> link.build().fit() != Fit.UNKNOWN)
                .mapToInt(link -> Math.min(link.build().levels().highest(), link.highestInCell))
                .reduce(own.highest(), Math::min);
    }

    /** The highest level of any member of a cell's directory. It is above the catalog's only if a restore has lost a raise. */
    public int ofDirectory(String ofCell) {
        return links.stream()
                .filter(link -> link.cell().equals(ofCell))
                .mapToInt(link -> link.recordsLevel)
                .reduce(Levels.FIRST, Math::max);
    }

    /** The start of every ping. Its layout never changes. */
    Writer writeHead(Link to, Writer out) {
        InForce told = inForce.version() > catalog.version()
                ? new InForce(
                        inForce.version(),
                        inForce.ofCluster(),
                        to.cell().equals(cell) ? inForce.ofCell() : inForce.ofCluster())
                : byCatalog(to.cell());
        told.write(build.write(out));
        return to.role() == Role.REGISTRY && role == Role.DIRECTORY
                ? out.varint(highestInCommon()).varint(ofRecords.getAsInt())
                : out;
    }

    void readHead(Link from, Reader in) {
        from.runs(NodeBuild.read(in));
        from.inForce = InForce.read(in);
        if (from.role() == Role.DIRECTORY && role == Role.REGISTRY) {
            from.highestInCell = in.count();
            from.recordsLevel = in.count();
        }
        if (build.fit().standsAside() || !fits(from.inForce)) {
            review();
        }
    }

    /** It takes effect in the log only here, since a restore passes through its backup's level within one turn. */
    void onTick() {
        if (log != null) {
            log.standAside(standsAside());
        }
    }

    void review() {
        InForce byCatalog = byCatalog(cell);
        catalogFits = fits(byCatalog);
        inForce = find(byCatalog);
        Fit fit = inForce.version() == 0 ? Fit.FITS : own.fit(inForce.ofCluster(), inForce.ofCell());
        if (fit != build.fit()) {
            build = new NodeBuild(Build.VERSION, own, fit);
            links.forEach(link -> link.setOwnEndAside(fit.standsAside()));
        }
        counters.get(CLUSTER_GAUGE).set(inForce.ofCluster());
        counters.get(CELL_GAUGE).set(inForce.ofCell());
        counters.get(ASIDE_GAUGE).set(fit.standsAside() ? 1 : 0);
    }

    private InForce find(InForce byCatalog) {
        int unreadable = log == null ? 0 : log.unreadableLevel();
        if (unreadable > 0) {
            return new InForce(
                    Math.max(1, catalog.version()),
                    role == Role.REGISTRY ? unreadable : byCatalog.ofCluster(),
                    unreadable);
        }
        InForce newest = byCatalog;
        for (Link link : links) {
            boolean isSource = Topology.follows(role, link.role()) || (role == Role.REGISTRY && link.role() == role);
            if (!isSource || !link.isHeard() || link.inForce.version() == 0) {
                continue;
            }
            if (fits(link.inForce) && catalogFits) {
                return byCatalog;
            } else if (fits(link.inForce) && link.inForce.version() > byCatalog.version()) {
                return link.inForce;
            } else if (link.inForce.version() > newest.version()) {
                newest = link.inForce;
            }
        }
        return newest.equals(byCatalog) && mayYetReplayARaise(byCatalog) ? InForce.UNKNOWN : newest;
    }

    /** A member of the registry that starts from a snapshot is not too new until it has caught up with its log. */
    private boolean mayYetReplayARaise(InForce byCatalog) {
        return role == Role.REGISTRY
                && log != null
                && own.fit(byCatalog.ofCluster(), byCatalog.ofCell()) == Fit.TOO_NEW
                && build.fit() != Fit.TOO_NEW
                && !log.isInGroup()
                && !log.isLeader();
    }

    private InForce byCatalog(String forCell) {
        return catalog.version() == 0
                ? InForce.UNKNOWN
                : new InForce(catalog.version(), catalog.level(Level.CLUSTER), catalog.level(forCell));
    }

    private boolean fits(InForce levels) {
        return levels.version() == 0 || own.fit(levels.ofCluster(), levels.ofCell()) == Fit.FITS;
    }
}
