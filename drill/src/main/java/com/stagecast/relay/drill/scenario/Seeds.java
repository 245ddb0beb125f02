package com.stagecast.relay.drill.scenario;

import java.util.SplittableRandom;

/** Independent random streams of one seed. Hosts that name the same stream draw the same numbers without talking. */
public record Seeds(long seed) {
    public SplittableRandom stream(String purpose, long index) {
        return new SplittableRandom(mix(mix(seed + purpose.hashCode() * 0x9e3779b97f4a7c15L) + index));
    }

    /** The finalizer of SplitMix64: every bit of the result depends on every bit of the input. */
    public static long mix(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 31);
    }
}
