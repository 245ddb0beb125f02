package com.stagecast.relay.core.recording;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;

/**
 * How a recording ended. The store keeps it in place of the pieces, since a restore can make the registry forget it.
 *
 * @param version a catalog version at which the file was final, so that no frame of a later grant belongs in it
 */
public record Ending(long version, long stoppedAtMs, RecordingFile file) {
    /** Whether a restore came between this ending and a grant. A restore moves the catalog's version up to the time in microseconds. */
    public boolean isBeforeRestoreOf(long grant) {
        return grant > Math.max(version, 1000 * stoppedAtMs);
    }

    public Writer write(Writer out) {
        return file.writeBriefly(out.varint(version).varint(stoppedAtMs));
    }

    public static Ending read(Reader in) {
        return new Ending(in.varint(), in.varint(), RecordingFile.readBrief(in));
    }
}
