package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.LongCollection;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The receiving end of a hop between servers, for one lane. It pulls the rooms that it wants, and keeps renewing. */
public final class Subscriber {
    private static final long RENEW_INTERVAL_NS = Publisher.LEASE_NS / 4;

    /** A new subscription is repeated at this pace until the next renewal: its room may be news to the other end. */
    private static final long REPEAT_INTERVAL_NS = 100 * Timing.MS;

    private final Env env;
    private final Mesh mesh;
    private final Bookmarks bookmarks;
    private final Role upstream;
    private final Lane lane;
    private final Router router;
    private final FrameSink sink;
    private final EarlyFrames early;
    private final LongSet wanted = new LongLinkedOpenHashSet();
    private final LongSet unasked = new LongLinkedOpenHashSet();
    private final LongSet unconfirmed = new LongLinkedOpenHashSet();
    private final Map<Link, SourceHealth> sources = new HashMap<>();
    private final RoomLists requests = new RoomLists(StreamMessage.SUBSCRIBE);
    private final RoomLists requestsWithMessages = new RoomLists(StreamMessage.SUBSCRIBE_WITH_MESSAGES);
    private final MessageSubscriber messages;
    private final RoomLists newerBookmarks = new RoomLists(StreamMessage.BOOKMARKS);
    private final Complaints complaints = new Complaints(this::sourceOf);
    private final FrameBuffer frame = new FrameBuffer();
    private final Counter framesReceived;
    private final Counter expired;
    private long linkStates;
    private long renewAtNs;
    private long repeatAtNs;

    /** Picks the neighbour that a room is pulled from. */
    public interface Router {
        @Nullable
        Link sourceOf(Room room);
    }

    public Subscriber(
            Env env, Mesh mesh, Bookmarks bookmarks, Role upstream, Lane lane, Router router, FrameSink sink) {
        this.env = env;
        this.mesh = mesh;
        this.bookmarks = bookmarks;
        bookmarks.watch(room -> {
            if (wanted.contains(room)) {
                unasked.add(room); // it may have come from a subscriber of ours
            }
        });
        this.upstream = upstream;
        this.lane = lane;
        this.router = router;
        this.sink = sink;
        early = new EarlyFrames(env, mesh.feed().removals(), this::pass);
        messages = new MessageSubscriber(env, mesh.feed().removals(), lane, sink);
        String label = lane.name().toLowerCase(Locale.ROOT);
        framesReceived = env.counters().get("frames_received_total:" + label);
        expired = env.counters().dropped("too_old_on_lane_" + label);
        mesh.feed().watch(change -> {
            if (change.touchesNodes() || change.entry() instanceof Slot) {
                renewAtNs = 0;
            } else if (change.entry() instanceof Room room && mesh.catalog().slotLeftBy(room, lane) != null) {
                askAgain(room.id());
            }
        });
    }

    public void want(long room) {
        if (wanted.add(room)) {
            unasked.add(room);
            unconfirmed.add(room);
        }
    }

    /** For what cannot wait until the next renewal: somebody needs the room in another form, or it has another broker. */
    public void askAgain(long room) {
        if (wanted.contains(room)) {
            unasked.add(room);
            unconfirmed.add(room);
        }
    }

    public void complain(Complaint complaint) {
        complaints.add(complaint);
    }

    /** Lets the room's lease run out. */
    public void drop(long room) {
        wanted.remove(room);
        unasked.remove(room);
        unconfirmed.remove(room);
    }

    /** Whether the neighbour's stream has been heard lately, and the slot's audio gets through it in time. */
    public boolean isAlive(@Nullable Link source, int slot, long withinNs) {
        SourceHealth health = sources.get(source);
        return source != null
                && health != null
                && Math.max(source.silentNs(), env.nowNs() - health.heardNs) < withinNs
                && health.carries(slot, env.nowNs());
    }

    /** The same for a room that is wanted. If the neighbour is there but sends no stream, the leases are renewed. */
    public boolean isAlive(Room room, long withinNs) {
        Link source = router.sourceOf(room);
        SourceHealth health = sources.get(source);
        long quietNs = health == null ? 0 : env.nowNs() - health.heardNs;
        if (source != null && quietNs >= withinNs) {
            boolean lapsed = source.silentNs() < withinNs && quietNs >= REPEAT_INTERVAL_NS;
            renewAtNs = lapsed && wanted.contains(room.id()) ? 0 : renewAtNs;
            return false;
        }
        return isAlive(source, room.slot(lane), withinNs);
    }

