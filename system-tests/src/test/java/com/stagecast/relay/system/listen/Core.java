package com.stagecast.relay.system.listen;

import com.stagecast.relay.drill.rig.sim.SimNode;
import com.stagecast.relay.protocol.env.Address;
import com.stagecast.relay.protocol.env.Machine;
import com.stagecast.relay.protocol.wire.Datagram;
import com.stagecast.relay.protocol.wire.Timing;
import com.stagecast.relay.sim.SimProcess;
import com.stagecast.relay.sim.World;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * A slow core and a bounded socket for a simulated server, whose work otherwise takes no time. Each datagram to or from
 * a listener stops the server for a while: a sealed message for half as long again as audio, as on real sockets.
 */
final class Core {
    private static final long LOAD_WINDOW_NS = 100 * Timing.MS;
    private static final int SOCKET_DATAGRAMS = 512;
    private static final int READS_PER_TURN = 128;

    long audioCostNs;

    private final World world;
    private final SimProcess process;
    private final Machine machine;
    private final Deque<Arrival> socket = new ArrayDeque<>();
    private long owedNs;
    private long busyNs;
    private boolean stopped;

    private record Arrival(Address from, byte[] datagram, boolean fromListener, long cameNs) {}

    Core(Show show, SimNode server, long audioCostNs) {
        this.audioCostNs = audioCostNs;
        world = show.world;
        process = server.process();
        machine = show.machineOf(server);
        show.cores.put(process.address(), this);
        measureLoad();
    }

    void onSent(byte[] datagram) {
        work(datagram[0] == Datagram.AUDIO ? audioCostNs : audioCostNs * 3 / 2);
    }

    void onArrival(Address from, byte[] datagram, boolean fromListener) {
        // Other nodes have a socket of their own, so listeners' requests cannot crowd out a frame. Here they still
        // delay it.
        if (!fromListener && socket.size() == SOCKET_DATAGRAMS) {
            socket.reversed().stream()
                    .filter(Arrival::fromListener)
                    .findFirst()
                    .ifPresent(socket::removeLastOccurrence);
        }
        if (socket.size() < SOCKET_DATAGRAMS) {
            socket.add(new Arrival(from, datagram, fromListener, world.nowNs()));
        }
        work(0);
    }

    /** Takes the core away for a while, as a compiler or another tenant does. */
    void work(long forNs) {
        owedNs += forNs;
        if (!stopped) {
            stopped = true;
            process.pause();
            world.after(0, this::pay);
        }
    }

    private void pay() {
        long payingNs = Math.min(owedNs, 5 * Timing.MS);
        owedNs -= payingNs;
        busyNs += payingNs;
        world.after(payingNs, owedNs > 0 ? this::pay : this::turn);
    }

    private void turn() {
        for (int reads = 0; reads < READS_PER_TURN && !socket.isEmpty(); reads++) {
            Arrival next = socket.remove();
            owedNs += next.fromListener ? audioCostNs * 3 / 2 : 0;
            process.deliver(machine, next.from, next.datagram, next.cameNs);
        }
        process.resume();
        stopped = false;
        if (owedNs > 0 || !socket.isEmpty()) {
            work(0);
        }
    }

    private void measureLoad() {
        process.setLoad(Math.min(1, (double) busyNs / LOAD_WINDOW_NS));
        busyNs = 0;
        world.after(LOAD_WINDOW_NS, this::measureLoad);
    }
}
