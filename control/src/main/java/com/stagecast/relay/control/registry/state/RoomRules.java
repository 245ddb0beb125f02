package com.stagecast.relay.control.registry.state;

import com.stagecast.relay.control.ops.Event;
import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.RequestChecks;
import com.stagecast.relay.control.ops.RoomInfo;
import com.stagecast.relay.control.ops.RoomTotals;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Entry;
import com.stagecast.relay.core.catalog.Floor;
import com.stagecast.relay.core.catalog.MixKind;
import com.stagecast.relay.core.catalog.Moves;
import com.stagecast.relay.core.catalog.Notice;
import com.stagecast.relay.core.catalog.Quotas;
import com.stagecast.relay.core.catalog.ReactionNames;
import com.stagecast.relay.core.catalog.RemovedParticipant;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.RoomOptions;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.catalog.Stage;
import com.stagecast.relay.core.catalog.StrayRemovals;
import com.stagecast.relay.core.catalog.Tier;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.mesh.CatalogFeed;
import com.stagecast.relay.protocol.name.Names;
import com.stagecast.relay.protocol.wire.Lane;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What each write does to a room. A rule refuses before it publishes anything. */
public final class RoomRules {
    /** For creations that name no slots, as those in older logs do. For the rest, the catalog's budget is the only limit. */
    private static final int MAX_UNPLACED_ROOMS = 200_000;

    /** It holds whatever the memory. The leader refuses sooner if the budget is used up. */
    public static final int MAX_REMOVED_PARTICIPANTS = 200_000;

    final StrayRemovals strays = new StrayRemovals();

    private final Catalog catalog;
    private final CatalogFeed feed;
    private final Fences fences;
    private final Placement placement;
    private final EventLog events;
    private final RestoreBarrier restoreBarrier;
    private final RecordingRules recordings;

    /** The version of each room's last assignment. No snapshot has them, so one that is read stands for them all. */
    private final Long2LongMap assignedAt = new Long2LongOpenHashMap();

    RoomRules(
            Catalog catalog,
            CatalogFeed feed,
            Fences fences,
            Placement placement,
            EventLog events,
            RestoreBarrier restoreBarrier,
            RecordingRules recordings) {
        this.recordings = recordings;
        this.catalog = catalog;
        this.feed = feed;
        this.fences = fences;
        this.placement = placement;
        this.events = events;
        this.restoreBarrier = restoreBarrier;
    }

    /** @param place null in older logs, and while a lane has no slot */
    Room create(Write.CreateRoom write, Command.@Nullable Place place, long atMs) {
        if (catalog.room(write.room()) != null) {
            throw new RefusedException(Problem.ALREADY_EXISTS, "room \"" + write.room() + "\" exists already");
        }
        if (place == null && catalog.rooms().size() >= MAX_UNPLACED_ROOMS) {
            throw new RefusedException(Problem.LIMIT_REACHED, "there are " + MAX_UNPLACED_ROOMS + " rooms already");
        }
        requireCells(write.cells());
        int a = place != null
                ? place.slotA()
                : placement.pickAsOldLogsDid(Lane.A, write.region(), null).id();
        int b = place != null
                ? place.slotB()
                : placement
                        .pickAsOldLogsDid(Lane.B, write.region(), catalog.slot(a))
                        .id();
        boolean fast = write.handoff() == RoomInfo.Handoff.FAST;
        // A room's own reactions go ahead of it, so that no node has the room without them.
        long id = nextVersion() + (write.reactions().isEmpty() ? 0 : 1);
        Room room = new Room(id, write.room(), write.cells(), a, b, fast, Floor.FREE)
                .with(write.tier())
                .with(new RoomOptions(0, write.emptyTimeoutS(), write.maxListeners(), Quotas.NONE));
        List<String> recorders = write.record() ? recordings.recordersFor(room) : List.of();
        if (!write.reactions().isEmpty()) {
            feed.publish(new ReactionNames(id, write.reactions()));
        }
        placement.count(room, 1);
        feed.publish(room);
        announce(Event.Type.ROOM_CREATED, room, "", atMs);
        if (write.record()) {
            room = recordings.start(room, recorders, true, atMs);
            feed.publish(room);
        }
        return room;
    }

