package com.stagecast.relay.media.stream;

import com.stagecast.relay.core.mesh.RemovalChain;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.ObjLongConsumer;

/** Holds back the frames that have overtaken a removal, until it has come. See {@link RemovalChain}. */
final class EarlyFrames {
    /** A removal is repeated every 20 ms, in which no hop brings this many. */
    private static final int MAX_HELD = 1 << 14;

    private final Env env;
    private final RemovalChain removals;
    private final ObjLongConsumer<FrameBuffer> pass;
    private final Queue<Held> held =
            new PriorityQueue<>(Comparator.comparingLong(Held::removal).thenComparingLong(Held::number));
    private final FrameBuffer released = new FrameBuffer();
    private long count;

    private record Held(long removal, long number, long room, Frame frame, long recording) {}

    /** @param pass takes a frame and its room */
    EarlyFrames(Env env, RemovalChain removals, ObjLongConsumer<FrameBuffer> pass) {
        this.env = env;
        this.removals = removals;
        this.pass = pass;
    }

    void offer(long room, FrameBuffer frame, long removal) {
        release();
        if (removals.reaches(removal)) {
            pass.accept(frame, room);
        } else {
            held.add(new Held(removal, count++, room, frame.toFrame(), frame.recording()));
        }
    }

    void release() {
        for (Held next = held.peek(); next != null; next = held.peek()) {
            if (held.size() > MAX_HELD || next.frame().isTooOld(env.nowNs())) {
                env.counters().dropped("behind_a_removal").increment();
            } else if (removals.reaches(next.removal())) {
                pass.accept(released.set(next.frame()).inRecording(next.recording()), next.room());
            } else {
                return;
            }
            held.remove();
        }
    }
}
