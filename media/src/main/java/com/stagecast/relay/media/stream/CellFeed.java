package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.core.mesh.Topic;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A voice server's supply of frames: both lanes of each room that it wants, from its cell's bridges. */
public final class CellFeed {
    /** The longest that a bridge leaves a subscriber without a datagram: a little over a frame, to save a pulse. */
    public static final long LONGEST_QUIET_NS = 25 * Timing.MS;

    private static final long DEAD_AFTER_NS = LONGEST_QUIET_NS + 15 * Timing.MS;

    /** Silence is counted for this long after the socket was surely read. It is too short to make a live feed look dead. */
    private static final long UNREAD_NS = 12 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final DeposedLane deposed;
    private final Bookmarks bookmarksA;
    private final Bookmarks bookmarksB;
    private final Subscriber laneA;
    private final Subscriber laneB;
    private final Map<Lane, List<Link>> bridgesByLane = new EnumMap<>(Lane.class);
    private List<Link> sortedBridges = List.of();
    private long tickedNs;
    private long readUpToNs; // the tick before the last, after which the socket has been read

    public CellFeed(Env env, Mesh mesh, FrameSink sink) {
        this.env = env;
        this.mesh = mesh;
        tickedNs = env.nowNs();
        readUpToNs = tickedNs;
        deposed = new DeposedLane(env, mesh.catalog(), sink);
        bookmarksA = new Bookmarks(mesh);
        bookmarksB = new Bookmarks(mesh);
        laneA = new Subscriber(env, mesh, bookmarksA, Role.BRIDGE, Lane.A, room -> bridge(room, Lane.A), deposed);
        laneB = new Subscriber(env, mesh, bookmarksB, Role.BRIDGE, Lane.B, room -> bridge(room, Lane.B), deposed);
        mesh.feed().watch(change -> sortedBridges = change.touchesNodes() ? List.of() : sortedBridges);
        mesh.on(Topic.STREAM, (from, message) -> {
            if (from.role() != Role.BRIDGE) {
                throw new MalformedException("frames come from bridges");
            }
            (isIn(from, Lane.A) ? laneA : laneB).onMessage(from, message);
        });
    }

    public void want(long room) {
        mesh.feed().floors().follow(room);
        laneA.want(room);
        laneB.want(room);
    }

    /** The bookmark of the lane that set the mark goes to the other's broker too, and shows it whether its source was replaced. */
    public void complain(Complaint complaint) {
        long room = complaint.room();
        for (Bookmark bookmark : List.of(bookmarksA.of(room), bookmarksB.of(room))) {
            if (bookmark.accountsFor(complaint.mark())) {
                bookmarksA.offer(room, bookmark);
                bookmarksB.offer(room, bookmark);
            }
        }
        laneA.complain(complaint);
        laneB.complain(complaint);
    }

    /** See {@link Subscriber#askAgain}. */
    public void onNewForm(long room) {
        laneA.askAgain(room);
        laneB.askAgain(room);
    }

    public void drop(long room) {
        mesh.feed().floors().drop(room);
        laneA.drop(room);
        laneB.drop(room);
    }

    /**
     * Whether the room's frames would get here if its speaker sent any. False within 40 ms of both bridges going quiet,
     * within about 600 ms of both brokers doing so, and while both lanes' frames are lost or arrive too old.
     */
    public boolean isAlive(long room) {
        return isAlive(room, Lane.A) || isAlive(room, Lane.B);
    }

    /** The same for one lane of a room that may have just ended. */
    public boolean isAlive(Room room, Lane lane) {
        return (lane == Lane.A ? laneA : laneB).isAlive(room, deadAfterNs());
    }

    public boolean isAlive(long room, Lane lane) {
        Room known = mesh.catalog().room(room);
        return known != null && isAlive(known, lane);
    }

    /** A thread that stands still between reading and ticking has heard nothing, though the frames wait in its socket. */
    private long deadAfterNs() {
        return DEAD_AFTER_NS + Math.max(0, env.nowNs() - readUpToNs - UNREAD_NS);
    }

    public long onTick() {
        readUpToNs = tickedNs;
        tickedNs = env.nowNs();
        return Math.min(Math.min(laneA.onTick(), laneB.onTick()), deposed.onTick());
    }

    /** Rendezvous hashing, so that every server of the cell picks the same bridge and one copy crosses for each lane. */
    private @Nullable Link bridge(Room room, Lane lane) {
        Link best = null;
        long bestRank = Long.MIN_VALUE;
        for (Link link : bridges(lane)) {
            long score = HashCommon.murmurHash3(room.id() ^ ((long) link.node().hashCode() << 32)) >>> 1;
            long rank = link.isUp() ? score : ~score;
            if (rank >= bestRank) {
                best = link;
                bestRank = rank;
            }
        }
        return best;
    }

    /** Each silent room asks many times a second, so the catalog is consulted only when the links or the nodes change. */
    private List<Link> bridges(Lane lane) {
        if (!sortedBridges.equals(mesh.links(Role.BRIDGE))) {
            sortedBridges = mesh.links(Role.BRIDGE);
            for (Lane each : Lane.values()) {
                bridgesByLane.put(
                        each,
                        sortedBridges.stream().filter(link -> isIn(link, each)).toList());
            }
        }
        return sortedBridges.isEmpty() ? List.of() : Objects.requireNonNull(bridgesByLane.get(lane));
    }

    private boolean isIn(Link bridge, Lane lane) {
        Node node = mesh.catalog().node(bridge.node());
        return node != null && node.lane() == lane;
    }
}
