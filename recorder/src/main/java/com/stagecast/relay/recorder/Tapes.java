package com.stagecast.relay.recorder;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.mesh.Link;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.message.RoomLog;
import com.stagecast.relay.media.message.SenderLog;
import com.stagecast.relay.media.recording.AirReport;
import com.stagecast.relay.media.recording.RecordingSink;
import com.stagecast.relay.media.stream.CellFeed;
import com.stagecast.relay.media.stream.Complaint;
import com.stagecast.relay.media.stream.Forms;
import com.stagecast.relay.media.stream.FrameSink;
import com.stagecast.relay.media.stream.MessageSink;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.message.Manifest;
import com.stagecast.relay.protocol.message.RoomItem;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.message.RoomValue;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.spool.Spool;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The {@link Tape}s that are running, and the feeds of their rooms. A room has two for a moment if it is stopped and started again. */
final class Tapes implements FrameSink, RecordingSink, MessageSink {
    private static final long LOOK_EVERY_NS = 100 * Timing.MS;
    /** Longer than it takes to replace a broker. */
    private static final long UNFED_AFTER_NS = 3 * Timing.SECOND;

    private final Env env;
    private final Mesh mesh;
    private final Spool spool;
    private final CellFeed feed;
    private final Long2ObjectMap<List<Tape>> byRoom = new Long2ObjectLinkedOpenHashMap<>();
    private final Long2ObjectMap<RoomLog> logs = new Long2ObjectOpenHashMap<>();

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
            logs.put(room.id(), new RoomLog());
            feed.want(room.id());
        }
        Tape tape = new Tape(spool, new TapeClock(env, mesh.clock()), recording, room);
        tapesOf(room.id()).add(tape);
        for (SenderLog sender : logs.get(room.id()).senders()) { // the last tape may still be running
            tape.onSender(sender.sender());
            sender.messages().forEach(tape::onMessage);
        }
        return tape;
    }

    void stop(Tape tape) {
        tape.stop();
        long room = tape.room.id();
        tapesOf(room).remove(tape);
        if (tapesOf(room).isEmpty()) {
            byRoom.remove(room);
            logs.remove(room);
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
            tapes.get(i).usualAgeNs = env.nowNs() - frame.captureNs();
            tapes.get(i).onFrame(frame, true);
            Complaint complaint = tapes.get(i).complaintOf(frame, env.nowNs());
            if (complaint != null) {
                feed.complain(complaint);
            }
        }
    }

    @Override
    public void onLateFrame(long room, FrameBuffer frame, boolean isDated) {
        for (Tape tape : tapesOf(room)) {
            if (!isDated) {
                frame.shiftCapture(env.nowNs() - tape.usualAgeNs - frame.captureNs(), env.nowNs());
            }
            tape.onFrame(frame, true);
        }
    }

    @Override
    public void onRecordedFrame(long room, FrameBuffer frame) {
        tapesOf(room).forEach(tape -> tape.onFrame(frame, false));
    }

    @Override
    public void onHolder(long room, long grant, String speaker) {
        tapesOf(room).forEach(tape -> tape.onHolder(grant, speaker));
    }

    @Override
    public void onReport(long room, AirReport report, Link sender) {
        tapesOf(room).forEach(tape -> tape.onReport(report));
    }

    @Override
    public RecordingSink recordings() {
        return this;
    }

    @Override
    public MessageSink messages() {
        return this;
    }

    @Override
    public @Nullable RoomLog log(long room) {
        return logs.get(room);
    }

    @Override
    public void onItem(long room, Lane lane, RoomItem item) {
        switch (item) {
            case RoomMessage message -> tapesOf(room).forEach(tape -> tape.onMessage(message));
            case Manifest manifest -> tapesOf(room).forEach(tape -> tape.onSender(manifest.sender()));
            case RoomValue _ -> {}
        }
    }

    @Override
    public int forms(long room) {
        return Forms.TRACKS;
    }

    @Override
    public boolean takesTracks() {
        return true;
    }

    @Override
    public void onSpeakerPresent(long room, Lane lane) {}

    @Override
    public int listeners(long room) {
        return 0;
    }

    private void look(Tape tape) {
        tape.lookAtClock();
        Room room = mesh.catalog().room(tape.room.id());
        if (room != null) {
            tape.onRoom(room);
        }

        for (Lane lane : Lane.values()) {
            fedAtNs = feed.isAlive(tape.room, lane) ? env.nowNs() : fedAtNs;
        }
    }

    private List<Tape> tapesOf(long room) {
        return byRoom.getOrDefault(room, List.of());
    }
}
