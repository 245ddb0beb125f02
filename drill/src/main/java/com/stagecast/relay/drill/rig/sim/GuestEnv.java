package com.stagecast.relay.drill.rig.sim;

import com.stagecast.relay.drill.rig.sim.seam.Host;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Reader;
import java.util.List;
import java.util.Random;

/** A thread that came through the seam, as this build's machines need it. {@link LentThread} is the other end. */
record GuestEnv(Host host, Counters counters) implements Env {
    void run(Machine machine) {
        host.run((from, datagram) -> machine.onDatagram(Address.of(from), new Reader(datagram)), machine::onTick);
    }

    void close() {
        host.close();
    }

    @Override
    public long nowNs() {
        return host.nowNs();
    }

    @Override
    public long wallMs() {
        return host.wallMs();
    }

    @Override
    public Random random() {
        return host.random();
    }

    @Override
    public void send(Address to, byte[] datagram, int length) {
        host.send(to.toSocketAddress(), datagram, length);
    }

    @Override
    public void post(Runnable task) {
        host.post(task);
    }

    @Override
    public void framesComeNext() {
        host.framesComeNext();
    }

    @Override
    public double load() {
        return host.load();
    }

    @Override
    public long behindNs() {
        return host.behindNs();
    }

    @Override
    public long waitedNs() {
        return host.waitedNs();
    }

    @Override
    public void readNodesFirst() {
        host.readNodesFirst();
    }

    @Override
    public List<Branch> branch(int count) {
        return host.branch(count).stream()
                .map(each -> new GuestEnv(each, counters))
                .map(env -> new Branch(env, env::run))
                .toList();
    }
}