    Room setRecording(String name, boolean records, int mostMixesPerSlot, long atMs) {
        Room old = require(name);
        if (records == (old.options().recording() != 0)) {
            return old;
        }
        if (records && !old.stage().isEmpty() && !old.isMain()) {
            requirePlaceForMix(old, MixKind.RECORDED, mostMixesPerSlot);
        }
        Room room = records
                ? recordings.start(old, recordings.recordersFor(old), false, atMs)
                : recordings.stop(old, false, atMs);
        feed.publish(room);
        return room;
    }

    Room end(Write.EndRoom write, long atMs, @Nullable RoomTotals totals) {
        String name = write.room();
        Room room = require(name);
        if (write.expectedId() != Write.EndRoom.ANY_ID && write.expectedId() != room.id()) {
            throw new RefusedException(
                    Problem.NOT_FOUND, "that room has ended, and \"" + name + "\" is now another one");
        }
        if (room.floor().isHeldBy(room.floor().speaker()) || room.notice().isGiven()) {
            fence(room);
        }
        placement.count(room, -1);
        assignedAt.remove(room.id());
        room = recordings.stop(room, true, atMs);
        catalog.removedParticipants(room.id()).forEach(removed -> strays.keep(name, removed));
        feed.publish(new Entry.Removal(Entry.Removal.Kind.ROOM, name));
        events.addEnd(catalog.version(), atMs, room, totals);
        return room.with(Floor.FREE);
    }

    Room assign(String name, List<String> cells, long atMs) {
        Room old = require(name);
        requireCells(cells);
        StageRules.requireFit(old.stage(), cells, old.quotas());
        Room room = old.withCells(cells);
        feed.publish(room);
        assignedAt.put(room.id(), catalog.version());
        return announce(Event.Type.CELLS_ASSIGNED, room, "", atMs);
    }

    /** How much of a room's entry its quotas may take. */
    public static int bytesForQuotas(Stage stage, List<String> cells) {
        return Math.max(RequestChecks.QUOTA_BYTES, StageRules.bytesLeft(stage, cells));
    }

    void setQuotas(String name, Quotas quotas) {
        Room room = catalog.room(name);
        if (room != null
                && room.isCapped()
                && room.quotas().version() == quotas.version()
                && quotas.bytes() <= bytesForQuotas(room.stage(), room.cells())
                && quotas.seats() <= room.options().maxListeners()) {
            feed.publish(room.with(room.options().with(quotas.at(nextVersion()))));
        }
    }

    void changeSlot(long id, int from, int to) {
        Room old = catalog.room(id);
        if (old != null) {
            changeSlot(old, from, to);
        }
    }

    private void changeSlot(Room old, int from, int to) {
        replace(old, old.withSlots(old.slotA() == from ? to : old.slotA(), old.slotB() == from ? to : old.slotB()));
    }

    /** Begins a {@link Moves move}. A fence that is open would not wait for the new broker, so the room must have none. */
    void move(long id, int fromId, int toId) {
        Room old = catalog.room(id);
        Slot from = catalog.slot(fromId);
        Slot to = catalog.slot(toId);
        if (old != null
                && from != null
                && to != null
                && from.lane() == to.lane()
                && old.slot(from.lane()) == fromId
                && isHeld(from)
                && isHeld(to)
                && mayMove(old)) {
            fences.add(new Fence(nextVersion(), id, "", List.of(fromId), true));
            changeSlot(old.with(old.moves().begin(nextVersion(), from, to)), fromId, toId);
        }
    }

