package com.stagecast.relay.core;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Values that are found by a key which each carries, and which never changes. It costs one pointer a slot, about 16
 * bytes an entry, where a {@code HashMap} costs 56.
 */
public final class Index<K, V> {
    private final Class<V> type;
    private final Function<V, K> key;

    /** Holds only values, but takes a key to be equal to its value. */
    private final ObjectOpenCustomHashSet<Object> values;

    /** No key may be of the values' type. */
    public Index(Class<V> type, Function<V, K> key) {
        this.type = type;
        this.key = key;
        values = new ObjectOpenCustomHashSet<>(0, new Hash.Strategy<>() {
            @Override
            public int hashCode(Object keyOrValue) {
                return keyOf(keyOrValue).hashCode();
            }

            @Override
            public boolean equals(Object one, @Nullable Object other) {
                return other != null && keyOf(one).equals(keyOf(other));
            }
        });
    }

    public @Nullable V get(K wanted) {
        return type.cast(values.get(wanted));
    }

    /** Takes the place of any value with the same key. */
    public void put(V value) {
        if (!values.add(value)) {
            values.remove(value);
            values.add(value);
        }
    }

    /** Leaves another value with the same key alone. */
    public void remove(V value) {
        if (value.equals(values.get(value))) {
            values.remove(value);
        }
    }

    public boolean isEmpty() {
        return values.isEmpty();
    }

    public Stream<V> stream() {
        return values.stream().map(type::cast);
    }

    private Object keyOf(Object keyOrValue) {
        return type.isInstance(keyOrValue) ? key.apply(type.cast(keyOrValue)) : keyOrValue;
    }
}
