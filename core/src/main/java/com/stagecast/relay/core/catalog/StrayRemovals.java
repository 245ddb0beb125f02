package com.stagecast.relay.core.catalog;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Removals of participants from rooms that the catalog lacks, because they have ended or because the wrong backup was
 * restored. A restore that brings such a room back must not let them in.
 */
public final class StrayRemovals {
    /** About 70,000 with names of 16 bytes. It comes out of what every role sets aside, so the oldest go beyond it. */
    static final int MAX_BYTES = 5 << 20;

    private static final int OVERHEAD_BYTES = 24;

    private final Deque<byte[]> strays = new ArrayDeque<>();
    private long bytes;

    /**
     * Takes a removal of the catalog that was replaced, and the name that its room had there. A removal ends with its room, so
     * it does not pass to a later room of that name. An earlier one that a restore has brought back takes the same tokens.
     *
     * @return the removal as it holds in the new catalog, if it does
     */
    public @Nullable RemovedParticipant carryInto(Catalog catalog, String name, RemovedParticipant removed) {
        Room room = catalog.room(name);
        if (room == null || room.id() != removed.room()) {
            keep(name, removed);
        }
        return room != null && room.id() <= removed.room() ? removed.in(room.id()) : null;
    }

    public void keep(String room, RemovedParticipant removed) {
        Writer out = new Writer().text(room);
        Entry.write(out, removed);
        add(out.toBytes());
    }

    /** Empties this, and gives each that it had with its room's name, the oldest first. */
    public void takeAll(BiConsumer<String, RemovedParticipant> taker) {
        List<byte[]> taken = written();
        restore(List.of());
        for (byte[] stray : taken) {
            Reader in = new Reader(stray);
            taker.accept(in.text(), (RemovedParticipant) Entry.read(in));
        }
    }

    public List<byte[]> written() {
        return List.copyOf(strays);
    }

    public void restore(List<byte[]> written) {
        strays.clear();
        bytes = 0;
        written.forEach(this::add);
    }

    private void add(byte[] stray) {
        strays.add(stray);
        bytes += OVERHEAD_BYTES + stray.length;
        while (bytes > MAX_BYTES) {
            bytes -= OVERHEAD_BYTES + strays.remove().length;
        }
    }
}