    public void onMessage(Link from, Reader in) {
        SourceHealth health = sources.computeIfAbsent(from, _ -> new SourceHealth());
        health.heardNs = env.nowNs();
        StreamMessage kind = StreamMessage.read(in);
        switch (kind) {
            case FRAMES -> onFrames(from, health, in);
            case PULSE -> health.onPulse(in, env.nowNs());
            case ROLL_CALL -> {
                while (in.remaining() > 0) {
                    sink.onSpeakerPresent(in.varint(), lane);
                }
            }
            case RECORDED_FRAME, HOLDER, REPORTS -> RecordingRelay.read(kind, from, in, env.nowNs(), sink.recordings());
            case BOOKMARKS -> onBookmarks(from, in);
            case ITEMS -> messages.onItems(from, in);
            case SUBSCRIBE, SUBSCRIBE_WITH_MESSAGES, COMPLAINTS, WANTED ->
                throw new MalformedException("subscriptions, complaints and requests travel upstream");
        }
    }

    public long onTick() {
        early.release();
        long now = env.nowNs();
        if (now >= repeatAtNs) {
            repeatAtNs = now + REPEAT_INTERVAL_NS;
            if (linksChanged() || now >= renewAtNs) {
                renewAtNs = now + RENEW_INTERVAL_NS;
                bookmarks.forgetEndedRooms();
                sources.keySet().retainAll(mesh.links(upstream));
                subscribe(wanted);
                unconfirmed.clear();
            } else {
                subscribe(unconfirmed);
            }
        }
        if (!unasked.isEmpty()) {
            subscribe(unasked);
            unasked.clear();
        }
        return Math.min(repeatAtNs, complaints.onTick(now));
    }

    private void onFrames(Link from, SourceHealth health, Reader in) {
        long now = env.nowNs();
        long leaseAskedUs = in.varint();
        long lastRemoval = in.varint();
        while (in.remaining() > 0) {
            long room = in.varint();
            readFrame(from, leaseAskedUs, in, now);
            framesReceived.increment();
            boolean isTaken = !Track.is(frame.grant()) || sink.takesTracks();
            if (frame.isTooOld(now)) {
                expired.increment();
                if (isTaken) {
                    sink.onLateFrame(room, frame, from.clock().isKnown());
                }
                continue;
            }
            health.onTimelyFrame();
            if (isTaken && wanted.contains(room)) {
                early.offer(room, frame, lastRemoval);
            }
        }
    }

    /**
     * A broker's frame is dated only by what its clock showed before it asked for its lease, so that a pause which the
     * broker cannot see lengthens no lease. The deadline of a frame that is cut short may have been promised earlier still.
     */
    private void readFrame(Link from, long leaseAskedUs, Reader in, long nowNs) {
        int head = in.count();
        long recording = head % 2 == 0 ? 0 : in.varint();
        frame.read(in, from.clock(), nowNs).inRecording(recording).setLeeway(head / 2 * Timing.MS);
        if (leaseAskedUs != Publisher.NO_LEASE) {
            long earlierUs = frame.lifeUs() < Frame.FULL_LIFE_US ? Timing.BROKER_LEASE_NS / 1000 : 0;
            frame.shiftCapture(-from.history().gainSinceNs(leaseAskedUs - earlierUs), nowNs);
        }
        frame.credit(from.creditNs(), nowNs);
    }

    /** A bug that one room's frame reaches must not cost the other rooms in its datagram theirs. */
    private void pass(FrameBuffer passed, long room) {
        try {
            sink.onFrame(room, passed);
        } catch (RuntimeException bug) {
            env.post(() -> {
                throw bug;
            });
        }
    }

    private void onBookmarks(Link from, Reader in) {
        while (in.remaining() > 0) {
            long room = in.varint();
            Bookmark theirs = Bookmark.read(in);
            boolean wasAsked = unasked.contains(room);
            bookmarks.offer(room, theirs);
            if (!wasAsked) {
                unasked.remove(room); // the neighbour needs no word of its own bookmark
            }
            if (bookmarks.of(room).isAfter(theirs)) {
                bookmarks.of(room).write(newerBookmarks.add(from, room));
            }
        }
        newerBookmarks.flush();
    }

    /** A neighbour that has restarted has forgotten us, and knows no room until it has caught up. One that is down may have a stand-in. */
    private boolean linksChanged() {
        long before = linkStates;
        linkStates = 0;
        for (Link link : mesh.links(upstream)) {
            linkStates = 31 * linkStates + 4L * link.sessions() + (link.hasCaughtUp() ? 2 : 0) + (link.isUp() ? 1 : 0);
        }
        return linkStates != before;
    }

    private @Nullable Link sourceOf(long id) {
        Room room = mesh.catalog().room(id);
        return room == null ? null : router.sourceOf(room);
    }

    private void subscribe(LongCollection rooms) {
        boolean hasMessages = mesh.catalog().hasLevel(Levels.MESSAGES);
        RoomLists lists = hasMessages ? requestsWithMessages : requests;
        rooms.forEach((long id) -> {
            Link source = sourceOf(id);
            if (source != null) {
                Writer request = lists.add(source, id)
                        .u16(bookmarks.of(id).digest())
                        .varint(sink.listeners(id))
                        .u8(sink.forms(id));
                if (hasMessages) {
                    messages.describe(id, request);
                }
            }
        });
        lists.flush();
    }
}
