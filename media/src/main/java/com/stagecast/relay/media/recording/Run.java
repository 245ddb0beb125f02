package com.stagecast.relay.media.recording;

import com.stagecast.relay.core.source.Checkpoint;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.MalformedException;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * Consecutive sequence numbers of one source.
 *
 * @param grant as in its frames, so a voice of a stage has its track's
 * @param fromNs about when the first was captured, on the clock of whoever holds the run
 * @param toNs about when the last ended
 * @param isApplication whether the source is known to replace others. One that yields is a backup, and says what they say
 */
public record Run(long grant, long first, long last, long fromNs, long toNs, boolean isApplication) {
    /** No two sources share a step of the sequence, so this names the run's source. */
    public Mark source() {
        return sourceOf(grant, first);
    }

    public static Mark sourceOf(long grant, long sequence) {
        return new Mark(grant, sequence - sequence % Checkpoint.STEP);
    }

    public Run shifted(long byNs) {
        return new Run(grant, first, last, fromNs + byNs, toNs + byNs, isApplication);
    }

    void write(Writer out, long atNs) {
        long endNs = atNs + Frame.MAX_DURATION_US * 1000L;
        out.varint(grant).varint(first).varint(last - first).bool(isApplication);
        out.varint(Math.max(0, endNs - fromNs) / Timing.MS).varint(Math.max(0, endNs - toNs) / Timing.MS);
    }

    static Run read(Reader in, long atNs) {
        long endNs = atNs + Frame.MAX_DURATION_US * 1000L;
        long grant = in.varint();
        long first = in.varint();
        long last = first + in.varint();
        boolean isApplication = in.bool();
        if (grant > Frame.MAX_SEQUENCE || first < 0 || last < first || last > Frame.MAX_SEQUENCE) {
            throw new MalformedException("a run's numbers are out of range");
        }
        return new Run(
                grant, first, last, endNs - in.varint() * Timing.MS, endNs - in.varint() * Timing.MS, isApplication);
    }
}
