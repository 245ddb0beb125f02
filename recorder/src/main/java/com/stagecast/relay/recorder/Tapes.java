package com.stagecast.relay.recorder;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.stream.CellFeed;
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
import java.util.Objects;

/** The {@link Tape}s that are running, and the feeds of their rooms. A room has two for a moment if it is stopped and started again. */
final class Tapes implements FrameSink {
    private static final long LOOK_EVERY_NS = 100 * Timing.MS;
    /** A bridge's answer that has waited puts the cluster's clock back by less. */
    private static final long CLOCK_JITTER_MS = 1000;

    private final Env env;
    private final Mesh mesh;
    private final Spool spool;
    private final CellFeed feed;
    private final Long2ObjectMap<List<Tape>> byRoom = new Long2ObjectLinkedOpenHashMap<>();
    /** What turns a time of this machine's clock into one of the cluster's. */
    private long clockOffsetUs;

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
        setClock();
        if (byRoom.putIfAbsent(room.id(), new ArrayList<>()) == null) {
            feed.want(room.id());
        }
        Tape tape = new Tape(spool, recording, room);
        tapesOf(room.id()).add(tape);
        return tape;
    }

    void stop(Tape tape) {
        tape.noteWatch();
        long room = tape.room.id();
        tapesOf(room).remove(tape);
        if (tapesOf(room).isEmpty()) {
            byRoom.remove(room);
            feed.drop(room);
        }
    }

    long onTick(long now) {
        if (now >= lookAtNs) {
            lookAtNs = now + LOOK_EVERY_NS;
            setClock();
            long nowMs = mesh.clock().nowMs();
            byRoom.values().forEach(tapes -> tapes.forEach(tape -> look(tape, nowMs)));
            env.counters().get("rooms").set(byRoom.size());
        }
        return Math.min(lookAtNs, feed.onTick());
    }

    @Override
    public void onFrame(long room, FrameBuffer frame) {
        List<Tape> tapes = tapesOf(room);
        for (int i = 0; i < tapes.size(); i++) {
            tapes.get(i).onFrame(frame, frame.captureNs() / 1000 + clockOffsetUs);
        }
    }

    @Override
    public void onLateFrame(long room, FrameBuffer frame) {
        onFrame(room, frame);
    }

    @Override
    public void onLastFrame(long room, FrameBuffer frame) {
        tapesOf(room).forEach(tape -> tape.onLastFrame(frame, frame.captureNs() / 1000 + clockOffsetUs));
    }

    @Override
    public void onHolder(long room, long grant, String speaker) {
        tapesOf(room).forEach(tape -> tape.onHolder(grant, speaker));
    }

    @Override
    public void onShed(long room, Lane lane) {
        tapesOf(room).forEach(tape -> tape.onShed(lane, env.nowNs()));
    }

    @Override
    public void onSpeakerPresent(long room) {}

    @Override
    public int listeners(long room) {
        return 0;
    }

    private void look(Tape tape, long nowMs) {
        tape.onRoom(Objects.requireNonNullElse(mesh.catalog().room(tape.room.id()), tape.room));
        if (isWhole(tape, Lane.A) || isWhole(tape, Lane.B)) {
            tape.onAlive(nowMs);
        } else if (tape.isShed(Lane.A, env.nowNs()) || tape.isShed(Lane.B, env.nowNs())) {
            tape.endWatch();
        }
    }

    private boolean isWhole(Tape tape, Lane lane) {
        return feed.isAlive(tape.room, lane) && !tape.isShed(lane, env.nowNs());
    }

    private void setClock() {
        long beforeUs = clockOffsetUs;
        clockOffsetUs = 1000 * (mesh.clock().nowMs() - env.nowNs() / Timing.MS);
        long setbackMs = (beforeUs - clockOffsetUs) / 1000;
        if (setbackMs > CLOCK_JITTER_MS) {
            byRoom.values().forEach(tapes -> tapes.forEach(tape -> tape.onClockSetBack(setbackMs)));
        }
    }

    private List<Tape> tapesOf(long room) {
        return byRoom.getOrDefault(room, List.of());
    }
}
