package com.stagecast.relay.media.voice.delivery;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Sequencer;
import com.stagecast.relay.protocol.listen.Track;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.FrameBuffer;
import com.stagecast.relay.protocol.wire.Timing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A room's merged frames that are still in time. Each has an index, which counts up without holes. */
public final class Backlog {
    /** Its length is a power of two, and its buffers are used again unless they are shared. */
    private FrameBuffer[] ring = {new FrameBuffer()};

    /** For each place of the ring, when its frame was added and captured. With many rooms the frames have left the cache. */
    private long[] timesNs = new long[2];

    private boolean sharesFrames;
    private long start;
    private long end;
    private Mark beforeFirst = Mark.NONE;

    /** From now on it is given only frames that never change, and keeps them as they are. */
    void shareFrames() {
        sharesFrames = true;
    }

    boolean sharesFrames() {
        return sharesFrames;
    }

    void add(FrameBuffer frame, long nowNs) {
        if (end == 0) {
            beforeFirst = Mark.before(frame); // which a listener's last server may still deliver
        }
        if (end - start == ring.length) {
            grow();
        }
        int place = placeOf(end++);
        timesNs[2 * place] = nowNs;
        timesNs[2 * place + 1] = frame.captureNs();
        if (sharesFrames) {
            ring[place] = frame;
        } else {
            ring[place].set(frame);
        }
        expire(nowNs);
    }

    void expire(long nowNs) {
        while (start < end && (nowNs - captureNs(start) >= Timing.MAX_AGE_NS || end - start > Sequencer.MAX_WAITING)) {
            start++;
            beforeFirst = Mark.NONE;
        }
    }

    long start() {
        return start;
    }

    long end() {
        return end;
    }

    /** Good until the next {@link #add}. */
    FrameBuffer get(long index) {
        return ring[placeOf(index)];
    }

    /** The frame before an index, or {@link Mark#NONE} if that is too old to wait for. */
    Mark before(long index) {
        return new Mark(grantBefore(index), sequenceBefore(index));
    }

    long grantBefore(long index) {
        return index > start ? get(index - 1).grant() : beforeFirst.grant();
    }

    long sequenceBefore(long index) {
        return index > start ? get(index - 1).sequence() : beforeFirst.sequence();
    }

    /** The index of the first frame after a mark. */
    long after(Mark mark) {
        if (Track.is(mark.grant())) {
            return afterTrack(mark);
        }
        long index = end;
        while (index > start && get(index - 1).isAfter(mark.grant(), mark.sequence())) {
            index--;
        }
        return index;
    }

    /** A track's mark has its place only among the frames of that track. If none is kept up to it, all that is kept came later. */
    private long afterTrack(Mark mark) {
        long index = end;
        while (index > start
                && (get(index - 1).grant() != mark.grant() || get(index - 1).sequence() > mark.sequence())) {
            index--;
        }
        return index;
    }

    /** The newest frame under a grant, or null. */
    @Nullable
    FrameBuffer newestUnder(long grant) {
        long index = afterTrack(new Mark(grant, Long.MAX_VALUE));
        return index > start ? get(index - 1) : null;
    }

    long addedNs(long index) {
        return timesNs[2 * placeOf(index)];
    }

    private long captureNs(long index) {
        return timesNs[2 * placeOf(index) + 1];
    }

    private int placeOf(long index) {
        return (int) index & (ring.length - 1);
    }

    /** The index of the first frame that came at or after a time. */
    long firstSince(long timeNs) {
        long index = end;
        while (index > start && addedNs(index - 1) >= timeNs) {
            index--;
        }
        return index;
    }

    /** How many different grants its frames from an index on have. */
    int streamsFrom(long from) {
        int streams = 0;
        for (long index = from; index < end; index++) {
            long later = index + 1;
            while (later < end && get(later).grant() != get(index).grant()) {
                later++;
            }
            streams += later == end ? 1 : 0;
        }
        return streams;
    }

    public List<Frame> inTime(long nowNs) {
        expire(nowNs);
        return frames(start, end);
    }

    /** Copies that last, and that any thread may read. */
    public List<Frame> frames(long from, long to) {
        List<Frame> frames = new ArrayList<>((int) (to - from));
        for (long index = from; index < to; index++) {
            frames.add(get(index).toFrame());
        }
        return frames;
    }

    private void grow() {
        FrameBuffer[] longer = new FrameBuffer[2 * ring.length];
        long[] longerNs = new long[2 * longer.length];
        for (long index = start; index < start + longer.length; index++) {
            int place = (int) index & (longer.length - 1);
            System.arraycopy(timesNs, 2 * placeOf(index), longerNs, 2 * place, 2);
            longer[place] = index < end || sharesFrames ? get(index) : new FrameBuffer();
        }
        ring = longer;
        timesNs = longerNs;
    }
}
