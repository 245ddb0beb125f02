package com.stagecast.relay.bench;

import com.stagecast.relay.core.NodeContext;
import com.stagecast.relay.core.mesh.Mesh;
import com.stagecast.relay.media.stream.CellFeed;
import com.stagecast.relay.media.stream.FrameSink;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.secure.ReplayWindow;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Role;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;

/** Stands in for a voice server: it subscribes to rooms at its cell's bridges, and checks each frame of lane A. */
final class LaneTap implements Machine, FrameSink {
    final Tally tally = new Tally();
    private final Mesh mesh;
    private final CellFeed feed;
    private final Long2ObjectMap<Tapped> byRoom = new Long2ObjectOpenHashMap<>();
    private int takenOver;

    private static final class Tapped {
        final int number;
        final ReplayWindow frames = new ReplayWindow();
        long firstEpoch;
        boolean isTakenOver;

        Tapped(int number) {
            this.number = number;
        }
    }

    LaneTap(NodeContext context) {
        mesh = new Mesh(context, Role.VOICE);
        feed = new CellFeed(context.env(), mesh, this);
    }

    /** The room's frames must bear this number. */
    void tap(long room, int number) {
        byRoom.put(room, new Tapped(number));
        feed.want(room);
    }

    /** How many rooms have been heard through a second broker. */
    int takenOver() {
        return takenOver;
    }

    @Override
    public void onFrame(long id, FrameBuffer frame) {
        Tapped room = byRoom.get(id);
        if (room == null || frame.lane() != Lane.A) {
            return;
        }
        if (room.firstEpoch == 0) {
            room.firstEpoch = frame.brokerEpoch();
        } else if (frame.brokerEpoch() > room.firstEpoch && !room.isTakenOver) {
            room.isTakenOver = true;
            takenOver++;
        }
        ByteBuffer payload = ByteBuffer.wrap(frame.toFrame().payload());
        if (!Payload.isIntact(payload, room.number) || !room.frames.isNew(Payload.number(payload) + 1L)) {
            tally.wrong++;
            return;
        }
        room.frames.add(Payload.number(payload) + 1L);
        if (tally.isInWindow(Payload.dueNs(payload))) {
            tally.record(System.nanoTime() - Payload.dueNs(payload));
        }
    }

    @Override
    public void onSpeakerPresent(long room, Lane lane) {}

    @Override
    public int listeners(long room) {
        return 1;
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {
        mesh.onDatagram(from, datagram);
    }

    @Override
    public long onTick() {
        return Math.min(feed.onTick(), mesh.onTick());
    }
}
