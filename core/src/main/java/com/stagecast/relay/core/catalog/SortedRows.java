package com.stagecast.relay.core.catalog;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rows in order, kept in short runs. A change replaces one run and alters none, so a copy shares them all and costs one pointer
 * for each. A <i>key</i> compares a row with the one that is sought.
 */
final class SortedRows {
    private static final int LONGEST_RUN = 128;

    private final List<byte[][]> runs;

    private SortedRows(List<byte[][]> runs) {
        this.runs = runs;
    }

    static SortedRows of(List<byte[]> sorted) {
        List<byte[][]> runs = new ArrayList<>();
        for (int from = 0; from < sorted.size(); from += LONGEST_RUN / 2) {
            runs.add(sorted.subList(from, Math.min(from + LONGEST_RUN / 2, sorted.size()))
                    .toArray(byte[][]::new));
        }
        return new SortedRows(runs);
    }

    SortedRows copy() {
        return new SortedRows(new ArrayList<>(runs));
    }

    byte @Nullable [] get(ToIntFunction<byte[]> key) {
        if (runs.isEmpty()) {
            return null;
        }
        byte[][] run = runs.get(runOf(key));
        int at = search(run, key);
        return at < 0 ? null : run[at];
    }

    void put(ToIntFunction<byte[]> key, byte[] row) {
        if (runs.isEmpty()) {
            runs.add(new byte[][] {row});
            return;
        }
        int index = runOf(key);
        byte[][] old = runs.get(index);
        int at = search(old, key);
        byte[][] run = Arrays.copyOf(old, at < 0 ? old.length + 1 : old.length);
        if (at < 0) {
            at = ~at;
            System.arraycopy(old, at, run, at + 1, old.length - at);
        }
        run[at] = row;
        if (run.length > LONGEST_RUN) {
            runs.add(index + 1, Arrays.copyOfRange(run, run.length / 2, run.length));
            run = Arrays.copyOf(run, run.length / 2);
        }
        runs.set(index, run);
    }

    void remove(ToIntFunction<byte[]> key) {
        if (get(key) == null) {
            return;
        }
        int index = runOf(key);
        List<byte[]> rest = new ArrayList<>(Arrays.asList(runs.get(index)));
        rest.remove(search(runs.get(index), key));
        if (index + 1 < runs.size() && rest.size() + runs.get(index + 1).length <= LONGEST_RUN / 2) {
            rest.addAll(Arrays.asList(runs.remove(index + 1)));
        }
        if (index > 0 && rest.size() + runs.get(index - 1).length <= LONGEST_RUN / 2) {
            rest.addAll(0, Arrays.asList(runs.remove(--index)));
        }
        if (rest.isEmpty()) {
            runs.remove(index);
        } else {
            runs.set(index, rest.toArray(byte[][]::new));
        }
    }

    Stream<byte[]> stream() {
        return runs.stream().flatMap(Arrays::stream);
    }

    /** The rows above the key, in order. Nothing may change until the last has been read. */
    Iterator<byte[]> after(ToIntFunction<byte[]> key) {
        if (runs.isEmpty()) {
            return List.<byte[]>of().iterator();
        }
        int index = runOf(key);
        int at = search(runs.get(index), key);
        return runs.subList(index, runs.size()).stream()
                .flatMap(Arrays::stream)
                .skip(at < 0 ? ~at : at + 1)
                .iterator();
    }

    /** The run in which the key is, or belongs. */
    private int runOf(ToIntFunction<byte[]> key) {
        int low = 0;
        for (int high = runs.size() - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (key.applyAsInt(runs.get(middle)[0]) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** The row's index, or the complement of the index at which it belongs. */
    private static int search(byte[][] run, ToIntFunction<byte[]> key) {
        int low = 0;
        for (int high = run.length - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int order = key.applyAsInt(run[middle]);
            if (order == 0) {
                return middle;
            } else if (order < 0) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return ~low;
    }
}
