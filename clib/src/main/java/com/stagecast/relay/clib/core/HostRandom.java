package com.stagecast.relay.clib.core;

import java.util.Random;

/** The host's randomness. TeaVM derives bounded numbers in other ways than the JDK, so those are derived here, alike for both. */
final class HostRandom extends Random {
    private static final long serialVersionUID = 1;

    private final transient Services host;

    HostRandom(Services host) {
        super(0);
        this.host = host;
    }

    @Override
    public long nextLong() {
        return host.ask(Service.RANDOM);
    }

    @Override
    protected int next(int bits) {
        return (int) (nextLong() >>> (Long.SIZE - bits));
    }

    @Override
    public int nextInt() {
        return next(Integer.SIZE);
    }

    @Override
    public int nextInt(int bound) {
        return (int) ((nextLong() >>> 1) % bound);
    }

    @Override
    public boolean nextBoolean() {
        return nextLong() < 0;
    }

    @Override
    public double nextDouble() {
        return (double) (nextLong() >>> 11) * 0x1p-53;
    }

    @Override
    public void nextBytes(byte[] bytes) {
        long bits = 0;
        for (int i = 0; i < bytes.length; i++) {
            bits = i % Long.BYTES == 0 ? nextLong() : bits >>> Byte.SIZE;
            bytes[i] = (byte) bits;
        }
    }
}
