package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.drill.rig.sim.seam.Host;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** One of this simulation's threads, lent to any build through the seam. */
record LentThread(Env env, Consumer<Machine> start, Runnable end) implements Host {
    @Override
    public void run(BiConsumer<InetSocketAddress, byte[]> receive, LongSupplier tick) {
        start.accept(new Machine() {
            @Override
            public void onDatagram(Address from, Reader datagram) {
                receive.accept(from.toSocketAddress(), datagram.raw(datagram.remaining()));
            }

            @Override
            public long onTick() {
                return tick.getAsLong();
            }
        });
    }

    @Override
    public void close() {
        end.run();
    }

    @Override
    public long nowNs() {
        return env.nowNs();
    }

    @Override
    public long wallMs() {
        return env.wallMs();
    }

    @Override
    public Random random() {
        return env.random();
    }

    @Override
    public void send(InetSocketAddress to, byte[] datagram, int length) {
        env.send(Address.of(to), datagram, length);
    }

    @Override
    public void post(Runnable task) {
        env.post(task);
    }

    @Override
    public void framesComeNext() {
        env.framesComeNext();
    }

    @Override
    public double load() {
        return env.load();
    }

    @Override
    public long behindNs() {
        return env.behindNs();
    }

    @Override
    public long waitedNs() {
        return env.waitedNs();
    }

    @Override
    public void readNodesFirst() {
        env.readNodesFirst();
    }

    @Override
    public List<Host> branch(int count) {
        return env.branch(count).stream()
                .<Host>map(branch -> new LentThread(branch.env(), branch.start(), end))
                .toList();
    }
}
