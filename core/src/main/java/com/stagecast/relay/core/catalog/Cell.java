package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Lane;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.List;

/**
 * A cell.
 *
 * @param weight its share of new listeners, relative to the other cells
 * @param drainByMs the Unix time by which its listeners must have moved, or 0 if it is not draining
 * @param voterA the one bridge that casts its vote on the leases of lane A's brokers, or empty if it has no vote there
 * @param secondsA the voice servers that vote beside that bridge while no other cell has a vote; see {@link Electorate}
 * @param history of its directory, as the registry last heard
 */
public record Cell(
        String name,
        int weight,
        long drainByMs,
        String voterA,
        String voterB,
        List<String> secondsA,
        List<String> secondsB,
        History history)
        implements Entry {
    public static final int DEFAULT_WEIGHT = 100;

    /** Where a restore or a recovery began a directory's records, and a member that said so. */
    public record History(long start, String member) {
        public static final History FIRST = new History(0, "");
    }

    public Cell(String name, int weight, long drainByMs, String voterA, String voterB) {
        this(name, weight, drainByMs, voterA, voterB, List.of(), List.of(), History.FIRST);
    }

    public String voter(Lane lane) {
        return lane == Lane.A ? voterA : voterB;
    }

    public List<String> seconds(Lane lane) {
        return lane == Lane.A ? secondsA : secondsB;
    }

    public Cell with(int newWeight, long newDrainByMs) {
        return new Cell(name, newWeight, newDrainByMs, voterA, voterB, secondsA, secondsB, history);
    }

    public Cell with(Lane lane, String voter, List<String> seconds) {
        return lane == Lane.A
                ? new Cell(name, weight, drainByMs, voter, voterB, seconds, secondsB, history)
                : new Cell(name, weight, drainByMs, voterA, voter, secondsA, seconds, history);
    }

    public Cell with(History newHistory) {
        return new Cell(name, weight, drainByMs, voterA, voterB, secondsA, secondsB, newHistory);
    }

    void writeWithHistory(Writer out) {
        writeWithSeconds(out);
        out.varint(history.start()).text(history.member());
    }

    static Cell readWithHistory(Reader in) {
        return readWithSeconds(in).with(new History(in.varint(), in.text()));
    }

    boolean hasSeconds() {
        return !secondsA.isEmpty() || !secondsB.isEmpty();
    }

    void writeWithSeconds(Writer out) {
        write(out);
        out.list(secondsA, Writer::text).list(secondsB, Writer::text);
    }

    static Cell readWithSeconds(Reader in) {
        Cell cell = read(in);
        return cell.with(Lane.A, cell.voterA, in.list(Reader::text)).with(Lane.B, cell.voterB, in.list(Reader::text));
    }

    void write(Writer out) {
        out.text(name).varint(weight).varint(drainByMs).text(voterA).text(voterB);
    }

    static Cell read(Reader in) {
        return new Cell(in.text(), in.count(), in.varint(), in.text(), in.text());
    }
}
