package com.stagecast.relay.clib.bridge;

/** Java's results for the operations that C leaves undefined. The translator puts calls of these in their place. */
public final class Arithmetic {
    private Arithmetic() {}

    public static int divide(int dividend, int divisor) {
        check(divisor);
        return divisor == -1 ? -dividend : dividend / divisor;
    }

    public static long divide(long dividend, long divisor) {
        check(divisor);
        return divisor == -1 ? -dividend : dividend / divisor;
    }

    public static int remainder(int dividend, int divisor) {
        check(divisor);
        return divisor == -1 ? 0 : dividend % divisor;
    }

    public static long remainder(long dividend, long divisor) {
        check(divisor);
        return divisor == -1 ? 0 : dividend % divisor;
    }

    public static long toLong(double value) {
        return Double.isNaN(value)
                ? 0
                : value >= 0x1p63 ? Long.MAX_VALUE : value <= -0x1p63 ? Long.MIN_VALUE : (long) value;
    }

    public static long toLong(float value) {
        return toLong((double) value);
    }

    public static int toInt(double value) {
        return (int) Math.max(Integer.MIN_VALUE, Math.min(Integer.MAX_VALUE, toLong(value)));
    }

    public static int toInt(float value) {
        return toInt((double) value);
    }

    private static void check(long divisor) {
        if (divisor == 0) {
            throw new ArithmeticException("/ by zero");
        }
    }
}
