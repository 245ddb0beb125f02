package com.stagecast.relay.clib.translate;

import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** A program that TeaVM gets wrong by itself, or that would touch memory which is not its own if a check were missing. */
public final class Quirks {
    private static final long[] EDGES = {0, -1, 7, Integer.MIN_VALUE, Long.MIN_VALUE};
    private static final double[] REALS = {Double.NaN, 1e30, -1e30, 3e9, -2.5};

    static byte[] garbage;
    private static int count;

    private Quirks() {}

    public static void main(String[] args) {
        System.out.println("order " + digits(next(), next(), next()) + " " + digits(count, next(), count));
        for (long a : EDGES) {
            for (long b : EDGES) {
                System.out.println("shift " + (a >>> (int) b) + " " + ((int) a << (int) b));
                try {
                    System.out.println(
                            "divide " + a / b + " " + a % b + " " + (int) a / (int) b + " " + (int) a % (int) b);
                } catch (ArithmeticException e) {
                    System.out.println("divide by zero");
                }
            }
        }
        for (double real : REALS) {
            System.out.println(
                    "cast " + (long) real + " " + (int) real + " " + (int) (float) real + " " + (long) (float) real);
        }
        System.out.println("distinct "
                + Stream.concat(Stream.of(1, 2), Stream.of(2, 3)).distinct().toList());
        for (String text : new String[] {"wKI", "8CJhYg==", "7aCA4oKs8J-YgOKC", "YQ=", "Y", "Y!E"}) {
            try {
                String decoded = new String(Base64.getUrlDecoder().decode(text), StandardCharsets.UTF_8);
                System.out.println("decode " + Arrays.toString(decoded.chars().toArray()));
            } catch (IllegalArgumentException e) {
                System.out.println("decode no base64");
            }
        }
        System.out.println("host " + URI.create("https://relay.test.:443").getHost());
        reachOutOfBounds();
        System.out.println("caught amid collections " + throwOften());
        System.out.println("clone under a monitor " + new Quirks().churn());
    }

    private static void reachOutOfBounds() {
        byte[] bytes = new byte[16];
        List<IntConsumer> reaches = List.of(
                n -> garbage = new byte[Math.min(n, 99)],
                n -> garbage = Arrays.copyOf(bytes, Math.min(n, 99)),
                n -> count = Arrays.copyOf(new String[1], Math.min(n, 99)).length,
                n -> garbage = Arrays.copyOfRange(bytes, n, n + 2),
                n -> System.arraycopy(bytes, n, bytes, 0, 2),
                n -> System.arraycopy(bytes, 0, bytes, n, 2),
                n -> System.arraycopy(bytes, 2, bytes, 2, n),
                n -> Arrays.fill(bytes, 0, n, (byte) 1),
                n -> count = (int) ByteBuffer.wrap(bytes).getLong(n),
                n -> ByteBuffer.wrap(bytes).putInt(n, 1),
                n -> ByteBuffer.allocate(99).put(bytes, n, 2),
                n -> count = new String(bytes, n, 2, StandardCharsets.UTF_8).length());
        for (IntConsumer reach : reaches) {
            StringBuilder line = new StringBuilder("reach " + reaches.indexOf(reach));
            for (int n : new int[] {Integer.MIN_VALUE, -20, -1, 8, 20, Integer.MAX_VALUE}) {
                try {
                    reach.accept(n);
                    line.append(" done");
                } catch (RuntimeException e) {
                    line.append(" refused");
                }
            }
            System.out.println(line);
        }
    }

    /** Some collections begin while the runtime is making its exception. */
    private static int throwOften() {
        Object[] things = {new byte[0], null, "no array"};
        int sum = 0;
        for (int i = 0; i < 300_000; i++) {
            int[] kept = {i};
            try {
                sum += ((byte[]) things[i % things.length])[0];
            } catch (RuntimeException e) {
                sum = 31 * sum
                        + kept[0]
                        + (e instanceof NullPointerException ? 1 : e instanceof ClassCastException ? 2 : 3);
            }
        }
        return sum;
    }

    private static int next() {
        return ++count;
    }

    private static int digits(int hundreds, int tens, int ones) {
        return 100 * hundreds + 10 * tens + ones;
    }

    /** Clones land in the gaps between those that are kept. */
    private synchronized int churn() {
        byte[][] kept = new byte[499][];
        for (int i = 0; i < 50_000; i++) {
            garbage = new byte[i % 200];
            Arrays.fill(garbage, (byte) i);
            kept[(int) ((long) i * i % kept.length)] = garbage.clone();
        }
        return Arrays.deepHashCode(kept);
    }
}
