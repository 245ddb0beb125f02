package com.stagecast.relay.recorder;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.stream.CellFeed;
import com.stagecast.relay.media.stream.Complaint;
import com.stagecast.relay.media.stream.FrameSink;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.spool.Spool;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;

/** The {@link Tape}s that are running, and the feeds of their rooms. A room has two for a moment if it is stopped and started again. */
final class Tapes implements FrameSink {
    private static final long LOOK_EVERY_NS = 100 * Timing.MS;
    /** Longer than it takes to replace a broker. */
    private static final long UNFED_AFTER_NS = 3 * Timing.SECOND;

    private final Env env;
    private final Mesh mesh;
    private final Spool spool;
    private final CellFeed feed;
    private final Long2ObjectMap<List<Tape>> byRoom = new Long2ObjectLinkedOpenHashMap<>();
    private long fedAtNs;
    private long lookAtNs;

    Tapes(Env env, Mesh mesh, Spool spool) {
        this.env = env;
        this.mesh = mesh;
        this.spool = spool;
        feed = new CellFeed(env, mesh, this);
        mesh.feed().watch(change -> {
            if (change.entry() instanceof Room room) {
                tapesOf(room.id()).forEach(tape -> tape.onRoom(room));
            }
        });
    }

    Tape start(Recording recording, Room room) {
        if (byRoom.putIfAbsent(room.id(), new ArrayList<>()) == null) {
            feed.want(room.id());
        }
        Tape tape = new Tape(spool, new TapeClock(env, mesh.clock()), recording, room);
        tapesOf(room.id()).add(tape);
        return tape;
    }

    void stop(Tape tape) {
        tape.stop();
        long room = tape.room.id();
        tapesOf(room).remove(tape);
        if (tapesOf(room).isEmpty()) {
            byRoom.remove(room);
            feed.drop(room);
        }
    }

    /** False if it has rooms, and for some seconds no lane of any has been alive. */
    boolean isFed() {
        return byRoom.isEmpty() || env.nowNs() - fedAtNs < UNFED_AFTER_NS;
    }

    long onTick(long now) {
        if (now >= lookAtNs) {
            lookAtNs = now + LOOK_EVERY_NS;
            fedAtNs = byRoom.isEmpty() ? now : fedAtNs;
            byRoom.values().forEach(tapes -> tapes.forEach(this::look));
            env.counters().get("rooms").set(byRoom.size());
        }
        return Math.min(lookAtNs, feed.onTick());
    }

    @Override
    public void onFrame(long room, FrameBuffer frame) {
        List<Tape> tapes = tapesOf(room);
        for (int i = 0; i < tapes.size(); i++) {
            tapes.get(i).onFrame(frame);
            Complaint complaint = tapes.get(i).complaintOf(frame, env.nowNs());
            if (complaint != null) {
                feed.complain(complaint);
            }
        }
    }

    @Override
    public void onLateFrame(long room, FrameBuffer frame) {
        tapesOf(room).forEach(tape -> tape.onFrame(frame));
    }

    @Override
    public void onLastFrame(long room, FrameBuffer frame) {
        tapesOf(room).forEach(tape -> tape.onLastFrame(frame));
    }

    @Override
    public void onHolder(long room, long grant, String speaker) {
        tapesOf(room).forEach(tape -> tape.onHolder(grant, speaker));
    }

    @Override
    public void onShed(long room, Lane lane) {
        tapesOf(room).forEach(tape -> tape.watches.onShed(lane, tape.clock.nowMs()));
    }

    @Override
    public void onSpeakerPresent(long room, Lane lane) {
        tapesOf(room).forEach(tape -> tape.watches.onVouched(lane, tape.clock.nowMs()));
    }

    @Override
    public int listeners(long room) {
        return 0;
    }

    private void look(Tape tape) {
        tape.lookAtClock();
        Room room = mesh.catalog().room(tape.room.id());
        if (room == null) {
            tape.onRoomEnded();
        } else {
            tape.onRoom(room);
        }
        tape.watches.look(lane -> isAlive(tape.room, lane), lane -> hasNoBroker(tape.room, lane), tape.clock.nowMs());
    }

    private boolean isAlive(Room room, Lane lane) {
        boolean isAlive = feed.isAlive(room, lane);
        fedAtNs = isAlive ? env.nowNs() : fedAtNs;
        return isAlive;
    }

    private boolean hasNoBroker(Room room, Lane lane) {
        Slot slot = mesh.catalog().slot(room.slot(lane));
        return slot != null && slot.lastHolder().isEmpty();
    }

    private List<Tape> tapesOf(long room) {
        return byRoom.getOrDefault(room, List.of());
    }
}
