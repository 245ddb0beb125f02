package com.stagecast.relay.control.registry.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.stagecast.relay.control.ops.Problem;
import com.stagecast.relay.control.ops.RefusedException;
import com.stagecast.relay.control.ops.Write;
import com.stagecast.relay.core.catalog.Catalog;
import com.stagecast.relay.core.catalog.Room;
import com.stagecast.relay.core.level.Levels;
import com.stagecast.relay.core.log.Table;
import com.stagecast.relay.core.message.BackendMessage;
import com.stagecast.relay.protocol.message.RoomMessage;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Numbers the messages that backends send to each room, and keeps the retained ones. None of this is in the catalog. */
public final class BackendMessages {
    /** A caption may come long after its words, and still be in time for listeners who have chosen a delay. */
    static final long MOST_BEHIND_MS = 60_000;

    static final long MOST_AHEAD_MS = 5000;

    /** Each member holds them all, and so may a broker. */
    static final long MOST_WEIGHT = 16 << 20;

    /** What a retained value takes in memory beside its topic and data. */
    private static final int VALUE_WEIGHT = 200;

    private final Catalog catalog;
    private final Long2ObjectMap<Series> byRoom = new Long2ObjectLinkedOpenHashMap<>();
    private BiConsumer<Long, BackendMessage> watcher = (_, _) -> {};
    private long weight;

    /**
     * A room's messages, which are numbered from 1.
     *
     * @param id the catalog version at which it began. A restore begins a new one, since listeners may have had numbers that the backup lacks
     * @param retained in the order of their numbers
     */
    public record Series(long room, long id, long last, List<BackendMessage> retained) {
        static void write(Writer out, Series series) {
            out.varint(series.room).varint(series.id).varint(series.last);
            out.list(series.retained, (to, message) -> message.write(to));
        }

        static Series read(Reader in) {
            return new Series(in.varint(), in.varint(), in.varint(), in.list(BackendMessage::read));
        }
    }

    BackendMessages(Catalog catalog) {
        this.catalog = catalog;
    }

    /** It is told each message with its room's id, as the log is applied. */
    public void watch(BiConsumer<Long, BackendMessage> onSent) {
        watcher = onSent;
    }

    /** Null until the room's first message. */
    public @Nullable Series of(long room) {
        return byRoom.get(room);
    }

    /** The ids of the rooms that have had a message. */
    public long[] rooms() {
        return byRoom.keySet().toLongArray();
    }

    public boolean isEmpty() {
        return byRoom.isEmpty();
    }

    public long weight() {
        return weight;
    }

    /** Throws {@link RefusedException} before the raise. Ask it of a state that has caught up with the log. */
    public void requireLevel() {
        if (!catalog.hasLevel(Levels.MESSAGES)) {
            throw new RefusedException(
                    Problem.CONFLICT,
                    "messages need level " + Levels.MESSAGES
                            + ". Upgrade every node, and then run `stagecast cluster raise-level`");
        }
    }

    Result send(Write.SendMessage write, long atMs) {
        Room room = catalog.room(write.room());
        if (room == null) {
            throw RefusedException.notFound("room", write.room());
        }
        long captureAtMs = write.captureAtMs();
        if (captureAtMs != 0 && (captureAtMs < atMs - MOST_BEHIND_MS || captureAtMs > atMs + MOST_AHEAD_MS)) {
            throw new RefusedException(
                    Problem.INVALID,
                    "capture_at_ms is a Unix time in milliseconds, from " + MOST_BEHIND_MS / 1000 + " s before to "
                            + MOST_AHEAD_MS / 1000 + " s after the relay's, which was " + atMs);
        }
        Series before = byRoom.getOrDefault(room.id(), new Series(room.id(), catalog.version(), 0, List.of()));
        BackendMessage message =
                new BackendMessage(before.last + 1, atMs, captureAtMs, write.topic(), write.data(), write.retain());
        put(new Series(
                room.id(),
                before.id,
                message.number(),
                message.retain() ? replace(before.retained, message) : before.retained));
        watcher.accept(room.id(), message);
        return new Result.Sent(message.number(), atMs);
    }

    private List<BackendMessage> replace(List<BackendMessage> before, BackendMessage message) {
        List<BackendMessage> after = new ArrayList<>(before);
        after.removeIf(each -> each.topic().equals(message.topic()));
        if (message.data().length > 0) {
            after.add(message);
        }
        if (after.size() > RoomMessage.MAX_RETAINED || bytesOf(after) > RoomMessage.MAX_RETAINED_BYTES) {
            throw new RefusedException(
                    Problem.LIMIT_REACHED,
                    "a room retains at most " + RoomMessage.MAX_RETAINED + " topics and "
                            + RoomMessage.MAX_RETAINED_BYTES
                            + " bytes. Clear a topic by sending it with retain and no data");
        }
        if (weight + weightOf(after) - weightOf(before) > MOST_WEIGHT) {
            throw new RefusedException(
                    Problem.LIMIT_REACHED,
                    "the cluster retains at most " + (MOST_WEIGHT >> 20)
                            + " MiB. Clear some topics, or end some rooms");
        }
        return List.copyOf(after);
    }

    Room onEnded(Room room) {
        Series ended = byRoom.remove(room.id());
        weight -= ended == null ? 0 : weightOf(ended.retained);
        return room;
    }

    /** Call it once the catalog's version is above any that was lost. */
    void onRecovered() {
        for (Series old : List.copyOf(byRoom.values())) {
            List<BackendMessage> retained = new ArrayList<>();
            old.retained.forEach(message -> retained.add(message.withNumber(retained.size() + 1)));
            put(new Series(old.room, catalog.version(), retained.size(), List.copyOf(retained)));
        }
    }

    Table<Series> table() {
        return new Table<>(() -> List.copyOf(byRoom.values()), Series::write, Series::read, stored -> {
            byRoom.clear();
            weight = 0;
            stored.forEach(this::put);
        });
    }

    private void put(Series series) {
        Series before = byRoom.put(series.room, series);
        weight += weightOf(series.retained) - (before == null ? 0 : weightOf(before.retained));
    }

    private static long weightOf(List<BackendMessage> values) {
        return bytesOf(values) + (long) VALUE_WEIGHT * values.size();
    }

    private static int bytesOf(List<BackendMessage> values) {
        return values.stream()
                .mapToInt(each -> each.topic().getBytes(UTF_8).length + each.data().length)
                .sum();
    }
}
