package com.stagecast.relay.system.hostile;

import com.stagecast.relay.protocol.secure.Keys;
import com.stagecast.relay.protocol.wire.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** Seeded damage to bytes. {@code -Dfuzz.times=N} makes every test that uses it go on N times as long. */
public final class Mutator {
    private static final int TIMES = Integer.getInteger("fuzz.times", 1);
    private static final long[] EDGES = {
        127, 128, 0xffff, Integer.MAX_VALUE, 1L << 31, 1L << 32, 1L << 53, Long.MAX_VALUE / 1000, Long.MAX_VALUE
    };

    private final Random random;

    public Mutator(long seed) {
        random = new Random(seed);
    }

    public static int rounds(int usually) {
        return Math.multiplyExact(usually, TIMES);
    }

    public <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Mostly small numbers, which read as choices, counts and ids, and so get a parser past its first fields. */
    public byte[] fields(int most) {
        Writer out = new Writer();
        for (int left = random.nextInt(most + 1); left > 0; left--) {
            switch (random.nextInt(10)) {
                case 0 -> out.varint(EDGES[random.nextInt(EDGES.length)]);
                case 1 -> out.u8(random.nextInt(256));
                case 2 -> out.u64(random.nextLong() >> random.nextInt(64));
                case 3 -> out.u8(random.nextInt(20));
                default -> out.u8(random.nextInt(1 + random.nextInt(7)));
            }
        }
        return out.toBytes();
    }

    /** Replaces a few short stretches by made-up fields, or by another part of the same bytes. */
    public byte[] damage(byte[] bytes) {
        int at = random.nextInt(bytes.length + 1);
        int resume = random.nextInt(12) == 0 ? bytes.length : Math.min(bytes.length, at + random.nextInt(4));
        int from = random.nextInt(bytes.length + 1);
        byte[] patch = switch (random.nextInt(4)) {
            case 0 -> Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + random.nextInt(40)));
            case 1 -> Keys.random(random, resume - at);
            default -> fields(2);
        };
        byte[] damaged = new Writer()
                .raw(bytes, 0, at)
                .raw(patch)
                .raw(bytes, resume, bytes.length - resume)
                .toBytes();
        return random.nextInt(3) == 0 ? damage(damaged) : damaged;
    }
}
