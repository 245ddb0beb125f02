package com.stagecast.relay.sdk.run;

import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Counters;
import com.stagecast.relay.protocol.env.Env;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Reader;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sdk.Relay;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.security.SecureRandom;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.logging.Logger;

/** Runs one client's machine on a daemon thread, and lends its {@link Transport} the platform's sockets. */
public final class ClientLoop<M extends Machine> implements Env {
    private static final int DATAGRAMS_PER_TICK = 256;

    /** A turn ends once the application's events have had this long, so that they cannot keep pings and tasks waiting. */
    private static final long EVENTS_PER_TICK_NS = 20 * Timing.MS;

    /** An event may be waiting for the very thread that closes its client. Android gives an app's main thread 5 s. */
    private static final long LONGEST_CLOSE_MS = 3000;

    private final SecureRandom random = new SecureRandom();
    private final Counters counters = new Counters();
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Lock turn = new ReentrantLock();
    private final Selector selector;
    private final DatagramChannel channel;
    private final Transport transport;
    private final M machine;
    private final Thread thread;
    private volatile boolean stopped;
    private long eventsNs; // in this turn
    private long watchedNs = nowNs(); // up to when a datagram would have been read at once

    /** Every client has one, and none waits for another. */
    private static final class ClientThread extends Thread {
        ClientThread(Runnable work, String name) {
            super(work, name);
        }
    }

    private record Answering(Runnable task, Runnable ifStopped) implements Runnable {
        @Override
        public void run() {
            task.run();
        }
    }

    /**
     * Builds the machine on the caller's thread, so that bad arguments are thrown there, and starts it.
     *
     * @param onFailure the last call on a thread that is dying, whose application would otherwise wait for ever
     */
    public ClientLoop(String name, Relay relay, Function<ClientLoop<M>, M> build, Consumer<M> onFailure)
            throws IOException {
        transport = new Transport(relay, counters, random, new Sockets());
        machine = build.apply(this);
        selector = Selector.open();
        channel = DatagramChannel.open();
        channel.bind(null).configureBlocking(false).register(selector, SelectionKey.OP_READ);
        thread = new ClientThread(() -> run(onFailure), name);
        thread.setDaemon(true);
        thread.start();
    }

    /** Use it only on the loop's thread: in a posted task, or in one of its events. */
    public M machine() {
        return machine;
    }

    /** Calls the machine from any thread, between its turns or during an {@link #aside}, and also after the end. */
    public <T> T ask(Function<M, T> question) {
        turn.lock();
        try {
            return question.apply(machine);
        } finally {
            turn.unlock();
        }
    }

    /** For the machine, to run one of the application's events. No other thread has to wait for that to end. */
    public void aside(Runnable event) {
        long begunNs = nowNs();
        turn.unlock();
        try {
            event.run();
        } finally {
            turn.lock();
            eventsNs += nowNs() - begunNs;
        }
    }

    /** For the loop's thread. */
    public void forgetNetwork() {
        transport.forgetNetwork();
    }

    /** Call it on the loop's thread. */
    public boolean isTunnelled(Address server) {
        return transport.isTunnelled(server, nowNs());
    }