    boolean mayMove(Room room) {
        return !room.moves().isUnderWay() && fences.oldestOf(room.name()) == Long.MAX_VALUE && !restoreBarrier.isUp();
    }

    private static boolean isHeld(Slot slot) {
        return !slot.broker().isEmpty() && slot.deposed().isEmpty();
    }

    void passStep(Fence fence) {
        Room room = catalog.room(fence.roomId());
        if (room != null) {
            Moves moves = room.moves().next();
            if (moves.isUnderWay()) {
                fences.add(new Fence(nextVersion(), room.id(), "", fence.slots(), false));
            }
            feed.publish(room.with(moves));
        }
    }

    void promote(long id, int mostMainRooms) {
        Room old = catalog.room(id);
        if (old != null && !old.isMain() && placement.mainRooms() < mostMainRooms) {
            replace(old, old.with(Tier.MAIN));
        }
    }

    private void replace(Room old, Room room) {
        placement.count(old, -1);
        placement.count(room, 1);
        feed.publish(room);
    }

    boolean isAssignedSince(Room room, long version) {
        return assignedAt.get(room.id()) > version;
    }

    void onRestored() {
        assignedAt.clear();
        assignedAt.defaultReturnValue(catalog.version());
    }

    /** The empty speaker frees the floor. A cued successor keeps its grant, and need not wait for the cue. */
    Room setFloor(String name, String speaker, long expectedGrant, boolean announced, long atMs) {
        Room room = require(name, expectedGrant);
        if (!room.floor().speaker().equals(speaker)) {
            return moveFloor(room, speaker, announced, atMs);
        }
        if (room.notice().isCued() && !room.notice().isScheduled()) {
            room = room.with(room.notice().cuedAt(0));
            feed.publish(room);
        }
        return room;
    }

    /** Even a free floor goes under notice, which is what holds the successor back. */
    Room cueFloor(Write.GrantFloor write, long atMs) {
        Room room = require(write.room(), write.expectedGrant());
        if (room.floor().isHeldBy(write.speaker())) {
            return room;
        }
        if (room.floor().pending() || fences.oldestOf(room.name()) != Long.MAX_VALUE || restoreBarrier.isUp()) {
            throw new RefusedException(
                    Problem.CONFLICT,
                    "an earlier change of this floor has yet to finish. Cue the hand-off after that, or grant the floor with no cue");
        }
        return giveNotice(room, write.speaker(), atMs + write.cueMs(), atMs);
    }

    /** Taking a voice off gives the stage a new grant, behind a fence.
     *
     * @param keepsScheduled false only for the commands of 0.4.0, which gave voices new stays once a hand-off had its deadline
     * @param hasTracks false for the commands of older logs, in which every stage was mixed, and taking a voice off was a hand-off */
    Room setStage(Write.SetStage write, int mostPerSlot, boolean keepsScheduled, boolean hasTracks, long atMs) {
        Room old = require(write.room(), write.expectedGrant());
        boolean keepsGrant = StageRules.keepsGrant(old.stageWithFloor(), write.voices());
        // Until a hand-off is over, as during a cue, the stage that it would end is still on air.
        Stage onAir = old.notice().isGiven() && (keepsScheduled || !old.notice().isScheduled())
                ? old.stage().withoutLeavers()
                : old.stageWithFloor();
        if (old.notice().isScheduled() && catalog.hasLevel(Levels.MESSAGES)) {
            // A voice that was granted the floor may speak alone before this is known, so it needs a new stay.
            onAir = StageRules.without(onAir, old.floor().speaker());
        }
        long grant = keepsGrant ? old.floor().grant() : nextVersion();
        Stage stage = StageRules.next(onAir, write.voices(), grant, nextVersion(), hasTracks);
        if (keepsGrant && stage.equals(onAir)) {
            return old;
        }
        StageRules.requireFit(stage, old.cells(), old.quotas());
        if (!hasTracks && old.stage().isEmpty() && placement.stagesBeside(old) >= mostPerSlot) {
            throw new RefusedException(
                    Problem.LIMIT_REACHED,
                    "a broker of this room mixes " + mostPerSlot
                            + " stages already. End one by revoking its floor, or add brokers and create the room again");
        }
        if (hasTracks && old.stage().isEmpty() && MixKind.of(old) != MixKind.ON_DEMAND) {
            requirePlaceForMix(old, MixKind.of(old), mostPerSlot);
        }
        if (!keepsGrant && hasTracks && old.floor().isHeldBy(Names.STAGE)) {
            return announce(Event.Type.STAGE_CHANGED, takeOff(counted(old, stage), atMs), "", atMs);
        }
        Room room = counted(old, StageRules.withLeavers(stage, old, grant));
        if (keepsGrant) {
            feed.publish(room);
        } else {
            room = moveFloor(room, Names.STAGE, true, atMs);
        }
        return announce(Event.Type.STAGE_CHANGED, room, "", atMs);
    }

