package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * A recording that has no final file yet.
 *
 * @param salt a random number of its cluster, which keeps its names in the store apart from another cluster's. 0 if release 0.4.0 started it
 * @param id the catalog version that started it
 * @param fromCreation whether it started with its room, so that nothing was said before it
 * @param toEnd whether it stopped with its room, so that nothing was said after it
 * @param stoppedAtMs 0 while it runs
 * @param recorders every node that has been asked to record it
 * @param handedIn those of them whose whole copy is in the store
 * @param assembler the one that is to make the file from the copies, or empty
 * @param edition the catalog version that last named an assembler. It is in the file's name, so no file replaces another
 */
public record Recording(
        long salt,
        long id,
        long room,
        String roomName,
        boolean fromCreation,
        boolean toEnd,
        long startedAtMs,
        long stoppedAtMs,
        List<String> recorders,
        List<String> handedIn,
        String assembler,
        long edition)
        implements Entry {
    /** With the longest names, this many fit a catalog entry. */
    public static final int MAX_RECORDERS = 8;

    public boolean isStopped() {
        return stoppedAtMs != 0;
    }

    public Recording stoppedAt(long atMs, boolean roomEnds) {
        return new Recording(
                salt,
                id,
                room,
                roomName,
                fromCreation,
                roomEnds,
                startedAtMs,
                Math.max(atMs, startedAtMs),
                recorders,
                handedIn,
                assembler,
                edition);
    }

    /** The part from a first word on, as a recording of its own. No other has the edition for its id. */
    public Recording sequelFrom(long atMs) {
        return new Recording(
                salt,
                edition,
                room,
                roomName,
                true,
                toEnd,
                atMs,
                Math.max(atMs, stoppedAtMs),
                recorders,
                handedIn,
                assembler,
                edition);
    }

    public Recording withRecorders(List<String> all, List<String> thoseHandedIn) {
        return new Recording(
                salt,
                id,
                room,
                roomName,
                fromCreation,
                toEnd,
                startedAtMs,
                stoppedAtMs,
                all,
                thoseHandedIn,
                assembler,
                edition);
    }

    public Recording withAssembler(String recorder, long newEdition) {
        return new Recording(
                salt,
                id,
                room,
                roomName,
                fromCreation,
                toEnd,
                startedAtMs,
                stoppedAtMs,
                recorders,
                handedIn,
                recorder,
                newEdition);
    }

    /** A salt comes first, after a 0, which is no recording's id. */
    public Writer write(Writer out) {
        if (salt != 0) {
            out.varint(0).varint(salt);
        }
        out.varint(id)
                .varint(room)
                .text(roomName)
                .bool(fromCreation)
                .bool(toEnd)
                .varint(startedAtMs)
                .varint(stoppedAtMs);
        return out.list(recorders, Writer::text)
                .list(handedIn, Writer::text)
                .text(assembler)
                .varint(edition);
    }

    public static Recording read(Reader in) {
        long first = in.varint();
        return new Recording(
                first == 0 ? in.varint() : 0,
                first == 0 ? in.varint() : first,
                in.varint(),
                in.text(),
                in.bool(),
                in.bool(),
                in.varint(),
                in.varint(),
                in.list(Reader::text),
                in.list(Reader::text),
                in.text(),
                in.varint());
    }
}
