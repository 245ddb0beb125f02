package com.stagecast.relay.recorder.spool;

import com.stagecast.relay.core.catalog.Recording;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.recorder.piece.Pieces;
import com.stagecast.relay.recorder.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Takes a {@link Spool}'s segments to the store, oldest first, as one piece for each recording. It tries until the store has them. A piece
 * that is refused, or a file that cannot be read, holds up no other. A file whose reading hangs holds up nothing that is in memory.
 */
public final class Shipper {
    /** What the loss of a recorder's machine can lose of its copy. Each piece is a request, which a store may charge for. */
    private static final long SHIP_EVERY_NS = 30 * Timing.SECOND;
    /** While a file waits for the segment, or the disk does not take it. */
    private static final long HURRIED_NS = Timing.SECOND;
    /** Hurry makes at most 100 pieces a second. */
    private static final long HURRIED_NS_PER_PIECE = 10 * Timing.MS;
    /** Enough for a thousand rooms, if the store takes 150 ms for each piece. */
    private static final int PIECES_AT_ONCE = 32;

    private final Env env;
    private final String self;
    private final Spool spool;
    private final Store store;
    private final Errands errands;
    private final Consumer<Recording> onPiece;
    private final Deque<Piece> unsent = new ArrayDeque<>();
    /** The segments whose parts are being sent. */
    private final List<Segment> inHand = new ArrayList<>();

    private boolean isReading;
    private int running;
    private int piecesInLast;
    private long retryAtNs;

    private record Piece(SegmentFormat.Part part, Set<Long> owedBySegment) {}

    /** {@code onPiece} hears of the recording of each piece before it is sent, since it may be of an earlier run. */
    public Shipper(Env env, String self, Spool spool, Store store, Errands errands, Consumer<Recording> onPiece) {
        this.env = env;
        this.self = self;
        this.spool = spool;
        this.store = store;
        this.errands = errands;
        this.onPiece = onPiece;
    }

    /** {@code awaited} is the furthest {@linkplain Spool#end place} that a file is waiting for. */
    public void onTick(long now, long awaited) {
        if (spool.openForNs() >= SHIP_EVERY_NS) {
            spool.cut(); // also while the store is down, since a piece is merged in memory
        }
        if (now < retryAtNs) {
            return;
        }
        while (running < PIECES_AT_ONCE && !unsent.isEmpty()) {
            send(unsent.removeFirst());
        }
        if (running > 0) {
            return;
        }
        for (Segment segment : inHand) {
            if (Objects.requireNonNull(segment.owed).isEmpty()) {
                spool.onShipped(segment);
            } else {
                putBack(segment);
            }
        }
        inHand.clear();
        Segment next = spool.next(!isReading);
        boolean hurries = spool.isRefused() || awaited > spool.head();
        if (hurries
                && (next == null || next.retryAtNs != 0)
                && spool.openForNs() >= Math.max(HURRIED_NS, piecesInLast * HURRIED_NS_PER_PIECE)) {
            spool.cut();
            next = spool.next(!isReading);
        }
        if (next != null) {
            split(next);
        }
    }

    /** A block that is being written meanwhile may be read twice, and so be noted twice. */
    private void split(Segment segment) {
        List<byte[]> runs = new ArrayList<>(Objects.requireNonNullElse(segment.copy, segment.unwritten));
        List<SegmentFormat.Part> parts = new ArrayList<>();
        boolean reads = segment.mustBeRead();
        segment.isTaken = true;
        if (reads) {
            isReading = true;
        } else {
            running++;
        }
        spool.errands.run(
                () -> {
                    if (reads) {
                        runs.addFirst(spool.disk.read(segment.file));
                    }
                    parts.addAll(SegmentFormat.split(segment.file, runs));
                },
                succeeded -> {
                    if (reads) {
                        isReading = false;
                    } else {
                        running--;
                    }
                    if (succeeded) {
                        onSplit(segment, parts);
                    } else {
                        putBack(segment);
                    }
                });
    }

    private void putBack(Segment segment) {
        segment.isTaken = false;
        segment.retryAtNs = env.nowNs() + Errands.RETRY_NS;
    }

    private void onSplit(Segment segment, List<SegmentFormat.Part> parts) {
        Set<Long> owed = new HashSet<>();
        for (SegmentFormat.Part part : parts) {
            if (segment.owes(part.recording.id())) {
                owed.add(part.recording.id());
                unsent.add(new Piece(part, owed));
                onPiece.accept(part.recording);
            }
        }
        segment.owed = owed;
        inHand.add(segment);
        piecesInLast = parts.size();
    }

    private void send(Piece piece) {
        SegmentFormat.Part part = piece.part();
        running++;
        List<String> key = new ArrayList<>();
        errands.run(() -> key.add(new Pieces(store, part.recording).add(self, part.notes.toBytes())), succeeded -> {
            if (succeeded) {
                spool.firstPieces.onShipped(part.recording.id(), key.getFirst());
                piece.owedBySegment().remove(part.recording.id());
            } else {
                retryAtNs = env.nowNs() + Errands.RETRY_NS;
            }
            running--;
        });
    }
}
