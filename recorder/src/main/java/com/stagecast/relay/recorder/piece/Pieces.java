package com.stagecast.relay.recorder.piece;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.recording.Ending;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.wire.Frame;
import com.stagecast.relay.protocol.wire.MalformedException;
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
import org.jspecify.annotations.Nullable;

/**
 * One recording's folder in the store. A piece holds some seconds of one recorder's {@link Note}s: the format's number, the notes, and a CRC-32C.
 * Its name begins with the mark of its lowest frame, so pieces can be merged in the order of their names.
 */
public final class Pieces {
    private static final int FORMAT = 1;
    private static final String PIECE = ".piece";
    private static final String RECEIPT = ".handed-in";
    private static final String MARKER = ".ending";
    private static final HexFormat HEX = HexFormat.of();

    private final Store store;
    private final String folder;
    private final String markers;
    private final long afterVersion;

    public Pieces(Store store, Recording recording) {
        this(store, recording, 0);
    }

    /** Reading leaves out the frames of all grants up to this catalog version. */
    public Pieces(Store store, Recording recording, long afterVersion) {
        this.afterVersion = afterVersion;
        this.store = store;
        String name = recording.startedAtMs() + "-" + recording.id(); // another cluster may use the same ids
        folder = ".pieces/" + name;
        markers = ".finished/" + name;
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
        notes.removeIf(note -> note instanceof Note.Audio(Frame frame) && frame.grant() <= afterVersion);
        return notes;
    }

    /** The lowest frame of these pieces, if they have any. */
    public @Nullable Frame firstFrame(List<String> keys) throws IOException {
        Frame first = null;
        for (String key : keys) {
            if (first != null && lowestOf(key).isAfter(Mark.of(first))) {
                break;
            }
            for (Note note : read(key)) {
                if (note instanceof Note.Audio(Frame frame)
                        && (first == null || Mark.of(first).isAfter(Mark.of(frame)))) {
                    first = frame;
                }
            }
        }
        return first;
    }

    /** Leaves a marker that outlasts the pieces. It bears the recorder's name, since a folder cannot take one key from two at once. */
    public void markEnded(String recorder, Ending ending) throws IOException {
        if (ending() == null) {
            byte[] marker = ending.write(new Writer().u8(FORMAT)).toBytes();
            store.put(markers + "/" + recorder + MARKER, out -> out.write(marker));
        }
    }

    /** How the recording ended, if it has had its final file. A marker that is damaged counts as none. */
    public @Nullable Ending ending() throws IOException {
        for (String key : store.list(markers)) {
            byte[] marker = key.endsWith(MARKER) ? store.get(key) : null;
            Ending ending = marker == null ? null : parseMarker(new Reader(marker));
            if (ending != null) {
                return ending;
            }
        }
        return null;
    }

    private static @Nullable Ending parseMarker(Reader in) {
        try {
            return in.u8() == FORMAT ? Ending.read(in) : null;
        } catch (MalformedException e) {
            return null;
        }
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
