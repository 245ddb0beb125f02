package com.stagecast.relay.raft;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** A machine's thread, with no socket. */
final class ThreadEnv implements Env {
    private final Executor thread;
    private final Counters counters = new Counters();

    ThreadEnv() {
        this(Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().factory()));
    }

    ThreadEnv(Executor thread) {
        this.thread = thread;
    }

    <T> T ask(Supplier<T> question) {
        return CompletableFuture.supplyAsync(question, thread).join();
    }

    @Override
    public void post(Runnable task) {
        thread.execute(task);
    }

    @Override
    public Counters counters() {
        return counters;
    }

    @Override
    public long nowNs() {
        return System.nanoTime();
    }

    @Override
    public long wallMs() {
        return System.currentTimeMillis();
    }

    @Override
    public Random random() {
        return new Random();
    }

    @Override
    public void send(Address to, byte[] datagram, int length) {
        throw new UnsupportedOperationException("the log sends no datagrams");
    }
}
