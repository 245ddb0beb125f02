package com.stagecast.relay.clib.standin;

import java.util.Objects;
import org.teavm.interop.Address;

/** In C, both forms are the same bytes. */
public final class Samples {
    private Samples() {}

    public static void write(short[] values, int count, byte[] to) {
        Objects.checkFromIndexSize(0, count, Math.min(values.length, to.length / Short.BYTES));
        Address.moveMemoryBlock(Address.ofData(values), Address.ofData(to), count * Short.BYTES);
    }

    public static void read(byte[] from, short[] values, int at, int count) {
        Objects.checkFromIndexSize(at, count, values.length);
        Objects.checkFromIndexSize(0, count, from.length / Short.BYTES);
        Address.moveMemoryBlock(
                Address.ofData(from), Address.ofData(values).add(at * Short.BYTES), count * Short.BYTES);
    }
}
