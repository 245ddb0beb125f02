package com.stagecast.relay.media.voice.seat;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Cell;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.Node;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.ClusterClock;
import com.stagecast.relay.core.token.Bearer;
import com.stagecast.relay.core.token.Claims;
import com.stagecast.relay.media.voice.credential.Pass;
import com.stagecast.relay.protocol.wire.Reason;
import org.jspecify.annotations.Nullable;

/** What the catalog says about who may sit on this server. */
public final class Rules {
    private final Catalog catalog;
    private final ClusterClock clock;
    private final Node seed;
    private long seenDrainByMs;
    private long drainSeenMs;

    public Rules(Catalog catalog, ClusterClock clock, Node seed) {
        this.clock = clock;
        this.catalog = catalog;
        this.seed = seed;
    }

    Floor floorOf(long id) {
        Room room = catalog.room(id);
        return room == null ? Floor.FREE : room.floor();
    }

    /** The time on this host's wall clock by which this server or its cell must be empty, or 0 if neither is draining. */
    public long drainByMs() {
        long nodeMs = self().drainByMs();
        long cellMs = cellDrainByMs();
        long byMs = nodeMs == 0 || cellMs == 0 ? Math.max(nodeMs, cellMs) : Math.min(nodeMs, cellMs);
        return byMs == 0 ? 0 : clock.toWallMs(byMs);
    }

    /** Whether the room's listeners have to go to another cell. */
    boolean mustLeaveCell(long roomId) {
        Room room = catalog.room(roomId);
        return cellDrainByMs() != 0 || (room != null && !room.seatsIn(seed.cell()));
    }

    /** Whether a capped room's seats here have gone to other cells. */
    boolean isFenced(long roomId) {
        Room room = catalog.room(roomId);
        return room != null && !room.playsIn(seed.cell());
    }

    boolean isCapped(long roomId) {
        Room room = catalog.room(roomId);
        return room != null && room.isCapped();
    }

    boolean mayLeaveCell(long roomId) {
        Room room = catalog.room(roomId);
        return room != null && hasOtherCell(room);
    }

    /** For how long this server has known of its own present drain, or 0 if it has none. Ask often. */
    long drainedForMs() {
        long byMs = self().drainByMs();
        if (byMs != seenDrainByMs) {
            seenDrainByMs = byMs;
            drainSeenMs = clock.nowMs();
        }
        return byMs == 0 ? 0 : clock.nowMs() - drainSeenMs;
    }

    private boolean hasOtherCell(Room room) {
        return catalog.cells().stream()
                .anyMatch(
                        cell -> !cell.name().equals(seed.cell()) && cell.drainByMs() == 0 && room.seatsIn(cell.name()));
    }

    /** Why a newcomer cannot have a session here, or null if it can. */
    public @Nullable Reason objection(Pass pass) {
        Room room = catalog.room(pass.room());
        if (room == null) {
            return pass.room() > catalog.version() ? Reason.UNAVAILABLE : Reason.ROOM_ENDED;
        } else if (isRemoved(pass)) {
            return Reason.REMOVED;
        } else if (!room.seatsIn(seed.cell())) {
            return Reason.WRONG_SERVER;
        }
        return drainByMs() != 0 ? Reason.DRAINING : null;
    }

    /** The same for a listener of this cell. It needs a standby until it has found a seat in another, which may take long. */
    public @Nullable Reason objectionToStandby(Pass pass, long wallMs) {
        return objectionUnless(self().drainByMs() == 0 && isBeforeDeadline(wallMs), pass);
    }

    /** The same for one to whom this server is sending already. A drain cuts nobody off before its deadline. */
    public @Nullable Reason objectionToResuming(Pass pass, long wallMs) {
        return objectionUnless(isBeforeDeadline(wallMs), pass);
    }

    private @Nullable Reason objectionUnless(boolean mayStay, Pass pass) {
        Reason objection = objection(pass);
        return mayStay && !isFenced(pass.room()) && (objection == Reason.WRONG_SERVER || objection == Reason.DRAINING)
                ? null
                : objection;
    }

    private boolean isBeforeDeadline(long wallMs) {
        return drainByMs() == 0 || wallMs < drainByMs();
    }

    /** A new session goes by its token's date, since this catalog may lack a removal that the token came after. */
    public long dateOf(Bearer.Admitted admitted) {
        Claims claims = admitted.claims();
        long statedMs = Math.min(claims.issuedAtMs(), clock.nowMs() + Claims.LEEWAY_MS);
        return Math.max(statedMs, catalog.admitsFromMs(admitted.room(), claims.participant()));
    }

    boolean isUpToDate() {
        return catalog.isUpToDate();
    }

    /** The date for a session that knows of every earlier removal. Any later one then bars it, whatever the clocks say. */
    long strictDateOf(Pass pass) {
        return Math.min(pass.issuedAtMs(), catalog.admitsFromMs(pass.room(), pass.participant()));
    }

    public boolean isRemoved(Pass pass) {
        return catalog.isRemoved(pass.room(), pass.participant(), pass.issuedAtMs());
    }

    private long cellDrainByMs() {
        Cell cell = catalog.cell(seed.cell());
        return cell == null ? 0 : cell.drainByMs();
    }

    private Node self() {
        Node current = catalog.node(seed.name());
        return current == null ? seed : current;
    }
}