    /**
     * Publishes a stage that holds the floor, and has lost a voice. The floor is not pending meanwhile, so the other voices talk on with no
     * gap. The new grant shuts out any mix that has the voice in it, and the fence holds back only the answer, also in a fast room.
     * tools/model/stage.pml checks this.
     */
    private Room takeOff(Room rest, long atMs) {
        fences.add(new Fence(nextVersion(), rest.id(), rest.name(), rest.slots(), false));
        Room room = rest.with(new Floor(nextVersion(), Names.STAGE, false));
        feed.publish(room);
        return announce(Event.Type.FLOOR_GRANTED, room, Names.STAGE, atMs);
    }

    private void requirePlaceForMix(Room room, MixKind kind, int mostPerSlot) {
        if (Math.max(placement.stages(room.slotA(), kind), placement.stages(room.slotB(), kind)) >= mostPerSlot) {
            String word = kind == MixKind.MAIN ? "main" : "recorded";
            throw new RefusedException(
                    Problem.LIMIT_REACHED,
                    "a " + word + " room's stage needs a mix, and a broker of this room mixes " + mostPerSlot + " "
                            + word
                            + " rooms already. End one of those stages by revoking its floor, or add brokers and create the room again");
        }
    }

    void refuseMix(long id, boolean isAtLimit, long atMs) {
        Room room = catalog.room(id);
        if (room != null) {
            announce(isAtLimit ? Event.Type.MIX_LIMIT_REACHED : Event.Type.MIX_FAILED, room, "", atMs);
        }
    }

    /** The room with another stage, which the caller publishes. */
    private Room counted(Room old, Stage stage) {
        if (stage.equals(old.stage())) {
            return old;
        }
        placement.count(old, -1);
        placement.count(old.with(stage), 1);
        return old.with(stage);
    }

    private Room moveFloor(Room room, String speaker, boolean announced, long atMs) {
        Floor floor = room.floor();
        if (announced && (floor.isHeldBy(floor.speaker()) || room.notice().isGiven())) {
            return giveNotice(room, speaker, 0, atMs);
        }
        // A floor that is free, and not pending, has been through a barrier since anybody last spoke.
        boolean pending =
                !floor.speaker().isEmpty() || fences.oldestOf(room.name()) != Long.MAX_VALUE || restoreBarrier.isUp();
        return grant(room, speaker, pending, atMs);
    }

