package com.stagecast.relay.drill.rig.sim.seam;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;

/** One thread of a simulated node, with its port. A method that has no comment is as in {@code Env}. */
public interface Host {
    /** Starts a machine, of which these are the two methods. */
    void run(BiConsumer<InetSocketAddress, byte[]> onDatagram, LongSupplier onTick);

    /** Ends a thread that the node has spawned. */
    void close();

    long nowNs();

    long wallMs();

    Random random();

    void send(InetSocketAddress to, byte[] datagram, int length);

    void post(Runnable task);

    void framesComeNext();

    double load();

    long behindNs();

    long waitedNs();

    void readNodesFirst();

    List<Host> branch(int count);
}
