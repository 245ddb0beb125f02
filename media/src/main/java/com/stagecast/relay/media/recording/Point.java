package com.stagecast.relay.media.recording;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * A place in the history of one lane of a recording: the report of this number in one broker's log, or a version of the catalog.
 *
 * @param log 0 for the catalog
 */
public record Point(long log, long number) {
    /** The recording's stop. Its start is the version that is its id. */
    public static final Point END = ofCatalog(Long.MAX_VALUE);

    public static Point ofCatalog(long version) {
        return new Point(0, version);
    }

    public boolean isOfCatalog() {
        return log == 0;
    }

    /** Whether it is known to be at or after the other. */
    public boolean reaches(Point other) {
        return equals(END) || (log == other.log && number >= other.number);
    }

    Writer write(Writer out) {
        return out.varint(log).varint(number);
    }

    static Point read(Reader in) {
        return new Point(in.varint(), in.varint());
    }
}
