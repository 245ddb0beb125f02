package com.stagecast.relay.system.hostile;

import com.stagecast.relay.drill.rig.sim.SimCluster;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.secure.Dialer;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.protocol.wire.Writer;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;

/** A client that shakes hands properly, and then says what a test tells it to, from any address. */
public final class Rogue implements Machine, Env {
    /** What the server has said on the session. */
    final List<byte[]> answers = new ArrayList<>();

    private final World world;
    private final SimProcess process;
    private final Dialer dialer;
    private final Random random;
    private Address from;

    public Rogue(SimCluster cluster, Address server, Dialer.Greeting greeting, long session) {
        world = cluster.world();
        process = cluster.client();
        from = process.address();
        random = new Random(session) {
            @Override
            public long nextLong() {
                return session;
            }
        };
        dialer = new Dialer(this, cluster.relay().trust(), server, _ -> true, greeting);
        process.run(this);
        world.runUntil(() -> !answers.isEmpty(), 2 * Timing.SECOND);
    }

    public Address address() {
        return process.address();
    }

    public void say(Address source, byte[] message) {
        from = source;
        dialer.session().send(this, new Writer().raw(message));
    }

    @Override
    public void onDatagram(Address server, Reader datagram) {
        int type = datagram.u8();
        datagram.u64();
        if (type != Datagram.SEALED) {
            dialer.onDatagram(type, datagram);
        } else {
            Reader message = dialer.session().open(datagram);
            answers.add(message.raw(message.remaining()));
        }
    }

    @Override
    public long onTick() {
        return answers.isEmpty() ? dialer.onTick() : Long.MAX_VALUE;
    }

    @Override
    public void send(Address to, byte[] datagram, int length) {
        world.send(from, to, Arrays.copyOf(datagram, length));
    }

    @Override
    public long nowNs() {
        return process.nowNs();
    }

    @Override
    public long wallMs() {
        return process.wallMs();
    }

    @Override
    public Random random() {
        return random;
    }

    @Override
    public void post(Runnable task) {
        process.post(task);
    }

    @Override
    public Counters counters() {
        return process.counters();
    }
}
