package com.stagecast.relay.core.log;

import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * One part of a replicated state, as rows for a {@link TaggedSnapshot}. Each row is stored with its length, so a later release
 * may add fields at its end, and read them if any bytes remain.
 *
 * @param copy the rows as they are now. Another thread writes them out, so they must not change afterwards
 * @param replace takes a snapshot's rows in place of all that the part holds. A snapshot from before the table gives none
 */
public record Table<T>(
        Supplier<Iterable<T>> copy, BiConsumer<Writer, T> write, Function<Reader, T> read, Consumer<List<T>> replace) {

    /** A collection of values that never change. */
    public static <T> Table<T> of(Collection<T> rows, BiConsumer<Writer, T> write, Function<Reader, T> read) {
        return new Table<>(() -> List.copyOf(rows), write, read, stored -> {
            rows.clear();
            rows.addAll(stored);
        });
    }

    /** A map of keys and values that never change. */
    public static <K, V> Table<Map.Entry<K, V>> ofMap(
            Map<K, V> rows, BiConsumer<Writer, Map.Entry<K, V>> write, Function<Reader, Map.Entry<K, V>> read) {
        return new Table<>(() -> rows.entrySet().stream().map(Map.Entry::copyOf).toList(), write, read, stored -> {
            rows.clear();
            stored.forEach(row -> rows.put(row.getKey(), row.getValue()));
        });
    }

    /** One number that is not negative. It is 0 in a snapshot from before the table. */
    public static Table<Long> ofNumber(LongSupplier get, LongConsumer set) {
        return new Table<>(
                () -> List.of(get.getAsLong()),
                Writer::varint,
                Reader::varint,
                stored -> set.accept(stored.isEmpty() ? 0 : stored.getFirst()));
    }
}
