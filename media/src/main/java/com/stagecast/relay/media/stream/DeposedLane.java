package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.catalog.Slot;
import com.stagecast.relay.media.recording.RecordingSink;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Timing;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a deposed broker's last frames while the room's other lane brings any. They expire early, and the first copy of a
 * frame is the one that listeners get, so far listeners would otherwise lose audio in every move of a slot.
 */
final class DeposedLane implements FrameSink {
    /** The other lane has stopped once it is this late with its next frame. */
    private static final long LATE_NS = 40 * Timing.MS;

    /** A lifetime of the shortest frames. */
    private static final int MAX_HELD = 160;

    private final Env env;
    private final Catalog catalog;
    private final FrameSink sink;
    private final Long2ObjectMap<Held> byRoom = new Long2ObjectLinkedOpenHashMap<>();
    private final FrameBuffer released = new FrameBuffer();
    private long checkAtNs = Long.MAX_VALUE;

    private static final class Held {
        final List<Frame> frames = new ArrayList<>();
        long untilNs;
    }

    DeposedLane(Env env, Catalog catalog, FrameSink sink) {
        this.env = env;
        this.catalog = catalog;
        this.sink = sink;
    }

    @Override
    public void onFrame(long room, FrameBuffer frame) {
        Held held = byRoom.isEmpty() ? null : byRoom.get(room);
        if (frame.lifeUs() < Frame.FULL_LIFE_US && isOfDeposedBroker(room, frame)) {
            sink.recordings().onRecordedFrame(room, frame);
            hold(room, held, frame);
            return;
        }
        if (held != null) {
            held.untilNs = overdueNs(frame);
        }
        sink.onFrame(room, frame);
    }

    @Override
    public void onLateFrame(long room, FrameBuffer frame, boolean isDated) {
        sink.onLateFrame(room, frame, isDated);
    }

    @Override
    public RecordingSink recordings() {
        return sink.recordings();
    }

    @Override
    public @Nullable MessageSink messages() {
        return sink.messages();
    }

    @Override
    public void onSpeakerPresent(long room, Lane lane) {
        sink.onSpeakerPresent(room, lane);
    }

    @Override
    public int listeners(long room) {
        return sink.listeners(room);
    }

    @Override
    public int forms(long room) {
        return sink.forms(room);
    }

    @Override
    public boolean takesTracks() {
        return sink.takesTracks();
    }

    long onTick() {
        long now = env.nowNs();
        if (now >= checkAtNs) {
            checkAtNs = Long.MAX_VALUE;
            byRoom.long2ObjectEntrySet().removeIf(each -> isOver(each.getLongKey(), each.getValue(), now));
        }
        return checkAtNs;
    }

    private void hold(long room, @Nullable Held held, FrameBuffer frame) {
        if (held == null) {
            held = new Held();
            held.untilNs = overdueNs(frame);
            checkAtNs = Math.min(checkAtNs, held.untilNs);
            byRoom.put(room, held);
        }
        if (held.frames.size() < MAX_HELD) {
            held.frames.add(frame.toFrame());
        } else {
            env.counters().dropped("deposed_lane_full").increment();
        }
    }

    private boolean isOver(long room, Held held, long now) {
        if (now >= held.untilNs) {
            held.frames.forEach(frame -> sink.onFrame(room, released.set(frame)));
            return true;
        }
        checkAtNs = Math.min(checkAtNs, held.untilNs);
        return held.frames.getLast().hasExpired(now);
    }

    private long overdueNs(FrameBuffer frame) {
        return env.nowNs() + frame.durationUs() * 1000L + LATE_NS;
    }

    private boolean isOfDeposedBroker(long id, FrameBuffer frame) {
        Room room = catalog.room(id);
        Slot slot = room == null ? null : catalog.slot(room.slot(frame.lane()));
        return room != null
                && slot != null
                && frame.brokerEpoch() < slot.epoch() + room.moves().shift(frame.lane());
    }
}