    /** A cue has no point without either of its two speakers, so the floor goes to the other one at once. */
    Room expel(String name, String participant, long atMs, Command.Expel form) {
        Floor holder = fences.holderUnderCue(require(name));
        Room room = bar(name, participant, atMs, form.seal());
        boolean isNext = room.floor().speaker().equals(participant);
        if (holder != null && isNext && !room.notice().isScheduled()) {
            Room rest = counted(room, StageRules.without(room.stage(), participant));
            boolean isNobody = holder.speaker().isEmpty()
                    || (holder.speaker().equals(Names.STAGE) && rest.stage().isEmpty());
            if (isNobody) {
                return grant(rest, "", true, atMs);
            }
            Room kept = moveFloor(rest, holder.speaker(), true, atMs);
            return form.announcesStage() && !rest.stage().equals(room.stage())
                    ? announce(Event.Type.STAGE_CHANGED, kept, "", atMs)
                    : kept;
        }
        if (holder != null
                && !isNext
                && (holder.speaker().equals(participant) || room.stage().voice(participant) != null)) {
            return setFloor(name, room.floor().speaker(), Write.ANY_GRANT, true, atMs);
        }
        Stage stage = room.stageWithFloor();
        if (form.hasTracks()
                && room.floor().isHeldBy(Names.STAGE)
                && stage.voices().size() > 1
                && stage.voice(participant) != null) {
            return announce(
                    Event.Type.STAGE_CHANGED,
                    takeOff(counted(room, StageRules.without(stage, participant)), atMs),
                    "",
                    atMs);
        }
        return stage.voices().size() == 1 && stage.voice(participant) != null
                ? grant(counted(room, Stage.NONE), "", true, atMs)
                : takeFloorFrom(participant, room, atMs);
    }

    /** As older logs did it. */
    Room removeParticipant(String name, String participant, long atMs, long seal) {
        return takeFloorFrom(participant, bar(name, participant, atMs, seal), atMs);
    }

    private Room bar(String name, String participant, long atMs, long seal) {
        Room room = require(name);
        RemovedParticipant earlier = catalog.removedParticipant(room.id(), participant);
        if (earlier == null && catalog.removedParticipantCount() >= MAX_REMOVED_PARTICIPANTS) {
            throw new RefusedException(
                    Problem.LIMIT_REACHED,
                    MAX_REMOVED_PARTICIPANTS + " participants are removed from open rooms already");
        }
        publish(
                earlier != null && earlier.atMs() > atMs
                        ? earlier
                        : new RemovedParticipant(room.id(), participant, atMs, seal));
        announce(Event.Type.PARTICIPANT_REMOVED, room, participant, atMs);
        return room;
    }

    private Room takeFloorFrom(String participant, Room room, long atMs) {
        if (room.stageWithFloor().voice(participant) != null) {
            Room rest = counted(room, StageRules.without(room.stage(), participant));
            return rest.stage().isEmpty()
                    ? grant(rest, "", true, atMs)
                    : announce(Event.Type.STAGE_CHANGED, moveFloor(rest, Names.STAGE, true, atMs), "", atMs);
        }
        return room.floor().speaker().equals(participant) ? grant(room, "", true, atMs) : room;
    }

    /** Admits whoever has the floor by now, who need not be the speaker that the fence was raised for. */
    void pass(Fence fence) {
        Room room = catalog.room(fence.roomId());
        if (room != null && !fences.isOvertaken(fence)) {
            Room kept = counted(room, room.stageWithFloor());
            feed.publish(kept.with(new Floor(room.floor().grant(), room.floor().speaker(), false)));
        }
    }

    /** With no time to wait, the notice has passed. */
    void schedule(long version, long afterNs) {
        Fence fence = fences.at(version);
        Room room = underOpenNotice(version);
        if (fence == null || room == null) {
            return;
        }
        if (afterNs > 0) {
            fences.setWait(version, afterNs);
            feed.publish(room.with(room.notice().openingAfter(afterNs)));
        } else {
            fences.pass(fence);
            pass(fence);
        }
    }

    /** Takes a notice back and gives it again, which voids every promise that was made for it. */
    void renew(long version, Floor leaver, long removedAtMs) {
        Room room = underOpenNotice(version);
        if (room != null && removedAtMs(room.id(), leaver.speaker()) == removedAtMs) {
            Room before = room.with(leaver);
            feed.publish(before);
            feed.publish(room.with(newNotice(before).cuedAt(room.notice().cueAtMs())));
        }
    }