    /** Runs a last task and ends the thread. From any thread but a client's, it waits for that. */
    public void stopAfter(Runnable last) {
        post(() -> {
            stopped = true;
            last.run();
        });
        if (!(Thread.currentThread() instanceof ClientThread)) {
            try {
                thread.join(LONGEST_CLOSE_MS);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }
    }

    /** The application's own clock, so that no time has to be restated as it enters or leaves the SDK. */
    @Override
    public long nowNs() {
        return System.nanoTime();
    }

    @Override
    public long wallMs() {
        return System.currentTimeMillis();
    }

    /** The platform stamps no arrivals, so this is the time since the thread was last known to watch its socket. */
    @Override
    public long waitedNs() {
        return nowNs() - watchedNs;
    }

    @Override
    public Random random() {
        return random;
    }

    @Override
    public void send(Address to, byte[] datagram, int length) {
        transport.send(to, datagram, length, nowNs());
    }

    @Override
    public void post(Runnable task) {
        if (!stopped) {
            tasks.add(task);
            selector.wakeup();
        }
    }

    /** For a task whose caller waits for an answer. If the loop stops first, the other runs in its place, on any thread. */
    public void postOrElse(Runnable task, Runnable ifStopped) {
        Runnable once = new Answering(task, ifStopped);
        tasks.add(once);
        if (!stopped) {
            selector.wakeup();
        } else if (tasks.remove(once)) {
            ifStopped.run();
        }
    }

    @Override
    public Counters counters() {
        return counters;
    }

    private void run(Consumer<M> onFailure) {
        try (selector;
                channel) {
            turn.lock();
            try {
                serve();
            } finally {
                finish(onFailure);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("the client's socket failed", e);
        } finally {
            transport.close();
        }
    }

    private void finish(Consumer<M> onFailure) {
        try {
            if (!stopped) {
                stopped = true;
                onFailure.accept(machine);
            }
        } finally {
            turn.unlock();
            for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
                if (task instanceof Answering answering) {
                    answering.ifStopped.run();
                }
            }
        }
    }

    private void serve() throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(Datagram.MAX_BYTES);
        Reader reader = new Reader(buffer.array());
        boolean hasBacklog = false;
        while (!stopped) {
            await(machine.onTick(), hasBacklog);
            eventsNs = 0;
            SocketAddress from = null;
            for (int i = 0; mayRead(i) && (from = channel.receive(buffer)) != null; i++) {
                machine.onDatagram(
                        transport.senderAt(Address.of((InetSocketAddress) from)),
                        reader.wrap(buffer.array(), buffer.position()));
                ((Buffer) buffer).clear(); // the overload that Android 8 has
            }
            serveTunnels();
            hasBacklog = from != null;
            watchedNs = hasBacklog || transport.hasArrivals() ? watchedNs : nowNs();
            for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
                task.run();
            }
        }
    }

    private void await(long dueNs, boolean hasBacklog) throws IOException {
        long sinceNs = nowNs();
        long waitNs = Math.min(dueNs, sinceNs + Timing.SECOND) - sinceNs;
        turn.unlock();
        try {
            if (hasBacklog || transport.hasArrivals()) {
                selector.selectNow();
            } else {
                selector.select(Math.max(1, (waitNs + Timing.MS - 1) / Timing.MS));
                watchedNs = Math.min(nowNs(), sinceNs + Math.max(0, waitNs));
            }
            selector.selectedKeys().clear();
        } finally {
            turn.lock();
        }
    }

    private boolean mayRead(int readSoFar) {
        return readSoFar == 0 || (readSoFar < DATAGRAMS_PER_TICK && eventsNs < EVENTS_PER_TICK_NS);
    }

    private void serveTunnels() {
        int delivered = 0;
        while (mayRead(delivered) && transport.deliverArrival(machine, nowNs())) {
            delivered++;
        }
        transport.tendTunnels(nowNs());
    }

    private final class Sockets implements Network {
        @Override
        public boolean transmit(Address to, byte[] datagram, int length) {
            try {
                channel.send(ByteBuffer.wrap(datagram, 0, length), to.toSocketAddress());
                return true;
            } catch (IOException | IllegalArgumentException e) {
                counters.dropped("no_route")
                        .increment(); // a phone between networks, or a family that its network lacks
                return false;
            }
        }

        @Override
        public Tunnel open(Tunnel.Plan plan) {
            return new SocketTunnel(plan);
        }

        @Override
        public void lookUp(List<String> names, Runnable work) {
            Thread asker = new Thread(work, "stagecast-names");
            asker.setDaemon(true);
            asker.start();
        }

        @Override
        public void wake() {
            selector.wakeup();
        }

        @Override
        public void warn(Class<?> source, String text) {
            Logger.getLogger(source.getName()).warning(text);
        }
    }
}
