package com.stagecast.relay.host.send;

import com.stagecast.relay.host.linux.Messages;
import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Copies;
import com.stagecast.relay.protocol.env.Counter;
import com.stagecast.relay.protocol.env.Counters;

/** Sends through ordinary sockets, a batch to each system call. */
final class UdpOutlet implements Outlet {
    private final Messages batch = new Messages(BATCH);
    private final Counter sent;
    private final Counter refused;
    private final Counter wrongFamily;
    private Socket socket;

    @SuppressWarnings("unused") // keeps the compiler from dropping the loads that fetch the addresses
    private int touched;

    UdpOutlet(Socket socket, Counters counters) {
        this.socket = socket;
        sent = counters.get("udp_sent_total");
        refused = counters.dropped("send_refused");
        wrongFamily = counters.dropped("ipv6_from_ipv4_socket");
    }

    @Override
    public void send(Socket from, Address to, byte[] datagram, int offset, int length) {
        if (!from.equals(socket)) {
            flush();
            socket = from;
        }
        if (socket.isIpv4() && !to.isIpv4()) {
            wrongFamily.increment();
            return;
        }
        batch.add(to, socket.isIpv4(), datagram, offset, length);
        if (batch.count() == BATCH) {
            flush();
        }
    }

    @Override
    public void send(Socket from, Copies copies) {
        int ports = 0;
        for (int i = 0; i < copies.count(); i++) {
            ports += copies.to(i).port(); // in a loop this short, the cache misses overlap
        }
        touched = ports;
        Outlet.super.send(from, copies);
    }

    @Override
    public void flush() {
        int offered = batch.count();
        int failed = batch.send(socket);
        sent.add(offered - failed);
        refused.add(failed);
    }

    @Override
    public void close() {
        flush();
    }
}