    /** 0 for one who never was removed. */
    long removedAtMs(long room, String participant) {
        RemovedParticipant removed = catalog.removedParticipant(room, participant);
        return removed == null ? 0 : removed.atMs();
    }

    void reinstate(RemovedParticipant removed) {
        if (catalog.lacks(removed) && catalog.removedParticipantCount() < MAX_REMOVED_PARTICIPANTS) {
            publish(removed);
        }
    }

    private void publish(RemovedParticipant removed) {
        feed.publish(removed);
        Room room = catalog.room(removed.room());
        if (room != null) {
            fences.onRemoved(room, removed.participant());
        }
    }

    void carryOver(String name, RemovedParticipant removed) {
        RemovedParticipant carried = strays.carryInto(catalog, name, removed);
        if (carried != null) {
            reinstate(carried);
        }
    }

    /**
     * Frees the floor, since the part of the log that was lost may have taken it from its holder. The room's fences are
     * from before that part too, and every broker has passed them, so a new one takes their place.
     */
    void freeAfterLoss(Room room, long atMs) {
        fences.removeAllOf(room);
        grant(room.with(Floor.FREE), "", true, atMs);
    }

    /** Until a notice is scheduled no successor can have spoken, so it serves later grants too. */
    private Room giveNotice(Room old, String speaker, long cueAtMs, long atMs) {
        Notice notice = old.notice();
        if (!notice.isGiven() || notice.isScheduled()) {
            notice = newNotice(old);
        }
        Room room = old.with(new Floor(nextVersion(), speaker, true)).with(notice.cuedAt(cueAtMs));
        feed.publish(room);
        return announce(Event.Type.FLOOR_GRANTED, room, speaker, atMs);
    }

    private Notice newNotice(Room before) {
        fence(before);
        fences.setLeaver(nextVersion(), before);
        return new Notice(nextVersion(), 0, 0);
    }

    private @Nullable Room underOpenNotice(long version) {
        Fence fence = fences.at(version);
        Room room = fence == null ? null : catalog.room(fence.roomId());
        return room != null && room.notice().isOpen(version) ? room : null;
    }

    Room grant(Room old, String speaker, boolean pending, long atMs) {
        // Nobody is admitted behind a plain fence, so one that is already up serves later grants too.
        if (pending && (!old.floor().pending() || old.notice().isGiven())) {
            fence(old);
        }
        Room room = old.with(new Floor(nextVersion(), speaker, pending));
        feed.publish(room);
        return announce(speaker.isEmpty() ? Event.Type.FLOOR_REVOKED : Event.Type.FLOOR_GRANTED, room, speaker, atMs);
    }

    private void fence(Room room) {
        fences.add(new Fence(nextVersion(), room.id(), room.name(), room.slots(), room.fastHandoff()));
    }

    private Room announce(Event.Type type, Room room, String participant, long atMs) {
        events.add(catalog.version(), type, atMs, room, participant);
        return room;
    }

    private long nextVersion() {
        return catalog.version() + 1;
    }

    private Room require(String name, long expectedGrant) {
        Room room = require(name);
        if (expectedGrant != Write.ANY_GRANT && expectedGrant != room.floor().grant()) {
            throw new RefusedException(
                    Problem.GRANT_CHANGED, "the room's grant is " + room.floor().grant() + ", not " + expectedGrant);
        }
        return room;
    }

    private Room require(String name) {
        Room room = catalog.room(name);
        if (room == null) {
            throw RefusedException.notFound("room", name);
        }
        return room;
    }

    private void requireCells(List<String> cells) {
        for (String cell : cells) {
            if (catalog.cell(cell) == null) {
                throw new RefusedException(Problem.INVALID, "there is no cell \"" + cell + "\"");
            }
        }
    }
}
