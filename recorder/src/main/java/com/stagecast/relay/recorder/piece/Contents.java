package com.stagecast.relay.recorder.piece;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;

/** What went into a recording's files: whole pieces, and runs of frames. It is the proof by which pieces are deleted. */
public final class Contents {
    private final Set<Long> pieces = new LinkedHashSet<>();
    /** The last sequence of each run, by its first frame. */
    private final NavigableMap<Mark, Long> runs = new TreeMap<>(Pieces.IN_ORDER);

    public void addPiece(String key) {
        pieces.add(digestOf(key));
    }

    /** Each grant's frames come in their order. */
    public void addFrame(Frame frame) {
        Map.Entry<Mark, Long> last = runs.floorEntry(Mark.of(frame));
        boolean goesOn =
                last != null && last.getKey().grant() == frame.grant() && last.getValue() + 1 == frame.sequence();
        runs.put(last != null && goesOn ? last.getKey() : Mark.of(frame), frame.sequence());
    }

    public boolean hasPiece(String key) {
        return pieces.contains(digestOf(key));
    }

    public boolean hasFrame(Frame frame) {
        Map.Entry<Mark, Long> run = runs.floorEntry(Mark.of(frame));
        return run != null && !frame.isAfter(run.getKey().grant(), run.getValue());
    }

    Writer write(Writer out) {
        return out.list(List.copyOf(pieces), Writer::u64)
                .list(
                        List.copyOf(runs.entrySet()),
                        (to, run) -> to.varint(run.getKey().grant())
                                .varint(run.getKey().sequence())
                                .varint(run.getValue()));
    }

    static Contents read(Reader in) {
        Contents contents = new Contents();
        contents.pieces.addAll(in.list(Reader::u64));
        in.list(from -> Map.entry(new Mark(from.varint(), from.varint()), from.varint()))
                .forEach(run -> contents.runs.put(run.getKey(), run.getValue()));
        return contents;
    }

    private static long digestOf(String key) {
        return UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).getLeastSignificantBits();
    }
}
