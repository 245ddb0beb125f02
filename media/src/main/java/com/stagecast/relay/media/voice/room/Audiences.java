package com.stagecast.relay.media.voice.room;

import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.directory.Vitals;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.message.RoomLog;
import com.stagecast.relay.media.stream.CellFeed;
import com.stagecast.relay.media.stream.Complaint;
import com.stagecast.relay.media.stream.FrameSink;
import com.stagecast.relay.media.stream.LaneMerge;
import com.stagecast.relay.media.stream.MessageSink;
import com.stagecast.relay.media.voice.delivery.Sender;
import com.stagecast.relay.media.voice.delivery.Timetable;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.ReactionTotals;
import com.stagecast.relay.protocol.listen.SpeakerState;
import com.stagecast.relay.protocol.listen.Takes;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The rooms that this server carries. Each is subscribed while somebody needs it, and leaves nothing behind. */
public final class Audiences implements FrameSink, MessageSink {

    /** Outlasts every frame in flight, so a room that is opened again cannot repeat or reorder one. */
    private static final long LINGER_NS = 2 * Timing.SECOND;

    /** Longer than a subscription takes to start. */
    private static final long OUTAGE_NS = 200 * Timing.MS;

    private static final long COMPLAIN_EVERY_NS = 100 * Timing.MS;

    /** A room whose frames flow is still tended this often. Each time fetches it from memory, and so costs more than a frame does. */
    private static final long LONGEST_REST_NS = 500 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final CellFeed feed;
    private final Sender sender;
    private final BooleanSupplier maySeatsBeLost;
    private final Long2ObjectMap<Audience> byRoom = new Long2ObjectOpenHashMap<>();
    private final Timetable<Audience> timetable = new Timetable<>(this::tend);

    private final List<Audience> withStaleBoard = new ArrayList<>();
    private final Reader payload = new Reader(new byte[0]);
    private final Counter rooms;
    private final Counter frameAgeMs;

    /** @param maySeatsBeLost while that is so, capped rooms get no audio */
    public Audiences(Env env, Mesh mesh, Sender sender, BooleanSupplier maySeatsBeLost) {
        this.maySeatsBeLost = maySeatsBeLost;
        this.env = env;
        this.mesh = mesh;
        this.sender = sender;
        frameAgeMs = env.counters().get(Vitals.FRAME_AGE_GAUGE);
        feed = new CellFeed(env, mesh, this);
        rooms = env.counters().get("rooms");
    }

    public @Nullable Audience find(long room) {
        return byRoom.get(room);
    }

    /** Keeps a room subscribed until {@link #release}. */
    public Audience acquire(long room) {
        Audience audience = byRoom.get(room);
        if (audience == null) {
            audience = new Audience(room, env, sender, timetable, withStaleBoard::add);
            byRoom.put(room, audience);
            timetable.add(audience);
            rooms.set(byRoom.size());
            feed.want(room);
            audience.attendance.excuse(env.nowNs());
        }
        audience.users++;
        return audience;
    }

    public void release(Audience audience) {
        audience.users--;
        audience.usedNs = env.nowNs();
    }

    /** Counts one more who takes an acquired room's audio, until {@link #leave}. That decides whether a stage is mixed. */
    public Outlet take(Audience audience, Takes takes) {
        Outlet outlet = audience.outlet(takesTracks(audience.room, takes));
        if (outlet.takers++ == 0) {
            feed.onNewForm(audience.room);
        }
        return outlet;
    }

    public void leave(Outlet outlet) {
        outlet.takers--;
    }

    private boolean takesTracks(long id, Takes takes) {
        Room room = takes == Takes.TRACKS_UNLESS_MAIN ? mesh.catalog().room(id) : null;
        return takes == Takes.TRACKS || (room != null && !room.isMain());
    }

    /** Frames are proof enough, and come sooner after a subscription than the bridges' word does. */
    public boolean isFeedAlive(long room) {
        Audience audience = byRoom.get(room);
        return (audience != null && env.nowNs() - audience.fedNs < CellFeed.LONGEST_QUIET_NS) || feed.isAlive(room);
    }

    /** After a cut, word of a feed comes sooner than the catalog's news, by which a name may mean another room. */
    public boolean isFitToJoin(long room) {
        List<Link> bridges = mesh.links(Role.BRIDGE);
        long version = mesh.catalog().version();
        return isFeedAlive(room)
                && bridges.stream().anyMatch(Link::isInStep)
                && bridges.stream().noneMatch(bridge -> bridge.isUp() && bridge.catalogVersion() > version);
    }

    /** False if this server carries open rooms, and gets none of them. */
    public boolean isAnyFeedAlive() {
        List<Audience> all = timetable.rooms();
        boolean anyOpen = false;
        for (int i = 0; i < all.size(); i++) {
            if (isFeedAlive(all.get(i).room)) {
                return true;
            }
            anyOpen |= !all.get(i).ended;
        }
        return !anyOpen;
    }

    public long onTick(long nowNs) {
        long dueNs = Math.min(feed.onTick(), timetable.onTick(nowNs)); // the feed may pass on frames that it held
        for (int i = 0; i < withStaleBoard.size(); i++) {
            withStaleBoard.get(i).messages.publish(nowNs);
        }
        withStaleBoard.clear();
        return dueNs;
    }

    @Override
    public MessageSink messages() {
        return this;
    }

    @Override
    public @Nullable RoomLog log(long room) {
        Audience audience = byRoom.get(room);
        return audience == null || isWithheld(room) ? null : audience.messages.log;
    }

