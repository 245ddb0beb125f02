package com.stagecast.relay.media.voice;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Sequencer;
import com.stagecast.relay.protocol.wire.Frame;
import java.util.ArrayList;
import java.util.List;

/** A room's merged frames that are still in time. Each has an index, which counts up without holes. */
final class Backlog {
    private final List<Frame> frames = new ArrayList<>();
    private long end;
    private Mark beforeFirst = Mark.NONE;

    void add(Frame frame, long nowNs) {
        if (end == 0) {
            beforeFirst = Mark.before(frame); // which a listener's last server may still deliver
        }
        frames.add(frame);
        end++;
        expire(nowNs);
    }

    void expire(long nowNs) {
        while (!frames.isEmpty() && (frames.getFirst().isTooOld(nowNs) || frames.size() > Sequencer.MAX_WAITING)) {
            frames.removeFirst();
            beforeFirst = Mark.NONE;
        }
    }

    long start() {
        return end - frames.size();
    }

    long end() {
        return end;
    }

    Frame get(long index) {
        return frames.get((int) (index - start()));
    }

    /** The frame before an index, or {@link Mark#NONE} if that is too old to wait for. */
    Mark before(long index) {
        return index > start() ? Mark.of(get(index - 1)) : beforeFirst;
    }

    /** The index of the first frame after a mark. */
    long after(Mark mark) {
        long index = end;
        while (index > start() && get(index - 1).isAfter(mark.grant(), mark.sequence())) {
            index--;
        }
        return index;
    }

    List<Frame> frames() {
        return List.copyOf(frames);
    }
}
