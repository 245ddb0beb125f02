package com.stagecast.relay.host.send;

import com.stagecast.relay.host.linux.Socket;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Spreads the kernel's work for each datagram, which is nearly all that a fan-out costs, over several threads. An
 * address always maps to the same thread, so its datagrams keep their order.
 */
final class SenderThreads implements Outlet {
    private final List<SenderThread> threads = new ArrayList<>();
    private final Outlet direct;

    SenderThreads(int count, Sending each, Socket socket, Counters counters) throws IOException {
        direct = Sending.UDP.open(socket, counters);
        try {
            for (int i = 0; i < count; i++) {
                Counters own = new Counters();
                threads.add(new SenderThread("sender-" + i, each.open(socket, own), own, counters));
            }
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    @Override
    public void send(Socket from, Address to, byte[] datagram, int offset, int length) {
        threadOf(to).add(Long.MAX_VALUE, from, to, datagram, offset, length);
    }

    @Override
    public void sendBy(long deadlineNs, Socket from, Address to, byte[] datagram, int length) {
        threadOf(to).add(deadlineNs, from, to, datagram, 0, length);
    }

    private SenderThread threadOf(Address to) {
        long mixed = ((to.high() ^ to.low()) * 65_537 + to.port()) * 0x9E3779B97F4A7C15L;
        return threads.get((int) Math.unsignedMultiplyHigh(mixed, threads.size()));
    }

    @Override
    public void flush() {
        for (int i = 0; i < threads.size(); i++) {
            threads.get(i).flush(direct);
        }
        direct.flush();
    }

    @Override
    public void flushWithoutWaking() {
        for (int i = 0; i < threads.size(); i++) {
            threads.get(i).takeBack(direct);
        }
        direct.flush();
    }

    @Override
    public double load() {
        double busiest = 0;
        for (int i = 0; i < threads.size(); i++) {
            busiest = Math.max(busiest, threads.get(i).load());
        }
        return busiest;
    }

    @Override
    public void measure() {
        threads.forEach(SenderThread::addUpCounters);
    }

    @Override
    public void close() {
        flush();
        threads.forEach(SenderThread::stop);
    }
}
