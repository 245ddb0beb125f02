package com.stagecast.relay.core.source;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Comparator;

/**
 * How far one speaker's sequences have come in one room. Listeners' marks outlive every node, so this must too. Any two
 * merge into one, in any order, so brokers, cells and the registry pass it around with no other agreement.
 *
 * @param sequence the highest that was given out or used, to within a {@link #STEP}
 * @param source whose sequence that is
 * @param base that source's base at the time
 * @param application the speaker's newest, which need not be that source
 */
public record Checkpoint(long sequence, long source, long base, Application application) {
    public static final Checkpoint NONE = new Checkpoint(0, 0, 0, Application.NONE);

    /** Each base lies in a step of its own. One is 93 hours of 20 ms frames. */
    public static final long STEP = 1 << 24;

    private static final Comparator<Checkpoint> ORDER = Comparator.comparingLong(Checkpoint::sequence)
            .thenComparingLong(Checkpoint::base)
            .thenComparingLong(Checkpoint::source)
            .thenComparing(Checkpoint::application, Application.ORDER);

    /** All that the two say. */
    public Checkpoint and(Checkpoint other) {
        Checkpoint further = other.isAfter(this) ? other : this;
        boolean isNewer = Application.ORDER.compare(other.application, application) > 0;
        return new Checkpoint(
                further.sequence, further.source, further.base, isNewer ? other.application : application);
    }

    public boolean includes(Checkpoint other) {
        return and(other).equals(this);
    }

    /** Whether sequences as high as this base may have been used, since only their step is known. */
    public boolean reaches(long otherBase) {
        return sequence / STEP >= otherBase / STEP;
    }

    public boolean isAfter(Checkpoint other) {
        return ORDER.compare(this, other) > 0;
    }

    public Writer write(Writer out) {
        return out.varint(sequence)
                .u64(source)
                .varint(base)
                .u64(application.source())
                .varint(application.base());
    }

    public static Checkpoint read(Reader in) {
        return new Checkpoint(in.varint(), in.u64(), in.varint(), new Application(in.u64(), in.varint()));
    }
}
