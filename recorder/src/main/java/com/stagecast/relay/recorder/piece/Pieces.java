package com.stagecast.relay.recorder.piece;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.core.recording.Ending;
import com.stagecast.relay.media.recording.AirReport;
import com.stagecast.relay.protocol.listen.Mark;
import com.stagecast.relay.protocol.listen.Track;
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
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One recording's folder in the store. A piece holds some seconds of one recorder's {@link Note}s: the format's number, the notes, and a CRC-32C.
 * Its name begins with the mark of its lowest frame that is not of a stage, so pieces can be merged in the order of their names.
 */
public final class Pieces {
    public static final Comparator<Mark> IN_ORDER =
            Comparator.comparingLong(Mark::grant).thenComparingLong(Mark::sequence);

    private static final int FORMAT = 1;
    /** Each has added kinds of note to the one before. */
    private static final int PIECE_FORMAT = 3;

    private static final String PIECE = ".piece";
    private static final String RECEIPT = ".handed-in";
    private static final String MARKER = ".ending";
    private static final String CONTENTS = ".contents";
    private static final HexFormat HEX = HexFormat.of();

    private final Store store;
    private final String folder;
    private final String markers;
    private final long afterVersion;

    public Pieces(Store store, Recording recording) {
        this(store, recording, 0);
    }

    /** Reading leaves out the frames and the reports of the time up to this catalog version. */
    public Pieces(Store store, Recording recording, long afterVersion) {
        this.afterVersion = afterVersion;
        this.store = store;
        String name =
                recording.startedAtMs() + "-" + recording.id() + (recording.salt() == 0 ? "" : "-" + recording.salt());
        folder = ".pieces/" + name;
        markers = ".finished/" + name;
    }

    /** Whether reading leaves no frame out. */
    public boolean readsAll() {
        return afterVersion == 0;
    }

    /** The name follows from the notes, so a second try replaces the first with the same. It returns the key. */
    public String add(String recorder, byte[] notes) throws IOException {
        Mark lowest = Mark.LAST;
        long untilMs = 0;
        for (Reader in = new Reader(notes); in.remaining() > 0; ) {
            Note note = Note.read(in);
            Note.Audio audio = Note.audioOf(note);
            if (audio != null && !Track.is(audio.frame().grant()) && lowest.isAfter(Mark.of(audio.frame()))) {
                lowest = Mark.of(audio.frame());
            }
            lowest = note instanceof Note.Setback ? Mark.NONE : lowest;
            untilMs = note instanceof Note.Clock clock ? clock.atMs() : untilMs;
        }
        lowest = lowest.equals(Mark.LAST) ? Mark.NONE : lowest; // it may name the holder of later frames
        Writer piece = new Writer().u8(PIECE_FORMAT).raw(notes);
        long sum = seal(piece);
        String name = HEX.toHexDigits(lowest.grant()) + HEX.toHexDigits(lowest.sequence());
        String key = folder + "/" + name + "-" + recorder + "-" + untilMs + "-" + sum + PIECE;
        store.put(key, out -> out.write(piece.array(), 0, piece.length()));
        return key;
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

    /** A damaged piece has no notes, so the file lacks whatever only it had. */
    public List<Note> read(String key) throws IOException {
        byte[] piece = store.get(key);
        if (piece == null) {
            throw new IOException(store.locate(key) + " has gone");
        }
        return notesOf(key, piece);
    }

    /** The same, but a piece that another recorder has cleared has no notes either. */
    public List<Note> readIfThere(String key) throws IOException {
        byte[] piece = store.get(key);
        return piece == null ? List.of() : notesOf(key, piece);
    }

    private List<Note> notesOf(String key, byte[] piece) throws IOException {
        Reader in = unseal(piece);
        if (in == null) {
            return List.of();
        }
        boolean isOfLaterRelease = in.u8() > PIECE_FORMAT;
        List<Note> notes = new ArrayList<>();
        while (!isOfLaterRelease && in.remaining() > 0) {
            notes.add(Note.read(in));
            isOfLaterRelease = notes.getLast() instanceof Note.Unknown;
        }
        if (isOfLaterRelease) {
            throw new IOException(store.locate(key) + " is of a later release. Upgrade this recorder");
        }
        if (!readsAll()) {
            notes.removeIf(this::isOfEarlierRun);
        }
        return notes;
    }

    private boolean isOfEarlierRun(Note note) {
        Note.Audio audio = Note.audioOf(note);
        return audio != null
                ? audio.floorGrant() <= afterVersion
                : note instanceof Note.Report(AirReport report) && report.version() <= afterVersion;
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

    /** Says what went into the file of this name. That outlasts the pieces, since a recorder may bring its copy much later. */
    public void addContents(String name, Contents contents) throws IOException {
        Writer written = contents.write(new Writer().u8(FORMAT));
        seal(written);
        store.put(markers + "/" + name + CONTENTS, out -> out.write(written.array(), 0, written.length()));
    }

    /** Those of every file that has been made of the recording, by its name. Any that are damaged are left out. */
    public Map<String, Contents> contents() throws IOException {
        Map<String, Contents> all = new TreeMap<>();
        for (String key : store.list(markers)) {
            byte[] stored = key.endsWith(CONTENTS) ? store.get(key) : null;
            Reader in = stored == null ? null : unseal(stored);
            if (in != null && in.u8() == FORMAT) {
                all.put(key.substring(markers.length() + 1, key.length() - CONTENTS.length()), Contents.read(in));
            }
        }
        return all;
    }

    /** Deletes all but the pieces, and returns their keys in order. No file is made once the receipts have gone. */
    public List<String> deleteReceipts() throws IOException {
        for (String key : store.list(folder)) {
            if (!key.endsWith(PIECE)) {
                store.delete(key);
            }
        }
        return list(List.of());
    }

    public boolean isOurs(String key) {
        return key.startsWith(folder + "/");
    }

    public boolean isOf(String recorder, String key) {
        return key.substring(folder.length() + 1).matches("\\w+-" + Pattern.quote(recorder) + "-\\d+-\\d+\\" + PIECE);
    }

    private String receiptOf(String recorder) {
        return folder + "/" + recorder + RECEIPT;
    }

    /** Appends the checksum, and returns it. */
    private static long seal(Writer object) {
        long sum = checksum(object.array(), object.length());
        object.u64(sum);
        return sum;
    }

    /** Null if the object is damaged. */
    private static @Nullable Reader unseal(byte[] object) {
        int length = object.length - Long.BYTES;
        boolean isSound = length > 0 && ByteBuffer.wrap(object).getLong(length) == checksum(object, length);
        return isSound ? new Reader(object).wrap(object, length) : null;
    }

    private static long checksum(byte[] bytes, int length) {
        CRC32C sum = new CRC32C();
        sum.update(bytes, 0, length);
        return sum.getValue();
    }
}
