package com.stagecast.relay.recorder.piece;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.recorder.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * One recording's folder in the store. A piece holds some seconds of one recorder's {@link Note}s: the format's number, the notes, and a CRC-32C.
 * Its name begins with the mark of its lowest frame, so pieces can be merged in the order of their names.
 */
public final class Pieces {
    private static final int FORMAT = 1;
    private static final String PIECE = ".piece";
    private static final String RECEIPT = ".handed-in";
    private static final HexFormat HEX = HexFormat.of();

    private final Store store;
    private final String folder;

    public Pieces(Store store, Recording recording) {
        this.store = store;
        folder = ".pieces/" + recording.startedAtMs() + "-" + recording.id(); // another cluster may use the same ids
    }

    /** The name follows from the notes, so a second try replaces the first with the same. */
    public void add(String recorder, byte[] notes) throws IOException {
        Mark lowest = Mark.LAST;
        long watchedToMs = 0;
        for (Reader in = new Reader(notes); in.remaining() > 0; ) {
            switch (Note.read(in)) {
                case Note.Audio(Frame frame) -> lowest = lowest.isAfter(Mark.of(frame)) ? Mark.of(frame) : lowest;
                case Note.Watch watch -> watchedToMs = watch.toMs();
                case Note.Setback _ -> lowest = Mark.NONE;
                case Note.Holder _ -> {}
            }
        }
        lowest = lowest.equals(Mark.LAST) ? Mark.NONE : lowest; // it may name the holder of later frames
        Writer piece = new Writer().u8(FORMAT).raw(notes);
        long sum = checksum(piece.array(), piece.length());
        piece.u64(sum);
        String name = HEX.toHexDigits(lowest.grant()) + HEX.toHexDigits(lowest.sequence());
        store.put(
                folder + "/" + name + "-" + recorder + "-" + watchedToMs + "-" + sum + PIECE,
                out -> out.write(piece.array(), 0, piece.length()));
    }

    /** Says that all of this recorder's pieces are here. */
    public void handIn(String recorder) throws IOException {
        store.put(receiptOf(recorder), out -> out.write(FORMAT));
    }

    /** The keys of all pieces, in order. It throws unless those of these recorders are all among them. */
    public List<String> list(List<String> handedIn) throws IOException {
        List<String> keys = store.list(folder).stream()
                .filter(key -> key.endsWith(PIECE))
                .sorted()
                .toList();
        for (String recorder : handedIn) { // afterwards, since receipts are the first to be deleted
            if (store.get(receiptOf(recorder)) == null) {
                throw new IOException(store.locate(folder) + " lacks what " + recorder
                        + " has put there. All recorders must share one store");
            }
        }
        return keys;
    }

    /** No frame of this piece, or of a later one in the list, comes before the mark. */
    public Mark lowestOf(String key) {
        int at = folder.length() + 1;
        return new Mark(
                HexFormat.fromHexDigitsToLong(key, at, at + 16), HexFormat.fromHexDigitsToLong(key, at + 16, at + 32));
    }

    /** A damaged piece has no notes, so the time that it covers counts as unwatched by its recorder. */
    public List<Note> read(String key) throws IOException {
        byte[] piece = store.get(key);
        if (piece == null) {
            throw new IOException(store.locate(key) + " has gone");
        }
        int length = piece.length - Long.BYTES;
        if (length <= 0 || ByteBuffer.wrap(piece).getLong(length) != checksum(piece, length)) {
            return List.of();
        }
        Reader in = new Reader(piece).wrap(piece, length);
        if (in.u8() != FORMAT) {
            throw new IOException(store.locate(key) + " is of a later release. Upgrade this recorder");
        }
        List<Note> notes = new ArrayList<>();
        while (in.remaining() > 0) {
            notes.add(Note.read(in));
        }
        return notes;
    }

    public void deleteAll() throws IOException {
        List<String> keys = new ArrayList<>(store.list(folder));
        keys.sort(Comparator.comparing(key -> !key.endsWith(RECEIPT)));
        for (String key : keys) {
            store.delete(key);
        }
    }

    private String receiptOf(String recorder) {
        return folder + "/" + recorder + RECEIPT;
    }

    private static long checksum(byte[] bytes, int length) {
        CRC32C sum = new CRC32C();
        sum.update(bytes, 0, length);
        return sum.getValue();
    }
}
