package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.sim.SimProcess;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Ticker;
import java.util.concurrent.TimeUnit;

/** A Netty thread in virtual time. It pauses and dies with its process, and is never shut down. */
final class SimLoop extends AbstractScheduledEventExecutor implements EventLoop, Machine {
    private final SimProcess process;
    private boolean isInTurn;

    SimLoop(SimProcess process) {
        this.process = process;
        process.run(this);
    }

    @Override
    public void execute(Runnable task) {
        process.post(() -> runInTurn(task));
    }

    @Override
    public void onDatagram(Address from, Reader datagram) {}

    @Override
    public long onTick() {
        runInTurn(() -> {
            for (Runnable due = pollScheduledTask(); due != null; due = pollScheduledTask()) {
                due.run();
            }
        });
        return nextScheduledTaskDeadlineNanos() < 0 ? Long.MAX_VALUE : nextScheduledTaskDeadlineNanos();
    }

    private void runInTurn(Runnable task) {
        isInTurn = true;
        task.run();
        isInTurn = false;
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return isInTurn;
    }

    @Override
    public Ticker ticker() {
        return new Ticker() {
            @Override
            public long initialNanoTime() {
                return 0;
            }

            @Override
            public long nanoTime() {
                return process.nowNs();
            }

            @Override
            public void sleep(long delay, TimeUnit unit) {
                throw new UnsupportedOperationException();
            }
        };
    }

    @Override
    public ChannelFuture register(Channel channel) {
        return register(new DefaultChannelPromise(channel, this));
    }

    @Override
    public ChannelFuture register(ChannelPromise promise) {
        promise.channel().unsafe().register(this, promise);
        return promise;
    }

    @Override
    @Deprecated
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
        throw new UnsupportedOperationException();
    }

    @Override
    public EventLoopGroup parent() {
        return this;
    }

    @Override
    public EventLoop next() {
        return this;
    }

    @Override
    public boolean isShuttingDown() {
        return false;
    }

    @Override
    public boolean isShutdown() {
        return false;
    }

    @Override
    public boolean isTerminated() {
        return false;
    }

    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Future<?> terminationFuture() {
        throw new UnsupportedOperationException();
    }

    @Override
    @Deprecated
    public void shutdown() {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) {
        throw new UnsupportedOperationException();
    }
}