    @Override
    public void onItem(long room, Lane lane, RoomItem item) {
        byRoom.get(room).messages.onItem(lane, item, env.nowNs());
    }

    @Override
    public int seated(long room) {
        Audience audience = byRoom.get(room);
        return audience == null ? 0 : audience.seated;
    }

    @Override
    public boolean wantsCount(long room) {
        Audience audience = byRoom.get(room);
        return audience != null && audience.messages.wantsCount();
    }

    @Override
    public void onSpeakerPresent(long room, Lane lane) {
        Audience audience = byRoom.get(room);
        if (audience != null) {
            audience.attendance.excuse(env.nowNs());
        }
    }

    @Override
    public int listeners(long room) {
        Audience audience = byRoom.get(room);
        return audience == null ? 0 : audience.users;
    }

    /** Takes what one lane says. Listeners are told the highest that either has said. */
    public void onReactions(long room, ReactionTotals totals) {
        Audience audience = byRoom.get(room);
        if (audience != null) {
            audience.messages.onReactions(totals, env.nowNs());
        }
    }

    @Override
    public int forms(long room) {
        Audience audience = byRoom.get(room);
        return audience == null ? 0 : audience.forms();
    }

    @Override
    public boolean takesTracks() {
        return true;
    }

    @Override
    public void onFrame(long room, FrameBuffer frame) {
        long nowNs = env.nowNs();
        frameAgeMs.set((nowNs - frame.captureNs()) / Timing.MS);
        Audience audience = byRoom.get(room);
        if (audience != null && !isWithheld(room)) {
            audience.fedNs = nowNs;
            audience.attendance.excuse(nowNs);
            noteFloor(audience, Track.is(frame.grant()) ? floorGrantOf(frame) : frame.grant());
            MergedStream stream = audience.streamOf(frame, nowNs);
            if (stream != null) {
                complainOfMarks(audience, stream, frame, nowNs);
                audience.offer(stream, frame, nowNs);
            }
        }
    }

    private boolean isWithheld(long room) {
        return maySeatsBeLost.getAsBoolean() && isCapped(room);
    }

    private boolean isCapped(long id) {
        Room room = mesh.catalog().room(id);
        return room != null && room.isCapped();
    }

    private long floorGrantOf(FrameBuffer track) {
        track.readPayload(payload);
        return payload.varint();
    }

    private void complainOfMarks(Audience audience, MergedStream stream, FrameBuffer frame, long nowNs) {
        Mark own = stream.merge.stuckAbove(frame, nowNs);
        if (own != null) {
            feed.complain(new Complaint(audience.room, own, false));
        }
        if (audience.listenersMark.isFarAbove(frame)) {
            feed.complain(new Complaint(audience.room, audience.listenersMark, true));
        }
        if (audience.listenersMark.grant() == frame.grant()) {
            audience.listenersMark = Mark.NONE;
        }
    }

    /** Returns when the room is next due. */
    private long tend(Audience audience, long wasDueNs, long nowNs) {
        if (audience.users == 0 && nowNs - audience.usedNs >= LINGER_NS) {
            remove(audience);
            return nowNs;
        }
        Room room = mesh.catalog().room(audience.room);
        audience.ended = room == null;
        audience.messages.tend(nowNs);
        // An ended room has no feed, but saying so would send its listeners to their standbys before they are told.
        boolean alive = audience.ended || isFeedAlive(audience.room);
        audience.unfedSinceNs = alive ? 0 : audience.unfedSinceNs == 0 ? nowNs : audience.unfedSinceNs;
        boolean hasStoodStill = wasDueNs > 0 && nowNs - wasDueNs > LaneMerge.HOLD_NS;
        long heldUntilNs = audience.release(!alive || hasStoodStill, nowNs);
        audience.restsUntilNs = alive && heldUntilNs == Long.MAX_VALUE ? nowNs + LONGEST_REST_NS : 0;
        if (!alive && nowNs - audience.unfedSinceNs >= OUTAGE_NS) {
            audience.outageNs = nowNs;
        }
        SpeakerState speaker = audience.attendance.look(
                room, alive && mesh.feed().floors().isKnown(audience.room), audience.fedNs, nowNs);
        complainOfSilence(audience, speaker, nowNs);
        return Math.min(heldUntilNs, audience.tick(alive, speaker, nowNs));
    }

    /** With one lane out, a silence may mean that the other lane's broker does not hear the live source. */
    private void complainOfSilence(Audience audience, SpeakerState speaker, long nowNs) {
        long quietNs = nowNs - audience.fedNs;
        if (quietNs >= COMPLAIN_EVERY_NS
                && nowNs - audience.complainedNs >= COMPLAIN_EVERY_NS
                && (quietNs < SpeakerState.LOST_AFTER_NS || speaker == SpeakerState.LOST)
                && feed.isAlive(audience.room, Lane.A) != feed.isAlive(audience.room, Lane.B)) {
            audience.complainedNs = nowNs;
            feed.complain(new Complaint(audience.room, Mark.NONE, false));
        }
    }

    private void remove(Audience audience) {
        timetable.remove(audience);
        byRoom.remove(audience.room);
        rooms.set(byRoom.size());
        feed.drop(audience.room);
    }

    private void noteFloor(Audience audience, long grant) {
        if (grant > audience.heardGrant) {
            audience.heardFloor = mesh.feed().floors().under(audience.room, grant);
            audience.heardGrant = audience.heardFloor == null ? -1 : grant;
        }
    }
}
