package com.stagecast.relay.clib.core;

/** Sound as it crosses to C: 16 bits a value, little-endian. */
public final class Samples {
    private Samples() {}

    public static void write(short[] values, int count, byte[] to) {
        for (int i = 0; i < count; i++) {
            to[2 * i] = (byte) values[i];
            to[2 * i + 1] = (byte) (values[i] >> Byte.SIZE);
        }
    }

    public static void read(byte[] from, short[] values, int at, int count) {
        for (int i = 0; i < count; i++) {
            values[at + i] = (short) ((from[2 * i] & 0xff) | (from[2 * i + 1] << Byte.SIZE));
        }
    }
}
